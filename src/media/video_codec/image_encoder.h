#pragma once

#include <memory>

#include "media/stamp/frame_sequencer.h"
#include "media/video_codec/image.h"

namespace ronde {

// One codec's encoder. It neither drops a frame nor chooses a keyframe by itself. With a format that its
// library refuses, each `EncodeImage` fails.
class CodecEncoder {
 public:
  CodecEncoder() = default;
  CodecEncoder(const CodecEncoder&) = delete;
  CodecEncoder& operator=(const CodecEncoder&) = delete;
  virtual ~CodecEncoder() = default;

  // Returns a payload with the frame type, temporal layer and reference that `stamp` names, but without the
  // stamp. It is valid until the next call. Outside `changed_areas`, `image` equals the previous one.
  virtual Result<ByteView> EncodeImage(const ImageView& image, std::span<const Rectangle> changed_areas,
                                       const FrameStamp& stamp) = 0;
};

inline constexpr int kDefaultMinQp = 16;

std::unique_ptr<CodecEncoder> CreateVp8Encoder(const VideoFormat& format);
// Constrained Baseline, with NAL units of at most kMaxH264NalUnitSize.
std::unique_ptr<CodecEncoder> CreateOpenH264Encoder(const VideoFormat& format, int min_qp = kDefaultMinQp);
// The same from the project's own encoder, which is faster and keeps each second within the rate, stamps
// included. Returns null for temporal layers, a width that is not a multiple of 16, or a processor without
// AVX2.
std::unique_ptr<CodecEncoder> CreateCompositeEncoder(const VideoFormat& format);

// Lowers the bitrate by that of the stamps.
VideoFormat ExcludeStampRate(VideoFormat format);

// Encodes the consecutive images of one stream as stamped VP8 or H.264 frames.
class ImageEncoder {
 public:
  ImageEncoder(Codec codec, const VideoFormat& format);

  // `image` has the format's size. The other arguments and the result are those of
  // `SyntheticVideoStream::GenerateFrame`. The frame after an error is a keyframe. Without `changed_areas`,
  // all of the image may have changed.
  Result<Frame> EncodeImage(const ImageView& image, FrameStamp stamp, bool force_keyframe,
                            std::optional<std::span<const Rectangle>> changed_areas = std::nullopt);

 private:
  const Codec codec_;
  const VideoFormat format_;
  FrameSequencer sequencer_;
  std::unique_ptr<CodecEncoder> codec_encoder_;
  // OpenH264's. It is raised for `coarse_frame_count_` more frames, after a frame that was too large to send.
  int min_qp_ = kDefaultMinQp;
  int coarse_frame_count_ = 0;
};

}  // namespace ronde
