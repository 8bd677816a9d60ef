#include "media/stamp/synthetic_frame.h"

#include "media/stamp/h264_bitstream.h"
#include "media/stamp/vp8_bitstream.h"

namespace ronde {

Bytes WriteSyntheticFrame(Codec codec, const FrameStamp& stamp, size_t target_size,
                          const StreamContext& context) {
  RONDE_CHECK(codec != Codec::kOpus);
  return codec == Codec::kVp8 ? WriteVp8Frame(stamp, target_size)
                              : WriteH264AccessUnit(stamp, target_size, context);
}

}  // namespace ronde
