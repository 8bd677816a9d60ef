#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace ronde {

// Returns the secret in a text file, without a UTF-8 byte order mark and surrounding white space. Line breaks
// inside it become LF. Refuses UTF-16.
Result<std::string> ReadSecretFile(const std::filesystem::path& path);

}  // namespace ronde
