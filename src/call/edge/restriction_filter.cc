#include "call/edge/restriction_filter.h"

#include <algorithm>
#include <utility>

namespace ronde {
namespace {

// The transit time follows a sender's clock that is slow by up to 2%.
constexpr int kMaxDriftDivisor = 50;
// A backlog has ended once its transit time has not fallen by kMinBurstProgress for kBurstTimeout.
constexpr TimeDelta kBurstTimeout = 200ms;
constexpr TimeDelta kMinBurstProgress = 10ms;
// A larger step up between two frames is another stall.
constexpr TimeDelta kMaxJitter = 100ms;
// An uplink that always delivers in bursts is never steady.
constexpr int kMaxStallCount = 8;
// 30 s of audio.
constexpr size_t kMaxPacketCount = 1500;
constexpr size_t kMaxIntervalCount = 16;

TimeDelta GetTransitTime(const ReceivedFrame& received) {
  return received.arrival_time.time_since_epoch() - received.frame->position.capture_time.time_since_epoch();
}

Timestamp GetDueTime(const ReceivedFrame& received, TimeDelta transit_time) {
  return Timestamp(received.frame->position.capture_time.time_since_epoch() + transit_time);
}

}  // namespace

void RestrictionFilter::SetRestricted(bool is_restricted, Timestamp now) {
  if (is_restricted == IsRestricted()) return;
  if (!is_restricted) {
    intervals_.back().end_time = now;
    // Nothing dates the frames of a source that has sent none.
    if (!transit_time_) intervals_.clear();
    return;
  }
  backlog_.reset();
  packets_.clear();
  if (intervals_.size() < kMaxIntervalCount) intervals_.push_back({now});
  intervals_.back().end_time = Timestamp::max();
}

bool RestrictionFilter::AdmitFrame(const ReceivedFrame& received) {
  const CaptureTime capture_time = received.frame->position.capture_time;
  const bool may_be_backlog = !intervals_.empty() && !IsRestricted();
  const TimeDelta drift =
      may_be_backlog ? 0us : std::max(0us, capture_time - capture_time_) / kMaxDriftDivisor;
  const TimeDelta transit_time = GetTransitTime(received);
  transit_time_ = transit_time_ ? std::min(transit_time, *transit_time_ + drift) : transit_time;
  capture_time_ = std::max(capture_time_, capture_time);
  if (!may_be_backlog) return intervals_.empty();
  if (GetDueTime(received, *transit_time_) >= intervals_.back().end_time)
    return ApplyTransitTime(*transit_time_, received);
  // The repair of an older packet is of no use once that is late.
  if (received.fills_gap) return false;
  if (UpdateBacklog(received)) return ApplyTransitTime(backlog_->min_transit_time, received);
  if (packets_.size() == kMaxPacketCount) packets_.erase(packets_.begin());
  if (IsAudioCodec(received.frame->codec)) packets_.push_back(received);
  return false;
}

std::vector<ReceivedFrame> RestrictionFilter::TakeReleasedPackets() {
  if (backlog_) return {};
  return std::exchange(packets_, {});
}

bool RestrictionFilter::UpdateBacklog(const ReceivedFrame& received) {
  const TimeDelta transit_time = GetTransitTime(received);
  if (!backlog_) backlog_ = {transit_time, transit_time, received.arrival_time, transit_time};
  Backlog& backlog = *backlog_;
  backlog.min_transit_time = std::min(backlog.min_transit_time, transit_time);
  const bool is_stall = transit_time - std::exchange(backlog.last_transit_time, transit_time) > kMaxJitter;
  if (is_stall || transit_time <= backlog.steady_transit_time - kMinBurstProgress) {
    backlog.steady_time = received.arrival_time;
    backlog.steady_transit_time = transit_time;
  }
  if (is_stall) return ++backlog.stall_count == kMaxStallCount;
  return received.arrival_time - backlog.steady_time >= kBurstTimeout;
}

bool RestrictionFilter::ApplyTransitTime(TimeDelta transit_time, const ReceivedFrame& received) {
  const auto is_forbidden = [&](const ReceivedFrame& candidate) {
    const Timestamp due_time = GetDueTime(candidate, transit_time);
    return std::ranges::any_of(intervals_, [due_time](const Interval& interval) {
      return interval.start_time <= due_time && due_time < interval.end_time;
    });
  };
  std::erase_if(packets_, is_forbidden);
  const bool is_allowed = !is_forbidden(received);
  transit_time_ = transit_time;
  backlog_.reset();
  if (GetDueTime(received, transit_time) >= intervals_.back().end_time) intervals_.clear();
  return is_allowed;
}

}  // namespace ronde
