#include "rtc/rtp/packet_batch.h"

#include <array>

namespace ronde {
namespace {

constexpr size_t kMaxPaddingSize = 255;
// Padding adds at most this share to a packet. A higher share saves more messages and uses more bandwidth.
constexpr size_t kPacketSizePerPaddingByte = 4;

// Returns zeros that end with their count.
ByteView GetPadding(uint8_t size) {
  static constexpr auto kPaddings = [] {
    std::array<std::array<uint8_t, kMaxPaddingSize>, kMaxPaddingSize + 1> paddings{};
    for (size_t count = 0; count < paddings.size(); ++count) paddings[count].back() = count;
    return paddings;
  }();
  return ByteView(kPaddings[size]).last(size);
}

}  // namespace

Bytes& PacketBatch::BeginPacket(RtpHeader& header, const HeaderExtensionIds& ids) {
  auto& [bytes, layouts, packets] = GetBuffers();
  const bool is_logged =
      !header.transport_sequence_number && IsSendableExtensionId(ids.transport_sequence_number);
  if (is_logged) header.transport_sequence_number = log_.GetNextSequenceNumber();
  packet_offset_ = bytes.size();
  AppendRtpHeader(bytes, header, ids);
  layouts.push_back({.header_size = bytes.size() - packet_offset_, .is_logged = is_logged});
  return bytes;
}

size_t PacketBatch::FinishPacket(ByteView payload, uint32_t probe_id, Timestamp now) {
  auto& [bytes, layouts, packets] = GetBuffers();
  PacketLayout& layout = layouts.back();
  layout.prefix_size = bytes.size() - packet_offset_ - layout.header_size;
  layout.payload = payload;
  const size_t ip_size = transport_overhead_ + layout.GetSize();
  if (layout.is_logged) log_.RecordPacket(now, ip_size, probe_id);
  return ip_size;
}

void PacketBatch::PadPackets() {
  auto& [bytes, layouts, packets] = GetBuffers();
  size_t later_logged_count = std::ranges::count(layouts, true, &PacketLayout::is_logged);
  size_t header_offset = 0;
  size_t segment_size = 0;
  for (size_t index = 0; index + 1 < layouts.size(); ++index) {
    PacketLayout& layout = layouts[index];
    later_logged_count -= layout.is_logged;
    segment_size = std::max(segment_size, layout.GetSize());
    const size_t missing_size = segment_size - layout.GetSize();
    if (missing_size > 0 && layout.allows_padding && layouts[index + 1].GetSize() <= segment_size &&
        missing_size <= std::min(kMaxPaddingSize, layout.GetSize() / kPacketSizePerPaddingByte)) {
      layout.padding_size = missing_size;
      bytes[header_offset] |= kRtpPaddingBit;
      if (layout.is_logged) log_.AddPadding(later_logged_count, missing_size);
    } else if (missing_size > 0) {
      segment_size = 0;  // A shorter packet ends its message.
    }
    header_offset += layout.header_size + layout.prefix_size;
  }
}

void PacketBatch::Flush() {
  auto& [bytes, layouts, packets] = GetBuffers();
  if (layouts.empty()) return;
  packets.clear();
  ByteReader reader(bytes);
  for (const PacketLayout& layout : layouts)
    packets.push_back({reader.ReadBytes(layout.header_size), reader.ReadBytes(layout.prefix_size),
                       layout.payload, layout.is_duplicate, GetPadding(layout.padding_size)});
  sink_.SendRtpPackets(packets);
  layouts.clear();
  bytes.clear();
}

}  // namespace ronde
