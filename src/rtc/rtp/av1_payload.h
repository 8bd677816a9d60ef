#pragma once

#include "rtc/rtp/av1_order_checker.h"
#include "rtc/rtp/dependency_descriptor.h"
#include "rtc/rtp/payload_format.h"

namespace ronde {

// The payload of the RTP Payload Format for AV1, section 4.4. An element is an OBU or a fragment of one.
//
//   | Z Y W:2 N RSV:3 | elements, each after its LEB128 size; if W > 0, the last of the W elements has no
//   size |

// The OBU that starts each temporal unit. It is not transmitted.
inline constexpr std::array<uint8_t, 2> kAv1TemporalDelimiter = {0x12, 0x00};

// OBUs keep their size fields, and a packet holds those of one layer. Only the last packet of a temporal unit
// has Y = 0: without dependency descriptors, Chromium decodes nothing otherwise. So after a packet that ends
// with a whole OBU, the next one continues that OBU with an empty element.
class Av1Packetizer : public Packetizer {
 public:
  void SplitFrame(const Frame& frame, size_t max_size, std::vector<PayloadFragment>& fragments) override;
  ByteView WritePayload(const Frame& frame, const PayloadFragment& fragment, Bytes& prefix) const override;
};

// Assembles whole temporal units. Without dependency descriptors, each spatial layer is assumed to need all
// lower ones, and all frames count as temporal layer 0.
class Av1Depacketizer : public Depacketizer {
 public:
  std::optional<PayloadDescriptor> ParsePayload(ByteView payload) const override;
  void ReadDependencyDescriptor(ByteView extension) override;
  bool AppendPayload(ByteView payload, const PayloadDescriptor& descriptor, Bytes& bitstream) override;
  FrameStatus FinishFrame(Frame& frame) override;
  bool IsReferenceMissing() const override { return is_reference_missing_; }
  std::span<const LayerFrame> GetLayerFrames() const override { return layer_frames_; }

 private:
  // Moves `obu_` to `bitstream`, with a size field.
  bool AppendObu(const std::optional<LayerFrame>& described_layer, Bytes& bitstream);

  DependencyDescriptorReader descriptor_reader_;
  Av1OrderChecker order_checker_;
  // From the dependency descriptor of the next payload.
  std::optional<LayerFrame> described_layer_;
  bool has_invalid_descriptor_ = false;
  bool is_reference_missing_ = false;

  Bytes obu_;
  bool is_inside_obu_ = false;
  bool starts_sequence_ = false;
  bool has_sequence_header_ = false;
  std::vector<LayerFrame> layer_frames_;
};

}  // namespace ronde
