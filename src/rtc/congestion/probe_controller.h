#pragma once

#include <optional>

#include "rtc/congestion/packet_train.h"

namespace ronde {

// Smaller increases of the estimate are ignored, so that it does not creep to the maximum of the noise.
inline constexpr double kMinIncreaseRatio = 1.05;

// A train of padding packets, to be sent at once.
struct Probe {
  uint32_t id = 0;  // Nonzero.
  int packet_count = 0;
  size_t packet_size = 0;  // In IP bytes.
};

struct ProbeResult {
  DataRate dispersion_rate;
  TimeDelta initial_delay{};  // The queueing delay of the first packet, which the probe did not cause.
};

// Decides when to probe and how much, with one probe outstanding at a time.
//
// A detection probe is cheap enough to repeat on a full link, but too short to be trusted: it only shows
// whether the link seems faster than the estimate. A measurement probe then raises the estimate. The first
// probe of a connection is a measurement.
class ProbeController {
 public:
  // Absent while no probe is needed. `needs_more` means that the desired rate exceeds the estimate.
  std::optional<Timestamp> GetNextDeadline(bool needs_more) const;
  std::optional<Probe> PollProbe(Timestamp now, DataRate estimate, bool needs_more);

  bool IsMeasurement(uint32_t probe_id) const;
  // Returns the bytes at the start of a train that the link may have passed at any rate. `probe_id` is zero
  // for frames.
  int64_t GetBurstSize(uint32_t probe_id) const;
  // Returns true if the packet is the last one of the outstanding probe, or was sent after it.
  bool AddResult(uint32_t probe_id, Timestamp send_time);
  // `result` is absent if too little of the probe arrived. `estimate` includes the probe's result.
  void CompleteProbe(const std::optional<ProbeResult>& result, DataRate estimate, Timestamp now);

  // Until `time`, the first probe is sent only if the desired rate exceeds the estimate.
  void DeferFirstProbe(Timestamp time) { unconditional_probe_time_ = time; }
  void PostponeProbes(Timestamp earliest_time);

 private:
  enum class Kind : uint8_t { kDetection, kMeasurement };
  struct OutstandingProbe {
    Kind kind = Kind::kDetection;
    Timestamp send_time;
    DataRate estimate;
    int unreported_packet_count = 0;
  };

  // Both return the delay until the next measurement, if one is needed.
  std::optional<TimeDelta> CompleteDetection(const ProbeResult& result, DataRate estimate);
  std::optional<TimeDelta> CompleteMeasurement(DataRate dispersion_rate, DataRate estimate,
                                               DataRate previous_estimate);

  uint32_t last_probe_id_ = 0;
  std::optional<OutstandingProbe> outstanding_;
  Kind next_kind_ = Kind::kMeasurement;
  Timestamp next_probe_time_;
  Timestamp unconditional_probe_time_;
  TimeDelta noise_{};  // A decaying maximum of the initial delays.
  Timestamp noise_time_;
  bool has_result_ = false;
  // A token bucket that passes a whole detection probe makes the link seem fast, so each refutation of such a
  // probe enlarges the later ones.
  int64_t detection_burst_size_ = kLinkBurstSize;
  bool was_detection_unqueued_ = false;
  int weak_detection_count_ = 0;
  int failed_measurement_count_ = 0;
  int detections_to_ignore_ = 0;
};

}  // namespace ronde
