#include "cluster/overload/link_capacity.h"

#include <algorithm>
#include <cmath>

namespace ronde {
namespace {

// A shorter backlog is mostly the noise of its timestamps.
constexpr TimeDelta kMinMeasuredTime = 20ms;
// A slower queue on this machine shapes the path to one client, which that client's estimator handles.
constexpr DataRate kMinLinkRate = DataRate::FromKbps(5'000);
constexpr double kMeasurementGain = 0.5;
// A queue that is backlogged for this share of an interval may overflow, and then the bytes that were sent
// include those that it dropped.
constexpr double kOverflowingShare = 0.8;
// A limit may have been lifted. If it has not, the load that the growth admits shows it again.
constexpr TimeDelta kGrowthDelay = 30s;
constexpr double kGrowthPerSecond = 1.01;
// Beyond this multiple of the measured rate, without a queue for this time, the link's rate is unknown again.
constexpr double kMaxGrowth = 1.5;
constexpr TimeDelta kMinLiftedTime = 3s;
// A link without a queue is at most this full.
constexpr double kMaxUnqueuedShare = 0.85;

}  // namespace

void LinkCapacity::AddSample(const LinkUsage& usage, TimeDelta interval) {
  if (usage.backlogged_time == 0us) {
    time_without_backlog_ += interval;
    if (time_without_backlog_ >= kGrowthDelay) backlogged_time_ = {}, backlogged_bytes_ = 0;
    if (!estimate_) return;
    if (time_without_backlog_ >= kGrowthDelay)
      *estimate_ = *estimate_ * std::pow(kGrowthPerSecond, std::min(ToSeconds(interval), 1.0));
    // Over a shorter time, a token bucket's burst and a stall's backlog could exceed the link's rate.
    if (time_without_backlog_ >= 1s) {
      const DataRate rate = DataRate::FromBytes(static_cast<int64_t>(usage.sent_bytes), interval);
      *estimate_ += std::max(rate * (1 / kMaxUnqueuedShare) - *estimate_, DataRate()) * kMeasurementGain;
    }
    if (time_without_backlog_ >= kMinLiftedTime && *estimate_ > measured_estimate_ * kMaxGrowth)
      estimate_.reset();
    return;
  }
  time_without_backlog_ = {};
  backlogged_time_ += usage.backlogged_time;
  backlogged_bytes_ += usage.backlogged_bytes;
  if (backlogged_time_ < kMinMeasuredTime) return;
  const DataRate rate = DataRate::FromBytes(static_cast<int64_t>(backlogged_bytes_), backlogged_time_);
  backlogged_time_ = {};
  backlogged_bytes_ = 0;
  if (rate < kMinLinkRate) return;
  if (!estimate_) {
    estimate_ = rate;
  } else if (rate < *estimate_ || usage.backlogged_time < interval * kOverflowingShare) {
    *estimate_ += (rate - *estimate_) * kMeasurementGain;
  }
  measured_estimate_ = *estimate_;
}

std::optional<DataRate> LinkCapacity::GetRate() const {
  if (!estimate_ || !configured_rate_) return estimate_ ? estimate_ : configured_rate_;
  return std::min(*estimate_, *configured_rate_);
}

}  // namespace ronde
