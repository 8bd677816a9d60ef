#include "rtc/ice/ice_credentials.h"

#include <fmt/format.h>

#include "base/crypto/secure_random.h"

namespace ronde {

IceCredentials IceCredentials::Generate() {
  return {.ufrag = fmt::format("{:02x}", fmt::join(GenerateSecureBytes(8), "")),
          .password = fmt::format("{:02x}", fmt::join(GenerateSecureBytes(16), ""))};
}

}  // namespace ronde
