#pragma once

#include <map>

#include "base/io/disk.h"
#include "base/io/task.h"
#include "base/serializable.h"

namespace ronde {

// Keeps records on a node's disk until they expire, and writes them in the background. Each object appends to
// files of its own, and reads those of its predecessors:
//
//   <number><extension>   | size of the batch: 4 | hash of the batch: 8 | format version, Batch | ...
class ExpiringLog {
 public:
  // `scheduler` and `disk` must outlive this object. `on_record` gets each unexpired record of a predecessor,
  // in order and from a later task. Beyond about `max_size` bytes, the oldest file is removed.
  ExpiringLog(Scheduler& scheduler, Disk& disk, std::string extension, uint64_t max_size,
              std::function<void(ByteView)> on_record);

  // Hands the unwritten records to the disk, which completes its writes before the process exits.
  ~ExpiringLog();

  // The record is durable within about 0.5 s. It is dropped if too many wait for a disk that fails.
  // `on_synced` runs once the record is durable, and shortens the wait of the next one.
  void AppendRecord(Bytes data, WallTime expiry_time, std::function<void()> on_synced = {});
  // True until each file was read once. One that failed is read again later.
  bool IsLoading() const { return is_loading_; }

 private:
  struct Record {
    Bytes data;
    WallTime expiry_time;

    RONDE_SERIALIZE(data, expiry_time)
  };
  struct Batch {
    std::vector<Record> records;

    RONDE_SERIALIZE(records)
  };
  struct File {
    WallTime expiry_time;
    uint64_t size = 0;
  };

  Task<bool> LoadFiles();
  // Returns when the file expires.
  WallTime ReadRecords(const std::string& file_name, ByteView file);
  // Writes the first `record_count` unwritten records after the synced part of `file_name_`, which it may
  // change first. Returns the size of the write.
  size_t WriteBatch(ptrdiff_t record_count, Disk::StatusCallback callback);
  Task<bool> WriteBatches();
  void RemoveOldFiles();

  Scheduler& scheduler_;
  Disk& disk_;
  const std::string extension_;
  const uint64_t max_size_;
  const std::function<void(ByteView)> on_record_;
  bool is_loading_ = true;
  std::map<std::string, File> files_;  // Those that were read or written.
  uint64_t last_file_number_ = 0;
  Batch unwritten_batch_;
  uint64_t synced_record_count_ = 0;
  // By the `synced_record_count_` at which each is due.
  std::map<uint64_t, std::function<void()>> sync_callbacks_;
  bool is_writing_ = false;
  std::string file_name_;  // Empty if the next batch starts a file.
  Timestamp rotation_time_;
  Timer expiry_timer_;
  TaskSet tasks_;
};

}  // namespace ronde
