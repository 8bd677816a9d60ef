#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace ronde {

// RFC 4648, section 4, with padding.
std::string EncodeBase64(std::string_view data);
std::optional<std::string> DecodeBase64(std::string_view text);

// RFC 4648, section 5, without padding.
std::string EncodeBase64Url(std::string_view data);
std::optional<std::string> DecodeBase64Url(std::string_view text);

}  // namespace ronde
