#pragma once

#include "rtc/rtp/payload_format.h"
#include "rtc/rtp/picture_size.h"

namespace ronde {

// The VP9 payload descriptor (RFC 9628, section 4.2):
//
//   | I P L F B E V Z | if I: M PictureID:7 or 15 | if L: TID:3 U SID:3 D | if L and not F: TL0PICIDX:8 |
//   | if F and P: (P_DIFF:7 N) x 1 to 3 | if V: scalability structure |

// Appends the index that makes the frames at the end of `payload` one superframe (VP9 specification, annex
// B).
void AppendVp9SuperframeIndex(std::span<const uint32_t> frame_sizes, Bytes& payload);

// Sends each spatial layer of a superframe as its own frame, in flexible mode. It numbers the pictures that
// it is given consecutively, so pictures that the caller drops leave no gap.
class Vp9Packetizer : public Packetizer {
 public:
  explicit Vp9Packetizer(uint64_t random_seed) : picture_number_(random_seed & 0x7fff) {}

  void SplitFrame(const Frame& frame, size_t max_size, std::vector<PayloadFragment>& fragments) override;

 private:
  PayloadFragment CreateDescriptor(const Frame& frame, int spatial_layer, bool has_lower_layer);

  int64_t picture_number_;
  // By spatial and temporal layer; zero if there was no picture since the keyframe.
  std::array<std::array<int64_t, kMaxTemporalLayers>, kMaxLayerFrames> newest_picture_numbers_{};
};

// Assembles whole pictures, in flexible or non-flexible mode.
class Vp9Depacketizer : public Depacketizer {
 public:
  std::optional<PayloadDescriptor> ParsePayload(ByteView payload) const override;
  bool AppendPayload(ByteView payload, const PayloadDescriptor& descriptor, Bytes& bitstream) override;
  FrameStatus FinishFrame(Frame& frame) override;
  bool IsReferenceMissing() const override { return is_reference_missing_; }
  std::span<const LayerFrame> GetLayerFrames() const override { return layer_frames_; }

 private:
  std::vector<LayerFrame> layer_frames_;
  bool is_inside_layer_frame_ = false;
  bool is_reference_missing_ = false;
  // Bit masks of spatial layers: those of each recent picture by its ID, and, for non-flexible mode, those
  // that were absent from a picture with a higher layer.
  std::array<uint8_t, 128> picture_layers_{};
  uint8_t skipped_layers_ = 0;
  std::array<PictureSize, kMaxLayerFrames> layer_sizes_{};
};

}  // namespace ronde
