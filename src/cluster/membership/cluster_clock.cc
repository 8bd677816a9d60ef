#include "cluster/membership/cluster_clock.h"

#include <algorithm>
#include <vector>

#include "cluster/membership/slewing_clock.h"

namespace ronde {
namespace {

// A smaller difference between two samples can be drift.
constexpr TimeDelta kMinRestoredStep = 50ms;
// A monitor that has not restored its clock by then is followed.
constexpr TimeDelta kRestoreTimeout = 1s;
constexpr size_t kMaxStepCount = 64;

}  // namespace

std::optional<RestoreClockMessage> ClusterClock::AddSample(const SocketAddress& monitor_address,
                                                           const HeartbeatReply& reply) {
  const TimeDelta wall_time = reply.monitor_wall_time.time_since_epoch();
  const TimeDelta send_time = reply.heartbeat_send_time.time_since_epoch();
  const TimeDelta min_offset = wall_time - GetNow().time_since_epoch();
  const TimeDelta max_offset = wall_time - send_time;
  if (max_offset < min_offset) return std::nullopt;
  const auto [entry, is_first_sample] = monitors_.try_emplace(monitor_address, MonitorClock{GetOffset()});
  MonitorClock& monitor = entry->second;
  // A monitor that was ahead of the median is restored only to the median.
  const TimeDelta previous_offset = std::min(monitor.offset, GetOffset());
  const TimeDelta step = previous_offset - max_offset;
  if (!is_first_sample && step >= kMinRestoredStep && step <= kMaxSlewedStep) {
    if (!monitor.restore_deadline) monitor.restore_deadline = GetNow() + kRestoreTimeout;
    if (GetNow() < *monitor.restore_deadline)
      return RestoreClockMessage{reply.monitor_time, WallTime(send_time + previous_offset)};
  }
  monitor.restore_deadline.reset();
  // An offset moves only as far as a sample requires, so a slow reply does not disturb it.
  monitor.offset = std::clamp(monitor.offset, min_offset, max_offset);
  monitor.host_offset = monitor.offset - reply.clock_lead_ms * 1ms;
  const TimeDelta median_offset = ComputeMedian(&MonitorClock::offset);
  // A first sample changes only this node's knowledge of the clock.
  if (!is_first_sample && std::chrono::abs(median_offset - GetOffset()) >= ClockStep::kMinSize) {
    if (steps_.size() == kMaxStepCount) steps_.erase(steps_.begin());
    steps_.push_back({GetWallTime(), WallTime(GetNow().time_since_epoch() + median_offset)});
  }
  median_offset_ = median_offset;
  return std::nullopt;
}

TimeDelta ClusterClock::ComputeMedian(TimeDelta MonitorClock::* field) const {
  std::vector<TimeDelta> offsets;
  offsets.reserve(monitors_.size());
  for (const auto& [address, monitor] : monitors_) offsets.push_back(monitor.*field);
  std::ranges::sort(offsets);
  // With an even count, any value between the two middle ones is a median.
  return std::clamp(GetOffset(), offsets[(offsets.size() - 1) / 2], offsets[offsets.size() / 2]);
}

WallTime ClusterClock::GetHostTime() const {
  if (monitors_.empty()) return GetWallTime();
  return WallTime(GetNow().time_since_epoch() + ComputeMedian(&MonitorClock::host_offset));
}

WallTime ClusterClock::GetWallTime() const { return WallTime(GetNow().time_since_epoch() + GetOffset()); }

TimeDelta ClusterClock::GetOffset() const {
  if (median_offset_) return *median_offset_;
  return scheduler_.GetWallTime().time_since_epoch() - GetNow().time_since_epoch();
}

WallTime GetExternalTime(const Scheduler& scheduler) {
  const auto* clock = dynamic_cast<const ClusterClock*>(&scheduler);
  return clock != nullptr ? clock->GetHostTime() : scheduler.GetWallTime();
}

std::vector<ClockStep> ListClockSteps(const Scheduler& scheduler) {
  const auto* clock = dynamic_cast<const ClusterClock*>(&scheduler);
  return clock != nullptr ? clock->GetSteps() : std::vector<ClockStep>();
}

}  // namespace ronde
