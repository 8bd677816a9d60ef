#pragma once

#include <set>

#include "recording/repair/fragment_repair.h"

namespace ronde {

// From a node's failure to the repair of its copies. It lets the failover of live calls go first.
inline constexpr TimeDelta kRepairDelay = 1500ms;

struct RepairOptions {
  // Otherwise missing copies are only counted.
  bool may_copy = true;
  // Concurrent attempts are safe but copy twice, so this leaves each fragment to the replica that holds most
  // of it.
  bool may_delegate = false;
  // A failure then shows in the recording's health.
  bool is_retry = false;
};

struct RepairResult {
  // True if nothing remains to be done: every saved segment has three copies or none, and no ledger awaits
  // recovery.
  bool is_healthy = false;
  // Set without `may_copy`, if this node would have copied.
  bool needs_copying = false;
  // The copies that were missing before this attempt, and the one node that reports that in its status.
  size_t missing_copy_count = 0;
  std::optional<NodeId> reporting_node;
  // The nodes on which the recording depends.
  std::set<NodeId> nodes;
};

// Returns the nodes whose failure or return affects the recording.
std::set<NodeId> ListInvolvedNodes(const RecordingRecord& record);

// Makes one attempt to recover a recording's abandoned ledgers and to restore three copies of its saved
// segments. `selector` must outlive the task.
Task<RepairResult> RepairRecording(RepairContext& context, StoredRecording recording,
                                   ReplicaSelector& selector, RepairOptions options);

}  // namespace ronde
