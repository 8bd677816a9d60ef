#include "cluster/membership/cluster_clock.h"

#include <algorithm>
#include <vector>

namespace ronde {

void ClusterClock::AddSample(const SocketAddress& monitor_address, Timestamp send_time, WallTime wall_time) {
  const TimeDelta min_offset = wall_time.time_since_epoch() - GetNow().time_since_epoch();
  const TimeDelta max_offset = wall_time.time_since_epoch() - send_time.time_since_epoch();
  if (max_offset < min_offset) return;
  // An offset moves only as far as a sample requires, so a slow reply does not disturb it.
  TimeDelta& offset = monitor_offsets_.try_emplace(monitor_address, GetOffset()).first->second;
  offset = std::clamp(offset, min_offset, max_offset);

  std::vector<TimeDelta> offsets;
  offsets.reserve(monitor_offsets_.size());
  for (const auto& [address, monitor_offset] : monitor_offsets_) offsets.push_back(monitor_offset);
  std::ranges::sort(offsets);
  // With an even count, any value between the two middle ones is a median.
  median_offset_ = std::clamp(GetOffset(), offsets[(offsets.size() - 1) / 2], offsets[offsets.size() / 2]);
}

WallTime ClusterClock::GetWallTime() const { return WallTime(GetNow().time_since_epoch() + GetOffset()); }

TimeDelta ClusterClock::GetOffset() const {
  if (median_offset_) return *median_offset_;
  return scheduler_.GetWallTime().time_since_epoch() - GetNow().time_since_epoch();
}

}  // namespace ronde
