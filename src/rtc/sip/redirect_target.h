#pragma once

#include "rtc/sip/dial_target.h"

namespace ronde {

// A Contact of a 3xx (RFC 3261, sections 8.1.3.4 and 19.1.5).
struct RedirectTarget {
  // Unlike `DialTarget::Parse`, it accepts any parameter and header, and omits those that could route a
  // request to another destination than `DialPattern` reads.
  static Result<RedirectTarget> Parse(std::string_view uri);

  DialTarget target;
  std::vector<std::pair<std::string, std::string>> headers;  // For the INVITE.
};

}  // namespace ronde
