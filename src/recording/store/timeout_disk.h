#pragma once

#include <map>

#include "base/counters.h"
#include "base/io/disk.h"
#include "base/io/timer.h"
#include "base/lifetime.h"

namespace ronde {

// Turns a disk that hangs into one that fails. Once an operation has taken kTimeout, all operations fail with
// ErrorCode::kTimeout until the pending ones have ended. Those may still take effect.
class TimeoutDisk final : public Disk {
 public:
  // Far above the timeout of each request that waits for a disk.
  static constexpr TimeDelta kTimeout = 30s;

  // The references outlive it.
  TimeoutDisk(Scheduler& scheduler, Disk& disk, Counters& counters)
      : scheduler_(scheduler),
        disk_(disk),
        counters_(counters),
        timer_(scheduler, [this] { CheckOperations(); }) {}

  void WriteFile(std::string name, uint64_t offset, Bytes data, StatusCallback callback) override;
  void SyncFile(std::string name, StatusCallback callback) override;
  void ReadFile(std::string name, uint64_t offset, size_t size,
                std::function<void(Result<Bytes>)> callback) override;
  void DiscardRange(std::string name, uint64_t offset, size_t size, StatusCallback callback) override;
  void RemoveFile(std::string name, StatusCallback callback) override;
  void ListFiles(std::function<void(Result<std::vector<FileInfo>>)> callback) override;

 private:
  struct Operation {
    Timestamp deadline;
    // Null once the operation has timed out.
    std::function<void()> fail;
  };

  // Returns the callback for the disk, or null if the operation is refused.
  template <typename T>
  std::function<void(Result<T>)> StartOperation(std::function<void(Result<T>)> callback);
  void CheckOperations();

  Scheduler& scheduler_;
  Disk& disk_;
  Counters& counters_;
  // In the order of their start.
  std::map<uint64_t, Operation> operations_;
  uint64_t next_id_ = 0;
  bool is_hung_ = false;
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
