#pragma once

#include <memory>

#include "base/result.h"
#include "media/model/frame.h"
#include "media/simd/instruction_sets.h"
#include "media/video_codec/image.h"
#include "media/video_codec/picture_budget.h"

namespace ronde {

// libyuv scales in 16.16 fixed point, which overflows near 32,768.
inline constexpr int kMaxDecodedDimension = 8192;

// Each decoder checks its images with this before any other code sees them.
Status CheckImageSize(int64_t width, int64_t height);

// Decodes the frames of one stream, in order. The size may change between them.
class ImageDecoder {
 public:
  ImageDecoder() = default;
  ImageDecoder(const ImageDecoder&) = delete;
  ImageDecoder& operator=(const ImageDecoder&) = delete;
  virtual ~ImageDecoder() = default;

  // Returns the newest image in display order, or null if the frame completes none. After an error, continue
  // with a new decoder and a keyframe. kResourceExhausted means that the stream exceeds a limit, or
  // `memory`, unless that is null.
  Result<ImagePointer> DecodeFrame(ByteView payload, DecoderMemory* memory = nullptr);
  // Returns the pixels that the last frame has decoded, also if they were not shown.
  int64_t GetFramePixelCount() const { return budget_.GetFramePixelCount(); }

 protected:
  // Reserves each picture from `GetBudget`.
  virtual Result<ImagePointer> DecodePayload(ByteView payload) = 0;
  PictureBudget& GetBudget() { return budget_; }

 private:
  PictureBudget budget_;
};

// `codec` is VP8 or H.264.
std::unique_ptr<ImageDecoder> CreateLibavcodecDecoder(Codec codec);
// Ronde's own decoder, or libavcodec without AVX2.
std::unique_ptr<ImageDecoder> CreateVp8Decoder(InstructionSet instruction_set = DetectInstructionSet());
std::unique_ptr<ImageDecoder> CreateVp9Decoder();
std::unique_ptr<ImageDecoder> CreateAv1Decoder();
// Ronde's own decoder, which needs AVX2.
std::unique_ptr<ImageDecoder> CreateBaselineH264Decoder(InstructionSet instruction_set);
// That decoder for the Constrained Baseline profile, and else libavcodec.
std::unique_ptr<ImageDecoder> CreateH264Decoder(InstructionSet instruction_set = DetectInstructionSet());

// `codec` is a video codec.
std::unique_ptr<ImageDecoder> CreateImageDecoder(Codec codec,
                                                 InstructionSet instruction_set = DetectInstructionSet());

}  // namespace ronde
