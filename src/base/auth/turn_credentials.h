#pragma once

#include <string>
#include <vector>

#include "base/units.h"

namespace ronde {

// TURN servers that share a secret with the nodes (coturn's `use-auth-secret`).
struct TurnConfig {
  std::vector<std::string> urls;  // Empty without TURN.
  std::string secret;
  TimeDelta credential_lifetime = 24h;
};

// As RTCIceServer in the WebRTC API.
struct IceServer {
  std::vector<std::string> urls;
  std::string username;
  std::string credential;
};

// Returns the servers with a credential for `user` that expires, or nothing without TURN. The TURN server
// verifies it with the secret alone.
std::vector<IceServer> CreateIceServers(const TurnConfig& config, std::string_view user, WallTime now);

}  // namespace ronde
