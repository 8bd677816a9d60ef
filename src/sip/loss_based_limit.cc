#include "sip/loss_based_limit.h"

#include <algorithm>
#include <utility>

namespace ronde {
namespace {

// Lower losses are taken as random, and left to retransmission.
constexpr double kCongestionLossShare = 0.15;
// A shorter interval has too few packets.
constexpr TimeDelta kMinReportInterval = 400ms;
// The report after a reduction still counts packets that were sent before it.
constexpr TimeDelta kSettleTime = 1500ms;
constexpr TimeDelta kMinLimitDuration = 4s;
constexpr TimeDelta kMaxLimitDuration = 32s;

}  // namespace

void LossBasedLimit::RecordSentBytes(int64_t byte_count, Timestamp now) {
  if (!interval_start_time_) interval_start_time_ = now;
  sent_byte_count_ += byte_count;
}

void LossBasedLimit::HandleReport(double loss_share, Timestamp now) {
  if (!interval_start_time_ || now - *interval_start_time_ < kMinReportInterval) return;
  const DataRate sent_rate =
      DataRate::FromBytes(std::exchange(sent_byte_count_, 0), now - *interval_start_time_);
  interval_start_time_.reset();
  if (loss_share < kCongestionLossShare || now < settle_time_) return;
  if (now >= expiry_time_) {
    const bool has_returned = limit_ && now - expiry_time_ < kMaxLimitDuration / 2;
    limit_duration_ = has_returned ? std::min(2 * limit_duration_, kMaxLimitDuration) : kMinLimitDuration;
  }
  limit_ = sent_rate * (1 - loss_share);
  expiry_time_ = now + limit_duration_;
  settle_time_ = now + kSettleTime;
}

}  // namespace ronde
