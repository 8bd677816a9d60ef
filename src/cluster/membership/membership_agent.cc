#include "cluster/membership/membership_agent.h"

#include <spdlog/spdlog.h>

#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

constexpr TimeDelta kRegistrationRetryInterval = 200ms;
// Also the timeout of a probe: with slower replies, the node would keep losing its lease.
constexpr TimeDelta kMonitorProbeInterval = kLeaseDuration / 2;

Revision GetKeyRevision(const std::vector<MetadataEntry>& read) {
  return read.empty() ? 0 : read[0].revision;
}

}  // namespace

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
      write_repeat_timer_(scheduler, [this] { SendRegistration(); }),
      registration_timer_(scheduler, [this] { ProbeMonitors(); }),
      registered_timer_(scheduler, callbacks_.on_registered),
      revoked_timer_(scheduler, callbacks_.on_revoked),
      lease_timer_(scheduler, [this] { UpdateLeaseState(); }) {
  config_.self.identity.incarnation = {};
  messenger_.SetFallbackDetours(config_.monitor_addresses);
  ProbeMonitors();
}

MembershipAgent::~MembershipAgent() = default;

void MembershipAgent::ProbeMonitors() {
  probe_reply_handler_ = {};
  probe_reply_handler_ =
      messenger_.RegisterHandler<HeartbeatReply>(std::bind_front(&MembershipAgent::HandleProbeReply, this));
  replying_monitors_.clear();
  probe_time_ = scheduler_.GetNow();
  messenger_.SendToMany(config_.monitor_addresses, Heartbeat{.send_time = probe_time_});
  registration_timer_.StartAfter(kMonitorProbeInterval);
}

void MembershipAgent::HandleProbeReply(const MessageSender& sender, const HeartbeatReply& reply) {
  if (state_ != State::kRegistering || reply.heartbeat_send_time != probe_time_) return;
  replying_monitors_.insert(sender.address);
  scheduler_.AddSample(sender.address, probe_time_, reply.monitor_wall_time);
  if (2 * replying_monitors_.size() <= config_.monitor_addresses.size()) return;
  probe_reply_handler_ = {};
  // Each probe round reads again, since a request during an election is not answered before its timeout.
  metadata_store_.ExecuteTransaction(
      {.reads = {{std::string(kGenerationKey)}, {GetNodeKey(config_.self.identity.id)}}},
      guard_.Bind(std::bind_front(&MembershipAgent::HandleKeyRead, this)));
}

void MembershipAgent::HandleKeyRead(Result<MetadataResponse> response) {
  // The timer is stopped while a write is under way.
  if (state_ != State::kRegistering || !registration_timer_.IsRunning()) return;
  if (!response) return ReportRegistrationFailure(response.GetError());
  probe_reply_handler_ = {};
  registration_timer_.Stop();
  response->conditions_held = false;
  HandleRegistrationResponse(0, response);
}

void MembershipAgent::ReportRegistrationFailure(const Error& error) {
  counters_.Increment("membership_registration_failures");
  spdlog::warn("registration of node_id={} failed and is retried: {}", ToInteger(config_.self.identity.id),
               error.message);
}

void MembershipAgent::Register(uint32_t generation, Revision generation_key_revision,
                               Revision node_key_revision) {
  const std::string generation_key(kGenerationKey);
  const std::string node_key = GetNodeKey(config_.self.identity.id);
  registration_generation_ = generation;
  registration_write_ = {
      .conditions = {{generation_key, generation_key_revision}, {node_key, node_key_revision}},
      .writes = {{node_key, EncodeNodeRecord(config_.self, generation)},
                 {GetDrainKey(config_.self.identity.id)},
                 {GetDetachmentKey(config_.self.identity.id)}},
      .reads = {{generation_key}, {node_key}}};
  SendRegistration();
}

void MembershipAgent::SendRegistration() {
  ++unanswered_write_count_;
  write_repeat_timer_.StartAfter(kRegistrationRetryInterval);
  metadata_store_.ExecuteTransaction(
      registration_write_, guard_.Bind(std::bind_front(&MembershipAgent::HandleWriteResponse, this)));
}

void MembershipAgent::HandleWriteResponse(const Result<MetadataResponse>& response) {
  --unanswered_write_count_;
  if (response || unanswered_write_count_ == 0) write_repeat_timer_.Stop();
  // A copy that is still unanswered may be the one that has succeeded.
  if (unanswered_write_count_ > 0 && !(response && response->conditions_held)) return;
  HandleRegistrationResponse(registration_generation_, response);
}

