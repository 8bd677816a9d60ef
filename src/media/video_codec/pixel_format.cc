#include "media/video_codec/pixel_format.h"

#include <libyuv.h>

#include <vector>

namespace ronde {
namespace {

int DivideRoundingUp(int size, int shift) { return (size + (1 << shift) - 1) >> shift; }

void ConvertGbrToI420(const ImageView& source, const ImageView& destination) {
  const int stride = 4 * source.width;
  std::vector<uint8_t> argb(static_cast<size_t>(stride) * source.height);
  libyuv::MergeARGBPlane(source.planes[2], source.strides[2], source.planes[0], source.strides[0],
                         source.planes[1], source.strides[1], nullptr, 0, argb.data(), stride, source.width,
                         source.height);
  libyuv::ARGBToI420(argb.data(), stride, destination.planes[0], destination.strides[0],
                     destination.planes[1], destination.strides[1], destination.planes[2],
                     destination.strides[2], source.width, source.height);
}

}  // namespace

DisplayProperties ConvertToI420(ImageView source, const PixelFormat& format, DisplayProperties properties,
                                const ImageView& destination) {
  const int plane_count = format.planes == PixelFormat::Planes::kGray ? 1 : 3;
  if (plane_count == 1) FillImage(destination, kBlack);
  std::array<std::vector<uint8_t>, 3> narrow_planes;
  for (int plane = 0; plane < plane_count; ++plane) {
    const int is_chroma = plane > 0 ? 1 : 0;
    const int width = DivideRoundingUp(source.width, is_chroma * format.chroma_shift_x);
    const int height = DivideRoundingUp(source.height, is_chroma * format.chroma_shift_y);
    if (format.bit_depth > 8) {
      narrow_planes[plane].resize(static_cast<size_t>(width) * height);
      libyuv::Convert16To8Plane(reinterpret_cast<const uint16_t*>(source.planes[plane]),
                                source.strides[plane] / 2, narrow_planes[plane].data(), width,
                                1 << (24 - format.bit_depth), width, height);
      source.planes[plane] = narrow_planes[plane].data();
      source.strides[plane] = width;
    }
    if (format.planes == PixelFormat::Planes::kGbr) continue;
    libyuv::ScalePlane(source.planes[plane], source.strides[plane], width, height, destination.planes[plane],
                       destination.strides[plane], DivideRoundingUp(source.width, is_chroma),
                       DivideRoundingUp(source.height, is_chroma), libyuv::kFilterBilinear);
  }
  if (format.planes != PixelFormat::Planes::kGbr) return properties;
  ConvertGbrToI420(source, destination);
  return {.sample_aspect_ratio = properties.sample_aspect_ratio};
}

}  // namespace ronde
