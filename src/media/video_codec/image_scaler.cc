#include "media/video_codec/image_scaler.h"

#include <algorithm>

namespace ronde {
namespace {

constexpr int kGroupSize = 16;
// A chroma row then fills a vector.
constexpr int kMinWidth = 64;

// The first of the two source samples around the centre of an output sample, and the weight of the second.
struct Tap {
  int index = 0;
  int weight = 0;
};

Tap ComputeTap(int64_t output_index, int source_size, int size) {
  const int64_t position =
      ((2 * output_index + 1) * source_size * kBilinearScale + size) / (2 * size) - kBilinearScale / 2;
  const int clamped =
      static_cast<int>(std::clamp<int64_t>(position, 0, int64_t{source_size - 1} * kBilinearScale));
  return {clamped / kBilinearScale, clamped % kBilinearScale};
}

// The last group overlaps the one before it.
std::vector<ColumnGroup> CreateColumnGroups(int source_width, int width) {
  std::vector<ColumnGroup> groups;
  for (int x = 0; x < width; x += kGroupSize) {
    ColumnGroup& group = groups.emplace_back();
    group.output_offset = std::min(x, width - kGroupSize);
    for (size_t index = 0; index < kGroupSize; ++index) {
      const Tap tap = ComputeTap(group.output_offset + static_cast<int>(index), source_width, width);
      if (index % 8 == 0) group.window_offsets[index / 8] = tap.index;
      group.positions[2 * index] = tap.index - group.window_offsets[index / 8];
      group.positions[2 * index + 1] = group.positions[2 * index] + 1;
      group.weights[2 * index] = kBilinearScale - tap.weight;
      group.weights[2 * index + 1] = tap.weight;
    }
  }
  return groups;
}

}  // namespace

void ImageScaler::DrawScaled(const ImageView& source, const ImageView& destination) {
  const int ratio = std::min(source.width / destination.width, source.height / destination.height);
  // From a ratio of 4 on, the width test leaves the image to libyuv's box filter, which is sharper there.
  const int divisor = std::clamp(ratio, 1, 2);
  const int width = source.width / divisor;
  const int height = source.height / divisor;
  // libyuv is fast at these ratios only: 1 and 2.
  const bool is_exact = width == destination.width && height == destination.height;
  if (is_exact || width > 2 * destination.width - 2 || std::min(width, destination.width) < kMinWidth ||
      !__builtin_cpu_supports("avx2"))
    return ScaleImage(source, destination);
  if (divisor == 1) return InterpolateImage(source, destination);
  if (!reduced_ || reduced_->GetView().width != width || reduced_->GetView().height != height)
    reduced_.emplace(width, height);
  ScaleImage(source, reduced_->GetView());
  InterpolateImage(reduced_->GetView(), destination);
}

void ImageScaler::InterpolateImage(const ImageView& source, const ImageView& destination) {
  row_.resize(source.width + kGroupSize);
  for (const int plane : {0, 1, 2}) {
    const auto get_size = [shift = plane == 0 ? 0 : 1](int size) { return (size + shift) >> shift; };
    ColumnFilter& filter = filters_[std::min(plane, 1)];
    const int source_width = get_size(source.width);
    const int width = get_size(destination.width);
    if (filter.source_width != source_width || filter.width != width)
      filter = {source_width, width, CreateColumnGroups(source_width, width)};
    const ptrdiff_t stride = source.strides[plane];
    for (ptrdiff_t y = 0; y < get_size(destination.height); ++y) {
      const Tap tap = ComputeTap(y, get_size(source.height), get_size(destination.height));
      const uint8_t* top = source.planes[plane] + tap.index * stride;
      BlendRows(top, tap.weight == 0 ? top : top + stride, tap.weight, source_width, row_.data());
      BlendColumns(row_.data(), filter.groups.data(), filter.groups.size(),
                   destination.planes[plane] + y * destination.strides[plane]);
    }
  }
}

}  // namespace ronde
