#pragma once

#include "media/simd/padded_picture.h"
#include "media/video_codec/image_pool.h"
#include "media/video_codec/picture_budget.h"

namespace ronde {

// The sizes are in macroblocks. The samples are uninitialized.
inline Result<PaddedPicture> AcquirePicture(ImagePool& pool, PictureBudget& budget, int column_count,
                                            int row_count) {
  const int width = kFilterMargin + 16 * column_count;
  const int height = 16 * (row_count + kFilterBandSize + 1);
  std::shared_ptr<const void> reservation =
      budget.ReservePicture(int64_t{width} * height * 3 / 2, int64_t{256} * column_count * row_count);
  if (!reservation) return budget.GetStatus().GetError();
  ImagePointer image = pool.AcquireImage(width, height);
  const ImageView view = image->GetView().Crop({kFilterMargin, 16, 0, 0});
  return PaddedPicture{{view.planes[0], view.planes[1], view.planes[2], view.strides[0], view.strides[1]},
                       std::make_shared<std::pair<std::shared_ptr<const void>, ImagePointer>>(
                           std::move(reservation), std::move(image))};
}

inline ImagePointer CreateImage(const PaddedPicture& picture, const Rectangle& area,
                                const DisplayProperties& properties = {}) {
  const PlanePointers& planes = picture.planes;
  const auto chroma_stride = static_cast<int>(planes.chroma_stride);
  const ImageView view{.planes = {planes.luma, planes.blue, planes.red},
                       .strides = {static_cast<int>(planes.luma_stride), chroma_stride, chroma_stride}};
  return std::make_shared<const Image>(view.Crop(area), properties, picture.storage);
}

}  // namespace ronde
