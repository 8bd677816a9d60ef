#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/io/metadata_store.h"
#include "base/lifetime.h"
#include "base/units.h"
#include "cluster/membership/node_record.h"
#include "cluster/membership/restore_record.h"

namespace ronde {

class RemoteNodes;

// Any callback may be null. A callback may add and remove observers, but not destroy the Membership.
struct MembershipObserver {
  // Called after the view has changed. A restart is a revocation followed by an addition.
  std::function<void(const NodeRecord&)> on_node_added;
  std::function<void(const NodeIdentity&)> on_node_revoked;
  std::function<void(bool has_lease)> on_lease_changed;
  // The node's `drain_state` or `is_detached` has changed.
  std::function<void(const NodeRecord&)> on_schedulability_changed;
  // Once after a set of the changes above, for work that grows with the cluster. A zone loss is one or two
  // sets.
  std::function<void()> on_view_changed;
  // The result of `RemoteNodes::FindRemoteController` has changed.
  std::function<void(const CallId&)> on_remote_controller_changed;
};

// One incarnation's view of the cluster. The view lags behind the metadata store, so an incarnation that
// has just registered is neither live nor revoked. Revocation is final. See docs/develop/membership.md.
class Membership {
 public:
  virtual ~Membership() = default;

  virtual const NodeRecord& GetSelf() const = 0;
  // Sorted by node ID, the local node included. References are valid until the next change of the view.
  virtual const std::vector<NodeRecord>& GetLiveNodes() const = 0;
  // The nodes that take new work: those that are neither draining nor detached, or all if there is none.
  const std::vector<NodeRecord>& GetSchedulableNodes() const;
  // True if the node is draining or detached, and another one can take its work.
  bool IsUnschedulable(NodeId node_id) const;
  // Returns null if the node has no live incarnation in this cell.
  const NodeRecord* FindNode(NodeId node_id) const;
  // These two, and `on_node_revoked`, also cover the nodes of other cells that are in use.
  bool IsLive(const NodeIdentity& node) const;
  virtual bool IsRevoked(const NodeIdentity& node) const = 0;

  // Whether this node may write renditions now. It reads the clock, so it is right after a pause too:
  // check it before each write. A lost lease can return.
  virtual bool HasLease() const = 0;
  // The time until which `HasLease` holds, unless the lease is given up.
  virtual Timestamp GetLeaseExpiryTime() const = 0;
  // Whether the node has no lease for another reason than its own slowness, so its clients should leave.
  virtual bool IsIsolated() const = 0;
  // Whether a majority of the monitors answers. A node can hold its lease without them.
  virtual bool IsControlPlaneReachable() const = 0;

  virtual ViewVersion GetViewVersion() const = 0;
  // False while a monitor has long had a newer view.
  virtual bool HasCurrentView() const = 0;
  // Whether this node may act as a controller now.
  bool HasAuthority() const { return HasLease() && HasCurrentView(); }
  // Returns why this node takes no new work, unless the cause is a drain.
  Status CheckAvailability() const;
  // Whether the role of `sender`, which it held for `key` by rendezvous hash in the view `sender_version`,
  // has passed to another node in this node's view.
  bool IsSuperseded(const NodeIdentity& sender, std::string_view key, ViewVersion sender_version) const;
  // Whether the rendezvous hash assigns `key` to this node, and it has authority.
  bool IsResponsibleFor(std::string_view key) const;

  // The epoch of an ownership key that was written at `revision`, under the cluster generation.
  Epoch MakeEpoch(Revision revision) const;

  // Present if this incarnation's cluster generation began with a restore.
  const std::optional<RestoreRecord>& GetRestore() const { return restore_; }
  // The later of this cell's cutoff and the deployment's. Null unless a restore has revoked credentials.
  const TokenCutoff* GetTokenCutoff() const;
  // Its time, if it covers all credentials, and otherwise zero. See `NewSession::cutoff_time`.
  WallTime GetCutoffTime() const;
  void SetDeploymentCutoff(std::optional<TokenCutoff> cutoff) { deployment_cutoff_ = std::move(cutoff); }

  // The setters change one field each, since different components own them.
  virtual void SetLocalSlotsUsed(int slots_used, int provisional_slot_count) = 0;
  virtual void SetLocalParticipantCount(int participant_count) = 0;
  virtual void SetLocalLoadPercent(int load_percent, int reserved_percent, int capacity,
                                   int client_cost_percent) = 0;
  virtual void SetLocalRefusals(bool is_refusing_clients, bool is_refusing_renditions,
                                int unusable_slot_count) = 0;
  // Exact for the local node and zero for an unknown one. For others it is about 200 ms old, and the
  // participant count is within an eighth.
  virtual NodeLoad GetLoad(NodeId node_id) const = 0;

  // Null unless the cell is part of a deployment.
  RemoteNodes* GetRemoteNodes() const { return remote_nodes_; }
  bool IsRemote(NodeId node_id) const;
  // Zero inside the cell. A timeout for a first request to the node should grow by twice this.
  TimeDelta GetRoundTrip(NodeId node_id) const;
  // For the implementation of RemoteNodes.
  void SetRemoteNodes(RemoteNodes* remote_nodes) { remote_nodes_ = remote_nodes; }
  void NotifyRemoteNodeRevoked(const NodeIdentity& node);
  void NotifyRemoteControllerChanged(const CallId& call_id);

  // The registration may outlive this object.
  Registration AddObserver(MembershipObserver observer);

 protected:
  void SetRestore(std::optional<RestoreRecord> restore) { restore_ = std::move(restore); }
  void NotifyNodeAdded(const NodeRecord& node);
  void NotifyNodeRevoked(const NodeIdentity& node);
  void NotifyLeaseChanged(bool has_lease);
  void NotifySchedulabilityChanged(const NodeRecord& node);
  // Ends a set of changes.
  void NotifyViewChanged();

 private:
  using ObserverMap = std::map<uint64_t, MembershipObserver>;

  void UpdateSchedulableNodes();
  template <typename Callback, typename... Arguments>
  void NotifyObservers(Callback MembershipObserver::* callback, const Arguments&... arguments);

  const std::shared_ptr<ObserverMap> observers_ = std::make_shared<ObserverMap>();
  std::optional<RestoreRecord> restore_;
  std::optional<TokenCutoff> deployment_cutoff_;  // From the cell table.
  RemoteNodes* remote_nodes_ = nullptr;
  uint64_t next_observer_id_ = 0;
  bool has_view_changed_ = false;
  // Empty if every node is schedulable, or none is.
  std::vector<NodeRecord> schedulable_nodes_;
};

// Transaction conditions that hold if and only if the incarnation is still registered, or was revoked.
MetadataCondition MakeRegisteredCondition(const NodeIdentity& node);
MetadataCondition MakeRevokedCondition(const NodeIdentity& node);
// Revokes an incarnation that is known to have stopped writing.
MetadataTransaction CreateRevocation(const NodeIdentity& node);
// Marks a registered incarnation as draining or decommissioning. A drain does not replace an earlier mark.
MetadataTransaction MakeDrainTransaction(const NodeIdentity& node, DrainState state);

}  // namespace ronde
