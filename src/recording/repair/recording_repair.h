#pragma once

#include <set>

#include "recording/catalog/recording_context.h"
#include "recording/model/replica_selector.h"

namespace ronde {

// From a node's failure to the repair of its copies. It lets the failover of live calls go first.
inline constexpr TimeDelta kRepairDelay = 1500ms;

struct RepairResult {
  // True if nothing had to be done: every saved segment has three copies and no ledger awaits recovery.
  bool is_healthy = false;
  bool is_deleted = false;
  // The copies that were missing before this attempt.
  size_t missing_copy_count = 0;
  // The nodes whose failure would affect the recording.
  std::set<NodeId> nodes;
};

// Makes one attempt to recover a recording's abandoned ledgers and to restore three copies of its saved
// segments. Concurrent attempts are safe but copy twice, so with `may_delegate` each fragment is left to the
// one replica that holds most of it. `selector` must outlive the task.
Task<RepairResult> RepairRecording(RecordingContext& context, RecordingId recording_id,
                                   ReplicaSelector& selector, bool may_delegate);

}  // namespace ronde
