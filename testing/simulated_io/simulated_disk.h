#pragma once

#include <map>
#include <ranges>

#include "base/io/disk.h"
#include "base/io/scheduler.h"
#include "testing/simulated_io/random_source.h"

namespace ronde::simulation {

// Operations take effect when they complete, in the order of the calls.
class SimulatedDisk : public Disk {
 public:
  using Snapshot = std::map<std::string, Bytes>;

  SimulatedDisk(Scheduler& scheduler, RandomSource& random_source)
      : scheduler_(scheduler), random_source_(random_source) {}

  void WriteFile(std::string name, uint64_t offset, Bytes data, StatusCallback callback) override;
  void SyncFile(std::string name, StatusCallback callback) override;
  void ReadFile(std::string name, uint64_t offset, size_t size,
                std::function<void(Result<Bytes>)> callback) override;
  void RemoveFile(std::string name, StatusCallback callback) override;
  void ListFiles(std::function<void(Result<std::vector<FileInfo>>)> callback) override;

  // Of each operation. The default is 1 ms.
  void SetLatency(TimeDelta latency) { latency_ = latency; }
  // While full, a write stores a random prefix of its data and fails.
  void SetFull(bool is_full) { is_full_ = is_full; }
  // While unreadable, each read and each listing fails.
  void SetUnreadable(bool is_unreadable) { is_unreadable_ = is_unreadable; }
  // While failing, the sync of a file with unsynced writes fails once, as on Linux. Those writes stay
  // readable until the fault ends or the power is lost, and are then zeros, unless they were written again.
  void SetSyncFailing(bool is_failing);
  // Each unsynced write is kept, lost or torn, independently, and a file that was never synced may vanish.
  // `SimulatedHost::Crash` calls this.
  void LosePower();
  // Inverts one byte, which must exist.
  void CorruptByte(const std::string& name, uint64_t offset);
  // Inverts one random byte of each file that is not empty.
  void CorruptFiles();

  // The current contents, unsynced writes included.
  Snapshot TakeSnapshot() const;
  void RestoreSnapshot(const Snapshot& snapshot);
  auto ListFileNames() const { return std::views::keys(files_); }
  void Wipe() { files_.clear(); }

 private:
  struct UnsyncedWrite {
    uint64_t offset = 0;
    Bytes data;
    Bytes overwritten_data;
    size_t previous_file_size = 0;
  };
  struct File {
    Bytes contents;
    bool is_entry_synced = false;
    std::vector<UnsyncedWrite> unsynced_writes;
    std::vector<bool> is_byte_lost;  // Empty unless a sync has failed.
  };

  void ScheduleOperation(std::function<void()> operation);
  void EraseLostBytes();

  Scheduler& scheduler_;
  RandomSource& random_source_;
  TimeDelta latency_ = 1ms;
  Timestamp last_completion_time_;
  bool is_full_ = false;
  bool is_unreadable_ = false;
  bool is_sync_failing_ = false;
  std::map<std::string, File> files_;
};

}  // namespace ronde::simulation
