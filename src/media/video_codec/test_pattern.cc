#include "media/video_codec/test_pattern.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace ronde {
namespace {

constexpr int kHueCount = 9;
constexpr int kStripeCount = 8;
constexpr Color kDiscColor{220, 128, 128};

void DrawDisc(const ImageView& destination, int center_x, int center_y, int radius) {
  for (int offset = -radius; offset < radius; offset += 2) {
    const int half_width = static_cast<int>(std::sqrt(radius * radius - (offset + 1) * (offset + 1)));
    const int x = RoundDownToEven(center_x - half_width);
    FillImage(destination.Crop({x, center_y + offset, 2 * (center_x - x), 2}), kDiscColor);
  }
}

}  // namespace

Color GetPatternColor(int pattern_index) {
  // A step of 4 of 9 keeps the hues of neighbouring tiles apart.
  const double hue = 2 * std::numbers::pi * (pattern_index * 4 % kHueCount) / kHueCount;
  return {110, static_cast<uint8_t>(128 + 40 * std::cos(hue)),
          static_cast<uint8_t>(128 + 40 * std::sin(hue))};
}

void DrawTestPattern(const ImageView& destination, int pattern_index, double time_s) {
  const int width = destination.width;
  const int height = destination.height;
  Color color = GetPatternColor(pattern_index);
  FillImage(destination, color);

  color.y /= 2;
  const int stripe_y = RoundDownToEven(height * 7 / 8);
  for (int index = -1; index < kStripeCount; ++index) {
    const double position = index + std::fmod(time_s, 1.0);
    const auto get_x = [width](double stripes) {
      return std::clamp(RoundDownToEven(static_cast<int>(stripes * width / kStripeCount)), 0, width);
    };
    const int x = get_x(position);
    FillImage(destination.Crop({x, stripe_y, get_x(position + 0.5) - x, height - stripe_y}), color);
  }

  const int radius = RoundDownToEven(std::min(width, height) / 8);
  const double phase = time_s + pattern_index;
  const double center_x = radius + (width - 2 * radius) * (1 + std::sin(phase)) / 2;
  const double center_y = stripe_y - radius - 0.35 * height * std::abs(std::sin(2.5 * phase));
  DrawDisc(destination, RoundDownToEven(static_cast<int>(center_x)),
           RoundDownToEven(static_cast<int>(center_y)), radius);
}

}  // namespace ronde
