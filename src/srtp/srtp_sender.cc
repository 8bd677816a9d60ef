#include "srtp/srtp_sender.h"

#include <algorithm>

namespace ronde {
namespace {

size_t GetProtectedSize(const OutgoingPacket& packet) { return packet.GetSize() + AesGcm::kTagSize; }

}  // namespace

SrtpSender::SrtpSender(const SrtpMasterKey& master_key, DatagramSocket& socket, Counters& counters)
    : rtp_cipher_(master_key, SrtpCipher::Protocol::kRtp),
      rtcp_cipher_(master_key, SrtpCipher::Protocol::kRtcp),
      socket_(socket),
      refused_packet_count_(counters.GetCounter("srtp_nonce_reuse_refusals")) {}

void SrtpSender::SendRtpPackets(const SocketAddress& destination, std::span<const OutgoingPacket> packets) {
  std::array<Segment, DatagramSocket::kMaxSegmentCount> segments;
  size_t segment_count = 0;
  size_t segment_size = 0;
  size_t message_size = 0;
  for (const OutgoingPacket& packet : packets) {
    const std::optional<AesGcm::Nonce> nonce = ReserveNonce(packet.header);
    if (!nonce) {
      ++refused_packet_count_;
      continue;
    }
    const size_t size = GetProtectedSize(packet);
    const bool extends_message = size <= segment_size && message_size == segment_count * segment_size &&
                                 segment_count < segments.size() &&
                                 message_size + size <= DatagramSocket::kMaxMessageSize;
    if (!extends_message) {
      QueueSegments(destination, std::span(segments).first(segment_count), message_size);
      segment_count = 0;
      segment_size = size;
      message_size = 0;
    }
    segments[segment_count++] = {&packet, *nonce};
    message_size += size;
  }
  QueueSegments(destination, std::span(segments).first(segment_count), message_size);
}

void SrtpSender::SendRtcpPacket(const SocketAddress& destination, ByteView packet) {
  if (next_rtcp_index_ == kSrtcpEncryptedFlag) {
    ++refused_packet_count_;
    return;
  }
  const uint32_t index = next_rtcp_index_++;
  const size_t size = packet.size() + AesGcm::kTagSize + kSrtcpIndexSize;
  const MutableByteView output = socket_.QueueMessage(destination, size, size);
  std::ranges::copy(packet, output.begin());
  StoreBigEndian(output.last(kSrtcpIndexSize).data(), index | kSrtcpEncryptedFlag);
  rtcp_cipher_.GetAesGcm().EncryptInPlace(
      rtcp_cipher_.ComputeNonce(LoadBigEndian<uint32_t>(&packet[kRtcpSsrcOffset]), index),
      GetSrtcpAssociatedData(output), output.first(size - kSrtcpIndexSize).subspan(kSrtcpHeaderSize));
}

std::optional<AesGcm::Nonce> SrtpSender::ReserveNonce(ByteView rtp_header) {
  const auto ssrc = LoadBigEndian<uint32_t>(&rtp_header[kRtpSsrcOffset]);
  const auto sequence_number = LoadBigEndian<uint16_t>(&rtp_header[kRtpSequenceNumberOffset]);
  const auto stream = std::ranges::find(streams_, ssrc, &Stream::ssrc);
  if (stream == streams_.end()) {
    streams_.push_back({ssrc, sequence_number});
    return rtp_cipher_.ComputeNonce(ssrc, sequence_number);
  }
  const auto advance = static_cast<int16_t>(sequence_number - stream->last_index);
  if (advance <= 0) return std::nullopt;
  stream->last_index += advance;
  return rtp_cipher_.ComputeNonce(ssrc, stream->last_index);
}

void SrtpSender::QueueSegments(const SocketAddress& destination, std::span<const Segment> segments,
                               size_t message_size) {
  if (segments.empty()) return;
  MutableByteView output =
      socket_.QueueMessage(destination, message_size, GetProtectedSize(*segments.front().packet));
  for (const auto& [packet, nonce] : segments) {
    const size_t size = GetProtectedSize(*packet);
    std::ranges::copy(packet->header, output.begin());
    rtp_cipher_.GetAesGcm().Encrypt(nonce, packet->header,
                                    std::array{packet->payload_prefix, packet->payload},
                                    output.first(size).subspan(packet->header.size()));
    output = output.subspan(size);
  }
}

}  // namespace ronde
