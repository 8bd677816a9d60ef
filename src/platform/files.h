#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"
#include "platform/file_descriptor.h"

namespace ronde {

// Refuses a file of more than `max_size` bytes.
Result<std::string> ReadWholeFile(const std::filesystem::path& path, size_t max_size = 1 << 20);

// Replaces the file atomically and durably. `mode` holds its permission bits.
Status WriteWholeFile(const std::filesystem::path& path, std::string_view content, int mode = 0644);

// Writes all of `data` at `offset` of an open file. `path` appears in the error.
Status WriteAtOffset(int descriptor, ByteView data, uint64_t offset, const std::filesystem::path& path);

// Makes the creation, renaming and removal of the directory's entries durable.
Status SyncDirectory(const std::filesystem::path& path);

// Durably creates the directory and its missing parents, accessible to their owner only.
Status CreateDirectories(const std::filesystem::path& path);

// Takes an exclusive lock on the directory until the descriptor is closed, or fails with kConflict.
Result<FileDescriptor> LockDirectory(const std::filesystem::path& path);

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
