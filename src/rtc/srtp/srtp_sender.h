#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/counters.h"
#include "base/io/datagram_socket.h"
#include "base/prefetch.h"
#include "rtc/rtp/packet_sink.h"
#include "rtc/srtp/srtp_cipher.h"

namespace ronde {

// Encrypts RTP and RTCP packets into a socket's send buffer.
class SrtpSender {
 public:
  SrtpSender(const SrtpMasterKey& master_key, DatagramSocket& socket, Counters& counters);

  // Queues each run of equal-sized packets, with at most one shorter packet after it, as one GSO message.
  // Drops and counts a packet whose sequence number does not advance, which would reuse a key stream, unless
  // it is marked as a duplicate.
  void SendRtpPackets(const SocketAddress& destination, std::span<const OutgoingPacket> packets);
  // Two consecutive stages of prefetching; see `PeerConnection::PrefetchTrack`.
  void PrefetchStreams() const {
    PrefetchObject(*cipher_);
    PrefetchBytes(std::as_bytes(std::span(streams_)));
    __builtin_prefetch(streams_.data() + streams_.size());
  }
  void PrefetchKey() const { cipher_->PrefetchRtpKey(); }
  void SendRtcpPacket(const SocketAddress& destination, ByteView packet) {
    SendRtcpPacket(socket_, destination, packet);
  }
  // For RTCP that has a port of its own.
  void SendRtcpPacket(DatagramSocket& socket, const SocketAddress& destination, ByteView packet);

  struct Indexes {
    uint64_t last_rtp_index = 0;
    uint32_t next_rtcp_index = 0;
  };
  std::optional<Indexes> GetIndexes(uint32_t ssrc) const;
  // Before the first packet. The caller guarantees that no other sender with this key has passed `indexes`.
  void ContinueStream(uint32_t ssrc, Indexes indexes);

 private:
  struct Stream {
    uint32_t ssrc = 0;
    uint64_t last_index = 0;
  };
  struct Segment {
    // Without initializers, so that an array of them is not zeroed for each frame.
    const OutgoingPacket* packet;
    uint32_t ssrc;
    uint64_t index;
  };

  std::optional<SrtpPacketId> ReservePacketId(const OutgoingPacket& packet);
  void QueueSegments(const SocketAddress& destination, std::span<const Segment> segments,
                     size_t message_size);

  std::unique_ptr<SrtpCipher> cipher_;
  DatagramSocket& socket_;
  uint64_t& refused_packet_count_;
  std::vector<Stream> streams_;
  uint32_t next_rtcp_index_ = 0;
};

}  // namespace ronde
