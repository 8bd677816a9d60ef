#pragma once

#include "crypto/aes_gcm.h"
#include "srtp/srtp_keys.h"

namespace ronde {

inline constexpr size_t kRtpFixedHeaderSize = 12;
inline constexpr size_t kRtpSequenceNumberOffset = 2;
inline constexpr size_t kRtpSsrcOffset = 8;

// SRTCP packet (RFC 7714, section 9.2). The header and the index are the associated data.
//   0        4      8
//   | header | SSRC | ciphertext | tag | E flag, 31-bit index |
inline constexpr size_t kRtcpSsrcOffset = 4;
inline constexpr size_t kSrtcpHeaderSize = 8;
inline constexpr size_t kSrtcpIndexSize = 4;
inline constexpr uint32_t kSrtcpEncryptedFlag = 1U << 31;

// The session key and salt of one direction, for either RTP or RTCP (RFC 3711, section 4.3).
class SrtpCipher {
 public:
  enum class Protocol : uint8_t { kRtp, kRtcp };

  SrtpCipher(const SrtpMasterKey& master_key, Protocol protocol);

  // `index` is the 48-bit SRTP packet index or the SRTCP index (RFC 7714, sections 8.1 and 9.1).
  AesGcm::Nonce ComputeNonce(uint32_t ssrc, uint64_t index) const {
    AesGcm::Nonce nonce{};
    StoreBigEndian<uint32_t>(nonce.data(), salt_high_ ^ (ssrc >> 16));
    StoreBigEndian<uint64_t>(nonce.data() + 4, salt_low_ ^ (uint64_t{ssrc} << 48) ^ index);
    return nonce;
  }
  const AesGcm& GetAesGcm() const { return aes_gcm_; }

 private:
  AesGcm aes_gcm_;
  uint32_t salt_high_ = 0;
  uint64_t salt_low_ = 0;
};

// `packet` is a complete SRTCP packet.
std::array<uint8_t, kSrtcpHeaderSize + kSrtcpIndexSize> GetSrtcpAssociatedData(ByteView packet);

}  // namespace ronde
