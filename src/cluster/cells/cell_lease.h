#pragma once

#include "base/io/task.h"
#include "cluster/cells/cell_lease_protocol.h"
#include "cluster/cells/directory_client.h"
#include "cluster/membership/membership_agent.h"

namespace ronde {

// One incarnation's right to serve the calls of its cell. While the cell has a partner, that right is a lease
// from the partner, and it limits the node's own lease. If the partner fails, the node ends the protection in
// the directory before the lease ends. See docs/develop/cell-takeover.md.
class CellLease {
 public:
  // The references must outlive this object.
  CellLease(Scheduler& scheduler, Messenger& messenger, MembershipAgent& membership, CellTable& table,
            DirectoryClient& directory, Counters& counters);

  // False means that another cell may have this cell's calls. It reads the clock.
  bool IsHeld() const { return scheduler_.GetNow() < GetExpiryTime(); }
  Status CheckHeld() const;
  // Returns the protection under which changes must be copied, or null if no cell can take this one over.
  const CellProtection* FindProtection() const;
  // Whether this node obeys the lease of `term`, and copies changes under it.
  bool HasTerm(uint32_t term) const;
  // Has the directory end the present protection, because the partner fails.
  void RequestRelease(std::string_view cause);

 private:
  Timestamp GetExpiryTime() const;
  void UpdateLimit();
  Task<bool> ReadFirstTerm();
  void HandleTableChange();
  Task<bool> RenewLease();
  void SendRenewal(size_t monitor_index);
  // Sends a renewal only once the monitor has answered a probe.
  void ProbeMonitor(size_t monitor_index);
  // Asks the partner's monitors for a lease that needs no etcd, if the present one ends soon.
  void RequestVotes();
  // Returns null if the table lacks the partner.
  const SocketAddress* FindMonitorAddress(size_t monitor_index);
  void HandleStoredRelease(const MetadataChanges& changes);
  // Stores `released_term_` in the cell's etcd, for the nodes that can ask neither the partner nor the
  // directory.
  void StoreRelease();
  void HandleGrant(const CellLeaseRenewal& renewal, Timestamp send_time, const Result<CellLeaseGrant>& grant);
  // Reads the directory's table, so that a release takes only one transaction.
  void PrepareRelease();
  // After a takeover, what an incarnation remembers of calls is void, and other cells count it as revoked.
  Task<bool> RevokeSelf();

  Scheduler& scheduler_;
  Messenger& messenger_;
  MembershipAgent& membership_;
  const CellTable& table_;
  DirectoryClient& directory_;
  Counters& counters_;
  // The protection that the lease belongs to. It is absent until the table has been read without a cache.
  std::optional<CellProtection> protection_;
  Timestamp expiry_time_ = Timestamp::min();
  // Of the lease by votes. It does not delay a release, since no copy can be written.
  Timestamp vote_expiry_time_ = Timestamp::min();
  uint32_t released_term_ = 0;
  uint32_t stored_released_term_ = 0;
  Revision stored_release_revision_ = 0;
  bool is_storing_release_ = false;
  // The renewals since the last answer of any monitor of the partner.
  int unanswered_count_ = 0;
  bool is_releasing_ = false;
  bool is_preparing_release_ = false;
  // From `PrepareRelease`. A release uses them once.
  std::vector<MetadataEntry> table_entries_;
  std::string renewal_error_;
  Registration table_observer_;
  Registration release_watch_;
  TaskSet tasks_;
  CallbackGuard guard_;
};

}  // namespace ronde
