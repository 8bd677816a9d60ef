#include "tools/loadgen/position_tracker.h"

#include <algorithm>
#include <ranges>

#include "rtc/rtp/rtp_parameters.h"

namespace ronde::tools {
namespace {

constexpr size_t kMaxTimingCount = 8;

}  // namespace

PositionTracker::Source& PositionTracker::UpdateSource(SourceId source_id) {
  Source& source = sources_[source_id];
  source.last_update_number = ++update_count_;
  if (sources_.size() > kMaxSourceCount) {
    sources_.erase(std::ranges::min_element(
        sources_, {}, [](const auto& entry) { return entry.second.last_update_number; }));
  }
  return source;
}

void PositionTracker::AddTiming(SourceId source, int track_index, uint32_t rtp_timestamp,
                                FramePosition position) {
  std::deque<Timing>& timings = UpdateSource(source).timings;
  if (timings.size() == kMaxTimingCount) timings.pop_front();
  timings.push_back({{track_index, rtp_timestamp}, position});
}

void PositionTracker::AddFrame(SourceId source, int track_index, uint32_t rtp_timestamp) {
  UpdateSource(source).last_frame = {track_index, rtp_timestamp};
}

void PositionTracker::ResetTimings() {
  for (auto& [source_id, source] : sources_) {
    source.earlier_position = ComputePosition(source);
    source.timings.clear();
    source.last_frame.reset();
  }
}

std::optional<FramePosition> PositionTracker::ComputePosition(const Source& source) {
  if (!source.last_frame) return source.earlier_position;
  for (const auto& [slot_time, position] : source.timings | std::views::reverse) {
    const auto tick_count = static_cast<int32_t>(source.last_frame->rtp_timestamp - slot_time.rtp_timestamp);
    if (slot_time.track_index != source.last_frame->track_index || tick_count < 0) continue;
    const TimeDelta elapsed_time = TimeDelta(1s) * tick_count / GetRtpClockRate(MediaKind::kVideo);
    return FramePosition{position.generation, position.capture_time + elapsed_time};
  }
  return source.earlier_position;
}

std::map<SourceId, FramePosition> PositionTracker::GetPositions() const {
  std::map<SourceId, FramePosition> positions;
  for (const auto& [source_id, source] : sources_) {
    if (const std::optional<FramePosition> position = ComputePosition(source))
      positions[source_id] = *position;
  }
  return positions;
}

}  // namespace ronde::tools
