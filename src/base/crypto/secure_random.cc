#include "base/crypto/secure_random.h"

#include <openssl/rand.h>

#include "base/check.h"

namespace ronde {

Bytes GenerateSecureBytes(size_t size) {
  Bytes bytes(size);
  RONDE_CHECK(RAND_bytes(bytes.data(), static_cast<int>(size)) == 1);
  return bytes;
}

uint64_t GenerateSecureInteger() {
  return LoadBigEndian<uint64_t>(GenerateSecureBytes(sizeof(uint64_t)).data());
}

}  // namespace ronde
