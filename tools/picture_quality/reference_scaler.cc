#include "tools/picture_quality/reference_scaler.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <vector>

namespace ronde::tools {
namespace {

constexpr double kLobeCount = 2;

struct Tap {
  ptrdiff_t index = 0;
  float weight = 0;
};

double ComputeSinc(double x) { return x == 0 ? 1 : std::sin(std::numbers::pi * x) / (std::numbers::pi * x); }

// Returns the taps of each output sample. The centres of the two grids' outer edges coincide.
std::vector<std::vector<Tap>> ComputeTaps(int source_size, int size) {
  const double ratio = static_cast<double>(source_size) / size;
  const double width = std::max(1.0, ratio);
  std::vector<std::vector<Tap>> taps(size);
  for (int output = 0; output < size; ++output) {
    const double centre = (output + 0.5) * ratio - 0.5;
    float sum = 0;
    for (int index = static_cast<int>(std::ceil(centre - kLobeCount * width));
         index < centre + kLobeCount * width; ++index) {
      const double distance = (index - centre) / width;
      const auto weight = static_cast<float>(ComputeSinc(distance) * ComputeSinc(distance / kLobeCount));
      taps[output].push_back({std::clamp(index, 0, source_size - 1), weight});
      sum += weight;
    }
    for (Tap& tap : taps[output]) tap.weight /= sum;
  }
  return taps;
}

}  // namespace

void ScaleAccurately(const ImageView& source, const ImageView& destination) {
  for (const int plane : {0, 1, 2}) {
    const auto get_size = [shift = plane == 0 ? 0 : 1](int size) { return (size + shift) >> shift; };
    const auto column_taps = ComputeTaps(get_size(source.width), get_size(destination.width));
    uint8_t* output = destination.planes[plane];
    for (const std::vector<Tap>& row_taps :
         ComputeTaps(get_size(source.height), get_size(destination.height))) {
      std::vector<float> row(get_size(source.width));
      for (const Tap tap : row_taps) {
        const uint8_t* input = source.planes[plane] + tap.index * source.strides[plane];
        for (size_t x = 0; x < row.size(); ++x) row[x] += tap.weight * static_cast<float>(input[x]);
      }
      for (size_t x = 0; x < column_taps.size(); ++x) {
        float sum = 0.5;
        for (const Tap tap : column_taps[x]) sum += tap.weight * row[tap.index];
        output[x] = static_cast<uint8_t>(std::clamp<float>(sum, 0, 255));
      }
      output += destination.strides[plane];
    }
  }
}

}  // namespace ronde::tools
