#include "rtc/srtp/srtp_cipher.h"

#include <openssl/evp.h>

#include <algorithm>

#include "base/check.h"
#include "base/crypto/aes_gcm.h"
#include "base/crypto/hmac.h"

namespace ronde {
namespace {

class AesCounterMode {
 public:
  using Block = std::array<uint8_t, 16>;

  explicit AesCounterMode(ByteView key) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
    const EVP_CIPHER* const cipher = key.size() == Block().size() ? EVP_aes_128_ctr() : EVP_aes_256_ctr();
    RONDE_CHECK(EVP_EncryptInit_ex(context_.get(), cipher, nullptr, key.data(), nullptr) == 1);
  }

  void ApplyKeyStream(const Block& counter, MutableByteView data) {
    int size = static_cast<int>(data.size());
    RONDE_CHECK(EVP_EncryptInit_ex(context_.get(), nullptr, nullptr, nullptr, counter.data()) == 1);
    RONDE_CHECK(EVP_EncryptUpdate(context_.get(), data.data(), &size, data.data(), size) == 1);
  }

 private:
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_;
};

// For either RTP or RTCP.
struct SessionKeys {
  Bytes encryption_key;
  std::array<uint8_t, 20> authentication_key{};
  std::array<uint8_t, 14> salt{};
};

constexpr uint8_t kFirstRtpLabel = 0;
constexpr uint8_t kFirstRtcpLabel = 3;

// RFC 3711, section 4.3, with a key derivation rate of zero.
SessionKeys DeriveSessionKeys(const SrtpMasterKey& master_key, uint8_t label) {
  constexpr size_t kLabelOffset = 7;
  AesCounterMode generator(master_key.GetKey());
  SessionKeys keys{Bytes(master_key.GetKey().size())};
  for (const MutableByteView key :
       std::initializer_list<MutableByteView>{keys.encryption_key, keys.authentication_key, keys.salt}) {
    AesCounterMode::Block counter{};
    std::ranges::copy(master_key.salt, counter.begin());
    counter[kLabelOffset] ^= label++;
    generator.ApplyKeyStream(counter, key);
  }
  return keys;
}

// XORs the SSRC and the 48-bit index into the 10 bytes at `destination`.
void MixPacketId(SrtpPacketId id, uint8_t* destination) {
  StoreBigEndian<uint16_t>(destination, LoadBigEndian<uint16_t>(destination) ^ (id.ssrc >> 16));
  StoreBigEndian<uint64_t>(destination + 2,
                           LoadBigEndian<uint64_t>(destination + 2) ^ (uint64_t{id.ssrc} << 48) ^ id.index);
}

// RFC 7714, sections 8 and 9.
class AesGcmCipher final : public SrtpCipher {
 public:
  AesGcmCipher(const SessionKeys& rtp_keys, const SessionKeys& rtcp_keys)
      : SrtpCipher(AesGcm::kTagSize), rtp_(rtp_keys), rtcp_(rtcp_keys) {}

  void PrefetchRtpKey() const override { rtp_.aes_gcm.PrefetchKey(); }
  void PrefetchRtcpKey() const override { rtcp_.aes_gcm.PrefetchKey(); }

  void EncryptRtp(SrtpPacketId id, const OutgoingPacket& packet, MutableByteView output) override {
    std::copy(packet.header.begin(), packet.header.end(), output.begin());
    rtp_.aes_gcm.Encrypt(rtp_.ComputeNonce(id), packet.header,
                         std::array{packet.payload_prefix, packet.payload, packet.padding},
                         output.subspan(packet.header.size()));
  }

  bool DecryptRtp(SrtpPacketId id, size_t header_size, MutableByteView packet) override {
    return rtp_.aes_gcm.DecryptInPlace(rtp_.ComputeNonce(id), packet.first(header_size),
                                       packet.subspan(header_size));
  }

  void EncryptRtcp(SrtpPacketId id, MutableByteView packet) override {
    StoreBigEndian<uint32_t>(packet.last(kSrtcpIndexSize).data(), id.index | kSrtcpEncryptedFlag);
    rtcp_.aes_gcm.EncryptInPlace(rtcp_.ComputeNonce(id), GetRtcpAssociatedData(packet), GetRtcpBody(packet));
  }

  bool DecryptRtcp(SrtpPacketId id, MutableByteView packet) override {
    return rtcp_.aes_gcm.DecryptInPlace(rtcp_.ComputeNonce(id), GetRtcpAssociatedData(packet),
                                        GetRtcpBody(packet));
  }

  uint32_t ReadRtcpIndexField(ByteView packet) const override {
    return LoadBigEndian<uint32_t>(packet.last(kSrtcpIndexSize).data());
  }

 private:
  struct Context {
    explicit Context(const SessionKeys& keys) : aes_gcm(keys.encryption_key) {
      std::copy_n(keys.salt.begin(), salt.size(), salt.begin());
    }

    AesGcm::Nonce ComputeNonce(SrtpPacketId id) const {
      AesGcm::Nonce nonce = salt;
      MixPacketId(id, &nonce[2]);
      return nonce;
    }

    AesGcm aes_gcm;
    AesGcm::Nonce salt{};
  };

  static std::array<uint8_t, kSrtcpHeaderSize + kSrtcpIndexSize> GetRtcpAssociatedData(ByteView packet) {
    std::array<uint8_t, kSrtcpHeaderSize + kSrtcpIndexSize> associated_data{};
    std::ranges::copy(packet.first(kSrtcpHeaderSize), associated_data.begin());
    std::ranges::copy(packet.last(kSrtcpIndexSize), associated_data.begin() + kSrtcpHeaderSize);
    return associated_data;
  }

