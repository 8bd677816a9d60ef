#include "video/image.h"

#include <libyuv.h>

#include "base/check.h"

namespace ronde {
namespace {

// The width of the widest vector that libyuv and the codecs load.
constexpr int kStrideAlignment = 32;

int ComputeStride(int width) { return (width + kStrideAlignment - 1) / kStrideAlignment * kStrideAlignment; }

void TransposeImage(const ImageView& source, const ImageView& destination) {
  for (const int plane : {0, 1, 2}) {
    const int shift = plane == 0 ? 0 : 1;
    libyuv::TransposePlane(source.planes[plane], source.strides[plane], destination.planes[plane],
                           destination.strides[plane], (source.width + shift) >> shift,
                           (source.height + shift) >> shift);
  }
}

void ApplyFilter(const ImageView& source, const ImageView& destination) {
  const auto& [width, height, planes, strides] = destination;
  // libyuv applies the box filter below half the size, and the bilinear filter otherwise.
  libyuv::I420Scale(source.planes[0], source.strides[0], source.planes[1], source.strides[1],
                    source.planes[2], source.strides[2], source.width, source.height, planes[0], strides[0],
                    planes[1], strides[1], planes[2], strides[2], width, height, libyuv::kFilterBox);
}

}  // namespace

ImageView ImageView::Crop(const Rectangle& area) const {
  ImageView view{area.width, area.height, planes, strides};
  view.planes[0] += area.y * strides[0] + area.x;
  for (const int plane : {1, 2}) view.planes[plane] += area.y / 2 * strides[plane] + area.x / 2;
  return view;
}

Color ImageView::GetPixel(int x, int y) const {
  const ImageView view = Crop({x, y, 1, 1});
  return {*view.planes[0], *view.planes[1], *view.planes[2]};
}

Image::Image(int width, int height) {
  const int luma_stride = ComputeStride(width);
  const int chroma_stride = ComputeStride((width + 1) / 2);
  const int luma_size = luma_stride * height;
  const int chroma_size = chroma_stride * ((height + 1) / 2);
  storage_ = std::make_unique_for_overwrite<uint8_t[]>(luma_size + 2 * chroma_size + kStrideAlignment);
  view_ = {width,
           height,
           {&storage_[0], &storage_[luma_size], &storage_[luma_size + chroma_size]},
           {luma_stride, chroma_stride, chroma_stride}};
}

ImagePointer CopyImage(const ImageView& source, int rotation_degrees) {
  RONDE_CHECK(rotation_degrees % 90 == 0 && rotation_degrees < 360);
  const ImagePointer image = rotation_degrees % 180 == 0
                                 ? std::make_shared<Image>(source.width, source.height)
                                 : std::make_shared<Image>(source.height, source.width);
  const ImageView& copy = image->GetView();
  libyuv::I420Rotate(source.planes[0], source.strides[0], source.planes[1], source.strides[1],
                     source.planes[2], source.strides[2], copy.planes[0], copy.strides[0], copy.planes[1],
                     copy.strides[1], copy.planes[2], copy.strides[2], source.width, source.height,
                     static_cast<libyuv::RotationMode>(rotation_degrees));
  return image;
}

void FillImage(const ImageView& destination, Color color) {
  const auto& [width, height, planes, strides] = destination;
  libyuv::I420Rect(planes[0], strides[0], planes[1], strides[1], planes[2], strides[2], 0, 0, width, height,
                   color.y, color.u, color.v);
}

// libyuv interpolates between rows 32 pixels at a time, and between columns 2 at a time unless it doubles the
// width. Widening the transposed image is therefore 2.4 times as fast (journal/software_encoder.md).
void ScaleImage(const ImageView& source, const ImageView& destination) {
  if (destination.width <= source.width || destination.width == 2 * source.width)
    return ApplyFilter(source, destination);
  const Image transposed(source.height, source.width);
  const Image widened_transposed(source.height, destination.width);
  const Image widened(destination.width, source.height);
  TransposeImage(source, transposed.GetView());
  ApplyFilter(transposed.GetView(), widened_transposed.GetView());
  TransposeImage(widened_transposed.GetView(), widened.GetView());
  ApplyFilter(widened.GetView(), destination);
}

}  // namespace ronde
