#include "media/video_codec/image_decoder.h"

#include <fmt/format.h>

namespace ronde {

Status CheckImageSize(int64_t width, int64_t height) {
  if (std::max(width, height) <= kMaxDecodedDimension && width * height <= kMaxDecodedPixelCount) return kOk;
  return Error{ErrorCode::kResourceExhausted,
               fmt::format("size={}x{} exceeds max_dimension={} or max_pixel_count={}", width, height,
                           kMaxDecodedDimension, kMaxDecodedPixelCount)};
}

Result<ImagePointer> ImageDecoder::DecodeFrame(ByteView payload, DecoderMemory* memory) {
  budget_.StartFrame(memory);
  Result<ImagePointer> image = DecodePayload(payload);
  if (!budget_.GetStatus()) return budget_.GetStatus().GetError();
  // A frame of VP9 or AV1 can show an earlier picture, which is copied.
  if (image && *image && GetFramePixelCount() == 0)
    budget_.AddPixels(int64_t{(*image)->GetView().width} * (*image)->GetView().height);
  return image;
}

std::unique_ptr<ImageDecoder> CreateImageDecoder(Codec codec, InstructionSet instruction_set) {
  if (codec == Codec::kVp8) return CreateVp8Decoder(instruction_set);
  if (codec == Codec::kVp9) return CreateVp9Decoder();
  if (codec == Codec::kAv1) return CreateAv1Decoder();
  RONDE_CHECK(codec == Codec::kH264);
  return CreateH264Decoder(instruction_set);
}

}  // namespace ronde
