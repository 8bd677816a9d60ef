#pragma once

#include "rtc/congestion/report_prober.h"
#include "rtc/rtp/reception_report.h"

namespace ronde {

// Estimates the capacity of the path to a peer whose only congestion signals are its receiver reports, which
// may be 5 s apart.
//
// A path that loses packets delivers its capacity, so one report sets the estimate. Loss that persists at a
// lower rate is random: the decrease is undone, and that much loss is tolerated. Probes raise the estimate.
// Without round trips in the reports, it rises on trial instead.
class ReportEstimator {
 public:
  // `start_time` is when video started.
  explicit ReportEstimator(Timestamp start_time) : report_time_(start_time), window_{start_time} {}

  // In IP bytes. Absent while nothing shows a limit.
  std::optional<DataRate> GetCapacity() const { return capacity_; }

  // For packets on the same path that the reports do not cover.
  void RecordOtherBytes(int64_t ip_size) { other_byte_count_ += ip_size; }
  void HandleReport(const ReceptionReport& report, Timestamp now);

  // When `PollProbe` has work to do. Call both only while a higher capacity would be used.
  std::optional<Timestamp> GetNextDeadline() const;
  // Returns the size for `RtpSession::SendReportProbe`. It may raise the capacity on trial.
  std::optional<int64_t> PollProbe(Timestamp now);

 private:
  // One or more intervals between reports.
  struct Window {
    double GetLossShare() const {
      return packet_count > 0 ? static_cast<double>(lost_count) / packet_count : 0;
    }

    Timestamp start_time;
    int64_t packet_count = 0;
    int64_t lost_count = 0;
    int64_t sent_byte_count = 0;  // Of the reported packets, and the other bytes.
  };
  // A decrease that may have been caused by random loss.
  struct Decrease {
    std::optional<DataRate> previous_capacity;
    DataRate send_rate;
    double loss_share = 0;
  };

  // Returns nothing while the interval is too short, or if the report is inconsistent.
  std::optional<Window> CloseInterval(const ReceptionReport& report, Timestamp now);
  // Returns true if the loss of `interval` is due to a probe.
  bool HandleRoundTrip(const std::optional<RoundTripSample>& sample, const std::optional<Window>& interval,
                       Timestamp now);
  bool HasExcessLoss(const Window& window) const;
  bool IsTestingRandomLoss(const std::optional<Window>& interval, Timestamp now) const;
  // Returns true if it has undone the latest decrease.
  bool DetectRandomLoss(Timestamp now);
  void LowerCapacity(const Window& window, Timestamp now);
  void RaiseCapacity(DataRate capacity, Timestamp now);

  std::optional<DataRate> capacity_;
  ReceptionReport report_;
  Timestamp report_time_;
  int64_t other_byte_count_ = 0;
  // The packets before this count were sent at the rate before the latest decrease.
  uint32_t settled_packet_count_ = 0;
  Window window_;
  std::optional<Decrease> decrease_;
  double random_loss_share_ = 0;

  TimeDelta min_round_trip_time_ = TimeDelta::max();
  bool is_queue_standing_ = false;
  std::optional<ReportProber> prober_;  // Present with `capacity_`.
  // A round trip that starts after this time shows the path without the queue that caused the decrease.
  Timestamp drained_time_;
  std::optional<Timestamp> next_probe_time_;
  std::optional<Timestamp> probe_time_;  // Of the probe that awaits its result.
  // No probe is scheduled until a report has a round trip that started after this time.
  Timestamp min_base_send_time_ = Timestamp::min();
  Timestamp trial_time_;
  std::optional<Timestamp> increase_time_;
  DataRate capacity_before_increase_;
  bool has_assumed_outage_ = false;
  TimeDelta increase_backoff_{};  // Doubles while congestion follows each increase.
};

}  // namespace ronde
