#include "server/local_cluster/disk_faults.h"

#include <fcntl.h>

#include <random>
#include <set>

#include "platform/files.h"

namespace ronde {
namespace {

namespace fs = std::filesystem;

constexpr off_t kMinCorruptedFileSize = 4096;
constexpr size_t kCorruptedBytesPerFile = 8;

}  // namespace

Status ReplaceDirectory(const fs::path& destination, const fs::path& source) try {
  fs::remove_all(destination);
  fs::create_directory(destination);
  if (source.empty()) return kOk;
  for (const fs::directory_entry& entry : fs::directory_iterator(source)) {
    std::error_code error;
    fs::copy_file(entry, destination / entry.path().filename(), error);
    if (error && fs::exists(entry.path()))
      throw fs::filesystem_error("cannot copy", entry, destination, error);
  }
  return kOk;
} catch (const fs::filesystem_error& error) {
  return Error{ErrorCode::kUnavailable, error.what()};
}

Result<int> CorruptFiles(const fs::path& directory, uint64_t seed) try {
  std::mt19937_64 random_engine(seed);
  int file_count = 0;
  for (const fs::path& path :
       std::set<fs::path>(fs::directory_iterator(directory), fs::directory_iterator())) {
    const FileDescriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
    const off_t size = lseek(file.GetValue(), 0, SEEK_END);
    if (size < kMinCorruptedFileSize) continue;
    std::set<off_t> offsets;
    while (offsets.size() < kCorruptedBytesPerFile)
      offsets.insert(static_cast<off_t>(random_engine() % size));
    for (const off_t offset : offsets) {
      uint8_t byte = 0;
      if (pread(file.GetValue(), &byte, 1, offset) != 1) return MakeSystemError("read", path.native());
      byte = ~byte;
      if (const Status status = WriteAtOffset(file.GetValue(), {&byte, 1}, offset, path); !status) {
        return status.GetError();
      }
    }
    ++file_count;
  }
  return file_count;
} catch (const fs::filesystem_error& error) {
  return Error{ErrorCode::kUnavailable, error.what()};
}

}  // namespace ronde
