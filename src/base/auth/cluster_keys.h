#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/auth/scoped_keys.h"
#include "base/crypto/key_ring.h"
#include "base/result.h"

namespace ronde {

// The secrets that all processes of one cluster share.
struct ClusterKeys {
  std::string token_key;                  // Signs join and resume tokens. The HMAC key is this text.
  std::string api_key;                    // The Bearer credential of the HTTP API.
  std::array<uint8_t, 32> cluster_key{};  // Authenticates and encrypts the traffic between processes.
  // Accepted during a rotation. The map's key is the name in the key file, such as "next_token_key" or
  // "previous_api_key", and the value is the text there.
  std::map<std::string, std::string> overlapping_keys;
  ScopedKeys scoped_keys;

  bool operator==(const ClusterKeys&) const = default;
};

inline constexpr std::array<std::string_view, 3> kKeyNames = {"token_key", "api_key", "cluster_key"};

// The keys as a running process uses them. Copies share their keys.
struct ClusterKeyRings {
  explicit ClusterKeyRings(const ClusterKeys& keys) { ReplaceKeys(keys); }

  void ReplaceKeys(const ClusterKeys& keys);

  KeyRing token_key{""};
  KeyRing api_key{""};
  KeyRing cluster_key{""};
};

ClusterKeys GenerateClusterKeys();

// Fails if `key` is invalid, or if it repeats a name or any secret of `keys`.
Status AddScopedKey(ClusterKeys& keys, ScopedKey key);

// Each step must reach every process before the next one starts.
enum class RotationStep {
  kStage,     // Adds a new key, which is accepted and not yet used.
  kActivate,  // Uses the new key, and still accepts the old one.
  kRetire,    // Removes the old key.
};

// Applies `step` to the key `name`, one of kKeyNames. Fails with kConflict if another step is due.
Status RotateKey(ClusterKeys& keys, const std::string& name, RotationStep step);

// Identifies the content of a key file in logs, and reveals none of it.
std::string ComputeKeyFingerprint(const ClusterKeys& keys);

// Convert to and from the TOML text of a key file.
std::string FormatClusterKeys(const ClusterKeys& keys);
Result<ClusterKeys> ParseClusterKeys(std::string_view text, std::string file_name);

// Takes time that does not depend on where the two secrets differ.
bool AreSecretsEqual(std::string_view first, std::string_view second);

}  // namespace ronde
