#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <rapidcheck.h>

#include <boost/algorithm/hex.hpp>

#include "base/crypto/aes_gcm.h"
#include "base/crypto/hmac.h"
#include "base/crypto/secure_random.h"

namespace ronde {
namespace {

Bytes GenerateBytes(size_t size) { return *rc::gen::container<Bytes>(size, rc::gen::arbitrary<uint8_t>()); }

std::string FormatHex(ByteView bytes) { return boost::algorithm::hex_lower(std::string(AsText(bytes))); }

Bytes EncryptWithOpenSsl(ByteView key, const AesGcm::Nonce& nonce, ByteView associated_data,
                         ByteView plaintext) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(EVP_CIPHER_CTX_new(),
                                                                                EVP_CIPHER_CTX_free);
  Bytes output(plaintext.size() + AesGcm::kTagSize);
  int size = 0;
  EVP_EncryptInit_ex(context.get(), EVP_aes_128_gcm(), nullptr, key.data(), nonce.data());
  EVP_EncryptUpdate(context.get(), nullptr, &size, associated_data.data(), std::ssize(associated_data));
  EVP_EncryptUpdate(context.get(), output.data(), &size, plaintext.data(), std::ssize(plaintext));
  EVP_EncryptFinal_ex(context.get(), output.data() + plaintext.size(), &size);
  EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, AesGcm::kTagSize, &output[plaintext.size()]);
  return output;
}

TEST(AesGcmTest, MatchesOpenSslAndRejectsFlippedBit) {
  EXPECT_TRUE(rc::check([] {
    const Bytes key = GenerateBytes(AesGcm::kKeySize);
    const auto nonce = *rc::gen::arbitrary<AesGcm::Nonce>();
    const Bytes associated_data = GenerateBytes(*rc::gen::inRange(0, 60));
    const Bytes plaintext = GenerateBytes(*rc::gen::inRange(0, 1500));
    const Bytes expected = EncryptWithOpenSsl(key, nonce, associated_data, plaintext);
    const AesGcm cipher(key);

    const auto split_index = *rc::gen::inRange<size_t>(0, plaintext.size() + 1);
    const std::array parts{ByteView(plaintext).first(split_index), ByteView(plaintext).subspan(split_index)};
    Bytes buffer(expected.size());
    cipher.Encrypt(nonce, associated_data, parts, buffer);
    RC_ASSERT(buffer == expected);
    RC_ASSERT(cipher.DecryptInPlace(nonce, associated_data, buffer));
    RC_ASSERT(std::equal(plaintext.begin(), plaintext.end(), buffer.begin()));
    cipher.EncryptInPlace(nonce, associated_data, buffer);
    RC_ASSERT(buffer == expected);

    buffer[*rc::gen::inRange<size_t>(0, buffer.size())] ^= 1;
    RC_ASSERT_FALSE(cipher.DecryptInPlace(nonce, associated_data, buffer));
  }));
}

TEST(AesGcmTest, RejectsBufferShorterThanTag) {
  Bytes buffer(AesGcm::kTagSize - 1);
  EXPECT_FALSE(AesGcm(GenerateSecureBytes(AesGcm::kKeySize)).DecryptInPlace({}, {}, buffer));
}

// Test case 2 of RFC 2202 and of RFC 4231.
TEST(HmacTest, MatchesPublishedVectors) {
  const ByteView key = AsBytes("Jefe");
  const ByteView data = AsBytes("what do ya want for nothing?");
  EXPECT_EQ(FormatHex(ComputeHmacSha1(key, data)), "effcdf6ae5eb2fa2d27416d5f184df9c259a7c79");
  EXPECT_EQ(FormatHex(ComputeHmacSha256(key, data)),
            "5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843");
}

TEST(HmacTest, DoesNotReusePreviousKeyForEmptyKey) {
  ComputeHmacSha1(AsBytes("Jefe"), AsBytes("data"));
  EXPECT_EQ(FormatHex(ComputeHmacSha1({}, {})), "fbdb1d1b18aa6c08324b7d64b71fb76370690e1d");
}

TEST(HmacTest, ComparesContentAndSize) {
  EXPECT_TRUE(AreEqualInConstantTime(AsBytes("abc"), AsBytes("abc")));
  EXPECT_FALSE(AreEqualInConstantTime(AsBytes("abc"), AsBytes("abd")));
  EXPECT_FALSE(AreEqualInConstantTime(AsBytes("abc"), AsBytes("ab")));
}

}  // namespace
}  // namespace ronde
