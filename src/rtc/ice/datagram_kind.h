#pragma once

#include "base/bytes.h"

namespace ronde {

enum class DatagramKind : uint8_t { kStun, kDtls, kRtp, kRtcp, kUnknown };

// RTP payload types that would be mistaken for RTCP packet types (RFC 5761, section 4).
constexpr bool IsRtcpPayloadType(uint8_t payload_type) { return payload_type >= 64 && payload_type <= 95; }

// RFC 7983, section 7.
inline DatagramKind ClassifyDatagram(ByteView datagram) {
  if (datagram.size() < 2) return DatagramKind::kUnknown;
  const uint8_t first_byte = datagram[0];
  if (first_byte >= 128 && first_byte <= 191) {
    return IsRtcpPayloadType(datagram[1] & 0x7F) ? DatagramKind::kRtcp : DatagramKind::kRtp;
  }
  if (first_byte >= 20 && first_byte <= 63) return DatagramKind::kDtls;
  return first_byte <= 3 ? DatagramKind::kStun : DatagramKind::kUnknown;
}

}  // namespace ronde
