#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace ronde {

enum class SrtpProfile : uint8_t {
  kAeadAes128Gcm,     // RFC 7714.
  kAes128CmHmacSha1,  // RFC 3711, with an 80-bit tag. For peers without AES-GCM.
  // Only SIP negotiates these. A short tag has 32 bits for RTP, and 80 for RTCP.
  kAes128CmHmacSha1ShortTag,
  kAeadAes256Gcm,
  kAes256CmHmacSha1,  // RFC 6188.
  kAes256CmHmacSha1ShortTag,
};

constexpr bool IsAeadProfile(SrtpProfile profile) {
  return profile == SrtpProfile::kAeadAes128Gcm || profile == SrtpProfile::kAeadAes256Gcm;
}
constexpr size_t GetSrtpKeySize(SrtpProfile profile) {
  return profile >= SrtpProfile::kAeadAes256Gcm ? 32 : 16;
}
constexpr size_t GetSrtpSaltSize(SrtpProfile profile) { return IsAeadProfile(profile) ? 12 : 14; }

// The master key of one direction.
struct SrtpMasterKey {
  // The key and the salt, in the sizes of the profile.
  std::span<uint8_t> GetKey() { return std::span(key).first(GetSrtpKeySize(profile)); }
  std::span<const uint8_t> GetKey() const { return std::span(key).first(GetSrtpKeySize(profile)); }
  std::span<uint8_t> GetSalt() { return std::span(salt).first(GetSrtpSaltSize(profile)); }
  std::span<const uint8_t> GetSalt() const { return std::span(salt).first(GetSrtpSaltSize(profile)); }

  SrtpProfile profile = SrtpProfile::kAeadAes128Gcm;
  // Both are zero after the profile's size.
  std::array<uint8_t, 32> key{};
  std::array<uint8_t, 14> salt{};
  bool encrypts_rtcp = true;  // Otherwise RTCP is only authenticated, which an AEAD profile does not support.

  bool operator==(const SrtpMasterKey&) const = default;
};

struct SrtpKeys {
  SrtpMasterKey send;
  SrtpMasterKey receive;
};

}  // namespace ronde
