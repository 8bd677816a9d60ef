#pragma once

#include <vector>

#include "rtp/packet_sink.h"
#include "rtp/rtp_packet.h"
#include "rtp/sent_packet_log.h"

namespace ronde {

// Collects outgoing RTP packets for one call of the sink, and logs them for transport-wide feedback. It
// reuses its buffers, so it does not allocate in the steady state.
class PacketBatch {
 public:
  PacketBatch(size_t transport_overhead, SentPacketLog& log, PacketSink& sink)
      : transport_overhead_(transport_overhead), log_(log), sink_(sink) {}

  // Starts a packet, and returns the buffer to which its payload prefix is appended. If `header` has no
  // transport sequence number and `ids` allows one, it gets the next.
  Bytes& BeginPacket(RtpHeader& header, const HeaderExtensionIds& ids);
  // See `OutgoingPacket::is_duplicate`.
  void MarkDuplicate() { layouts_.back().is_duplicate = true; }
  size_t GetTransportOverhead() const { return transport_overhead_; }
  // Returns the IP size of the packet without a payload.
  size_t GetCurrentIpSize() const { return transport_overhead_ + buffer_.size() - packet_offset_; }
  // Returns the IP size. `payload` must stay valid until `Flush`.
  size_t FinishPacket(ByteView payload, uint32_t probe_id, Timestamp now);

  void Flush();

 private:
  struct PacketLayout {
    size_t header_size = 0;
    size_t prefix_size = 0;
    ByteView payload;
    bool is_duplicate = false;
  };

  size_t transport_overhead_;
  SentPacketLog& log_;
  PacketSink& sink_;
  Bytes buffer_;  // The header and payload prefix of each packet.
  size_t packet_offset_ = 0;
  bool is_packet_logged_ = false;
  std::vector<PacketLayout> layouts_;
  std::vector<OutgoingPacket> packets_;
};

}  // namespace ronde
