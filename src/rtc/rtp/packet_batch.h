#pragma once

#include <vector>

#include "rtc/rtp/packet_sink.h"
#include "rtc/rtp/rtp_packet.h"
#include "rtc/rtp/sent_packet_log.h"

namespace ronde {

// Collects outgoing RTP packets for one call of the sink, and logs them for transport-wide feedback. The
// batches of one thread share their buffers, which therefore stay in the cache, so only one of them may hold
// packets at a time.
class PacketBatch {
 public:
  PacketBatch(size_t transport_overhead, SentPacketLog& log, PacketSink& sink)
      : transport_overhead_(transport_overhead), log_(log), sink_(sink) {}

  // Starts a packet, and returns the buffer to which its payload prefix is appended. If `header` has no
  // transport sequence number and `ids` allows one, it gets the next.
  Bytes& BeginPacket(RtpHeader& header, const HeaderExtensionIds& ids);
  // See `OutgoingPacket::is_duplicate`.
  void MarkDuplicate() { GetBuffers().layouts.back().is_duplicate = true; }
  // The packet will never be duplicated, so `PadPackets` may change it.
  void AllowPadding() { GetBuffers().layouts.back().allows_padding = true; }
  size_t GetTransportOverhead() const { return transport_overhead_; }
  // Returns the IP size of the packet without a payload.
  size_t GetCurrentIpSize() const { return transport_overhead_ + GetBuffers().bytes.size() - packet_offset_; }
  // Returns the IP size. `payload` must stay valid until `Flush`.
  size_t FinishPacket(ByteView payload, uint32_t probe_id, Timestamp now);

  // Pads each packet that is a little shorter than its predecessor, if it then joins its successor to their
  // GSO message.
  void PadPackets();
  void Flush();

 private:
  struct PacketLayout {
    size_t header_size = 0;
    size_t prefix_size = 0;
    ByteView payload;
    bool is_duplicate = false;
    bool is_logged = false;
    bool allows_padding = false;
    uint8_t padding_size = 0;

    size_t GetSize() const { return header_size + prefix_size + payload.size(); }
  };
  struct Buffers {
    Bytes bytes;  // The header and payload prefix of each packet.
    std::vector<PacketLayout> layouts;
    std::vector<OutgoingPacket> packets;
  };

  static Buffers& GetBuffers() {
    thread_local Buffers buffers;
    return buffers;
  }

  size_t transport_overhead_;
  SentPacketLog& log_;
  PacketSink& sink_;
  size_t packet_offset_ = 0;
};

}  // namespace ronde
