#pragma once

#include <filesystem>

#include "base/config/toml_reader.h"
#include "platform/files.h"

namespace ronde {

inline Result<TomlReader> LoadTomlFile(const std::filesystem::path& path) {
  const Result<std::string> text = ReadWholeFile(path, TomlReader::kMaxDocumentSize);
  return text ? TomlReader::ParseDocument(*text, path) : text.GetError();
}

}  // namespace ronde
