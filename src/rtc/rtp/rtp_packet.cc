#include "rtc/rtp/rtp_packet.h"

#include <algorithm>
#include <array>

namespace ronde {
namespace {

constexpr size_t kFixedHeaderSize = 12;
constexpr size_t kMaxWrittenHeaderSize = 96;
constexpr uint8_t kVersionBits = 0x80;
constexpr uint8_t kExtensionBit = 0x10;
constexpr uint8_t kMarkerBit = 0x80;
constexpr uint16_t kOneByteProfile = 0xbede;
constexpr uint16_t kTwoByteProfile = 0x1000;
constexpr uint8_t kOneByteTerminatorId = 15;
constexpr uint8_t kVoiceActivityBit = 0x80;

void StoreExtension(uint8_t id, ByteView value, const HeaderExtensionIds& ids, RtpPacketView& view) {
  RtpHeader& header = view.header;
  if (id == ids.transport_sequence_number && value.size() >= 2) {
    header.transport_sequence_number = LoadBigEndian<uint16_t>(value.data());
  } else if (id == ids.audio_level && !value.empty()) {
    header.audio_level = value[0] & ~kVoiceActivityBit;
  } else if (id == ids.mid) {
    header.mid = AsText(value);
  } else if (id == ids.rid) {
    header.rid = AsText(value);
  } else if (id == ids.repaired_rid) {
    header.repaired_rid = AsText(value);
  } else if (id == ids.video_orientation && !value.empty()) {
    header.quarter_turn_count = value[0] & 3;
  } else if (id == ids.playout_delay && value.size() >= 2) {
    header.playout_delay = std::min(LoadBigEndian<uint16_t>(value.data()) >> 4, 255);
  } else if (id == ids.dependency_descriptor) {
    view.dependency_descriptor = value;
  }
}

bool ParseExtensions(uint16_t profile, ByteView elements, const HeaderExtensionIds& ids,
                     RtpPacketView& view) {
  const bool is_one_byte = profile == kOneByteProfile;
  if (!is_one_byte && (profile & 0xfff0) != kTwoByteProfile) return true;
  ByteReader reader(elements);
  while (!reader.GetRemaining().empty()) {
    const auto first_byte = reader.ReadInteger<uint8_t>();
    if (first_byte == 0) continue;
    const uint8_t id = is_one_byte ? first_byte >> 4 : first_byte;
    if (is_one_byte && (id == 0 || id == kOneByteTerminatorId)) break;
    const size_t size = is_one_byte ? (first_byte & 0x0f) + 1 : reader.ReadInteger<uint8_t>();
    StoreExtension(id, reader.ReadBytes(size), ids, view);
  }
  return !reader.HasFailed();
}

uint8_t* WriteExtension(uint8_t* cursor, uint8_t id, ByteView value) {
  if (!IsSendableExtensionId(id) || value.empty() || value.size() > kMaxRtpIdentifierSize) return cursor;
  *cursor++ = id << 4 | (value.size() - 1);
  return std::copy(value.begin(), value.end(), cursor);
}

uint8_t* WriteExtensions(uint8_t* cursor, const RtpHeader& header, const HeaderExtensionIds& ids) {
  if (header.transport_sequence_number) {
    std::array<uint8_t, 2> value{};
    StoreBigEndian(value.data(), *header.transport_sequence_number);
    cursor = WriteExtension(cursor, ids.transport_sequence_number, value);
  }
  if (header.audio_level) {
    const uint8_t value =
        *header.audio_level < kSilentAudioLevel ? *header.audio_level | kVoiceActivityBit : kSilentAudioLevel;
    cursor = WriteExtension(cursor, ids.audio_level, {&value, 1});
  }
  if (header.quarter_turn_count)
    cursor = WriteExtension(cursor, ids.video_orientation, {&*header.quarter_turn_count, 1});
  if (header.playout_delay) {
    // | minimum:12 | maximum:12 |. The maximum is the default of browsers.
    constexpr uint32_t kMaxPlayoutDelay = 10s / kPlayoutDelayUnit;
    std::array<uint8_t, 3> value{};
    StoreBigEndian<uint32_t, 3>(value.data(), uint32_t{*header.playout_delay} << 12 | kMaxPlayoutDelay);
    cursor = WriteExtension(cursor, ids.playout_delay, value);
  }
  cursor = WriteExtension(cursor, ids.mid, AsBytes(header.mid));
  cursor = WriteExtension(cursor, ids.rid, AsBytes(header.rid));
  return WriteExtension(cursor, ids.repaired_rid, AsBytes(header.repaired_rid));
}

}  // namespace

std::optional<RtpPacketView> ParseRtpPacket(ByteView packet, const HeaderExtensionIds& ids) {
  if (packet.size() < kFixedHeaderSize || (packet[0] & 0xc0) != kVersionBits) return std::nullopt;
  RtpPacketView view;
  RtpHeader& header = view.header;
  header.has_padding = (packet[0] & kRtpPaddingBit) != 0;
  header.has_marker = (packet[1] & kMarkerBit) != 0;
  header.payload_type = packet[1] & ~kMarkerBit;
  header.sequence_number = LoadBigEndian<uint16_t>(&packet[2]);
  header.timestamp = LoadBigEndian<uint32_t>(&packet[4]);
  header.ssrc = LoadBigEndian<uint32_t>(&packet[8]);

  ByteReader reader(packet.subspan(kFixedHeaderSize));
  const ByteView csrcs = reader.ReadBytes(4 * (packet[0] & 0x0f));
  if (!csrcs.empty()) header.csrc = LoadBigEndian<uint32_t>(csrcs.data());
  if ((packet[0] & kExtensionBit) != 0) {
    const auto profile = reader.ReadInteger<uint16_t>();
    const ByteView elements = reader.ReadBytes(4 * reader.ReadInteger<uint16_t>());
    if (!ParseExtensions(profile, elements, ids, view)) return std::nullopt;
  }
  if (reader.HasFailed()) return std::nullopt;

  view.payload = reader.GetRemaining();
  if (header.has_padding) {
    if (view.payload.empty() || packet.back() == 0 || packet.back() > view.payload.size())
      return std::nullopt;
    view.payload = view.payload.first(view.payload.size() - packet.back());
  }
  return view;
}

void AppendRtpHeader(Bytes& output, const RtpHeader& header, const HeaderExtensionIds& ids) {
  // Zeroing it compiles to `rep stos`, which takes longer than the rest of this function.
  std::array<uint8_t, kMaxWrittenHeaderSize> buffer;
  buffer[0] = kVersionBits | (header.has_padding ? kRtpPaddingBit : 0) | (header.csrc ? 1 : 0);
  buffer[1] = header.payload_type | (header.has_marker ? kMarkerBit : 0);
  StoreBigEndian(&buffer[2], header.sequence_number);
  StoreBigEndian(&buffer[4], header.timestamp);
  StoreBigEndian(&buffer[8], header.ssrc);
  size_t size = kFixedHeaderSize;
  if (header.csrc) {
    StoreBigEndian(&buffer[size], *header.csrc);
    size += 4;
  }
  uint8_t* const elements = &buffer[size + 4];
  uint8_t* const elements_end = WriteExtensions(elements, header, ids);
  std::fill_n(elements_end, 3, 0);
  const size_t word_count = (elements_end - elements + 3) / 4;
  if (word_count > 0 || header.extension_padding_size > 0) {
    buffer[0] |= kExtensionBit;
    StoreBigEndian(&buffer[size], kOneByteProfile);
    StoreBigEndian<uint16_t>(&buffer[size + 2], word_count + header.extension_padding_size / 4);
    size += 4 + 4 * word_count;
  }
  AppendBytes(output, {buffer.data(), size});
  output.resize(output.size() + header.extension_padding_size);
}

}  // namespace ronde
