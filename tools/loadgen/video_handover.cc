#include "tools/loadgen/video_handover.h"

#include <algorithm>

namespace ronde::tools {
namespace {

// Bounds the search. The two connections differ by much less.
constexpr TimeDelta kMaxSkew = 10s;

}  // namespace

SourceId VideoHandover::GetSource(const ReceivedFrameRecord& frame) const {
  return history_.streams.at(frame.stream_index).source;
}

void VideoHandover::FilterLastFrame() {
  auto& frames = history_.received_frames;
  const ReceivedFrameRecord frame = frames.back();
  const SourceId source = GetSource(frame);
  const bool is_new = frame.connection_index == new_connection_index_;
  if (is_new == HasSwitched(source)) return;
  frames.pop_back();
  if (!is_new) return removed_old_frames_.push_back(frame);
  if (!frame.is_keyframe) return;
  // The old connection may have delivered the same pictures earlier. They count as replaced in the jitter
  // buffer, so the skew between the connections is measured as a freeze.
  const auto first_recent = std::ranges::find_if(frames.rbegin(), frames.rend(), [&](const auto& earlier) {
    return earlier.delivery_time < frame.delivery_time - kMaxSkew;
  });
  const auto first_replaced =
      std::stable_partition(first_recent.base(), frames.end(), [&](const auto& earlier) {
        return GetSource(earlier) != source || earlier.capture_time < frame.capture_time;
      });
  removed_old_frames_.insert(removed_old_frames_.end(), first_replaced, frames.end());
  frames.erase(first_replaced, frames.end());
  frames.push_back(frame);
  switched_sources_.insert(source);
}

void VideoHandover::RestoreOldFrames() {
  auto& frames = history_.received_frames;
  std::erase_if(frames,
                [this](const auto& frame) { return frame.connection_index == new_connection_index_; });
  frames.insert(frames.end(), removed_old_frames_.begin(), removed_old_frames_.end());
  std::ranges::stable_sort(frames, {}, &ReceivedFrameRecord::delivery_time);
}

}  // namespace ronde::tools
