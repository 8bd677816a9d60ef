#pragma once

#include <map>
#include <set>

#include "base/io/disk.h"
#include "recording/catalog/recording_context.h"

namespace ronde {

struct RecordCopy {
  RecordingId recording_id;
  RecordingRecord record;
  // The last cluster generation whose catalog had all that `record` knows, and the time of the last change.
  uint32_t cluster_generation = 0;
  WallTime write_time;

  RONDE_SERIALIZE(recording_id, record, cluster_generation, write_time)
};

// The copies of records on one node's disk, from which a restored metadata store regains its later changes. A
// copy outlives its recording's segments, since it then proves the deletion or names the uploaded objects.
class RecordFiles {
 public:
  RecordFiles(RecordingContext& context, Disk& disk) : context_(context), disk_(disk) {}

  // Waits for the copies that are being written. A file that a crash has torn counts as absent.
  Task<Result<std::optional<RecordCopy>>> ReadCopy(RecordingId recording_id);
  // Stores `record`, together with whatever only the existing copy knows.
  Task<Status> SaveCopy(RecordingId recording_id, RecordingRecord record);
  // Returns the copies of all recordings other than `excluded_ids`. A file that cannot be read is omitted,
  // and its error is assigned to `read_status` unless that is null.
  Task<Result<std::vector<RecordCopy>>> ListCopies(std::vector<RecordingId> excluded_ids,
                                                   Status* read_status);
  Task<Status> RemoveCopy(RecordingId recording_id);

 private:
  static std::string GetFileName(const RecordingId& recording_id);
  Task<Result<std::optional<RecordCopy>>> ReadFile(std::string file_name);
  Task<Status> MergeIntoFile(RecordingId recording_id, RecordingRecord record);

  RecordingContext& context_;
  Disk& disk_;
  struct WriteQueue {
    std::optional<RecordingRecord> next_record;
    std::vector<std::function<void(bool)>> idle_callbacks;
  };
  // Has an entry while a copy is being written.
  std::map<RecordingId, WriteQueue> write_queues_;
};

}  // namespace ronde
