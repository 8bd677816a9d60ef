#pragma once

#include <functional>
#include <map>
#include <utility>

#include "cluster/membership/membership_protocol.h"

namespace ronde {

// One monitor's decisions: which heartbeats it grants, and which nodes it votes against. A vote is bound to
// a revision of the monitor's key, and the suspect is granted nothing until that key has been rewritten.
class FailureDetector {
 public:
  // The node counts as heard until `silence_start_time`.
  void AddNode(const NodeIdentity& node, Timestamp silence_start_time);
  void RemoveNode(const NodeIdentity& node, Timestamp now);
  // Of the view that the added nodes form.
  void SetViewVersion(ViewVersion version) { view_version_ = version; }
  // Assumes `cluster_size` as the declaration of each node that has not been heard.
  void AssumeClusterSize(uint32_t cluster_size);
  // Whether the last heartbeat of each node has `Heartbeat::voter_count_sequence` equal to `sequence`.
  bool IsVoterCountAcknowledged(uint8_t sequence) const;

  // Returns whether the heartbeat is granted. `key_revision` is that of the monitor's key.
  bool HandleHeartbeat(const NodeIdentity& node, const Heartbeat& heartbeat, Revision key_revision,
                       Timestamp now);

  // Returns the sorted suspects, or none during an outage and its grace period. Call it several times per
  // heartbeat interval: a long pause between two calls counts as an outage. A node becomes a suspect only if
  // `may_start_vote` returns true for it.
  std::vector<NodeIdentity> CastVotes(Revision key_revision, Timestamp now,
                                      const std::function<bool(const NodeIdentity&)>& may_start_vote);

  // Whether a suspect has been heard again, and waits for a rewrite of the key.
  bool HasVoteToWithdraw(Revision key_revision) const;
  // Whether the last heartbeat of any node is older than `time`.
  bool HasSilentNode(Timestamp time) const;
  bool IsInGracePeriod(Timestamp now) const { return now < grace_end_time_; }

 private:
  struct NodeState {
    Timestamp silence_start_time;
    Timestamp heartbeat_time = Timestamp::min();
    Timestamp attested_renewal_time = Timestamp::min();
    OutageQuorum outage_quorum;
    std::optional<uint8_t> voter_count_sequence;
    Revision vote_revision = 0;
    bool is_suspect = false;
  };

  // The latest time such that `field` is at or after it for half the nodes.
  Timestamp ComputeMedianTime(Timestamp NodeState::* field) const;
  // For each declared quorum that half of the nodes do not rule out, the latest time such that the nodes
  // which have not attested a renewal at or after it are too few for that quorum.
  std::map<OutageQuorum, Timestamp> ComputeQuorumRenewalTimes() const;

  std::map<NodeIdentity, NodeState> nodes_;
  // Nodes that have left without this monitor's vote, by the time at which their outage reports have expired.
  std::multimap<Timestamp, std::pair<Incarnation, Timestamp>> departed_attestations_;
  ViewVersion view_version_{};
  Timestamp median_heartbeat_time_ = Timestamp::min();
  Timestamp grace_end_time_;
};

}  // namespace ronde
