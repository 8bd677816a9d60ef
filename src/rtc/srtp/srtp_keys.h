#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace ronde {

enum class SrtpProfile : uint8_t {
  kAeadAes128Gcm,    // RFC 7714.
  kAes128CmHmacSha1  // RFC 3711, with an 80-bit tag. For peers without AES-GCM.
};

constexpr size_t GetSrtpSaltSize(SrtpProfile profile) {
  return profile == SrtpProfile::kAeadAes128Gcm ? 12 : 14;
}

// The master key of one direction.
struct SrtpMasterKey {
  SrtpProfile profile = SrtpProfile::kAeadAes128Gcm;
  std::array<uint8_t, 16> key{};
  std::array<uint8_t, 14> salt{};  // Zero after the profile's salt size.

  bool operator==(const SrtpMasterKey&) const = default;
};

struct SrtpKeys {
  SrtpMasterKey send;
  SrtpMasterKey receive;
};

}  // namespace ronde
