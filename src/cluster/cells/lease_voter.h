#pragma once

#include <map>
#include <set>

#include "base/io/metadata_store.h"
#include "base/io/task.h"
#include "cluster/cells/cell_lease_protocol.h"

// A majority of the partner's monitors grants a cell's lease without their etcd, and each fence needs the
// consent of a majority. See docs/develop/cell-takeover.md.
namespace ronde {

// From a node of `cell` to each monitor of its partner. An answer without an error is a vote.
struct LeaseVoteRequest {
  static constexpr MessageType kType{"cells.lease_vote", PriorityChannel::kControl};
  using Response = std::monostate;

  CellId cell{};
  uint32_t term = 0;

  RONDE_SERIALIZE(cell, term)
};

// From the partner's node that has just seen a renewal of `cell`, to each monitor of the partner.
struct EnableLeaseVotes {
  static constexpr MessageType kType{"cells.enable_lease_votes", PriorityChannel::kControl};
  using Response = std::monostate;

  CellId cell{};
  uint32_t term = 0;

  RONDE_SERIALIZE(cell, term)
};

// From the same node before a fence. A monitor that consents does not vote until it has rewritten the vote
// key.
struct FenceConsentRequest {
  static constexpr MessageType kType{"cells.fence_consent", PriorityChannel::kControl};
  using Response = std::monostate;

  CellId cell{};

  RONDE_SERIALIZE(cell)
};

// In the partner's etcd. Each fence of `cell_id` requires its revision from before the consents.
std::string GetLeaseVoteKey(CellId cell_id);

// These return whether a majority of `monitor_addresses` has voted or consented.
Task<bool> CollectLeaseVotes(Messenger& messenger, std::vector<SocketAddress> monitor_addresses,
                             LeaseVoteRequest request);
Task<bool> CollectFenceConsents(Messenger& messenger, std::vector<SocketAddress> monitor_addresses,
                                FenceConsentRequest request);

// The part of each monitor.
class LeaseVoter {
 public:
  // The references must outlive this object. `messenger` is the monitor's.
  LeaseVoter(Scheduler& scheduler, Messenger& messenger, MetadataStore& cell_store);

 private:
  struct Votes {
    // The term in which this monitor may vote, or zero.
    uint32_t term = 0;
    // A write of the vote key counts only if this has not changed since its sending.
    uint64_t reset_count = 0;
    Timestamp vote_time = Timestamp::min();

    void Disable() {
      term = 0;
      ++reset_count;
    }
  };

  void HandleNodeChanges(const MetadataChanges& changes);
  void EnableVotes(const EnableLeaseVotes& request);
  Status CastVote(const LeaseVoteRequest& request);
  Status ConsentToFence(const FenceConsentRequest& request);

  Scheduler& scheduler_;
  MetadataStore& cell_store_;
  // An earlier process may have voted until then.
  const Timestamp start_time_;
  std::map<CellId, Votes> votes_;
  // The keys of this cell's nodes of 0.3.0, which fence without consents. Absent until the first snapshot.
  std::optional<std::set<std::string>> old_node_keys_;
  std::vector<Registration> registrations_;
  CallbackGuard guard_;
};

}  // namespace ronde
