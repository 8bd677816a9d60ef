#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace ronde {

struct FileInfo {
  std::string name;
  uint64_t size = 0;
};

// A flat directory of files. Operations on one file take effect in the order of the calls. A missing file
// is kNotFound and a full disk is kResourceExhausted. A failed write may have been applied in part.
class Disk {
 public:
  using StatusCallback = std::function<void(Status)>;

  virtual ~Disk() = default;

  // Creates the file if necessary. The data may be lost in a crash until `SyncFile` succeeds.
  virtual void WriteFile(std::string name, uint64_t offset, Bytes data, StatusCallback callback) = 0;
  // Makes the file's earlier writes and its directory entry durable (fdatasync). After a failure they may
  // never become durable, although they are readable and a later call succeeds: write them again.
  virtual void SyncFile(std::string name, StatusCallback callback) = 0;
  // Returns fewer than `size` bytes at the end of the file.
  virtual void ReadFile(std::string name, uint64_t offset, size_t size,
                        std::function<void(Result<Bytes>)> callback) = 0;
  // Replaces a range of the file with zeros, and frees its space if the disk can. The range must exist.
  virtual void DiscardRange(std::string name, uint64_t offset, size_t size, StatusCallback callback) {
    WriteFile(std::move(name), offset, Bytes(size), std::move(callback));
  }
  virtual void RemoveFile(std::string name, StatusCallback callback) = 0;
  // Returns the files sorted by name.
  virtual void ListFiles(std::function<void(Result<std::vector<FileInfo>>)> callback) = 0;
};

}  // namespace ronde
