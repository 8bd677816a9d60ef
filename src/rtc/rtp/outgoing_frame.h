#pragma once

#include <optional>

#include "media/model/frame.h"

namespace ronde {

// The arguments of `RtpSession::SendFrame`.
struct OutgoingFrame {
  FramePointer frame;
  uint32_t rtp_timestamp = 0;
  std::optional<uint32_t> csrc;
  uint16_t track_index = 0;
  uint16_t layer_index = 0;
};

}  // namespace ronde
