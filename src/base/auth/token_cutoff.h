#pragma once

#include <string>
#include <vector>

#include "base/serializable.h"
#include "base/units.h"

namespace ronde {

// Revokes the join tokens that were issued before `time`. A token proves a later issue by its claim "iat", or
// by a signing key that is not among `key_fingerprints`.
struct TokenCutoff {
  WallTime time;
  std::vector<std::string> key_fingerprints;

  RONDE_SERIALIZE(time, key_fingerprints)
};

}  // namespace ronde
