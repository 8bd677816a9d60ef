#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "rtc/sdp/certificate_fingerprint.h"

namespace ronde {

// A self-signed ECDSA P-256 certificate and the DTLS 1.2 settings, for either role. Construction generates
// a key, so all connections of a thread share one context.
class DtlsContext {
 public:
  DtlsContext();

  const CertificateFingerprint& GetFingerprint() const { return fingerprint_; }
  SSL_CTX* GetSslContext() const { return ssl_context_.get(); }

 private:
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> ssl_context_;
  CertificateFingerprint fingerprint_;
};

// The digest is empty if `algorithm` is not "sha-256", "sha-384" or "sha-512".
CertificateFingerprint ComputeFingerprint(const X509& certificate, const std::string& algorithm);

}  // namespace ronde
