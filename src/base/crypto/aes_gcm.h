#pragma once

#include <array>
#include <memory>
#include <span>

#include "base/bytes.h"

namespace ronde {

// AES-GCM with a 96-bit nonce and a 128-bit tag, by libipsec-mb. The expanded key takes 1 KiB. No
// operation allocates. A nonce must never be used twice with one key.
class AesGcm {
 public:
  static constexpr size_t kKeySize = 16;
  static constexpr size_t kNonceSize = 12;
  static constexpr size_t kTagSize = 16;
  using Nonce = std::array<uint8_t, kNonceSize>;

  // `key` has `kKeySize` bytes, or twice as many for AES-256.
  explicit AesGcm(ByteView key);
  AesGcm(AesGcm&&) noexcept;
  AesGcm& operator=(AesGcm&&) noexcept;
  ~AesGcm();

  // Encrypts the concatenation of `plaintext_parts` into `output` and appends the tag. `output` is exactly
  // `kTagSize` bytes longer than the parts and overlaps none of them.
  void Encrypt(const Nonce& nonce, ByteView associated_data, std::span<const ByteView> plaintext_parts,
               MutableByteView output) const;

  // `buffer` holds the plaintext, followed by `kTagSize` bytes that receive the tag.
  void EncryptInPlace(const Nonce& nonce, ByteView associated_data, MutableByteView buffer) const;

  // `buffer` holds the ciphertext and the tag. On success it starts with the plaintext. On failure, which
  // includes a buffer shorter than a tag, its content is undefined.
  [[nodiscard]] bool DecryptInPlace(const Nonce& nonce, ByteView associated_data,
                                    MutableByteView buffer) const;

  void PrefetchKey() const;

 private:
  struct ExpandedKey;

  std::unique_ptr<ExpandedKey> key_;
  bool is_aes_256_;
};

}  // namespace ronde
