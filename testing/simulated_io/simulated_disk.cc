#include "testing/simulated_io/simulated_disk.h"

#include <fmt/format.h>

#include <algorithm>

namespace ronde::simulation {
namespace {

Error MakeNotFoundError(const std::string& name) {
  return {ErrorCode::kNotFound, fmt::format("file name={} does not exist", name)};
}

Bytes CopyRange(const Bytes& contents, uint64_t offset, size_t size) {
  const ByteView tail = ByteView(contents).subspan(std::min<uint64_t>(offset, contents.size()));
  return {tail.begin(), tail.begin() + std::min(size, tail.size())};
}

void OverwriteRange(Bytes& contents, uint64_t offset, ByteView data) {
  if (data.empty()) return;
  const uint64_t size = std::max<uint64_t>(contents.size(), offset + data.size());
  // Recordings are a large part of a simulation's memory, so the capacity does not double.
  if (size > contents.capacity()) contents.reserve(std::max(size, contents.size() + contents.size() / 8));
  contents.resize(size);
  std::ranges::copy(data, contents.begin() + offset);
}

void SetRange(std::vector<bool>& flags, uint64_t offset, size_t size, bool value) {
  for (uint64_t index = offset; index < std::min<uint64_t>(offset + size, flags.size()); ++index)
    flags[index] = value;
}

}  // namespace

void SimulatedDisk::WriteFile(std::string name, uint64_t offset, Bytes data, StatusCallback callback) {
  ScheduleOperation([this, name = std::move(name), offset, data = std::move(data),
                     callback = std::move(callback)]() mutable {
    if (is_full_ && !data.empty()) data.resize(random_source_.GenerateBelow(data.size()));
    File& file = files_[name];
    Bytes overwritten_data = CopyRange(file.contents, offset, data.size());
    file.unsynced_writes.push_back(
        {offset, std::move(data), std::move(overwritten_data), file.contents.size()});
    OverwriteRange(file.contents, offset, file.unsynced_writes.back().data);
    SetRange(file.is_byte_lost, offset, file.unsynced_writes.back().data.size(), false);
    if (!is_full_) return callback(kOk);
    callback(Error{ErrorCode::kResourceExhausted, fmt::format("no space left for file name={}", name)});
  });
}

void SimulatedDisk::SyncFile(std::string name, StatusCallback callback) {
  ScheduleOperation([this, name = std::move(name), callback = std::move(callback)] {
    const auto iterator = files_.find(name);
    if (iterator == files_.end()) return callback(MakeNotFoundError(name));
    File& file = iterator->second;
    const std::vector<UnsyncedWrite> writes = std::exchange(file.unsynced_writes, {});
    if (!is_sync_failing_ || writes.empty()) {
      file.is_entry_synced = true;
      return callback(kOk);
    }
    file.is_byte_lost.resize(file.contents.size());
    for (const UnsyncedWrite& write : writes)
      SetRange(file.is_byte_lost, write.offset, write.data.size(), true);
    callback(Error{ErrorCode::kUnavailable, fmt::format("sync of file name={}: Input/output error", name)});
  });
}

void SimulatedDisk::SetSyncFailing(bool is_failing) {
  is_sync_failing_ = is_failing;
  if (!is_failing) EraseLostBytes();
}

void SimulatedDisk::EraseLostBytes() {
  for (auto& [name, file] : files_) {
    const std::vector<bool> is_byte_lost = std::exchange(file.is_byte_lost, {});
    for (size_t offset = 0; offset < std::min(is_byte_lost.size(), file.contents.size()); ++offset) {
      if (is_byte_lost[offset]) file.contents[offset] = 0;
    }
  }
}

void SimulatedDisk::ReadFile(std::string name, uint64_t offset, size_t size,
                             std::function<void(Result<Bytes>)> callback) {
  ScheduleOperation([this, name = std::move(name), offset, size, callback = std::move(callback)] {
    if (is_unreadable_) return callback(Error{ErrorCode::kUnavailable, "the disk is unreadable"});
    const auto iterator = files_.find(name);
    if (iterator == files_.end()) return callback(MakeNotFoundError(name));
    callback(CopyRange(iterator->second.contents, offset, size));
  });
}

void SimulatedDisk::RemoveFile(std::string name, StatusCallback callback) {
  ScheduleOperation([this, name = std::move(name), callback = std::move(callback)] {
    callback(files_.erase(name) > 0 ? Status(kOk) : MakeNotFoundError(name));
  });
}

void SimulatedDisk::ListFiles(std::function<void(Result<std::vector<FileInfo>>)> callback) {
  ScheduleOperation([this, callback = std::move(callback)] {
    if (is_unreadable_) return callback(Error{ErrorCode::kUnavailable, "the disk is unreadable"});
    std::vector<FileInfo> listing;
    listing.reserve(files_.size());
    for (const auto& [name, file] : files_) listing.push_back({name, file.contents.size()});
    callback(std::move(listing));
  });
}

void SimulatedDisk::LosePower() {
  last_completion_time_ = {};
  EraseLostBytes();
  std::erase_if(files_, [this](const auto& entry) {
    return !entry.second.is_entry_synced && random_source_.GenerateBoolean(0.5);
  });
  for (auto& [name, file] : files_) {
    for (auto write = file.unsynced_writes.rbegin(); write != file.unsynced_writes.rend(); ++write) {
      OverwriteRange(file.contents, write->offset, write->overwritten_data);
      file.contents.resize(write->previous_file_size);
    }
    for (const UnsyncedWrite& write : file.unsynced_writes) {
      const std::array<size_t, 3> kept_sizes = {0, random_source_.GenerateBelow(write.data.size() + 1),
                                                write.data.size()};
      const size_t kept_size = kept_sizes[random_source_.GenerateBelow(kept_sizes.size())];
      OverwriteRange(file.contents, write.offset, ByteView(write.data).first(kept_size));
    }
    file.unsynced_writes.clear();
    file.is_entry_synced = true;
  }
}

void SimulatedDisk::CorruptByte(const std::string& name, uint64_t offset) {
  files_.at(name).contents.at(offset) ^= 0xff;
}

void SimulatedDisk::CorruptFiles() {
  for (const auto& [name, file] : files_) {
    if (!file.contents.empty()) CorruptByte(name, random_source_.GenerateBelow(file.contents.size()));
  }
}

SimulatedDisk::Snapshot SimulatedDisk::TakeSnapshot() const {
  Snapshot snapshot;
  for (const auto& [name, file] : files_) snapshot[name] = file.contents;
  return snapshot;
}

void SimulatedDisk::RestoreSnapshot(const Snapshot& snapshot) {
  files_.clear();
  for (const auto& [name, contents] : snapshot)
    files_[name] = {.contents = contents, .is_entry_synced = true};
}

void SimulatedDisk::ScheduleOperation(std::function<void()> operation) {
  last_completion_time_ = std::max(last_completion_time_, scheduler_.GetNow() + latency_);
  scheduler_.ScheduleTask(last_completion_time_, std::move(operation));
}

}  // namespace ronde::simulation
