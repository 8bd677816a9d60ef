#include "media/video_codec/image_scaler.h"

#include <libyuv.h>

namespace ronde {
namespace {

ImageView ReserveImage(std::optional<Image>& buffer, int width, int height) {
  if (!buffer || buffer->GetView().width < width || buffer->GetView().height < height)
    buffer.emplace(width, height);
  return buffer->GetView().Crop({0, 0, width, height});
}

void TransposeImage(const ImageView& source, const ImageView& destination) {
  for (const int plane : {0, 1, 2}) {
    const int shift = plane == 0 ? 0 : 1;
    libyuv::TransposePlane(source.planes[plane], source.strides[plane], destination.planes[plane],
                           destination.strides[plane], (source.width + shift) >> shift,
                           (source.height + shift) >> shift);
  }
}

}  // namespace

// libyuv's filter between rows is much faster than the one between columns, unless that doubles the width. So
// this widens the transposed image (journal/software_encoder.md).
void ImageScaler::DrawScaled(const ImageView& source, const ImageView& destination) {
  if (destination.width <= source.width || destination.width == 2 * source.width)
    return ScaleImage(source, destination);
  const ImageView transposed = ReserveImage(transposed_, source.height, source.width);
  const ImageView widened_transposed = ReserveImage(widened_transposed_, source.height, destination.width);
  const ImageView widened = ReserveImage(widened_, destination.width, source.height);
  TransposeImage(source, transposed);
  ScaleImage(transposed, widened_transposed);
  TransposeImage(widened_transposed, widened);
  ScaleImage(widened, destination);
}

}  // namespace ronde
