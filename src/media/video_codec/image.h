#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "media/model/rectangle.h"

namespace ronde {

// BT.601 with limited range.
struct Color {
  uint8_t y = 16;
  uint8_t u = 128;
  uint8_t v = 128;
};

inline constexpr Color kBlack;

// The Y, U and V planes of an I420 image that something else owns.
struct ImageView {
  int width = 0;
  int height = 0;
  std::array<uint8_t*, 3> planes{};
  std::array<int, 3> strides{};

  // `area` lies inside the image and starts at even coordinates.
  ImageView Crop(const Rectangle& area) const;
  Color GetPixel(int x, int y) const;
};

class Image {
 public:
  // The pixels are uninitialized.
  Image(int width, int height);

  const ImageView& GetView() const { return view_; }

 private:
  std::unique_ptr<uint8_t[]> storage_;
  ImageView view_;
};

// Nobody writes to such an image, so threads share it.
using ImagePointer = std::shared_ptr<const Image>;

void FillImage(const ImageView& destination, Color color);
// Fills all of `destination`, whatever the aspect ratios.
void ScaleImage(const ImageView& source, const ImageView& destination);

}  // namespace ronde
