#pragma once

#include <cstddef>
#include <cstdint>

namespace ronde {

// The capacity of a VP9 superframe.
inline constexpr size_t kMaxLayerFrames = 8;

// The part of a VP9 or AV1 picture that belongs to one spatial layer.
struct LayerFrame {
  // In the payload of the assembled picture.
  uint32_t offset = 0;
  uint32_t size = 0;
  uint8_t spatial_layer = 0;
  uint8_t temporal_layer = 0;
  // Bit mask of the spatial layers whose decoders need this frame.
  uint8_t dependent_layers = 0;
  // True if no later frame of this spatial layer depends on an earlier frame above `temporal_layer`.
  bool is_switch_point = false;
  // Zero if the sender does not signal the size.
  uint16_t width = 0;
  uint16_t height = 0;
};

}  // namespace ronde
