#pragma once

#include <string>

namespace ronde {

// The token is in the fragment, which browsers send neither to proxies nor in the Referer header.
inline std::string FormatJoinUrl(const std::string& node_url, const std::string& token) {
  return node_url + "/#token=" + token;
}

}  // namespace ronde
