#pragma once

#include <cstdint>

namespace ronde {

struct PictureSize {
  uint16_t width = 0;
  uint16_t height = 0;

  bool operator==(const PictureSize&) const = default;
};

}  // namespace ronde
