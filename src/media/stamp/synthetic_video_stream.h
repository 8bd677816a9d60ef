#pragma once

#include <random>

#include "media/stamp/frame_sequencer.h"

namespace ronde {

// Produces the consecutive frames of one simulcast layer or rendition, for synthetic senders and for the
// synthetic encoder.
//
// A keyframe is 6 times the mean frame size. Other frames vary uniformly by 30% around the mean of their
// temporal layer, which follows from `VideoFormat::GetBitrate`.
class SyntheticVideoStream {
 public:
  SyntheticVideoStream(Codec codec, const VideoFormat& format, uint64_t seed);

  // The caller sets the fields of `stamp` from `source` to `tiles`; this sets the others. The first frame
  // is always a keyframe. In the result, `position` is the stamped capture time in generation zero.
  Frame GenerateFrame(FrameStamp stamp, bool force_keyframe);
  // The next frame must be a keyframe.
  void SetCodec(Codec codec);

 private:
  size_t GenerateFrameSize(const FrameStamp& stamp);

  Codec codec_;
  VideoFormat format_;
  std::minstd_rand random_engine_;
  FrameSequencer sequencer_;
};

}  // namespace ronde
