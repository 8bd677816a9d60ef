#pragma once

#include <map>
#include <set>

#include "recording/catalog/recording_context.h"

namespace ronde {

// The damaged and unreachable recordings that the sweep has seen. Their replicas have no repair job that
// would count them: either none is live, or nothing is left to copy.
class UnreadableRecordings {
 public:
  explicit UnreadableRecordings(const RecordingContext& context) : context_(context) {}

  void HandleRecord(const StoredRecording& stored);
  // Forgets the recordings that were not passed to `HandleRecord` since the previous call.
  void FinishPass();
  void AddRecordings(DegradedRecordings& degraded) const;

 private:
  struct Entry {
    std::set<NodeId> replicas;  // Of the sealed segments.
    bool persists_with_all_replicas = false;
    bool is_of_current_pass = true;
  };

  const RecordingContext& context_;
  std::map<RecordingId, Entry> entries_;
};

}  // namespace ronde
