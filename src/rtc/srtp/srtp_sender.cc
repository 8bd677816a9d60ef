#include "rtc/srtp/srtp_sender.h"

#include <algorithm>

namespace ronde {
SrtpSender::SrtpSender(const SrtpMasterKey& master_key, DatagramSocket& socket, Counters& counters)
    : cipher_(SrtpCipher::Create(master_key)),
      socket_(socket),
      refused_packet_count_(counters.GetCounter("srtp_nonce_reuse_refusals")) {}

void SrtpSender::SendRtpPackets(const SocketAddress& destination, std::span<const OutgoingPacket> packets) {
  std::array<Segment, DatagramSocket::kMaxSegmentCount> segments;
  size_t segment_count = 0;
  size_t segment_size = 0;
  size_t message_size = 0;
  for (const OutgoingPacket& packet : packets) {
    const std::optional<SrtpPacketId> id = ReservePacketId(packet);
    if (!id) {
      ++refused_packet_count_;
      continue;
    }
    const size_t size = packet.GetSize() + cipher_->GetTagSize();
    const bool extends_message = size <= segment_size && message_size == segment_count * segment_size &&
                                 segment_count < segments.size() &&
                                 message_size + size <= DatagramSocket::kMaxMessageSize;
    if (!extends_message) {
      QueueSegments(destination, std::span(segments).first(segment_count), message_size);
      segment_count = 0;
      segment_size = size;
      message_size = 0;
    }
    segments[segment_count++] = {&packet, id->ssrc, id->index};
    message_size += size;
  }
  QueueSegments(destination, std::span(segments).first(segment_count), message_size);
}

void SrtpSender::SendRtcpPacket(DatagramSocket& socket, const SocketAddress& destination, ByteView packet) {
  if (next_rtcp_index_ == kSrtcpEncryptedFlag) {
    ++refused_packet_count_;
    return;
  }
  const uint32_t index = next_rtcp_index_++;
  const size_t size = packet.size() + cipher_->GetRtcpTagSize() + kSrtcpIndexSize;
  const MutableByteView output = socket.QueueMessage(destination, size, size);
  std::copy(packet.begin(), packet.end(), output.begin());
  cipher_->EncryptRtcp({LoadBigEndian<uint32_t>(&packet[kSrtcpSsrcOffset]), index}, output);
}

std::optional<SrtpSender::Indexes> SrtpSender::GetIndexes(uint32_t ssrc) const {
  const auto stream = std::ranges::find(streams_, ssrc, &Stream::ssrc);
  return stream != streams_.end() ? std::optional(Indexes{stream->last_index, next_rtcp_index_})
                                  : std::nullopt;
}

void SrtpSender::ContinueStream(uint32_t ssrc, Indexes indexes) {
  streams_.push_back({ssrc, indexes.last_rtp_index});
  next_rtcp_index_ = std::min(indexes.next_rtcp_index, kSrtcpEncryptedFlag);
}

std::optional<SrtpPacketId> SrtpSender::ReservePacketId(const OutgoingPacket& packet) {
  const ByteView rtp_header = packet.header;
  const auto ssrc = LoadBigEndian<uint32_t>(&rtp_header[kSrtpSsrcOffset]);
  const auto sequence_number = LoadBigEndian<uint16_t>(&rtp_header[kSrtpSequenceNumberOffset]);
  const auto stream = std::ranges::find(streams_, ssrc, &Stream::ssrc);
  if (stream == streams_.end()) {
    streams_.push_back({ssrc, sequence_number});
    return SrtpPacketId{ssrc, sequence_number};
  }
  const auto advance = static_cast<int16_t>(sequence_number - stream->last_index);
  if (advance <= 0 && packet.is_duplicate) return SrtpPacketId{ssrc, stream->last_index + advance};
  if (advance <= 0) return std::nullopt;
  stream->last_index += advance;
  return SrtpPacketId{ssrc, stream->last_index};
}

void SrtpSender::QueueSegments(const SocketAddress& destination, std::span<const Segment> segments,
                               size_t message_size) {
  if (segments.empty()) return;
  const size_t tag_size = cipher_->GetTagSize();
  MutableByteView output =
      socket_.QueueMessage(destination, message_size, segments.front().packet->GetSize() + tag_size);
  for (const auto& [packet, ssrc, index] : segments) {
    const size_t size = packet->GetSize() + tag_size;
    cipher_->EncryptRtp({ssrc, index}, *packet, output.first(size));
    output = output.subspan(size);
  }
}

}  // namespace ronde
