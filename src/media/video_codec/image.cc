#include "media/video_codec/image.h"

#include <libyuv.h>

namespace ronde {
namespace {

// The width of the widest vector that libyuv and the codecs load.
constexpr int kStrideAlignment = 32;
// libyuv's box filter divides by a box's area in 16 bits, so a larger box gives wrong colours.
constexpr int kMaxBoxSize = 32;

int ComputeStride(int width) { return (width + kStrideAlignment - 1) / kStrideAlignment * kStrideAlignment; }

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
  constexpr std::align_val_t kCacheLineSize{64};
  auto* samples =
      static_cast<uint8_t*>(operator new(luma_size + 2 * chroma_size + kStrideAlignment, kCacheLineSize));
  owner_ = std::shared_ptr<void>(samples, [](void* storage) { operator delete(storage, kCacheLineSize); });
  view_ = {width,
           height,
           {&samples[0], &samples[luma_size], &samples[luma_size + chroma_size]},
           {luma_stride, chroma_stride, chroma_stride}};
}

void FillImage(const ImageView& destination, Color color) {
  const auto& [width, height, planes, strides] = destination;
  libyuv::I420Rect(planes[0], strides[0], planes[1], strides[1], planes[2], strides[2], 0, 0, width, height,
                   color.y, color.u, color.v);
}

void ScaleImage(const ImageView& source, const ImageView& destination) {
  const auto& [width, height, planes, strides] = destination;
  // libyuv applies the box filter below half the size, and the bilinear filter otherwise.
  const bool is_box_exact = source.width <= kMaxBoxSize * width && source.height <= kMaxBoxSize * height;
  libyuv::I420Scale(source.planes[0], source.strides[0], source.planes[1], source.strides[1],
                    source.planes[2], source.strides[2], source.width, source.height, planes[0], strides[0],
                    planes[1], strides[1], planes[2], strides[2], width, height,
                    is_box_exact ? libyuv::kFilterBox : libyuv::kFilterBilinear);
}

}  // namespace ronde
