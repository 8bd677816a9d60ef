#pragma once

#include <optional>
#include <vector>

#include "media/video_codec/bilinear_kernels.h"
#include "media/video_codec/image.h"

namespace ronde {

// A faster `ScaleImage` for the same sizes again and again. It halves a source that is at least twice as
// large, and interpolates bilinearly from there.
class ImageScaler {
 public:
  void DrawScaled(const ImageView& source, const ImageView& destination);

 private:
  struct ColumnFilter {
    int source_width = 0;
    int width = 0;
    std::vector<ColumnGroup> groups;
  };

  void InterpolateImage(const ImageView& source, const ImageView& destination);

  std::optional<Image> reduced_;
  // For luma and chroma.
  std::array<ColumnFilter, 2> filters_;
  std::vector<uint8_t> row_;
};

}  // namespace ronde
