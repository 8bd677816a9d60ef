#include "platform/file_syncer.h"

#include <fcntl.h>
#include <unistd.h>

#include <utility>

#include "platform/files.h"

namespace ronde {
namespace {

using Path = std::filesystem::path;

// A node at the peak makes 25 syncs a second, so with 32 threads they can take 600 ms each.
constexpr int kThreadCount = 32;
// An evicted file costs one further sync of its data and of its directory.
constexpr size_t kMaxFileCount = 1024;

// fdatasync also covers writes through closed descriptors, and reports their writeback errors.
Status SyncData(const Path& path) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file.IsValid()) return MakeSystemError("sync", path.native());
  if (fdatasync(file.GetValue()) != 0) {
    const Error error = MakeSystemError("sync", path.native());
    // Linux marks the pages clean, so a later process would read them from the cache and take them for
    // durable.
    posix_fadvise(file.GetValue(), 0, 0, POSIX_FADV_DONTNEED);
    return error;
  }
  return kOk;
}

}  // namespace

FileSyncer::FileSyncer() : threads_(kThreadCount, "ronde-sync") {}

FileSyncer::~FileSyncer() {
  const std::lock_guard lock(mutex_);
  is_closing_ = true;
}

void FileSyncer::MarkWritten(const Path& path) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = files_.find(path); entry != files_.end()) entry->second.needs_data_sync = true;
}

void FileSyncer::SyncFile(const Path& path, Callback callback) {
  const std::lock_guard lock(mutex_);
  if (files_.size() >= kMaxFileCount && !files_.contains(path))
    std::erase_if(files_, [](const auto& entry) { return !entry.second.is_scheduled; });
  AddRequest(path, files_[path], std::move(callback));
}

void FileSyncer::SyncRemoval(const Path& path, Callback callback) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = files_.find(path); entry != files_.end())
    entry->second.needs_data_sync = entry->second.needs_entry_sync = true;
  File& directory = files_[path.parent_path()];
  directory.is_directory = directory.needs_entry_sync = true;
  directory.needs_data_sync = false;
  AddRequest(path.parent_path(), directory, std::move(callback));
}

void FileSyncer::AddRequest(const Path& path, File& file, Callback callback) {
  file.callbacks.push_back(std::move(callback));
  if (!file.is_scheduled) ScheduleSync(path, file);
}

void FileSyncer::ScheduleSync(const Path& path, File& file) {
  if (!file.needs_data_sync && !file.needs_entry_sync) {
    for (const Callback& callback : std::exchange(file.callbacks, {})) callback(kOk);
  }
  file.is_scheduled = !file.callbacks.empty() && !is_closing_;
  if (file.is_scheduled) threads_.PostTask([this, path, &file] { RunSync(path, file); });
}

void FileSyncer::RunSync(const Path& path, File& file) {
  std::unique_lock lock(mutex_);
  if (is_closing_) return;
  const std::vector<Callback> callbacks = std::exchange(file.callbacks, {});
  const bool needs_data_sync = std::exchange(file.needs_data_sync, false);
  const bool needs_entry_sync = std::exchange(file.needs_entry_sync, false);
  const Path directory = file.is_directory ? path : path.parent_path();
  lock.unlock();

  Status status = kOk;
  if (needs_data_sync) status = SyncData(path);
  if (status && needs_entry_sync) status = SyncDirectory(directory);

  lock.lock();
  file.needs_data_sync |= needs_data_sync && !status;
  file.needs_entry_sync |= needs_entry_sync && !status;
  for (const Callback& callback : callbacks) callback(status);
  ScheduleSync(path, file);
}

}  // namespace ronde
