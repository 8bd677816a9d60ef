#pragma once

#include <optional>

#include "base/units.h"
#include "rtc/rtp/round_trip_sample.h"

namespace ronde {

// Limits the payload rate to a peer whose only congestion signals are its receiver reports.
//
// Heavy loss sets the limit. While it lasts, a burst of padding precedes each sender report, whose round trip
// then shows how fast the path drains the burst. Without such samples, or after they have misled, the limit
// expires after a time that doubles while the congestion returns.
class LossBasedLimit {
 public:
  static constexpr size_t kProbePacketSize = 1200;

  void RecordSentBytes(int64_t byte_count, Timestamp now);
  void HandleReport(double loss_share, std::optional<RoundTripSample> round_trip, Timestamp now);
  // Call before each sender report. Returns the number of padding packets to send just before it.
  int StartProbe(Timestamp now);

  std::optional<DataRate> GetLimit(Timestamp now) const { return now < expiry_time_ ? limit_ : std::nullopt; }
  Timestamp GetExpiryTime() const { return expiry_time_; }

 private:
  void HandleCongestion(DataRate delivered_rate, Timestamp now);
  void HandleRoundTrip(RoundTripSample sample, Timestamp now);

  // Since the previous report.
  std::optional<Timestamp> interval_start_time_;
  int64_t sent_byte_count_ = 0;
  std::optional<DataRate> limit_;
  Timestamp expiry_time_;
  Timestamp settle_time_;
  TimeDelta limit_duration_{};

  TimeDelta min_round_trip_time_ = TimeDelta::max();
  // Zero until a round trip has been measured without a queue. The same for all probes of one limit.
  int probe_packet_count_ = 0;
  std::optional<Timestamp> first_probe_time_;
  std::optional<Timestamp> raise_time_;  // By a probe.
  bool are_probes_trusted_ = true;
};

}  // namespace ronde
