#pragma once

namespace ronde {

// In pixels, from the top left corner.
struct Rectangle {
  int x = 0;
  int y = 0;
  int width = 0;
  int height = 0;

  bool operator==(const Rectangle&) const = default;
};

// A chroma sample covers 2 x 2 pixels, so the areas of an image have even coordinates and sizes.
constexpr int RoundDownToEven(int value) { return value & ~1; }

}  // namespace ronde
