#pragma once

#include <span>

#include "base/bytes.h"

namespace ronde {

// A plaintext RTP packet in parts, so that SRTP can encrypt straight from the shared frame.
struct OutgoingPacket {
  ByteView header;          // The complete RTP header, with CSRCs and extensions: authenticated only.
  ByteView payload_prefix;  // The start of the RTP payload. May be empty.
  ByteView payload;         // The rest of the RTP payload. May be empty.
  // True if every byte equals that of an earlier packet, so that SRTP may reuse its nonce.
  bool is_duplicate = false;
  ByteView padding;  // Follows the payload (RFC 3550, section 5.1). Usually empty.

  size_t GetSize() const { return header.size() + payload_prefix.size() + payload.size() + padding.size(); }
};

// Receives the output of an `RtpSession`. The views are valid during the call, which must not call back into
// the session.
class PacketSink {
 public:
  virtual ~PacketSink() = default;

  // `packets` is not empty and has no size limit. Each run of equal-sized packets, with at most one shorter
  // packet after it, can leave as one GSO message: a VP8 frame is one run, and an H.264 frame has one run per
  // fragmented NAL unit or aggregate. A paced batch may mix SSRCs.
  virtual void SendRtpPackets(std::span<const OutgoingPacket> packets) = 0;

  // `packet` is a compound or reduced-size RTCP packet of at most 1,200 bytes.
  virtual void SendRtcpPacket(ByteView packet) = 0;
};

}  // namespace ronde
