#pragma once

#include <string>

#include "io/socket_address.h"

namespace ronde {

// The token is in the fragment, which browsers send neither to proxies nor in the Referer header.
inline std::string FormatJoinUrl(const SocketAddress& http_address, const std::string& token) {
  return "http://" + http_address.ToString() + "/#token=" + token;
}

}  // namespace ronde
