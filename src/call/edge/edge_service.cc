#include "call/edge/edge_service.h"

#include "call/protocol/standby_refusal.h"
#include "cluster/cells/remote_cells.h"
#include "pipeline/encoding/rendition_messages.h"
#include "recording/model/orphaned_call.h"

namespace ronde {
namespace {

constexpr TimeDelta kMaintenanceInterval = 500ms;
// Per interval. Each costs another node its handshakes.
constexpr int kMaxClosedStandbyCount = 10;
constexpr TimeDelta kIsolationCheckInterval = 20ms;
// Bounds the rate at which all connections are visited.
constexpr TimeDelta kSwitchOrderDelay = 20ms;
// The clients of a call wait this long after its last offer for one that is not ready.
constexpr TimeDelta kReadyTimeout = 2s;

// From a request until a link of 300 kbps has carried the keyframe.
constexpr TimeDelta kSlowKeyframeDuration = 500ms;

// A switch would discard the keyframe on a slow uplink, and its viewers would wait for a second one.
Timestamp GetReadyTime(ClientConnection& connection, Scheduler& scheduler) {
  if (!connection.IsReady()) return Timestamp::max();
  ParticipantSession& session = *connection.FindSession();
  Timestamp time = Timestamp::min();
  if (!session.GetEgress().IsLinkSlow()) return time;
  for (const SwitchState::KeyframeRequest& request : session.GetSwitchState().keyframe_requests)
    time =
        std::max(time, scheduler.GetNow() + (request.time - scheduler.GetWallTime()) + kSlowKeyframeDuration);
  return time;
}

bool CanErase(const EdgeCall& call) { return call.IsIdle() && !call.IsReferenced(); }

}  // namespace

EdgeService::EdgeService(const EdgeContext& context, OverloadControl& overload, WebRtcTransport& transport,
                         KeyRing token_key, TurnConfig turn)
    : context_(context),
      standby_groups_(context.membership),
      standby_pacer_(
          context.scheduler, [&overload] { return !overload.HasRoomFor(ClientPriority::kJoin); },
          [&overload] { return overload.GetStandbyRate(); }),
      host_{context_,
            overload,
            standby_groups_,
            standby_pacer_,
            transport,
            std::move(token_key),
            std::move(turn),
            std::bind_front(&EdgeService::GetCall, this),
            std::bind_front(&EdgeService::HasMembers, this),
            [this] { switch_timer_.StartNoLaterThan(context_.scheduler.GetNow() + kSwitchOrderDelay); }},
      call_migrator_(context_, overload, calls_, connections_),
      maintenance_timer_(context.scheduler, [this] { RunMaintenance(); }),
      isolation_timer_(context.scheduler, [this] { CheckIsolation(); }),
      switch_handler_(context.messenger.RegisterHandler<SwitchNotice>(
          [this](const MessageSender&, const SwitchNotice& notice) {
            const auto call = calls_.find(notice.call_id);
            if (call != calls_.end()) call->second.HandleSwitchNotice(notice.participant);
          })),
      tile_delay_handler_(context.messenger.RegisterHandler<TileDelayMessage>(
          [this](const MessageSender&, const TileDelayMessage& message) {
            const auto call = calls_.find(message.call_id);
            if (call != calls_.end()) call->second.GetAudio().HandleTileDelay(message);
          })),
      refusal_handler_(context.messenger.RegisterHandler<StandbyRefusal>(
          [this](const MessageSender&, const StandbyRefusal& refusal) {
            const auto call = calls_.find(refusal.call_id);
            if (call != calls_.end()) call->second.RefuseStandby(refusal.participant_id, refusal.generation);
          })),
      state_handler_(context.messenger.RegisterHandler<CallStateUpdate>(
          [this](const MessageSender&, CallStateUpdate update) {
            const auto call = calls_.find(update.call_id);
            if (call != calls_.end()) call->second.GetControllerLink().HandleState(std::move(update.state));
          })),
      data_handler_(context.messenger.RegisterHandler<DataDelivery>(
          [this](const MessageSender& sender, const DataDelivery& delivery) {
            const auto call = calls_.find(delivery.call_id);
            if (call != calls_.end()) call->second.HandleDelivery(sender, delivery.message);
          })),
      data_log_handler_(context.messenger.RegisterHandler<DataLogDelivery>(
          [this](const MessageSender& sender, DataLogDelivery delivery) {
            const auto call = calls_.find(delivery.call_id);
            if (call != calls_.end()) call->second.HandleLogDelivery(sender, std::move(delivery.batches));
          })),
      description_handler_(context.messenger.RegisterRequestHandler<DescribeSubscribersRequest>(
          [this](const MessageSender&, const DescribeSubscribersRequest& request, const auto& responder) {
            const auto call = calls_.find(request.call_id);
            responder(call != calls_.end() ? call->second.DescribeSubscribers(request.participant_ids)
                                           : DescribeSubscribersRequest::Response());
          })),
      coverage_handler_(context.messenger.RegisterRequestHandler<EdgeConfirmationRequest>(
          [this](const MessageSender& sender, const EdgeConfirmationRequest& request, const auto& responder) {
            responder(context_.membership.GetViewVersion() >= request.view_version &&
                      HasReportedAllCalls(sender.id));
          })),
      presence_handler_(context.messenger.RegisterRequestHandler<RecordedPresenceRequest>(
          [this](const MessageSender&, const RecordedPresenceRequest& request, const auto& responder) {
            responder(
                GetCalls().contains(request.call_id) && !GetCall(request.call_id).HasOnlyStandbys() &&
                GetCall(request.call_id).GetControllerLink().HasRecordedParticipants(request.recording_id));
          })),
      orphaned_call_handler_(context.messenger.RegisterRequestHandler<QueryOrphanedCallRequest>(
          [this](const MessageSender&, const QueryOrphanedCallRequest& request, const auto& responder) {
            responder(GetCalls().contains(request.call_id) && GetCall(request.call_id).IsOrphaned());
          })),
      membership_observer_(context.membership.AddObserver(
          {.on_lease_changed = [this](bool) { CheckIsolation(); },
           .on_view_changed = [this] { HandleMembershipChange(); },
           .on_remote_controller_changed =
               [this](const CallId& call_id) {
                 if (const auto call = calls_.find(call_id); call != calls_.end())
                   call->second.HandleMembershipChange();
               }})),
      remote_settings_handler_(context.messenger.RegisterHandler<RemoteSettingsUpdate>(
          [this](const MessageSender&, const RemoteSettingsUpdate& update) {
            const auto call = calls_.find(update.call_id);
            if (call == calls_.end()) return;
            call->second.GetControllerLink().ApplySettings(update.settings);
            if (update.patch) call->second.GetControllerLink().ApplyPatch(*update.patch);
          })),
      probe_handler_(context.messenger.RegisterHandler<ReportProbe>(
          [this](const MessageSender&, const ReportProbe& probe) {
            GetCall(probe.call_id).GetControllerLink().ScheduleReport();
          })) {
  context_.speech_buffers = &speech_buffers_;
  if (context.remote_cells != nullptr && context.create_speech_sink) {
    remote_speech_receiver_.emplace(context_);
    context_.lost_speech_reporter =
        &lost_speech_reporter_.emplace(context.scheduler, *context.remote_cells, context.counters);
  }
  overload.SetSheddingObserver([this] { ShedVideo(); });
  overload.SetBatchDelayObserver([&transport](TimeDelta delay) { transport.SetBatchDelay(delay); });
  maintenance_timer_.StartPeriodic(kMaintenanceInterval);
}

ClientConnection& EdgeService::AcceptClient(const ClientConnection::ObserverFactory& create_observer) {
  const uint64_t connection_id = next_connection_id_++;
  const auto erase_connection = [this, connection_id] { connections_.erase(connection_id); };
  return connections_.try_emplace(connection_id, host_, create_observer, erase_connection).first->second;
}

EdgeCall& EdgeService::GetCall(const CallId& call_id) {
  // An idle call gets no updates, so its settings may refuse someone who is admitted by now.
  if (const auto call = calls_.find(call_id); call != calls_.end() && CanErase(call->second))
    calls_.erase(call);
  return calls_.try_emplace(call_id, context_, call_id).first->second;
}

size_t EdgeService::CountParticipants() const {
  size_t count = 0;
  for (const auto& [call_id, call] : calls_) count += call.CountMembers();
  return count;
}

void EdgeService::HandleMembershipChange() {
  has_membership_changed_ = true;
  for (auto& [call_id, call] : calls_) call.HandleMembershipChange();
}

bool EdgeService::HasMembers(const CallId& call_id) const {
  const auto call = calls_.find(call_id);
  return call != calls_.end() && (call->second.CountMembers() > 0 || call->second.HasPendingJoins());
}

bool EdgeService::HasReportedAllCalls(NodeId controller_id) {
  return std::ranges::all_of(calls_, [&](auto& entry) {
    const ControllerLink& link = entry.second.GetControllerLink();
    return link.IsAttached() || link.GetControllerId() != controller_id;
  });
}

// The calls that came to this node last are shed first.
void EdgeService::ShedVideo() {
  std::map<std::string_view, uint64_t> first_connection_ids;
  std::multimap<uint64_t, ParticipantSession*, std::greater<>> sessions;
  for (auto& [connection_id, connection] : connections_) {
    connection.RefreshSwitchState();
    if (const Admission* admission = connection.FindAdmission()) {
      sessions.emplace(first_connection_ids.try_emplace(admission->call_id, connection_id).first->second,
                       connection.FindSession());
    }
  }
  const bool is_shedding = host_.overload.GetSheddingDepth() > 0;
  const bool has_overload_begun = !std::exchange(is_shedding_, is_shedding);
  double index = 0;
  for (const auto& [connection_id, session] : sessions) {
    if (has_overload_begun) session->GetEgress().HoldEstimate();
    if (is_shedding) session->GetEgress().SuspendCopies();
    session->GetEgress().SetSheddingLevel(SelectSheddingLevel(
        host_.overload.GetSheddingDepth(), index++ / static_cast<double>(sessions.size())));
  }
}

// Without its lease a node still forwards, so a node that is only slow keeps its clients.
void EdgeService::CheckIsolation() {
  if (context_.membership.HasLease()) {
    for (auto& [call_id, call] : calls_) call.HandleLeaseRenewal();
    return isolation_timer_.Stop();
  }
  // Late answers from most peers show that the node is not cut off. Resumes would add to that congestion.
  if (!context_.membership.IsIsolated() || context_.messenger.GetCongestionDelay() > 0us)
    return isolation_timer_.StartAfter(kIsolationCheckInterval);
  for (auto& [connection_id, connection] : connections_) connection.AdviseReconnect("node_cut_off");
}

// The clients of a call switch together, so that each sender's first keyframe serves all its viewers.
void EdgeService::OrderSwitches() {
  struct MovingCall {
    std::vector<ClientConnection*> connections;
    Timestamp last_offer_time = Timestamp::min();
    Timestamp ready_time = Timestamp::min();
  };
  std::map<std::string_view, MovingCall> calls;
  for (auto& [connection_id, connection] : connections_) {
    if (!connection.GetOfferTime()) continue;
    MovingCall& call = calls[connection.FindAdmission()->call_id];
    call.connections.push_back(&connection);
    call.last_offer_time = std::max(call.last_offer_time, *connection.GetOfferTime());
    call.ready_time = std::max(call.ready_time, GetReadyTime(connection, context_.scheduler));
  }
  for (const auto& [call_id, call] : calls) {
    const Timestamp order_time = std::min(call.ready_time, call.last_offer_time + kReadyTimeout);
    if (context_.scheduler.GetNow() < order_time) {
      switch_timer_.StartNoLaterThan(order_time);
      continue;
    }
    for (ClientConnection* connection : call.connections) connection->OrderSwitch();
  }
}

void EdgeService::RunMaintenance() {
  std::erase_if(calls_, [](const auto& entry) { return CanErase(entry.second); });
  for (auto& [call_id, call] : calls_) call.SampleQuality();
  if (context_.remote_cells != nullptr) {
    const uint64_t version = context_.remote_cells->GetFallbackNodes().GetVersion();
    has_membership_changed_ |= std::exchange(fallback_version_, version) != version;
  }
  int closed_count = 0;
  for (auto& [connection_id, connection] : connections_) {
    connection.RefreshResumeInfo(has_membership_changed_);
    connection.RefreshSwitchState();
    if (closed_count < kMaxClosedStandbyCount && connection.CloseExcessStandby()) ++closed_count;
  }
  has_membership_changed_ = false;
  context_.membership.SetLocalParticipantCount(static_cast<int>(CountParticipants()));
}

}  // namespace ronde
