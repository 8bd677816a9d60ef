#pragma once

#include <optional>

#include "rtc/rtp/packet_result.h"

namespace ronde {

// Recognizes a bottleneck that drops packets instead of queueing them, such as a policer.
//
// Random loss looks the same at first. It differs in that it persists at a lower sending rate, and is then
// tolerated for as long as it lasts.
class LossDetector {
 public:
  struct Verdict {
    enum class Kind : uint8_t { kNone, kCongestion, kRandomLoss };

    Kind kind = Kind::kNone;
    // kCongestion: the delivered rate. kRandomLoss: the rate that was sent before the mistaken kCongestion.
    DataRate rate;
  };

  void AddResult(const PacketResult& result);
  // Call after each feedback message.
  Verdict Evaluate(Timestamp now);
  // For an estimate that other evidence has changed: the losses so far were those of another rate or link.
  void HandleDecrease(Timestamp now);
  void HandleIncrease(Timestamp now) { IgnorePacketsBefore(now); }

 private:
  struct Interval {
    Timestamp first_send_time;
    Timestamp last_send_time;
    int64_t packet_count = 0;
    int64_t lost_packet_count = 0;
    int64_t sent_byte_count = 0;
    int64_t delivered_byte_count = 0;
  };
  struct Congestion {
    DataRate send_rate;
    double loss_share = 0;
  };

  Verdict JudgeInterval(const Interval& interval);
  void IgnorePacketsBefore(Timestamp send_time);

  Interval interval_;
  Timestamp interval_start_time_;
  Timestamp last_send_time_;
  Timestamp settled_time_;  // Packets that were sent earlier are ignored.
  int lossy_interval_count_ = 0;
  std::optional<Congestion> congestion_;  // The first verdict of the current run of lossy intervals.
  double random_loss_share_ = 0;
};

}  // namespace ronde
