#include "base/crypto/hmac.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include "base/check.h"

namespace ronde {
namespace {

template <size_t kSize>
std::array<uint8_t, kSize> ComputeHmac(const EVP_MD* algorithm, ByteView key, ByteView data) {
  std::array<uint8_t, kSize> digest{};
  // OpenSSL rejects a null key even if its length is zero.
  const void* key_data = key.empty() ? static_cast<const void*>("") : key.data();
  RONDE_CHECK(HMAC(algorithm, key_data, static_cast<int>(key.size()), data.data(), data.size(), digest.data(),
                   nullptr) != nullptr);
  return digest;
}

}  // namespace

std::array<uint8_t, 20> ComputeHmacSha1(ByteView key, ByteView data) {
  return ComputeHmac<20>(EVP_sha1(), key, data);
}

std::array<uint8_t, 32> ComputeHmacSha256(ByteView key, ByteView data) {
  return ComputeHmac<32>(EVP_sha256(), key, data);
}

bool AreEqualInConstantTime(ByteView first, ByteView second) {
  return first.size() == second.size() && CRYPTO_memcmp(first.data(), second.data(), first.size()) == 0;
}

}  // namespace ronde
