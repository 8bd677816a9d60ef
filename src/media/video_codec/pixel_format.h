#pragma once

#include "media/video_codec/image.h"

namespace ronde {

// Any planar format that a decoder outputs.
struct PixelFormat {
  enum class Planes : uint8_t { kYuv, kGray, kGbr };

  Planes planes = Planes::kYuv;
  // From 8 to 16. A sample of over 8 bits has two bytes.
  int bit_depth = 8;
  // The binary logarithms of the chroma subsampling.
  int chroma_shift_x = 1;
  int chroma_shift_y = 1;

  bool operator==(const PixelFormat&) const = default;
};

// `source` has `format`, strides in bytes, and the size of `destination`. Returns the properties of the
// result.
DisplayProperties ConvertToI420(ImageView source, const PixelFormat& format, DisplayProperties properties,
                                const ImageView& destination);

}  // namespace ronde
