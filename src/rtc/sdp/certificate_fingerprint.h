#pragma once

#include <algorithm>
#include <string>

#include "base/bytes.h"

namespace ronde {

// The digest of a certificate, as in the SDP attribute "fingerprint" (RFC 8122, section 5).
struct CertificateFingerprint {
  std::string algorithm;  // Lower case, for example "sha-256".
  Bytes digest;
  // Of the other certificates that the endpoint may present (section 5.1). Not written.
  std::vector<Bytes> alternative_digests;

  bool HasDigest(const Bytes& value) const {
    return value == digest || std::ranges::count(alternative_digests, value) > 0;
  }

  bool operator==(const CertificateFingerprint&) const = default;
};

}  // namespace ronde
