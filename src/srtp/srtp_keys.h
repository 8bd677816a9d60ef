#pragma once

#include <array>
#include <cstdint>

namespace ronde {

// The master key of one direction for SRTP_AEAD_AES_128_GCM (RFC 7714, section 14.2).
struct SrtpMasterKey {
  std::array<uint8_t, 16> key{};
  std::array<uint8_t, 12> salt{};

  bool operator==(const SrtpMasterKey&) const = default;
};

struct SrtpKeys {
  SrtpMasterKey send;
  SrtpMasterKey receive;
};

}  // namespace ronde
