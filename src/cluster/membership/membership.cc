#include "cluster/membership/membership.h"

#include "cluster/membership/membership_keys.h"
#include "cluster/membership/remote_nodes.h"
#include "cluster/membership/rendezvous_hash.h"

namespace ronde {

const NodeRecord* Membership::FindNode(NodeId node_id) const {
  // The IDs are usually consecutive, which saves a cache miss for each step of the search.
  const std::vector<NodeRecord>& nodes = GetLiveNodes();
  const size_t index = nodes.empty() ? 0 : ToInteger(node_id) - ToInteger(nodes.front().identity.id);
  return index < nodes.size() && nodes[index].identity.id == node_id ? &nodes[index]
                                                                     : FindNodeById(nodes, node_id);
}

const std::vector<NodeRecord>& Membership::GetSchedulableNodes() const {
  return schedulable_nodes_.empty() ? GetLiveNodes() : schedulable_nodes_;
}

bool Membership::IsUnschedulable(NodeId node_id) const {
  const NodeRecord* node = schedulable_nodes_.empty() ? nullptr : FindNode(node_id);
  return node != nullptr && !node->IsSchedulable();
}

Status Membership::CheckAvailability() const {
  if (!HasLease()) return Error{ErrorCode::kUnavailable, "the node has no lease"};
  if (!HasCurrentView()) return Error{ErrorCode::kUnavailable, "the node's view of the cluster is stale"};
  const NodeId node_id = GetSelf().identity.id;
  if (IsUnschedulable(node_id) && FindNode(node_id)->is_detached)
    return Error{ErrorCode::kUnavailable, "the node cannot reach etcd"};
  return kOk;
}

bool Membership::IsSuperseded(const NodeIdentity& sender, std::string_view key,
                              ViewVersion sender_version) const {
  return sender_version < GetViewVersion() &&
         SelectNodeByHash(GetSchedulableNodes(), key)->identity != sender;
}

bool Membership::IsResponsibleFor(std::string_view key) const {
  return HasAuthority() && SelectNodeByHash(GetSchedulableNodes(), key)->identity == GetSelf().identity;
}

void Membership::UpdateSchedulableNodes() {
  has_view_changed_ = true;
  schedulable_nodes_.clear();
  if (!std::ranges::all_of(GetLiveNodes(), &NodeRecord::IsSchedulable))
    std::ranges::copy_if(GetLiveNodes(), std::back_inserter(schedulable_nodes_), &NodeRecord::IsSchedulable);
}

const TokenCutoff* Membership::GetTokenCutoff() const {
  if (deployment_cutoff_ && (!restore_ || deployment_cutoff_->time >= restore_->token_cutoff.time))
    return &*deployment_cutoff_;
  return restore_ ? &restore_->token_cutoff : nullptr;
}

WallTime Membership::GetCutoffTime() const {
  const TokenCutoff* cutoff = GetTokenCutoff();
  return cutoff != nullptr && cutoff->covers_all_credentials ? cutoff->time : WallTime();
}

bool Membership::IsRemote(NodeId node_id) const {
  return remote_nodes_ != nullptr && remote_nodes_->IsRemote(node_id);
}

TimeDelta Membership::GetRoundTrip(NodeId node_id) const {
  return remote_nodes_ != nullptr ? remote_nodes_->GetRoundTrip(node_id) : 0us;
}

bool Membership::IsLive(const NodeIdentity& node) const {
  if (IsRemote(node.id)) return remote_nodes_->IsLive(node);
  const NodeRecord* record = FindNode(node.id);
  return record != nullptr && record->identity == node;
}

Epoch Membership::MakeEpoch(Revision revision) const {
  return Epoch{CombineGenerationAndRevision(GetGeneration(GetSelf().identity.incarnation), revision)};
}

Registration Membership::AddObserver(MembershipObserver observer) {
  const uint64_t observer_id = next_observer_id_++;
  observers_->emplace(observer_id, std::move(observer));
  return Registration([weak_observers = std::weak_ptr(observers_), observer_id] {
    if (const auto observers = weak_observers.lock()) observers->erase(observer_id);
  });
}

template <typename Callback, typename... Arguments>
void Membership::NotifyObservers(Callback MembershipObserver::* callback, const Arguments&... arguments) {
  // An observer that a callback adds has seen the change already.
  const uint64_t end_id = next_observer_id_;
  for (auto entry = observers_->begin(); entry != observers_->end() && entry->first < end_id;) {
    const uint64_t observer_id = entry->first;
    if (const Callback function = entry->second.*callback) function(arguments...);
    entry = observers_->upper_bound(observer_id);
  }
}

void Membership::NotifyNodeAdded(const NodeRecord& node) {
  UpdateSchedulableNodes();
  NotifyObservers(&MembershipObserver::on_node_added, node);
}

void Membership::NotifyNodeRevoked(const NodeIdentity& node) {
  UpdateSchedulableNodes();
  NotifyObservers(&MembershipObserver::on_node_revoked, node);
}

void Membership::NotifyRemoteNodeRevoked(const NodeIdentity& node) {
  NotifyObservers(&MembershipObserver::on_node_revoked, node);
}

void Membership::NotifyRemoteControllerChanged(const CallId& call_id) {
  NotifyObservers(&MembershipObserver::on_remote_controller_changed, call_id);
}

void Membership::NotifyViewChanged() {
  if (std::exchange(has_view_changed_, false)) NotifyObservers(&MembershipObserver::on_view_changed);
}

void Membership::NotifyLeaseChanged(bool has_lease) {
  NotifyObservers(&MembershipObserver::on_lease_changed, has_lease);
}

void Membership::NotifySchedulabilityChanged(const NodeRecord& node) {
  UpdateSchedulableNodes();
  NotifyObservers(&MembershipObserver::on_schedulability_changed, node);
}

MetadataTransaction MakeDrainTransaction(const NodeIdentity& node, DrainState state) {
  MetadataTransaction transaction{.conditions = {MakeRegisteredCondition(node)},
                                  .writes = {MakeDrainWrite({node, state})}};
  if (state == DrainState::kDraining) transaction.conditions.push_back({GetDrainKey(node.id), 0});
  return transaction;
}

MetadataCondition MakeRegisteredCondition(const NodeIdentity& node) {
  return {GetNodeKey(node.id), GetRevision(node.incarnation), MetadataCondition::Comparison::kEqual};
}

MetadataCondition MakeRevokedCondition(const NodeIdentity& node) {
  return {GetNodeKey(node.id), GetRevision(node.incarnation), MetadataCondition::Comparison::kNotEqual};
}

MetadataTransaction CreateRevocation(const NodeIdentity& node) {
  return {.conditions = {MakeRegisteredCondition(node)}, .writes = {{GetNodeKey(node.id)}}};
}

}  // namespace ronde
