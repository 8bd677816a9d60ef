#pragma once

#include "base/bytes.h"

namespace ronde {

// Returns the size that a model of a link counts. That of a DTLS flight depends on its random ECDSA
// signatures, so counting a typical size instead keeps a simulation reproducible.
inline size_t GetNominalSize(ByteView datagram) {
  constexpr size_t kNominalDtlsSize = 600;
  const bool is_dtls = !datagram.empty() && datagram[0] >= 20 && datagram[0] <= 63;  // RFC 7983, section 7.
  return is_dtls ? kNominalDtlsSize : datagram.size();
}

}  // namespace ronde
