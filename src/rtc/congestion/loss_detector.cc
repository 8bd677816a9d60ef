#include "rtc/congestion/loss_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ronde {
namespace {

constexpr TimeDelta kMinIntervalDuration = 500ms;
constexpr int64_t kMinPacketCount = 40;
// Retransmission repairs less loss than this.
constexpr double kMinLossShare = 0.12;
// Standard deviations by which an interval must exceed the tolerated share. Few packets prove little.
constexpr double kRequiredDeviationCount = 2;
// After a decrease, the sender needs this long to switch layers, with a keyframe that may be lost too.
constexpr TimeDelta kSettlingTime = 700ms;
// An interval that spans a longer pause would mix old losses with a rate that says nothing about the link.
constexpr TimeDelta kMaxSendPause = 1s;

}  // namespace

void LossDetector::AddResult(const PacketResult& result) {
  if (result.send_time - std::exchange(last_send_time_, result.send_time) > kMaxSendPause) {
    interval_ = {};
    lossy_interval_count_ = 0;
  }
  if (result.send_time < settled_time_) return;
  if (interval_.packet_count++ == 0) interval_.first_send_time = result.send_time;
  interval_.last_send_time = result.send_time;
  interval_.sent_byte_count += result.ip_size;
  if (result.arrival_time) {
    interval_.delivered_byte_count += result.ip_size;
  } else {
    ++interval_.lost_packet_count;
  }
}

void LossDetector::HandleDecrease(Timestamp now) { IgnorePacketsBefore(now + kSettlingTime); }

void LossDetector::IgnorePacketsBefore(Timestamp send_time) {
  interval_ = {};
  lossy_interval_count_ = 0;
  settled_time_ = std::max(settled_time_, send_time);
}

LossDetector::Verdict LossDetector::Evaluate(Timestamp now) {
  const TimeDelta duration = interval_.last_send_time - interval_.first_send_time;
  if (interval_.packet_count < kMinPacketCount ||
      std::min(duration, now - interval_start_time_) < kMinIntervalDuration) {
    return {};
  }
  const Interval interval = std::exchange(interval_, {});
  interval_start_time_ = now;
  const Verdict verdict = JudgeInterval(interval);
  if (verdict.kind == Verdict::Kind::kCongestion) settled_time_ = now + kSettlingTime;
  return verdict;
}

LossDetector::Verdict LossDetector::JudgeInterval(const Interval& interval) {
  const TimeDelta duration = interval.last_send_time - interval.first_send_time;
  const DataRate send_rate = DataRate::FromBytes(interval.sent_byte_count, duration);
  const auto packet_count = static_cast<double>(interval.packet_count);
  const double loss_share = static_cast<double>(interval.lost_packet_count) / packet_count;
  if (congestion_ && send_rate <= congestion_->send_rate * (1 - congestion_->loss_share / 2)) {
    const Congestion congestion = *std::exchange(congestion_, std::nullopt);
    // A link that carries only the rate that was delivered before would now lose this share.
    const double congestion_loss_share =
        1 - (1 - congestion.loss_share) * static_cast<double>(congestion.send_rate.GetBitsPerSecond()) /
                static_cast<double>(std::max<int64_t>(send_rate.GetBitsPerSecond(), 1));
    if (loss_share > std::max(congestion_loss_share, 0.0) + kMinLossShare / 2) {
      random_loss_share_ = std::max(loss_share, congestion.loss_share);
      lossy_interval_count_ = 0;
      return {Verdict::Kind::kRandomLoss, congestion.send_rate};
    }
  }
  const double tolerated_share = kMinLossShare + random_loss_share_;
  if (loss_share < tolerated_share + kRequiredDeviationCount * std::sqrt(tolerated_share / packet_count)) {
    if (loss_share < random_loss_share_ / 4) random_loss_share_ /= 2;
    lossy_interval_count_ = 0;
    congestion_.reset();
    return {};
  }
  // A brief outage makes one interval lossy, or two that are only partly affected.
  if (++lossy_interval_count_ < 2) return {};
  if (!congestion_) congestion_ = Congestion{send_rate, loss_share};
  return {Verdict::Kind::kCongestion, DataRate::FromBytes(interval.delivered_byte_count, duration)};
}

}  // namespace ronde
