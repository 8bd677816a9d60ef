#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "media/model/frame.h"
#include "rtc/rtp/layer_frame.h"

namespace ronde {

// One RTP payload, as a reference into a frame's payload.
struct PayloadFragment {
  uint32_t offset = 0;
  uint16_t size = 0;
  uint8_t prefix_size = 0;
  std::array<uint8_t, 8> prefix{};
};

// Splits the consecutive frames of one stream into RTP payloads.
class Packetizer {
 public:
  virtual ~Packetizer() = default;

  // Appends to `fragments`. Payloads have at most `max_size` bytes, and equal sizes where possible.
  virtual void SplitFrame(const Frame& frame, size_t max_size, std::vector<PayloadFragment>& fragments) = 0;

  // Appends the start of the RTP payload to `prefix`, and returns the rest as a view of `frame.payload`.
  virtual ByteView WritePayload(const Frame& frame, const PayloadFragment& fragment, Bytes& prefix) const;
};

// What one RTP payload says about its frame.
struct PayloadDescriptor {
  // False also if the format cannot tell; the previous packet then determines the frame boundary.
  bool is_frame_start = false;
  // True on at least one packet of a keyframe.
  bool is_keyframe = false;
  // Increases by one per frame, modulo `picture_id_mask` + 1. The mask is zero if there is no picture ID.
  uint16_t picture_id = 0;
  uint16_t picture_id_mask = 0;
  // Increases by one per frame of temporal layer 0.
  std::optional<uint8_t> base_layer_index;
  uint8_t temporal_layer = 0;
  bool is_layer_sync = false;
  uint8_t header_size = 0;
  // Only for H.264, whose marker bit is unreliable: the payload continues a unit, or starts with a slice
  // other than a picture's first.
  bool continues_picture = false;
  // Likewise: it starts with a picture's first slice, a delimiter or an SPS.
  bool starts_picture = false;
  bool has_slice = false;
  bool ends_inside_unit = false;
};

enum class FrameStatus : uint8_t { kComplete, kNoPicture, kMalformed };

// Joins the RTP payloads of the consecutive video frames of one stream.
class Depacketizer {
 public:
  virtual ~Depacketizer() = default;

  // Returns nothing if `payload` is malformed.
  virtual std::optional<PayloadDescriptor> ParsePayload(ByteView payload) const = 0;

  // Called before `AppendPayload` for a packet that has this header extension.
  virtual void ReadDependencyDescriptor(ByteView /*extension*/) {}

  // `payload` follows the one that was last appended to `bitstream`, which is empty at the start of a frame.
  // Returns false if it cannot follow that payload.
  virtual bool AppendPayload(ByteView payload, const PayloadDescriptor& descriptor, Bytes& bitstream) = 0;

  // Sets `is_keyframe`, `width` and `height` from `frame.payload`, and makes a keyframe self-contained.
  virtual FrameStatus FinishFrame(Frame& frame) = 0;

  // Whether the frame that was just finished references one that never arrived. A sender that discards a
  // frame before it numbers the packets leaves no gap in the sequence numbers.
  virtual bool IsReferenceMissing() const { return false; }

  // The parts of the frame that was just finished. Empty for a codec without spatial layers.
  virtual std::span<const LayerFrame> GetLayerFrames() const { return {}; }
};

std::unique_ptr<Packetizer> CreatePacketizer(Codec codec, uint64_t random_seed);
// `codec` must be a video codec.
std::unique_ptr<Depacketizer> CreateDepacketizer(Codec codec);

inline constexpr uint8_t kLongPictureIdBit = 0x80;

// Reads the 7-bit or 15-bit picture ID of a VP8 or VP9 payload descriptor, and returns it with its mask.
inline std::pair<uint16_t, uint16_t> ReadPictureId(ByteReader& reader) {
  const auto high_byte = reader.ReadInteger<uint8_t>();
  if ((high_byte & kLongPictureIdBit) == 0) return {high_byte, 0x7f};
  return {(high_byte << 8 | reader.ReadInteger<uint8_t>()) & 0x7fff, 0x7fff};
}

// Appends the fewest fragments that cover `size` bytes at `offset`. Each has the prefix of `prototype`, and
// all but the last have the same size.
void SplitEvenly(size_t offset, size_t size, size_t max_size, PayloadFragment prototype,
                 std::vector<PayloadFragment>& fragments);

}  // namespace ronde
