#pragma once

#include <map>
#include <span>

#include "cluster/membership/node_record.h"
#include "recording/model/ledger.h"

namespace ronde {

// Chooses the nodes that store one recording, and remembers those that recently failed a request.
class ReplicaSelector {
 public:
  explicit ReplicaSelector(RecordingId recording_id) : recording_id_(std::move(recording_id)) {}

  void ReportFailure(const NodeIdentity& node, Timestamp now) { failure_times_[node] = now; }
  void ReportSuccess(const NodeIdentity& node) { failure_times_.erase(node); }
  bool HasFailed(const NodeIdentity& node) const { return failure_times_.contains(node); }

  // Returns kReplicaCount of `live_nodes`, sorted, or none if there are fewer. In order of priority, it
  // avoids failed nodes, avoids draining nodes, avoids a single zone, keeps `current_nodes`, uses distinct
  // zones and follows the recording's rendezvous hash. So writer, recovery and repair replace a node by the
  // same one.
  std::vector<NodeIdentity> SelectReplicas(std::span<const NodeRecord> live_nodes,
                                           const std::vector<NodeId>& current_nodes, Timestamp now);

 private:
  const RecordingId recording_id_;
  std::map<NodeIdentity, Timestamp> failure_times_;
};

}  // namespace ronde
