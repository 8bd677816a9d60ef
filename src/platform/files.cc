#include "platform/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>

namespace ronde {
namespace {

std::filesystem::path GetParentDirectory(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

FileDescriptor OpenDirectory(const std::filesystem::path& path) {
  return FileDescriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

}  // namespace

Result<std::string> ReadWholeFile(const std::filesystem::path& path, size_t max_size) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.IsValid()) return MakeSystemError("read", path.native());
  std::string content;
  std::array<char, 16384> buffer;
  while (content.size() <= max_size) {
    const ssize_t size = read(file.GetValue(), buffer.data(), buffer.size());
    if (size < 0) return MakeSystemError("read", path.native());
    if (size == 0) return content;
    content.append(buffer.data(), size);
  }
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("cannot read {}: it exceeds the limit of {} bytes", path.native(), max_size)};
}

Status WriteWholeFile(const std::filesystem::path& path, std::string_view content, int mode) {
  std::string temporary_path = path.native() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.IsValid()) return MakeSystemError("write", path.native());
  Status status = WriteAtOffset(file.GetValue(), AsBytes(content), 0, path);
  if (status && (fchmod(file.GetValue(), mode) != 0 || fsync(file.GetValue()) != 0 ||
                 rename(temporary_path.c_str(), path.c_str()) != 0)) {
    status = MakeSystemError("write", path.native());
  }
  if (status) return SyncDirectory(GetParentDirectory(path));
  unlink(temporary_path.c_str());
  return status;
}

Status WriteAtOffset(int descriptor, ByteView data, uint64_t offset, const std::filesystem::path& path) {
  while (!data.empty()) {
    const ssize_t size = pwrite(descriptor, data.data(), data.size(), static_cast<off_t>(offset));
    if (size < 0) return MakeSystemError("write", path.native());
    data = data.subspan(size);
    offset += size;
  }
  return kOk;
}

Status SyncDirectory(const std::filesystem::path& path) {
  const FileDescriptor directory = OpenDirectory(path);
  if (!directory.IsValid() || fsync(directory.GetValue()) != 0) return MakeSystemError("sync", path.native());
  return kOk;
}

Status CreateDirectories(const std::filesystem::path& path) {
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : path) {
    prefix /= component;
    if (mkdir(prefix.c_str(), 0700) == 0) {
      if (Status status = SyncDirectory(GetParentDirectory(prefix)); !status) return status;
    } else if (errno != EEXIST) {
      return MakeSystemError("create directory", prefix.native());
    }
  }
  return kOk;
}

Result<FileDescriptor> LockDirectory(const std::filesystem::path& path) {
  FileDescriptor directory = OpenDirectory(path);
  if (directory.IsValid() && flock(directory.GetValue(), LOCK_EX | LOCK_NB) == 0) return directory;
  if (errno != EWOULDBLOCK) return MakeSystemError("lock directory", path.native());
  return Error{ErrorCode::kConflict, fmt::format("another process is using the directory {}", path.native())};
}

TemporaryDirectory::TemporaryDirectory() {
  std::string path = std::filesystem::temp_directory_path() / "ronde-XXXXXX";
  if (!mkdtemp(path.data())) throw std::system_error(errno, std::generic_category(), "cannot create " + path);
  path_ = path;
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code error;
  std::filesystem::remove_all(path_, error);
}

}  // namespace ronde
