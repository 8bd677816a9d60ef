#pragma once

#include <set>

#include "recording/repair/fragment_repair.h"

namespace ronde {

// Returns true if two live replicas of `fragment` share a zone, and none is in this node's zone.
bool AwaitsLocalZone(const RecordingContext& context, const Fragment& fragment);

// Moves this node's copies out of a zone that has another replica, once a zone without one has a writable
// node. It runs apart from the repair, which keeps replicas where they are, so that a zone that refuses
// copies neither delays a repair nor affects a recording's health.
class ZoneRebalancer {
 public:
  // `max_rate` limits what one node receives from all rebalancers together.
  ZoneRebalancer(RecordingContext& context, DataRate max_rate);

  // For each record that this node learns of.
  void HandleRecord(const StoredRecording& recording, bool has_ledgers);

 private:
  struct Move {
    LedgerId ledger_id;
    Fragment fragment;
    std::vector<NodeRecord> kept_nodes;
  };

  // Returns the fragments on three live nodes that this node should give up. Of the replicas in one zone, the
  // recording's hash selects one.
  std::vector<Move> ListMoves(const StoredRecording& recording) const;
  std::vector<NodeRecord> ListTargetNodes() const;
  Task<Status> RunPasses();
  Task<Status> MoveRecording(RecordingId recording_id);
  Task<Status> MoveFragment(Move move);

  RecordingContext& context_;
  const DataRate max_rate_;
  RepairContext repair_context_;
  // The number of zones of each movable fragment, and its recording.
  std::set<std::pair<size_t, RecordingId>> candidates_;
  std::set<NodeId> failed_nodes_;  // Of the current pass.
  bool is_running_ = false;
  TaskSet tasks_;
};

}  // namespace ronde
