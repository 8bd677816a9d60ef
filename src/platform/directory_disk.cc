#include "platform/directory_disk.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "base/hash.h"
#include "platform/file_syncer.h"
#include "platform/files.h"
#include "platform/thread_pool.h"

namespace ronde {
namespace {

using Path = std::filesystem::path;

// Each shard is one thread, which keeps the operations on each of its files in order. It passes syncs on to
// the FileSyncer, so no read or write waits for one.
constexpr size_t kShardCount = 32;

struct Shard {
  ThreadPool thread{1, "ronde-disk"};
};

Status WriteRange(const Path& path, uint64_t offset, ByteView data) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file.IsValid()) return MakeSystemError("write", path.native());
  return WriteAtOffset(file.GetValue(), data, offset, path);
}

Status PunchHole(const Path& path, uint64_t offset, size_t size) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (file.IsValid() && fallocate(file.GetValue(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                  static_cast<off_t>(offset), static_cast<off_t>(size)) == 0)
    return kOk;
  return errno == EOPNOTSUPP ? WriteRange(path, offset, Bytes(size))
                             : MakeSystemError("discard", path.native());
}

Result<Bytes> ReadRange(const Path& path, uint64_t offset, size_t size) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat attributes{};
  if (!file.IsValid() || fstat(file.GetValue(), &attributes) != 0)
    return MakeSystemError("read", path.native());
  const auto file_size = static_cast<uint64_t>(attributes.st_size);
  Bytes data(std::min(size, file_size - std::min(offset, file_size)));
  for (size_t position = 0; position < data.size();) {
    const ssize_t read_size = pread(file.GetValue(), &data[position], data.size() - position,
                                    static_cast<off_t>(offset + position));
    if (read_size < 0) return MakeSystemError("read", path.native());
    if (read_size == 0) data.resize(position);
    position += read_size;
  }
  return data;
}

Result<std::vector<FileInfo>> ListDirectory(const Path& directory) try {
  std::vector<FileInfo> files;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (!entry.is_regular_file()) continue;
    std::error_code error;
    const uint64_t size = entry.file_size(error);
    if (error == std::errc::no_such_file_or_directory) continue;  // Removed by a later operation.
    if (error) throw std::filesystem::filesystem_error("cannot get file size", entry.path(), error);
    files.push_back({entry.path().filename(), size});
  }
  std::ranges::sort(files, {}, &FileInfo::name);
  return files;
} catch (const std::filesystem::filesystem_error& error) {
  return Error{ErrorCode::kUnavailable, error.what()};
}

class DirectoryDisk final : public Disk {
 public:
  DirectoryDisk(EventLoop& loop, Path directory, FileDescriptor lock)
      : loop_(loop), directory_(std::move(directory)), lock_(std::move(lock)) {}

  void WriteFile(std::string name, uint64_t offset, Bytes data, StatusCallback callback) override {
    RunFileOperation(name, std::move(callback),
                     [this, offset, data = std::move(data)](const Path& path, auto complete) {
                       const Status status = WriteRange(path, offset, data);
                       syncer_.MarkWritten(path);
                       complete(status);
                     });
  }

  void SyncFile(std::string name, StatusCallback callback) override {
    RunFileOperation(name, std::move(callback), [this](const Path& path, auto complete) {
      syncer_.SyncFile(path, std::move(complete));
    });
  }

  void ReadFile(std::string name, uint64_t offset, size_t size,
                std::function<void(Result<Bytes>)> callback) override {
    RunFileOperation(name, std::move(callback), [offset, size](const Path& path, auto complete) {
      complete(ReadRange(path, offset, size));
    });
  }

  void DiscardRange(std::string name, uint64_t offset, size_t size, StatusCallback callback) override {
    RunFileOperation(name, std::move(callback), [this, offset, size](const Path& path, auto complete) {
      const Status status = PunchHole(path, offset, size);
      syncer_.MarkWritten(path);
      complete(status);
    });
  }

  void RemoveFile(std::string name, StatusCallback callback) override {
    RunFileOperation(name, std::move(callback), [this](const Path& path, auto complete) {
      if (unlink(path.c_str()) != 0) return complete(MakeSystemError("remove", path.native()));
      syncer_.SyncRemoval(path, std::move(complete));
    });
  }

  // The last shard to finish its earlier operations lists the directory, so the list reflects them all.
  void ListFiles(std::function<void(Result<std::vector<FileInfo>>)> callback) override {
    auto remaining_count = std::make_shared<std::atomic<size_t>>(kShardCount);
    auto shared_callback = std::make_shared<decltype(callback)>(guard_.Bind(std::move(callback)));
    for (Shard& shard : shards_) {
      shard.thread.PostTask([this, remaining_count, shared_callback] {
        if (--*remaining_count == 0) PostResult(std::move(*shared_callback), ListDirectory(directory_));
      });
    }
  }

 private:
  // `operation` gets the path, and a function that it must call once with its result, on any thread.
  template <typename T, typename Operation>
  void RunFileOperation(const std::string& name, std::function<void(Result<T>)> callback,
                        Operation operation) {
    callback = guard_.Bind(std::move(callback));
    if (name.empty() || name.find_first_of(std::string_view("/\0", 2)) != std::string::npos) {
      return PostResult<T>(std::move(callback),
                           Error{ErrorCode::kInvalidArgument, fmt::format("{:?} is not a file name", name)});
    }
    Shard& shard = shards_[ComputeHash(AsBytes(name)) % kShardCount];
    shard.thread.PostTask([this, path = directory_ / name, operation = std::move(operation),
                           callback = std::move(callback)]() mutable {
      operation(path, [this, callback = std::move(callback)](Result<T> result) mutable {
        PostResult(std::move(callback), std::move(result));
      });
    });
  }

  template <typename T>
  void PostResult(std::function<void(Result<T>)> callback, Result<T> result) {
    loop_.PostTask([callback = std::move(callback), result = std::move(result)]() mutable {
      callback(std::move(result));
    });
  }

  EventLoop& loop_;
  const Path directory_;
  const FileDescriptor lock_;
  CallbackGuard guard_;
  // Destruction completes the queued writes and then drops the queued syncs: nobody gets their results.
  FileSyncer syncer_;
  std::array<Shard, kShardCount> shards_;
};

}  // namespace

Result<std::unique_ptr<Disk>> OpenDirectoryDisk(EventLoop& loop, const Path& directory) {
  if (const Status status = CreateDirectories(directory); !status) return status.GetError();
  Result<FileDescriptor> lock = LockDirectory(directory);
  if (!lock) return lock.GetError();
  return {std::make_unique<DirectoryDisk>(loop, directory, std::move(*lock))};
}

}  // namespace ronde
