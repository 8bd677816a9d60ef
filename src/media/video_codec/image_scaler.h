#pragma once

#include <optional>

#include "media/video_codec/image.h"

namespace ronde {

// `ScaleImage` with buffers that make enlarging faster.
class ImageScaler {
 public:
  void DrawScaled(const ImageView& source, const ImageView& destination);

 private:
  std::optional<Image> transposed_;
  std::optional<Image> widened_transposed_;
  std::optional<Image> widened_;
};

}  // namespace ronde
