#pragma once

#include <string_view>

namespace ronde {

// The commands write these comments around a key file. Most prefixes of one are valid TOML, so a process
// that reads it during a copy would otherwise take the missing keys for removed.
inline constexpr std::string_view kKeyFileStartMarker = "# BEGIN RONDE KEYS";
inline constexpr std::string_view kKeyFileEndMarker = "# END RONDE KEYS";

}  // namespace ronde
