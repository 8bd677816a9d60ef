#include "cluster/overload/load_shedder.h"

#include <algorithm>

namespace ronde {
namespace {

// Above this load, bursts no longer drain before the next ones.
constexpr double kMaxLoad = 0.96;
constexpr TimeDelta kMaxQueueDelay = 20ms;
// A queue on a node with less load is caused by other processes, and shedding would not shorten it.
constexpr double kMinQueuedLoad = 0.6;
// The depth rises by kMinIncrease per sample, and by up to kMaxIncrease for an excess or a long queue.
constexpr double kMinIncrease = 0.05;
constexpr double kMaxIncrease = 1;
constexpr TimeDelta kQueueDelayPerLevel = 250ms;
// The depth falls in proportion to the distance from this load. A higher gain restores video sooner, and
// overshoots more, since a paused layer takes half a second to return.
constexpr double kTargetLoad = 0.88;
constexpr double kRestoreGain = 0.8;
// Room for a surge is made before it arrives, on the assumption that a level saves this much load.
constexpr double kLoadPerLevel = 0.25;
constexpr double kMinSurge = 0.05;
constexpr double kMaxSurgeDepth = 2;

}  // namespace

void LoadShedder::AddSample(double load, double surge, TimeDelta queue_delay) {
  loads_[sample_count_ % kSampleCount] = load;
  queue_delays_[sample_count_++ % kSampleCount] = queue_delay;
  const double standing_load = std::ranges::min(loads_);
  const TimeDelta standing_delay = GetStandingQueueDelay();
  if (surge >= kMinSurge && standing_load + surge > kMaxLoad)
    depth_ =
        std::max(depth_, std::min((standing_load + surge - kTargetLoad) / kLoadPerLevel, kMaxSurgeDepth));
  if (standing_load > kMaxLoad || (standing_delay > kMaxQueueDelay && standing_load > kMinQueuedLoad)) {
    const double excess =
        std::max(standing_load - kMaxLoad, ToSeconds(standing_delay) / ToSeconds(kQueueDelayPerLevel));
    depth_ = std::min(depth_ + std::clamp(excess, kMinIncrease, kMaxIncrease), kMaxDepth);
    return;
  }
  const double recent_load = std::max(load, loads_[(sample_count_ + kSampleCount - 2) % kSampleCount]);
  depth_ = std::max(depth_ - kRestoreGain * std::max(kTargetLoad - recent_load - surge, 0.0), 0.0);
}

TimeDelta LoadShedder::GetStandingQueueDelay() const { return std::ranges::min(queue_delays_); }

}  // namespace ronde