  static MutableByteView GetRtcpBody(MutableByteView packet) {
    return packet.first(packet.size() - kSrtcpIndexSize).subspan(kSrtcpHeaderSize);
  }

  Context rtp_;
  Context rtcp_;
};

// RFC 3711, sections 4.1.1 and 4.2.
class AesCmHmacCipher final : public SrtpCipher {
 public:
  AesCmHmacCipher(const SessionKeys& rtp_keys, const SessionKeys& rtcp_keys, bool has_short_tag,
                  bool encrypts_rtcp)
      : SrtpCipher(has_short_tag ? kShortTagSize : kTagSize),
        rtp_(rtp_keys),
        rtcp_(rtcp_keys),
        encrypts_rtcp_(encrypts_rtcp) {}

  void EncryptRtp(SrtpPacketId id, const OutgoingPacket& packet, MutableByteView output) override {
    auto position = output.begin();
    for (const ByteView part : {packet.header, packet.payload_prefix, packet.payload, packet.padding}) {
      position = std::copy(part.begin(), part.end(), position);
    }
    rtp_.ApplyKeyStream(id, MutableByteView(output.begin() + std::ssize(packet.header), position));
    std::copy_n(ComputeRtpTag(id, output).begin(), GetTagSize(), position);
  }

  bool DecryptRtp(SrtpPacketId id, size_t header_size, MutableByteView packet) override {
    Tag received_tag{};
    std::ranges::copy(packet.last(GetTagSize()), received_tag.begin());
    const Tag expected_tag = ComputeRtpTag(id, packet);
    if (!AreEqualInConstantTime(ByteView(expected_tag).first(GetTagSize()),
                                ByteView(received_tag).first(GetTagSize())))
      return false;
    rtp_.ApplyKeyStream(id, packet.first(packet.size() - GetTagSize()).subspan(header_size));
    return true;
  }

  void EncryptRtcp(SrtpPacketId id, MutableByteView packet) override {
    if (encrypts_rtcp_) rtcp_.ApplyKeyStream(id, GetRtcpPayload(packet));
    StoreBigEndian<uint32_t>(RemoveTag(packet).last(kSrtcpIndexSize).data(),
                             id.index | (encrypts_rtcp_ ? kSrtcpEncryptedFlag : 0));
    std::ranges::copy(rtcp_.ComputeTag(RemoveTag(packet)), packet.last(kTagSize).begin());
  }

  bool DecryptRtcp(SrtpPacketId id, MutableByteView packet) override {
    if (!AreEqualInConstantTime(rtcp_.ComputeTag(RemoveTag(packet)), packet.last(kTagSize))) return false;
    if ((ReadRtcpIndexField(packet) & kSrtcpEncryptedFlag) != 0)
      rtcp_.ApplyKeyStream(id, GetRtcpPayload(packet));
    return true;
  }

  uint32_t ReadRtcpIndexField(ByteView packet) const override {
    return LoadBigEndian<uint32_t>(packet.last(kSrtcpIndexSize + kTagSize).data());
  }

 private:
  static constexpr size_t kTagSize = kMinSrtcpTagSize;
  static constexpr size_t kShortTagSize = 4;
  using Tag = std::array<uint8_t, kTagSize>;

  struct Context {
    explicit Context(const SessionKeys& session_keys) : keys(session_keys), aes(keys.encryption_key) {}

    void ApplyKeyStream(SrtpPacketId id, MutableByteView data) {
      AesCounterMode::Block counter{};
      std::ranges::copy(keys.salt, counter.begin());
      MixPacketId(id, &counter[4]);
      aes.ApplyKeyStream(counter, data);
    }

    Tag ComputeTag(ByteView data) const {
      Tag tag{};
      std::copy_n(ComputeHmacSha1(keys.authentication_key, data).begin(), tag.size(), tag.begin());
      return tag;
    }

    SessionKeys keys;
    AesCounterMode aes;
  };

  static MutableByteView RemoveTag(MutableByteView packet) { return packet.first(packet.size() - kTagSize); }

  static MutableByteView GetRtcpPayload(MutableByteView packet) {
    return packet.first(packet.size() - kSrtcpIndexSize - kTagSize).subspan(kSrtcpHeaderSize);
  }

  // The tag also covers the rollover counter, which this writes over the start of the packet's tag.
  Tag ComputeRtpTag(SrtpPacketId id, MutableByteView packet) const {
    StoreBigEndian<uint32_t>(packet.last(GetTagSize()).data(), id.index >> 16);
    return rtp_.ComputeTag(packet.first(packet.size() - GetTagSize() + sizeof(uint32_t)));
  }

  Context rtp_;
  Context rtcp_;
  const bool encrypts_rtcp_;
};

}  // namespace

std::unique_ptr<SrtpCipher> SrtpCipher::Create(const SrtpMasterKey& master_key) {
  const SessionKeys rtp_keys = DeriveSessionKeys(master_key, kFirstRtpLabel);
  const SessionKeys rtcp_keys = DeriveSessionKeys(master_key, kFirstRtcpLabel);
  if (IsAeadProfile(master_key.profile)) return std::make_unique<AesGcmCipher>(rtp_keys, rtcp_keys);
  const bool has_short_tag = master_key.profile == SrtpProfile::kAes128CmHmacSha1ShortTag ||
                             master_key.profile == SrtpProfile::kAes256CmHmacSha1ShortTag;
  return std::make_unique<AesCmHmacCipher>(rtp_keys, rtcp_keys, has_short_tag, master_key.encrypts_rtcp);
}

}  // namespace ronde
