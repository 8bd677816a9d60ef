#pragma once

#include <string>

namespace ronde {

// RFC 8445, section 5.3.
struct IceCredentials {
  std::string ufrag;
  std::string password;

  // Returns secure random values of a fixed length.
  static IceCredentials Generate();

  bool operator==(const IceCredentials&) const = default;
};

}  // namespace ronde
