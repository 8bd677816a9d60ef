#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace ronde {

// The secrets that all processes of one cluster share.
struct ClusterKeys {
  std::string token_key;                  // Signs join and resume tokens. The HMAC key is this text.
  std::string api_key;                    // The Bearer credential of the HTTP API.
  std::array<uint8_t, 32> cluster_key{};  // Authenticates and encrypts the traffic between processes.

  bool operator==(const ClusterKeys&) const = default;
};

ClusterKeys GenerateClusterKeys();

// Convert to and from the TOML text of a key file.
std::string FormatClusterKeys(const ClusterKeys& keys);
Result<ClusterKeys> ParseClusterKeys(std::string_view text, std::string file_name);

// Takes time that does not depend on where the two secrets differ.
bool AreSecretsEqual(std::string_view first, std::string_view second);

}  // namespace ronde
