#pragma once

#include <array>
#include <span>

#include "media/model/frame.h"
#include "rtc/rtp/pacer.h"

namespace ronde {

// Repeats the latest packets of one audio stream inside each new one (RFC 2198), so that a receiver recovers
// a lost packet from its successors.
//
//   per repeated packet, oldest first:  |1| payload type (7) | timestamp offset (14) | length (10) |
//   for the new packet:                 |0| payload type (7) |
//   the payloads, in the same order
class RedEncoder {
 public:
  static constexpr int kMaxRedundantPacketCount = 2;

  // What the audio streams of one session share.
  struct Settings {
    int packet_count = 0;
    // Limits the repeated bytes, which several simultaneous speakers would multiply.
    Pacer rate_limiter;
  };

  // `settings` must outlive the encoder.
  RedEncoder(uint8_t payload_type, Settings& settings) : payload_type_(payload_type), settings_(settings) {}

  uint8_t GetPayloadType() const { return payload_type_; }
  // Appends everything that precedes the payload of `frame`, whose own type is `primary_payload_type`.
  void WritePrefix(uint8_t primary_payload_type, const FramePointer& frame, uint32_t rtp_timestamp,
                   Timestamp now, Bytes& prefix);

 private:
  struct SentPacket {
    FramePointer frame;
    uint32_t rtp_timestamp = 0;
  };

  std::span<const SentPacket> SelectRedundantPackets(size_t primary_size, uint32_t rtp_timestamp,
                                                     Timestamp now);

  const uint8_t payload_type_;
  Settings& settings_;
  std::array<SentPacket, kMaxRedundantPacketCount> sent_packets_;  // Oldest first.
};

}  // namespace ronde
