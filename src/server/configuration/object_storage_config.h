#pragma once

#include <filesystem>
#include <optional>

#include "base/config/toml_reader.h"
#include "platform/s3_client.h"
#include "recording/model/upload_config.h"

namespace ronde {

// Reads the keys that start with "object_storage_". Returns nothing if they are absent.
std::optional<S3Config> ReadObjectStorageConfig(TomlReader& reader, const std::filesystem::path& directory,
                                                UploadConfig& upload);

}  // namespace ronde
