#include "media/video_codec/image_decoder.h"

namespace ronde {

std::unique_ptr<ImageDecoder> CreateImageDecoder(Codec codec) {
  if (codec == Codec::kVp8) return CreateVp8Decoder();
  if (codec == Codec::kVp9) return CreateVp9Decoder();
  if (codec == Codec::kAv1) return CreateAv1Decoder();
  RONDE_CHECK(codec == Codec::kH264);
  return CreateH264Decoder();
}

}  // namespace ronde
