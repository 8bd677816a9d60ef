#include "srtp/srtp_cipher.h"

#include <openssl/evp.h>

#include <algorithm>

#include "base/check.h"

namespace ronde {
namespace {

using Block = std::array<uint8_t, 16>;

// RFC 3711, section 4.3.2.
constexpr uint8_t kRtpKeyLabel = 0;
constexpr uint8_t kRtpSaltLabel = 2;
constexpr uint8_t kRtcpKeyLabel = 3;
constexpr uint8_t kRtcpSaltLabel = 5;

// Returns the first block of the AES counter-mode key stream for `label`, at a key derivation rate of zero.
Block DeriveBlock(const SrtpMasterKey& master_key, uint8_t label) {
  constexpr size_t kLabelOffset = 7;
  Block block{};
  std::ranges::copy(master_key.salt, block.begin());
  block[kLabelOffset] ^= label;

  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(EVP_CIPHER_CTX_new(),
                                                                                EVP_CIPHER_CTX_free);
  int output_size = 0;
  RONDE_CHECK(EVP_EncryptInit(context.get(), EVP_aes_128_ecb(), master_key.key.data(), nullptr) == 1);
  RONDE_CHECK(EVP_EncryptUpdate(context.get(), block.data(), &output_size, block.data(), block.size()) == 1);
  return block;
}

}  // namespace

SrtpCipher::SrtpCipher(const SrtpMasterKey& master_key, Protocol protocol)
    : aes_gcm_(DeriveBlock(master_key, protocol == Protocol::kRtp ? kRtpKeyLabel : kRtcpKeyLabel)) {
  const Block salt = DeriveBlock(master_key, protocol == Protocol::kRtp ? kRtpSaltLabel : kRtcpSaltLabel);
  salt_high_ = LoadBigEndian<uint32_t>(salt.data());
  salt_low_ = LoadBigEndian<uint64_t>(salt.data() + 4);
}

std::array<uint8_t, kSrtcpHeaderSize + kSrtcpIndexSize> GetSrtcpAssociatedData(ByteView packet) {
  std::array<uint8_t, kSrtcpHeaderSize + kSrtcpIndexSize> associated_data{};
  std::ranges::copy(packet.first(kSrtcpHeaderSize), associated_data.begin());
  std::ranges::copy(packet.last(kSrtcpIndexSize), associated_data.begin() + kSrtcpHeaderSize);
  return associated_data;
}

}  // namespace ronde
