#include "recording/store/timeout_disk.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace ronde {
namespace {

Error CreateTimeoutError() {
  return {ErrorCode::kTimeout,
          fmt::format("the disk has not finished an operation within {} s", TimeoutDisk::kTimeout / 1s)};
}

}  // namespace

template <typename T>
std::function<void(Result<T>)> TimeoutDisk::StartOperation(std::function<void(Result<T>)> callback) {
  std::function<void()> fail = [callback] { callback(CreateTimeoutError()); };
  if (is_hung_) {
    scheduler_.ScheduleTask(scheduler_.GetNow(), guard_.Bind(std::move(fail)));
    return nullptr;
  }
  const uint64_t id = next_id_++;
  operations_[id] = {scheduler_.GetNow() + kTimeout, std::move(fail)};
  timer_.StartNoLaterThan(operations_[id].deadline);
  return guard_.Bind([this, id, callback = std::move(callback)](Result<T> result) {
    const bool has_timed_out = !operations_.extract(id).mapped().fail;
    if (operations_.empty()) is_hung_ = false;
    if (!has_timed_out) callback(std::move(result));
  });
}

// It repeats while the disk hangs, which keeps the alert active.
void TimeoutDisk::CheckOperations() {
  if (operations_.empty()) return;
  if (const Timestamp deadline = operations_.begin()->second.deadline; deadline > scheduler_.GetNow())
    return timer_.StartAt(deadline);
  is_hung_ = true;
  timer_.StartAfter(kTimeout);
  counters_.Increment("recording_disk_write_errors");
  spdlog::error("event=recording_disk_write_failed error={:?}", CreateTimeoutError().message);
  for (auto& [id, operation] : operations_) {
    if (operation.fail)
      scheduler_.ScheduleTask(scheduler_.GetNow(), guard_.Bind(std::exchange(operation.fail, nullptr)));
  }
}

void TimeoutDisk::WriteFile(std::string name, uint64_t offset, Bytes data, StatusCallback callback) {
  if (auto complete = StartOperation(std::move(callback)))
    disk_.WriteFile(std::move(name), offset, std::move(data), std::move(complete));
}

void TimeoutDisk::SyncFile(std::string name, StatusCallback callback) {
  if (auto complete = StartOperation(std::move(callback)))
    disk_.SyncFile(std::move(name), std::move(complete));
}

void TimeoutDisk::ReadFile(std::string name, uint64_t offset, size_t size,
                           std::function<void(Result<Bytes>)> callback) {
  if (auto complete = StartOperation(std::move(callback)))
    disk_.ReadFile(std::move(name), offset, size, std::move(complete));
}

void TimeoutDisk::DiscardRange(std::string name, uint64_t offset, size_t size, StatusCallback callback) {
  if (auto complete = StartOperation(std::move(callback)))
    disk_.DiscardRange(std::move(name), offset, size, std::move(complete));
}

void TimeoutDisk::RemoveFile(std::string name, StatusCallback callback) {
  if (auto complete = StartOperation(std::move(callback)))
    disk_.RemoveFile(std::move(name), std::move(complete));
}

void TimeoutDisk::ListFiles(std::function<void(Result<std::vector<FileInfo>>)> callback) {
  if (auto complete = StartOperation(std::move(callback))) disk_.ListFiles(std::move(complete));
}

}  // namespace ronde
