#include <fmt/format.h>

#include "media/h264_decoder/stream_decoder.h"
#include "media/video_codec/decoded_picture.h"
#include "media/video_codec/image_decoder.h"

namespace ronde {
namespace {

class BaselineDecoder : public ImageDecoder {
 public:
  explicit BaselineDecoder(InstructionSet instruction_set)
      : decoder_(instruction_set, [this](const h264::SequenceParameters& sequence) -> Result<PaddedPicture> {
          if (const Status status = CheckImageSize(16 * sequence.column_count, 16 * sequence.row_count);
              !status)
            return status.GetError();
          return AcquirePicture(pool_, GetBudget(), sequence.column_count, sequence.row_count);
        }) {}

 protected:
  Result<ImagePointer> DecodePayload(ByteView payload) override {
    const Result<h264::StreamDecoder::Output> output = decoder_.DecodeAccessUnit(payload);
    if (!output) {
      return Error{output.GetError().code, fmt::format("cannot decode payload_size={}: {}", payload.size(),
                                                       output.GetError().message)};
    }
    if (!output->picture.storage) return ImagePointer();
    const h264::SequenceParameters& sequence = output->sequence;
    return CreateImage(
        output->picture, sequence.visible_area,
        {GetColorMatrix(sequence.matrix_coefficients), sequence.is_full_range, sequence.sample_aspect_ratio});
  }

 private:
  ImagePool pool_;
  h264::StreamDecoder decoder_;
};

// Changes to libavcodec at the first keyframe that the own decoder refuses, as for another profile. It takes
// every frame with a sequence parameter set for a keyframe, since Ronde's keyframes have one.
class H264Decoder : public ImageDecoder {
 public:
  explicit H264Decoder(InstructionSet instruction_set)
      : decoder_(CreateBaselineH264Decoder(instruction_set)) {}

 protected:
  Result<ImagePointer> DecodePayload(ByteView payload) override {
    Result<ImagePointer> image = DelegateFrame(payload);
    if (image || image.GetError().code == ErrorCode::kResourceExhausted || uses_libavcodec_ ||
        !HasSequenceParameters(payload))
      return image;
    uses_libavcodec_ = true;
    decoder_ = CreateLibavcodecDecoder(Codec::kH264);
    return DelegateFrame(payload);
  }

 private:
  Result<ImagePointer> DelegateFrame(ByteView payload) {
    Result<ImagePointer> image = decoder_->DecodeFrame(payload, GetBudget().GetMemory());
    GetBudget().AddPixels(decoder_->GetFramePixelCount());
    return image;
  }

  static bool HasSequenceParameters(ByteView payload) {
    while (!payload.empty()) {
      if (h264::GetNalUnitType(h264::TakeNalUnit(payload)) == h264::NalUnitType::kSequenceParameters)
        return true;
    }
    return false;
  }

  std::unique_ptr<ImageDecoder> decoder_;
  bool uses_libavcodec_ = false;
};

}  // namespace

std::unique_ptr<ImageDecoder> CreateBaselineH264Decoder(InstructionSet instruction_set) {
  return std::make_unique<BaselineDecoder>(instruction_set);
}

std::unique_ptr<ImageDecoder> CreateH264Decoder(InstructionSet instruction_set) {
  if (instruction_set == InstructionSet::kBaseline) return CreateLibavcodecDecoder(Codec::kH264);
  return std::make_unique<H264Decoder>(instruction_set);
}

}  // namespace ronde