void MembershipAgent::HandleRegistrationResponse(uint32_t generation,
                                                 const Result<MetadataResponse>& response) {
  if (state_ != State::kRegistering) return;
  if (response && response->conditions_held) {
    config_.self.identity.incarnation =
        Incarnation{CombineGenerationAndRevision(generation, response->revision)};
    state_ = State::kAwaitingView;
    return HandleDirectoryUpdate();
  }
  Result<uint32_t> current_generation = response ? Result<uint32_t>(0) : response.GetError();
  if (response && !response->reads[0].empty())
    current_generation = ParseGeneration(response->reads[0][0].value);
  if (current_generation) {
    return Register(*current_generation, GetKeyRevision(response->reads[0]),
                    GetKeyRevision(response->reads[1]));
  }
  ReportRegistrationFailure(current_generation.GetError());
  registration_timer_.StartAfter(kRegistrationRetryInterval);
}

void MembershipAgent::HandleDirectoryUpdate() {
  if (state_ == State::kRegistering) return;
  if (directory_.IsRevoked(config_.self.identity)) return HandleRevocation();
  if (state_ == State::kAwaitingView && directory_.IsLive(config_.self.identity)) StartLease();
}

void MembershipAgent::StartLease() {
  state_ = State::kRegistered;
  directory_.PinNode(config_.self.identity);
  messenger_attachment_ = messenger_.AttachMembership(*this);
  metadata_access_.emplace(scheduler_, messenger_, *this, metadata_store_, config_.monitor_addresses,
                           counters_);
  monitor_client_.emplace(
      config_.self.identity, config_.monitor_addresses, scheduler_, messenger_,
      MonitorClient::Callbacks{
          .on_renewed =
              [this] {
                outage_lease_->HandleRenewal();
                UpdateLeaseState();
              },
          .on_revoked = [this] { HandleRevocation(); },
          .on_direct_reply = std::bind_front(&ViewFollower::HandleMonitorVersion, &view_follower_)});
  outage_lease_.emplace(*this, *monitor_client_, scheduler_, messenger_, [this] { UpdateLeaseState(); });
  registered_timer_.StartAfter(0us);
}

void MembershipAgent::Deregister(bool is_decommissioned) {
  if (state_ >= State::kLeaving) return;
  if (state_ == State::kRegistering) return HandleRevocation();
  StopLease(State::kLeaving);
  // After an error, the monitors revoke the node for its silence.
  const NodeIdentity& self = config_.self.identity;
  MetadataTransaction transaction = CreateRevocation(self);
  if (is_decommissioned) transaction.writes.push_back(MakeDrainWrite({self, DrainState::kDecommissioned}));
  metadata_store_.ExecuteTransaction(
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
  registration_timer_.Stop();
  write_repeat_timer_.Stop();
  if (monitor_client_) monitor_client_->StopHeartbeats();
  outage_lease_.reset();
  UpdateLeaseState();
}

Timestamp MembershipAgent::GetMonitorLeaseExpiryTime() const {
  if (state_ != State::kRegistered || !monitor_client_->GetRenewalTime()) return Timestamp::min();
  return *monitor_client_->GetRenewalTime() + kLeaseDuration;
}

Timestamp MembershipAgent::GetLeaseExpiryTime() const {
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

bool MembershipAgent::IsRevoked(const NodeIdentity& node) const { return directory_.IsRevoked(node); }

bool MembershipAgent::HasLease() const { return scheduler_.GetNow() < GetLeaseExpiryTime(); }

bool MembershipAgent::IsControlPlaneReachable() const {
  return scheduler_.GetNow() < GetMonitorLeaseExpiryTime();
}

void MembershipAgent::SetLocalSlotsUsed(int slots_used) {
  monitor_client_->GetLocalLoad().slots_used = slots_used;
}

void MembershipAgent::SetLocalParticipantCount(int participant_count) {
  monitor_client_->GetLocalLoad().participant_count = participant_count;
}

NodeLoad MembershipAgent::GetLoad(NodeId node_id) const {
  return FindNode(node_id) ? monitor_client_->GetLoad(node_id) : NodeLoad{};
}

}  // namespace ronde
