#include "media/video_codec/color_conversion.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace ronde {
namespace {

// The arithmetic stays within 16 bits, which the compiler vectorizes well: a factor has 14 fractional bits,
// and a product 5.
int16_t ConvertFactor(double factor) { return static_cast<int16_t>(std::lround(factor * (1 << 14))); }
int16_t MultiplySample(int sample, int16_t factor) {
  return static_cast<int16_t>(static_cast<int16_t>(sample * 128) * factor >> 16);
}
uint8_t RoundSample(int value, int offset) {
  return static_cast<uint8_t>(
      std::clamp<int16_t>(static_cast<int16_t>(static_cast<int16_t>(value + offset * 32 + 17) >> 5), 0, 255));
}

// What one unit of a source's chroma adds to each BT.601 component.
struct ChromaFactors {
  int16_t luma;
  int16_t blue;
  int16_t red;
};

// `red` and `blue` are the differences from the luma that the unit stands for (ITU-T H.264, section E.2.1).
ChromaFactors ComputeChromaFactors(const DisplayProperties& properties, double red, double blue) {
  const auto& [red_weight, blue_weight] = properties.matrix;
  const double green = -(red_weight * red + blue_weight * blue) / (1 - red_weight - blue_weight);
  const double luma = kBt601.red_weight * red + kBt601.blue_weight * blue +
                      (1 - kBt601.red_weight - kBt601.blue_weight) * green;
  const double unit = properties.is_full_range ? 1.0 / 255 : 1.0 / 224;
  return {ConvertFactor(219 * unit * luma),
          ConvertFactor(112 * unit * (blue - luma) / (1 - kBt601.blue_weight)),
          ConvertFactor(112 * unit * (red - luma) / (1 - kBt601.red_weight))};
}

}  // namespace

void ConvertToBt601(const ImageView& image, const DisplayProperties& properties) {
  if (properties.matrix == kBt601 && !properties.is_full_range) return;
  const ChromaFactors from_blue =
      ComputeChromaFactors(properties, 0, 2 * (1 - properties.matrix.blue_weight));
  const ChromaFactors from_red = ComputeChromaFactors(properties, 2 * (1 - properties.matrix.red_weight), 0);
  const int16_t luma_factor = ConvertFactor(properties.is_full_range ? 219.0 / 255 : 1);
  const int luma_offset = properties.is_full_range ? 16 : 0;
  const size_t width = image.width;
  std::vector<int16_t> luma_shifts(width);
  for (int y = 0; y < image.height; y += 2) {
    const ImageView rows = image.Crop({0, y, image.width, 2});
    uint8_t* __restrict blues = rows.planes[1];
    uint8_t* __restrict reds = rows.planes[2];
    int16_t* __restrict shifts = luma_shifts.data();
    for (size_t x = 0; x < width / 2; ++x) {
      const int blue = blues[x] - 128;
      const int red = reds[x] - 128;
      shifts[2 * x] = shifts[2 * x + 1] =
          static_cast<int16_t>(MultiplySample(blue, from_blue.luma) + MultiplySample(red, from_red.luma));
      blues[x] = RoundSample(MultiplySample(blue, from_blue.blue) + MultiplySample(red, from_red.blue), 128);
      reds[x] = RoundSample(MultiplySample(blue, from_blue.red) + MultiplySample(red, from_red.red), 128);
    }
    for (uint8_t* lumas : {rows.planes[0], rows.planes[0] + rows.strides[0]}) {
      for (size_t x = 0; x < width; ++x)
        lumas[x] = RoundSample(MultiplySample(lumas[x], luma_factor) + shifts[x], luma_offset);
    }
  }
}

}  // namespace ronde
