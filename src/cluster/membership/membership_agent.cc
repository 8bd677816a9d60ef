#include "cluster/membership/membership_agent.h"

#include <spdlog/spdlog.h>

#include "cluster/membership/membership_keys.h"
#include "cluster/membership/remote_nodes.h"

namespace ronde {

MembershipAgent::MembershipAgent(Config config, Scheduler& scheduler, Messenger& messenger,
                                 MetadataStore& metadata_store, Counters& counters, Callbacks callbacks)
    : config_(std::move(config)),
      scheduler_(scheduler),
      messenger_(messenger),
      metadata_store_(metadata_store),
      counters_(counters),
      callbacks_(std::move(callbacks)),
      directory_(metadata_store, {.on_node_added =
                                      [this](const NodeRecord& node) {
                                        if (outage_lease_) outage_lease_->HandleViewChange();
                                        NotifyNodeAdded(node);
                                      },
                                  .on_node_revoked =
                                      [this](const NodeIdentity& node) {
                                        if (outage_lease_) outage_lease_->HandleViewChange();
                                        NotifyNodeRevoked(node);
                                      },
                                  .on_updated = [this] { HandleDirectoryUpdate(); },
                                  .on_schedulability_changed =
                                      [this](const NodeRecord& node) { NotifySchedulabilityChanged(node); }}),
      view_follower_(scheduler, messenger, directory_, counters, [this] { metadata_access_->CheckAccess(); }),
      registration_(config_.self, config_.monitor_addresses, config_.list_key_fingerprints, scheduler_,
                    messenger, metadata_store, counters,
                    std::bind_front(&MembershipAgent::HandleRegistration, this)),
      registered_timer_(scheduler, callbacks_.on_registered),
      revoked_timer_(scheduler, callbacks_.on_revoked),
      lease_timer_(scheduler, [this] { UpdateLeaseState(); }) {
  config_.self.identity.incarnation = {};
  messenger_.SetMonitorAddresses(config_.monitor_addresses);
}

MembershipAgent::~MembershipAgent() = default;

void MembershipAgent::HandleRegistration(Incarnation incarnation) {
  config_.self.identity.incarnation = incarnation;
  generation_fence_.emplace(metadata_store_, GetGeneration(incarnation),
                            registration_.GetGenerationRevision());
  SetRestore(registration_.GetRestore());
  state_ = State::kAwaitingView;
  HandleDirectoryUpdate();
}

void MembershipAgent::HandleDirectoryUpdate() {
  if (outage_lease_) outage_lease_->SetVoterCount(directory_.GetVoterCount());
  NotifyViewChanged();
  if (state_ == State::kRegistering) return;
  if (directory_.IsRevoked(config_.self.identity)) return HandleRevocation();
  if (state_ == State::kAwaitingView && directory_.IsLive(config_.self.identity)) StartLease();
}

void MembershipAgent::StartLease() {
  state_ = State::kRegistered;
  directory_.PinNode(config_.self.identity);
  messenger_attachment_ = messenger_.AttachMembership(*this);
  metadata_access_.emplace(scheduler_, messenger_, *this, *generation_fence_, config_.monitor_addresses,
                           counters_);
  monitor_client_.emplace(
      config_.self.identity, config_.monitor_addresses, scheduler_, messenger_,
      MonitorClient::Callbacks{
          .on_granted = [this] { UpdateLeaseState(); },
          .on_renewed = [this] { outage_lease_->HandleRenewal(); },
          .on_revoked = [this] { HandleRevocation(); },
          .on_direct_reply = std::bind_front(&ViewFollower::HandleMonitorVersion, &view_follower_),
          .get_outage_quorum = [this] { return outage_lease_ ? outage_lease_->GetQuorum() : OutageQuorum{}; },
          .get_voter_count_sequence =
              [this] { return directory_.GetVoterCount().value_or(VoterCount()).sequence; },
          .get_lease_expiry_time = [this] { return GetNodeLeaseExpiryTime(); }});
  outage_lease_.emplace(*this, *monitor_client_, scheduler_, messenger_, [this] { UpdateLeaseState(); });
  outage_lease_->SetVoterCount(directory_.GetVoterCount());
  registered_timer_.StartAfter(0us);
}

void MembershipAgent::Deregister(NodeExit exit) {
  if (state_ >= State::kLeaving) return;
  if (state_ == State::kRegistering) return HandleRevocation();
  StopLease(State::kLeaving);
  // After an error, the monitors revoke the node for its silence.
  const NodeIdentity& self = config_.self.identity;
  MetadataTransaction transaction = CreateRevocation(self);
  transaction.writes.push_back(MakeKnownNodeWrite({config_.self, exit}));
  if (exit == NodeExit::kDecommissioned)
    transaction.writes.push_back(MakeDrainWrite({self, DrainState::kDecommissioned}));
  generation_fence_->ExecuteTransaction(
      std::move(transaction), guard_.Bind([this](const Result<MetadataResponse>&) { HandleRevocation(); }));
}

void MembershipAgent::HandleRevocation() {
  if (state_ == State::kRevoked) return;
  if (state_ == State::kRegistered) counters_.Increment("membership_self_revocations");
  StopLease(State::kRevoked);
  revoked_timer_.StartAfter(0us);
}

void MembershipAgent::StopLease(State next_state) {
  state_ = next_state;
  registration_.Cancel();
  if (monitor_client_) monitor_client_->StopHeartbeats();
  outage_lease_.reset();
  UpdateLeaseState();
}

Timestamp MembershipAgent::GetMonitorLeaseExpiryTime() const {
  if (state_ != State::kRegistered || !monitor_client_->GetGrantTime()) return Timestamp::min();
  return *monitor_client_->GetGrantTime() + kLeaseDuration;
}

Timestamp MembershipAgent::GetLeaseExpiryTime() const {
  return std::min(GetNodeLeaseExpiryTime(), lease_limit_.value_or(Timestamp::max()));
}

void MembershipAgent::LimitLease(Timestamp limit) {
  // The first limit precedes all roles, so it is no loss.
  if (!std::exchange(lease_limit_, limit)) notified_has_lease_ = false;
  UpdateLeaseState();
}

Timestamp MembershipAgent::GetNodeLeaseExpiryTime() const {
  return std::max(GetMonitorLeaseExpiryTime(),
                  outage_lease_ ? outage_lease_->GetExpiryTime() : Timestamp::min());
}

void MembershipAgent::UpdateLeaseState() {
  const bool has_lease = HasLease();
  if (has_lease) lease_timer_.StartNoLaterThan(GetLeaseExpiryTime());
  if (std::exchange(notified_has_lease_, has_lease) == has_lease) return;
  if (!has_lease && state_ == State::kRegistered) {
    counters_.Increment("membership_lease_losses");
    spdlog::warn("the lease of node_id={} expired", ToInteger(config_.self.identity.id));
  }
  NotifyLeaseChanged(has_lease);
}

const NodeRecord& MembershipAgent::GetSelf() const { return config_.self; }

const std::vector<NodeRecord>& MembershipAgent::GetLiveNodes() const { return directory_.GetNodes(); }

bool MembershipAgent::IsRevoked(const NodeIdentity& node) const {
  return IsRemote(node.id) ? GetRemoteNodes()->IsRevoked(node) : directory_.IsRevoked(node);
}

bool MembershipAgent::HasLease() const { return scheduler_.GetNow() < GetLeaseExpiryTime(); }

bool MembershipAgent::IsIsolated() const {
  if (lease_limit_ && *lease_limit_ <= scheduler_.GetNow()) return true;
  return !HasLease() && (state_ != State::kRegistered || monitor_client_->HasLostMajority());
}

bool MembershipAgent::IsControlPlaneReachable() const {
  return state_ == State::kRegistered &&
         monitor_client_->GetRenewalTime() > scheduler_.GetNow() - kLeaseDuration;
}

void MembershipAgent::SetLocalSlotsUsed(int slots_used, int provisional_slot_count) {
  monitor_client_->GetLocalLoad().slots_used = slots_used;
  monitor_client_->GetLocalLoad().provisional_slot_count = provisional_slot_count;
}

void MembershipAgent::SetLocalParticipantCount(int participant_count) {
  monitor_client_->GetLocalLoad().participant_count = participant_count;
}

void MembershipAgent::SetLocalLoadPercent(int load_percent, int reserved_percent, int capacity,
                                          int client_cost_percent) {
  monitor_client_->GetLocalLoad().load_percent = load_percent;
  monitor_client_->GetLocalLoad().reserved_percent = reserved_percent;
  monitor_client_->GetLocalLoad().capacity = capacity;
  monitor_client_->GetLocalLoad().client_cost_percent = client_cost_percent;
}

void MembershipAgent::SetLocalRefusals(bool is_refusing_clients, bool is_refusing_renditions,
                                       int unusable_slot_count) {
  monitor_client_->GetLocalLoad().is_refusing_clients = is_refusing_clients;
  monitor_client_->GetLocalLoad().is_refusing_renditions = is_refusing_renditions;
  monitor_client_->GetLocalLoad().unusable_slot_count = unusable_slot_count;
}

NodeLoad MembershipAgent::GetLoad(NodeId node_id) const {
  return FindNode(node_id) ? monitor_client_->GetLoad(node_id) : NodeLoad{};
}

}  // namespace ronde
