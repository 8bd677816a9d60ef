#include "base/crypto/hmac.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <memory>

#include "base/check.h"

namespace ronde {
namespace {

using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

// Looking the algorithms up takes longer than the MAC of a STUN message, so each thread keeps its contexts.
MacContext CreateContext(const char* digest_name) {
  EVP_MAC* const mac = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr);
  RONDE_CHECK(mac != nullptr);
  MacContext context(EVP_MAC_CTX_new(mac), EVP_MAC_CTX_free);
  EVP_MAC_free(mac);
  const std::array parameters = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, const_cast<char*>(digest_name), 0),
      OSSL_PARAM_construct_end()};
  RONDE_CHECK(context && EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1);
  return context;
}

template <size_t kSize>
std::array<uint8_t, kSize> ComputeHmac(const char* digest_name, ByteView key, ByteView data) {
  thread_local const MacContext kContext = CreateContext(digest_name);
  std::array<uint8_t, kSize> digest{};
  size_t digest_size = 0;
  // OpenSSL takes a null key for the previous one, even if its length is zero.
  const uint8_t* const key_data = key.empty() ? digest.data() : key.data();
  RONDE_CHECK(EVP_MAC_init(kContext.get(), key_data, key.size(), nullptr) == 1 &&
              EVP_MAC_update(kContext.get(), data.data(), data.size()) == 1 &&
              EVP_MAC_final(kContext.get(), digest.data(), &digest_size, digest.size()) == 1);
  return digest;
}

}  // namespace

std::array<uint8_t, 20> ComputeHmacSha1(ByteView key, ByteView data) {
  return ComputeHmac<20>(OSSL_DIGEST_NAME_SHA1, key, data);
}

std::array<uint8_t, 32> ComputeHmacSha256(ByteView key, ByteView data) {
  return ComputeHmac<32>(OSSL_DIGEST_NAME_SHA2_256, key, data);
}

bool AreEqualInConstantTime(ByteView first, ByteView second) {
  return first.size() == second.size() && CRYPTO_memcmp(first.data(), second.data(), first.size()) == 0;
}

}  // namespace ronde
