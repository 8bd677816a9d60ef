#pragma once

#include "rtc/rtp/payload_format.h"

namespace ronde {

// The VP8 payload descriptor (RFC 7741, section 4.2):
//
//   | X R N S R PID:3 | if X: I L T K RSV:4 | if I: M PictureID:7 or 15 | if L: TL0PICIDX:8 |
//   | if T or K: TID:2 Y KEYIDX:5 |

// Numbers the frames that it is given consecutively, so frames that the caller drops leave no gap.
class Vp8Packetizer : public Packetizer {
 public:
  explicit Vp8Packetizer(uint64_t random_seed)
      : picture_id_(random_seed), base_layer_index_(random_seed >> 16) {}

  void SplitFrame(const Frame& frame, size_t max_size, std::vector<PayloadFragment>& fragments) override;

 private:
  uint16_t picture_id_;
  uint8_t base_layer_index_;
};

class Vp8Depacketizer : public Depacketizer {
 public:
  std::optional<PayloadDescriptor> ParsePayload(ByteView payload) const override;
  bool AppendPayload(ByteView payload, const PayloadDescriptor& descriptor, Bytes& bitstream) override;
  FrameStatus FinishFrame(Frame& frame) override;

 private:
  uint16_t width_ = 0;
  uint16_t height_ = 0;
};

}  // namespace ronde
