#pragma once

#include <span>

#include "base/result.h"
#include "media/video_codec/decoder_memory.h"
#include "media/video_codec/image_decoder.h"

namespace ronde {

// Decodes a stream from one keyframe on, and encodes its last picture as a new keyframe. One thread at a time
// may use it.
class StillPictureEncoder {
 public:
  explicit StillPictureEncoder(std::shared_ptr<DecoderMemory::SharedSize> shared_size)
      : memory_(std::move(shared_size)) {}

  // `frames` follow those of the previous call. `EncodePicture` returns the first error.
  void DecodeFrames(std::span<const FramePointer> frames);
  // The result is H.264 if the stream is, and otherwise VP8. It satisfies `IsStillPicture`, and has the
  // position of the last frame. A picture beyond the encoders' limits is scaled to them.
  Result<Frame> EncodePicture() const;

 private:
  DecoderMemory memory_;
  std::unique_ptr<ImageDecoder> decoder_;
  FramePointer last_frame_;
  Result<ImagePointer> last_image_ = ImagePointer();
};

}  // namespace ronde
