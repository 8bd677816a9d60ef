#include "base/crypto/aes_gcm.h"

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include <algorithm>

#include "base/check.h"
#include "base/crypto/hmac.h"
#include "base/prefetch.h"

namespace ronde {
namespace {

// The manager serves only as the table of the functions that suit this CPU, so threads can share it.
const IMB_MGR* GetFunctionTable() {
  static const IMB_MGR* const kManager = [] {
    IMB_MGR* manager = alloc_mb_mgr(0);
    RONDE_CHECK(manager != nullptr);
    init_mb_mgr_auto(manager, nullptr);
    RONDE_CHECK(imb_get_errno(manager) == 0);
    return manager;
  }();
  return kManager;
}

}  // namespace

struct alignas(64) AesGcm::ExpandedKey {
  ~ExpandedKey() { OPENSSL_cleanse(&data, sizeof(data)); }

  gcm_key_data data;
};

AesGcm::AesGcm(ByteView key)
    : key_(std::make_unique<ExpandedKey>()), is_aes_256_(key.size() == 2 * kKeySize) {
  RONDE_CHECK(key.size() == kKeySize || is_aes_256_);
  const IMB_MGR* const table = GetFunctionTable();
  (is_aes_256_ ? table->gcm256_pre : table->gcm128_pre)(key.data(), &key_->data);
}

AesGcm::AesGcm(AesGcm&&) noexcept = default;
AesGcm& AesGcm::operator=(AesGcm&&) noexcept = default;
AesGcm::~AesGcm() = default;

void AesGcm::PrefetchKey() const { PrefetchObject(*key_); }

void AesGcm::Encrypt(const Nonce& nonce, ByteView associated_data, std::span<const ByteView> plaintext_parts,
                     MutableByteView output) const {
  MutableByteView remaining = output;
  for (const ByteView part : plaintext_parts) {
    RONDE_CHECK(part.size() <= remaining.size());
    // g++ 12 compiles std::ranges::copy between spans to a loop over single bytes.
    std::copy(part.begin(), part.end(), remaining.begin());
    remaining = remaining.subspan(part.size());
  }
  RONDE_CHECK(remaining.size() == kTagSize);
  EncryptInPlace(nonce, associated_data, output);
}

void AesGcm::EncryptInPlace(const Nonce& nonce, ByteView associated_data, MutableByteView buffer) const {
  RONDE_CHECK(buffer.size() >= kTagSize);
  const size_t size = buffer.size() - kTagSize;
  gcm_context_data context;
  const IMB_MGR* const table = GetFunctionTable();
  (is_aes_256_ ? table->gcm256_enc : table->gcm128_enc)(
      &key_->data, &context, buffer.data(), buffer.data(), size, nonce.data(), associated_data.data(),
      associated_data.size(), buffer.data() + size, kTagSize);
}

bool AesGcm::DecryptInPlace(const Nonce& nonce, ByteView associated_data, MutableByteView buffer) const {
  if (buffer.size() < kTagSize) return false;
  const size_t size = buffer.size() - kTagSize;
  gcm_context_data context;
  std::array<uint8_t, kTagSize> expected_tag{};
  const IMB_MGR* const table = GetFunctionTable();
  (is_aes_256_ ? table->gcm256_dec : table->gcm128_dec)(
      &key_->data, &context, buffer.data(), buffer.data(), size, nonce.data(), associated_data.data(),
      associated_data.size(), expected_tag.data(), kTagSize);
  return AreEqualInConstantTime(expected_tag, buffer.subspan(size));
}

}  // namespace ronde
