#include "call/protocol/expiring_log.h"

#include <fmt/format.h>

#include <cstdlib>

#include "base/hash.h"
#include "base/record_format.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr uint8_t kFormatVersion = 1;
// Bounds the syncs, which compete with those of segments.
constexpr TimeDelta kWriteSpacing = 500ms;
// Likewise, after a record whose sync a request has waited for.
constexpr TimeDelta kAwaitedWriteSpacing = 20ms;
constexpr TimeDelta kLoadPollInterval = 50ms;
constexpr TimeDelta kRetryDelay = 3s;
// A file is removed when its last record expires, and is decoded in one task.
constexpr TimeDelta kMaxFileAge = 10min;
constexpr uint64_t kMaxFileSize = 256 << 10;
constexpr size_t kMaxBatchSize = 10'000;
constexpr size_t kMaxUnwrittenCount = 250'000;

}  // namespace

ExpiringLog::ExpiringLog(Scheduler& scheduler, Disk& disk, std::string extension, uint64_t max_size,
                         std::function<void(ByteView)> on_record)
    : scheduler_(scheduler),
      disk_(disk),
      extension_(std::move(extension)),
      max_size_(max_size),
      on_record_(std::move(on_record)),
      expiry_timer_(scheduler, [this] { RemoveOldFiles(); }),
      tasks_(scheduler) {
  tasks_.AddTask(LoadFiles());
}

// A batch that is in flight is a prefix of this one, and is overwritten by it.
ExpiringLog::~ExpiringLog() {
  if (unwritten_batch_.records.empty()) return;
  WriteBatch(std::ssize(unwritten_batch_.records), [](const Status&) {});
  disk_.SyncFile(file_name_, [](const Status&) {});
}

void ExpiringLog::AppendRecord(Bytes data, WallTime expiry_time, std::function<void()> on_synced) {
  if (unwritten_batch_.records.size() >= kMaxUnwrittenCount) return;
  unwritten_batch_.records.push_back({std::move(data), expiry_time});
  if (on_synced)
    sync_callbacks_[synced_record_count_ + unwritten_batch_.records.size()] = std::move(on_synced);
  if (!std::exchange(is_writing_, true)) tasks_.AddTask(WriteBatches());
}

Task<bool> ExpiringLog::LoadFiles() {
  while (true) {
    Channel<Result<std::vector<FileInfo>>> listings;
    disk_.ListFiles(listings.CreateCallback());
    const Result<std::vector<FileInfo>> files = co_await listings.Receive();
    bool is_complete = files.IsOk();
    for (size_t index = 0; files && index < files->size(); ++index) {
      const FileInfo& file = (*files)[index];
      if (!file.name.ends_with(extension_) || files_.contains(file.name)) continue;
      last_file_number_ =
          std::max<uint64_t>(last_file_number_, std::strtoull(file.name.c_str(), nullptr, 16));
      Channel<Result<Bytes>> reads;
      disk_.ReadFile(file.name, 0, file.size, reads.CreateCallback());
      const Result<Bytes> data = co_await reads.Receive();
      if (data) files_[file.name] = {ReadRecords(file.name, *data), file.size};
      is_complete &= data.IsOk();
    }
    is_loading_ = false;
    RemoveOldFiles();
    if (is_complete) co_return true;
    co_await SleepFor(scheduler_, kRetryDelay);
  }
}

WallTime ExpiringLog::ReadRecords(const std::string& file_name, ByteView file) {
  WallTime expiry_time;
  ByteReader reader(file);
  while (true) {
    const auto size = reader.ReadInteger<uint32_t>();
    const auto hash = reader.ReadInteger<uint64_t>();
    const ByteView encoded = reader.ReadBytes(size);
    if (reader.HasFailed()) return expiry_time;
    // A crash tore the write, or the disk is damaged.
    if (ComputeHash(encoded) != hash) continue;
    const Result<Batch> batch = RecordFormat<Batch, kFormatVersion>::Decode(AsText(encoded), file_name);
    // A later release wrote it, and removes it.
    if (!batch) return WallTime::max();
    for (const Record& record : batch->records) {
      expiry_time = std::max(expiry_time, record.expiry_time);
      if (record.expiry_time > scheduler_.GetWallTime()) on_record_(record.data);
    }
  }
}

size_t ExpiringLog::WriteBatch(ptrdiff_t record_count, Disk::StatusCallback callback) {
  if (file_name_.empty() || files_.at(file_name_).size >= kMaxFileSize ||
      scheduler_.GetNow() >= rotation_time_) {
    // The time keeps the order if the listing has failed.
    last_file_number_ =
        std::max<uint64_t>(last_file_number_ + 1, scheduler_.GetWallTime().time_since_epoch().count());
    file_name_ = fmt::format("{:016x}{}", last_file_number_, extension_);
    rotation_time_ = scheduler_.GetNow() + kMaxFileAge;
  }
  Batch batch;
  batch.records.assign(unwritten_batch_.records.begin(), unwritten_batch_.records.begin() + record_count);
  WallTime& expiry_time = files_[file_name_].expiry_time;
  for (const Record& record : batch.records) expiry_time = std::max(expiry_time, record.expiry_time);
  const std::string encoded = RecordFormat<Batch, kFormatVersion>::Encode(batch);
  Bytes data;
  AppendBigEndian(data, static_cast<uint32_t>(encoded.size()));
  AppendBigEndian(data, ComputeHash(AsBytes(encoded)));
  AppendBytes(data, AsBytes(encoded));
  const size_t size = data.size();
  disk_.WriteFile(file_name_, files_.at(file_name_).size, std::move(data), std::move(callback));
  return size;
}

Task<bool> ExpiringLog::WriteBatches() {
  std::vector<Record>& records = unwritten_batch_.records;
  while (is_loading_) co_await SleepFor(scheduler_, kLoadPollInterval);
  while (!records.empty()) {
    const auto record_count = static_cast<ptrdiff_t>(std::min(records.size(), kMaxBatchSize));
    Channel<Status> completions;
    const size_t size = WriteBatch(record_count, completions.CreateCallback());
    const std::string file_name = file_name_;
    Status status = co_await completions.Receive();
    if (status) {
      disk_.SyncFile(file_name, completions.CreateCallback());
      status = co_await completions.Receive();
    }
    // After a failure, the same range is written again.
    if (status) {
      files_[file_name].size += size;
      records.erase(records.begin(), records.begin() + record_count);
      synced_record_count_ += record_count;
    }
    RemoveOldFiles();
    TimeDelta delay = status ? kWriteSpacing : kRetryDelay;
    while (!sync_callbacks_.empty() && sync_callbacks_.begin()->first <= synced_record_count_) {
      sync_callbacks_.extract(sync_callbacks_.begin()).mapped()();
      delay = kAwaitedWriteSpacing;
    }
    co_await SleepFor(scheduler_, delay);
  }
  is_writing_ = false;
  co_return true;
}

void ExpiringLog::RemoveOldFiles() {
  uint64_t total_size = 0;
  for (const auto& [name, file] : files_) total_size += file.size;
  std::erase_if(files_, [&](const auto& entry) {
    if (entry.second.expiry_time > scheduler_.GetWallTime() && total_size <= max_size_) return false;
    total_size -= entry.second.size;
    if (entry.first == file_name_) file_name_.clear();
    disk_.RemoveFile(entry.first, [](const Status&) {});
    return true;
  });
  if (!files_.empty()) expiry_timer_.StartAfter(kMaxFileAge);
}

}  // namespace ronde
