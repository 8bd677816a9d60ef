#pragma once

#include <string>

#include "base/bytes.h"

namespace ronde {

// The digest of a certificate, as in the SDP attribute "fingerprint" (RFC 8122, section 5).
struct CertificateFingerprint {
  std::string algorithm;  // Lower case, for example "sha-256".
  Bytes digest;

  bool operator==(const CertificateFingerprint&) const = default;
};

}  // namespace ronde
