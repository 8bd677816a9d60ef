#pragma once

#include <string>
#include <vector>

#include "base/serializable.h"
#include "base/units.h"

namespace ronde {

// Revokes the credentials that were issued before `time`. A credential proves a later issue by its issue
// time, or by a signing key that is not among `key_fingerprints`.
struct TokenCutoff {
  WallTime time;
  std::vector<std::string> key_fingerprints;
  // False if release 0.3.0 has written it. It then lacks the scoped keys' fingerprints, and applies
  // only to join tokens, in its own cell.
  bool covers_all_credentials = false;

  bool operator==(const TokenCutoff&) const = default;
  RONDE_SERIALIZE(time, key_fingerprints, covers_all_credentials)
};

}  // namespace ronde
