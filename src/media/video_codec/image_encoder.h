#pragma once

#include <memory>

#include "media/stamp/frame_sequencer.h"
#include "media/video_codec/image.h"

namespace ronde {

// One codec library's encoder. It neither drops a frame nor chooses a keyframe by itself.
class CodecEncoder {
 public:
  CodecEncoder() = default;
  CodecEncoder(const CodecEncoder&) = delete;
  CodecEncoder& operator=(const CodecEncoder&) = delete;
  virtual ~CodecEncoder() = default;

  // Returns a payload with the frame type, temporal layer and reference that `stamp` names, but without the
  // stamp. It is valid until the next call.
  virtual Result<ByteView> EncodeImage(const ImageView& image, const FrameStamp& stamp) = 0;
};

std::unique_ptr<CodecEncoder> CreateVp8Encoder(const VideoFormat& format);
// Constrained Baseline, with NAL units of at most kMaxH264NalUnitSize.
std::unique_ptr<CodecEncoder> CreateOpenH264Encoder(const VideoFormat& format);

// Lowers the bitrate by that of the stamps.
VideoFormat ExcludeStampRate(VideoFormat format);

// Encodes the consecutive images of one stream as stamped VP8 or H.264 frames.
class ImageEncoder {
 public:
  ImageEncoder(Codec codec, const VideoFormat& format);

  // `image` has the format's size. The other arguments and the result are those of
  // `SyntheticVideoStream::GenerateFrame`. The frame after an error is a keyframe.
  Result<Frame> EncodeImage(const ImageView& image, FrameStamp stamp, bool force_keyframe);

 private:
  const Codec codec_;
  // Its bitrate excludes the stamps.
  VideoFormat format_;
  FrameSequencer sequencer_;
  std::unique_ptr<CodecEncoder> codec_encoder_;
};

}  // namespace ronde
