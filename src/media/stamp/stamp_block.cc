#include "media/stamp/stamp_block.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "base/hash.h"

namespace ronde {
namespace {

// Identifies the stamp and the version of its layout.
constexpr std::array<uint8_t, 16> kStampUuid = {0x52, 0x6f, 0x6e, 0x64, 0x65, 0x01, 0x4c, 0x9a,
                                                0xb3, 0x1d, 0x7e, 0x25, 0xc8, 0x46, 0xf1, 0x93};
using Checksum = std::array<uint8_t, 5>;
constexpr size_t kFieldsOffset = kStampUuid.size() + Checksum().size();

// Seven bits per byte, low bits first, with bit 7 set; the last byte has six bits, with bit 6 set.
constexpr uint8_t kContinuationBit = 0x80;
constexpr uint8_t kFinalBit = 0x40;

class FieldWriter {
 public:
  explicit FieldWriter(Bytes& output) : output_(output) {}

  template <typename... Values>
  void operator()(const Values&... values) {
    (WriteInteger(static_cast<uint64_t>(values)), ...);
  }
  void TransferTime(TimeDelta time, TimeDelta origin) {
    const uint64_t difference = static_cast<uint64_t>(time.count()) - static_cast<uint64_t>(origin.count());
    WriteInteger(difference << 1 ^ -(difference >> 63));  // Zigzag: the sign moves to bit 0.
  }
  void TransferPresence(const std::optional<RenditionKey>& rendition) { (*this)(rendition.has_value()); }
  void TransferCount(const TileStamps& tiles) { (*this)(tiles.size()); }

 private:
  void WriteInteger(uint64_t value) {
    for (; value >= kFinalBit; value >>= 7) output_.push_back(kContinuationBit | value);
    output_.push_back(kFinalBit | value);
  }

  Bytes& output_;
};

class FieldReader {
 public:
  explicit FieldReader(ByteView input) : reader_(input) {}

  template <typename... Values>
  void operator()(Values&... values) {
    ((values = static_cast<Values>(ReadInteger())), ...);
  }
  void TransferTime(TimeDelta& time, TimeDelta origin) {
    const uint64_t zigzag = ReadInteger();
    time = TimeDelta(static_cast<int64_t>((zigzag >> 1 ^ -(zigzag & 1)) + origin.count()));
  }
  void TransferPresence(std::optional<RenditionKey>& rendition) {
    if (ReadInteger() != 0) rendition.emplace();
  }
  void TransferCount(TileStamps& tiles) {
    const uint64_t tile_count = ReadInteger();
    has_failed_ |= tile_count > tiles.capacity();
    if (!has_failed_) tiles.resize(tile_count);
  }
  bool HasFailed() const { return has_failed_ || reader_.HasFailed(); }

 private:
  uint64_t ReadInteger() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const uint64_t byte = reader_.ReadInteger<uint8_t>();
      if (byte < kContinuationBit) return value | (byte & (kFinalBit - 1)) << shift;
      value |= (byte & (kContinuationBit - 1)) << shift;
    }
    has_failed_ = true;
    return 0;
  }

  ByteReader reader_;
  bool has_failed_ = false;
};

template <typename Archive, typename Stamp>
void TransferFields(Archive& archive, Stamp& stamp) {
  archive(stamp.source.participant_id, stamp.source.kind, stamp.layer_index, stamp.writer.id,
          stamp.writer.incarnation, stamp.epoch, stamp.frame_number, stamp.reference_frame_number,
          stamp.width, stamp.height, stamp.temporal_layer, stamp.is_keyframe);
  archive.TransferTime(stamp.capture_time, 0us);
  archive.TransferPresence(stamp.rendition);
  if (stamp.rendition) archive(stamp.rendition->codec, stamp.rendition->rung);
  archive.TransferCount(stamp.tiles);
  TimeDelta previous_time{};
  for (auto& tile : stamp.tiles) {
    archive(tile.source.participant_id, tile.source.kind, tile.is_late);
    archive.TransferTime(tile.capture_time, previous_time);
    previous_time = tile.capture_time;
  }
}

bool HasValidEnums(const FrameStamp& stamp) {
  const auto is_valid = [](const auto& item) { return item.source.kind <= SourceKind::kComposite; };
  return is_valid(stamp) && std::ranges::all_of(stamp.tiles, is_valid) &&
         (!stamp.rendition || (stamp.rendition->codec <= Codec::kH264 && IsOnLadder(stamp.rendition->rung)));
}

// 35 bits of a hash of everything before and after the checksum field.
Checksum ComputeChecksum(ByteView payload, size_t block_offset) {
  uint64_t hash = ComputeHash(payload.subspan(block_offset + kFieldsOffset));
  hash ^= ComputeHash(payload.first(block_offset + kStampUuid.size()));
  Checksum checksum;
  for (uint8_t& byte : checksum) byte = kContinuationBit | std::exchange(hash, hash >> 7);
  return checksum;
}

}  // namespace

// The filler differs between frames and offsets, so that the checksum detects a misplaced packet.
void AppendFiller(Bytes& block, size_t total_size, uint64_t seed) {
  uint64_t word = seed;
  size_t offset = block.size();
  block.resize(total_size + sizeof(word));
  for (; offset < total_size; offset += sizeof(word)) {
    word += 0x9e3779b97f4a7c15;
    const uint64_t nonzero_bytes = word | 0x0404040404040404;
    std::memcpy(&block[offset], &nonzero_bytes, sizeof(nonzero_bytes));
  }
  block.resize(total_size);
}

Bytes EncodeStampBlock(const FrameStamp& stamp, size_t minimum_size) {
  Bytes block;
  block.reserve(minimum_size + sizeof(uint64_t));
  AppendBytes(block, kStampUuid);
  block.resize(kFieldsOffset, kContinuationBit);
  FieldWriter writer(block);
  TransferFields(writer, stamp);
  if (block.size() < minimum_size) AppendFiller(block, minimum_size, ComputeHash(block));
  return block;
}

void WriteStampChecksum(MutableByteView payload, size_t block_offset) {
  std::ranges::copy(ComputeChecksum(payload, block_offset), &payload[block_offset + kStampUuid.size()]);
}

bool StartsWithStampBlock(ByteView bytes) {
  return bytes.size() >= kFieldsOffset && std::ranges::equal(bytes.first(kStampUuid.size()), kStampUuid);
}

Result<FrameStamp> DecodeStampBlock(ByteView payload, size_t block_offset) {
  const Checksum expected_checksum = ComputeChecksum(payload, block_offset);
  if (!std::equal(expected_checksum.begin(), expected_checksum.end(),
                  &payload[block_offset + kStampUuid.size()])) {
    return Error{ErrorCode::kDataCorrupted,
                 fmt::format("frame of payload_size={} does not match its checksum", payload.size())};
  }
  FrameStamp stamp;
  FieldReader reader(payload.subspan(block_offset + kFieldsOffset));
  TransferFields(reader, stamp);
  if (reader.HasFailed() || !HasValidEnums(stamp)) {
    return Error{ErrorCode::kDataCorrupted,
                 fmt::format("frame of payload_size={} has a malformed stamp", payload.size())};
  }
  if (stamp.rendition) stamp.rendition->source = stamp.source;
  return stamp;
}

}  // namespace ronde
