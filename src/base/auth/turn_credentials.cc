#include "base/auth/turn_credentials.h"

#include <fmt/format.h>

#include "base/auth/base64.h"
#include "base/crypto/hmac.h"

namespace ronde {

std::vector<IceServer> CreateIceServers(const TurnConfig& config, std::string_view user, WallTime now) {
  if (config.urls.empty()) return {};
  const std::string username =
      fmt::format("{}:{}", (now + config.credential_lifetime).time_since_epoch() / 1s, user);
  const auto signature = ComputeHmacSha1(AsBytes(config.secret), AsBytes(username));
  return {{config.urls, username, EncodeBase64(AsText(signature))}};
}

}  // namespace ronde
