#pragma once

#include <filesystem>
#include <map>

#include "base/result.h"
#include "platform/thread_pool.h"

namespace ronde {

// Syncs files on its own threads, with group commit: each file has at most one sync in progress, and the
// next one serves all requests that arrive meanwhile. So retries cannot lengthen a slow disk's queue.
// It is thread-safe.
class FileSyncer {
 public:
  // Runs on any thread with the syncer's mutex locked. The callbacks of one file run in the order of the
  // calls.
  using Callback = std::function<void(Status)>;

  FileSyncer();
  // Waits for the syncs in progress, and drops the other requests.
  ~FileSyncer();

  // Call it after each write of `path`, also a failed one. A file without new writes is not synced again.
  void MarkWritten(const std::filesystem::path& path);
  // Makes the earlier writes of `path` and its directory entry durable.
  void SyncFile(const std::filesystem::path& path, Callback callback);
  // Makes the removal of `path` durable.
  void SyncRemoval(const std::filesystem::path& path, Callback callback);

 private:
  // The defaults describe a file of which nothing is known.
  struct File {
    bool is_directory = false;
    bool needs_data_sync = true;
    bool needs_entry_sync = true;
    bool is_scheduled = false;        // A sync is queued or in progress.
    std::vector<Callback> callbacks;  // For the next sync.
  };

  // These two need `mutex_`.
  void AddRequest(const std::filesystem::path& path, File& file, Callback callback);
  void ScheduleSync(const std::filesystem::path& path, File& file);
  void RunSync(const std::filesystem::path& path, File& file);

  std::mutex mutex_;
  std::map<std::filesystem::path, File> files_;  // Guarded by `mutex_`.
  bool is_closing_ = false;                      // Guarded by `mutex_`.
  ThreadPool threads_;
};

}  // namespace ronde
