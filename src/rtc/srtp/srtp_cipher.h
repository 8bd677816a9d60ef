#pragma once

#include <algorithm>
#include <memory>

#include "rtc/rtp/packet_sink.h"
#include "rtc/srtp/srtp_keys.h"

namespace ronde {

inline constexpr size_t kSrtpFixedHeaderSize = 12;
inline constexpr size_t kSrtpSequenceNumberOffset = 2;
inline constexpr size_t kSrtpSsrcOffset = 8;

// SRTCP packet. AES-GCM puts the tag before the index, and AES-CM after it.
//   0        4      8
//   | header | SSRC | ciphertext | tag | E flag, 31-bit index |
inline constexpr size_t kSrtcpSsrcOffset = 4;
inline constexpr size_t kSrtcpHeaderSize = 8;
inline constexpr size_t kSrtcpIndexSize = 4;
inline constexpr size_t kMinSrtcpTagSize = 10;  // RFC 3711, section 5.2.
inline constexpr uint32_t kSrtcpEncryptedFlag = 1U << 31;

// Selects the key stream of one packet. It must never be used for two packets under one key.
struct SrtpPacketId {
  uint32_t ssrc = 0;
  uint64_t index = 0;  // The rollover counter and the sequence number, or the SRTCP index.
};

// The packet transforms of one profile, with the session keys of one direction. The caller has validated all
// sizes. After a failed decryption the content of the packet is undefined.
class SrtpCipher {
 public:
  static std::unique_ptr<SrtpCipher> Create(const SrtpMasterKey& master_key);

  virtual ~SrtpCipher() = default;

  size_t GetTagSize() const { return tag_size_; }
  size_t GetRtcpTagSize() const { return std::max(tag_size_, kMinSrtcpTagSize); }

  virtual void PrefetchRtpKey() const {}
  virtual void PrefetchRtcpKey() const {}

  // `output` has room for exactly the packet and the tag.
  virtual void EncryptRtp(SrtpPacketId id, const OutgoingPacket& packet, MutableByteView output) = 0;
  virtual bool DecryptRtp(SrtpPacketId id, size_t header_size, MutableByteView packet) = 0;

  // `packet` is the plaintext, followed by room for exactly the tag and the index.
  virtual void EncryptRtcp(SrtpPacketId id, MutableByteView packet) = 0;
  virtual bool DecryptRtcp(SrtpPacketId id, MutableByteView packet) = 0;
  // Returns the E flag and the index.
  virtual uint32_t ReadRtcpIndexField(ByteView packet) const = 0;

 protected:
  explicit SrtpCipher(size_t tag_size) : tag_size_(tag_size) {}

 private:
  size_t tag_size_;
};

}  // namespace ronde
