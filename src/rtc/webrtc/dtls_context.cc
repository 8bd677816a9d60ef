#include "rtc/webrtc/dtls_context.h"

#include <openssl/ec.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include "base/check.h"

namespace ronde {
namespace {

using KeyPointer = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using CertificatePointer = std::unique_ptr<X509, decltype(&X509_free)>;

// Peers authenticate the certificate by its fingerprint, so its name and validity period are constant.
CertificatePointer CreateCertificate(EVP_PKEY* key) {
  CertificatePointer certificate(X509_new(), X509_free);
  RONDE_CHECK(certificate != nullptr);
  X509* const x509 = certificate.get();
  X509_NAME* const name = X509_get_subject_name(x509);
  RONDE_CHECK(X509_set_version(x509, X509_VERSION_3) == 1);
  // Firefox rejects a certificate with the issuer and serial number of another one that it still holds, such
  // as the failed node's. The fixed high bits keep the encoded size constant.
  std::array<uint8_t, sizeof(uint64_t)> random_bytes{};
  RONDE_CHECK(RAND_bytes(random_bytes.data(), random_bytes.size()) == 1);
  const uint64_t serial_number = LoadBigEndian<uint64_t>(random_bytes.data()) >> 2 | uint64_t{1} << 62;
  RONDE_CHECK(ASN1_INTEGER_set_uint64(X509_get_serialNumber(x509), serial_number) == 1);
  RONDE_CHECK(X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, AsBytes("ronde").data(), -1, -1, 0) == 1);
  RONDE_CHECK(X509_set_issuer_name(x509, name) == 1);
  RONDE_CHECK(ASN1_TIME_set_string_X509(X509_getm_notBefore(x509), "20200101000000Z") == 1);
  RONDE_CHECK(ASN1_TIME_set_string_X509(X509_getm_notAfter(x509), "99991231235959Z") == 1);
  RONDE_CHECK(X509_set_pubkey(x509, key) == 1);
  RONDE_CHECK(X509_sign(x509, key, EVP_sha256()) > 0);
  return certificate;
}

// Replaces chain verification by a comparison with the CertificateFingerprint in the SSL object's
// application data. A mismatch aborts the handshake with an alert.
int VerifyPeerCertificate(X509_STORE_CTX* store, void*) {
  const auto* ssl =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
  const auto& expected = *static_cast<const CertificateFingerprint*>(SSL_get_app_data(ssl));
  if (!expected.digest.empty() &&
      expected.HasDigest(ComputeFingerprint(*X509_STORE_CTX_get0_cert(store), expected.algorithm).digest)) {
    return 1;
  }
  X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REJECTED);
  return 0;
}

}  // namespace

CertificateFingerprint ComputeFingerprint(const X509& certificate, const std::string& algorithm) {
  const EVP_MD* const digest_type = algorithm == "sha-256"   ? EVP_sha256()
                                    : algorithm == "sha-384" ? EVP_sha384()
                                    : algorithm == "sha-512" ? EVP_sha512()
                                                             : nullptr;
  if (digest_type == nullptr) return {algorithm, {}};
  Bytes digest(EVP_MD_get_size(digest_type));
  RONDE_CHECK(X509_digest(&certificate, digest_type, digest.data(), nullptr) == 1);
  return {algorithm, std::move(digest)};
}

DtlsContext::DtlsContext() : ssl_context_(SSL_CTX_new(DTLS_method()), SSL_CTX_free) {
  SSL_CTX* const context = ssl_context_.get();
  const KeyPointer key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  RONDE_CHECK(context != nullptr && key != nullptr);
  const CertificatePointer certificate = CreateCertificate(key.get());
  fingerprint_ = ComputeFingerprint(*certificate, "sha-256");

  RONDE_CHECK(SSL_CTX_use_certificate(context, certificate.get()) == 1);
  RONDE_CHECK(SSL_CTX_use_PrivateKey(context, key.get()) == 1);
  RONDE_CHECK(SSL_CTX_set_min_proto_version(context, DTLS1_2_VERSION) == 1);
  RONDE_CHECK(SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20") == 1);
  // OpenSSL 3.0 has assembly for these two groups. Its other groups make a handshake several times as costly.
  RONDE_CHECK(SSL_CTX_set1_groups_list(context, "X25519:P-256") == 1);
  // Unlike the other setters, this one returns 0 on success.
  RONDE_CHECK(SSL_CTX_set_tlsext_use_srtp(context, "SRTP_AEAD_AES_128_GCM:SRTP_AES128_CM_SHA1_80") == 0);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_NO_QUERY_MTU | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context, VerifyPeerCertificate, nullptr);
}

}  // namespace ronde
