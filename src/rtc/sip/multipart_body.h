#pragma once

#include <optional>
#include <string_view>

namespace ronde {

// Returns the content of the first part of a multipart `body` that has `content_type` (RFC 2046,
// section 5.1). Any bytes are safe, which is not so for Sofia-SIP's parser: it aborts on a malformed part.
std::optional<std::string_view> FindMultipartContent(std::string_view body, std::string_view boundary,
                                                     std::string_view content_type);

}  // namespace ronde
