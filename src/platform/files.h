#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace ronde {

// Refuses a file of more than `max_size` bytes.
Result<std::string> ReadWholeFile(const std::filesystem::path& path, size_t max_size = 1 << 20);

// Replaces the file atomically and durably. `mode` holds its permission bits.
Status WriteWholeFile(const std::filesystem::path& path, std::string_view content, int mode = 0644);

// Also creates missing parents.
Status CreateDirectories(const std::filesystem::path& path);

// A new private directory in the system's temporary directory, removed with its content on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory();
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  const std::filesystem::path& GetPath() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace ronde
