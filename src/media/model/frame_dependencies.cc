#include "media/model/frame_dependencies.h"

#include <algorithm>

namespace ronde {

void ReferenceChain::LinkFrame(Frame& frame, bool is_layer_sync) {
  RONDE_CHECK(frame.temporal_layer < kMaxTemporalLayers);
  if (frame.is_keyframe) {
    newest_sequences_ = {};
    frame.temporal_layer = 0;
  }
  frame.sequence = ++last_sequence_;
  frame.references = {};
  std::copy_n(newest_sequences_.begin(), is_layer_sync ? 1 : frame.temporal_layer + 1,
              frame.references.begin());
  newest_sequences_[frame.temporal_layer] = frame.sequence;
}

bool DecodabilityTracker::IsDecodable(const Frame& frame) const {
  if (frame.temporal_layer >= kMaxTemporalLayers) return false;
  if (CanStartAt(frame)) return true;
  if (frame.is_keyframe)
    return frame.refresh == Refresh::kGradual && last_sequence_ != 0 && frame.epoch == epoch_ &&
           frame.sequence == last_sequence_ + 1;
  if (last_sequence_ == 0 || frame.epoch != epoch_ || frame.sequence <= last_sequence_ ||
      frame.references[0] == 0) {
    return false;
  }
  return std::ranges::equal(frame.references, newest_sequences_, [](uint32_t reference, uint32_t newest) {
    return reference == 0 || reference == newest;
  });
}

void DecodabilityTracker::AcceptFrame(const Frame& frame) {
  if (frame.is_keyframe) newest_sequences_ = {};
  epoch_ = frame.epoch;
  last_sequence_ = frame.sequence;
  newest_sequences_[frame.temporal_layer] = frame.sequence;
}

bool IsLayerSync(const Frame& frame) {
  return std::all_of(frame.references.begin() + 1, frame.references.end(),
                     [](uint32_t reference) { return reference == 0; });
}

}  // namespace ronde
