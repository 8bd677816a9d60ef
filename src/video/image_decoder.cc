#include "video/image_decoder.h"

namespace ronde {

std::unique_ptr<ImageDecoder> CreateImageDecoder(Codec codec) {
  if (codec == Codec::kVp8) return CreateVp8Decoder();
  RONDE_CHECK(codec == Codec::kH264);
  return CreateH264Decoder();
}

}  // namespace ronde
