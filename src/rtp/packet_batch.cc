#include "rtp/packet_batch.h"

namespace ronde {

Bytes& PacketBatch::BeginPacket(RtpHeader& header, const HeaderExtensionIds& ids) {
  is_packet_logged_ =
      !header.transport_sequence_number && IsSendableExtensionId(ids.transport_sequence_number);
  if (is_packet_logged_) header.transport_sequence_number = log_.GetNextSequenceNumber();
  packet_offset_ = buffer_.size();
  AppendRtpHeader(buffer_, header, ids);
  layouts_.push_back({.header_size = buffer_.size() - packet_offset_});
  return buffer_;
}

size_t PacketBatch::FinishPacket(ByteView payload, uint32_t probe_id, Timestamp now) {
  PacketLayout& layout = layouts_.back();
  layout.prefix_size = buffer_.size() - packet_offset_ - layout.header_size;
  layout.payload = payload;
  const size_t ip_size = GetCurrentIpSize() + payload.size();
  if (is_packet_logged_) log_.RecordPacket(now, ip_size, probe_id);
  return ip_size;
}

void PacketBatch::Flush() {
  if (layouts_.empty()) return;
  packets_.clear();
  ByteReader reader(buffer_);
  for (const PacketLayout& layout : layouts_)
    packets_.push_back({reader.ReadBytes(layout.header_size), reader.ReadBytes(layout.prefix_size),
                        layout.payload, layout.is_duplicate});
  sink_.SendRtpPackets(packets_);
  layouts_.clear();
  buffer_.clear();
}

}  // namespace ronde
