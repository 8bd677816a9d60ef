#include "call/controller/controller_service.h"

#include <spdlog/spdlog.h>

#include "call/controller/call_sequence.h"
#include "call/controller/home_check.h"
#include "call/protocol/cell_placement.h"
#include "call/protocol/controller_link.h"
#include "call/protocol/refused_join_notice.h"
#include "call/state/apply_command.h"
#include "cluster/cells/call_directory.h"
#include "pipeline/encoding/preemption_message.h"
#include "pipeline/encoding/rendition_relocation.h"
#include "recording/model/messages.h"

namespace ronde {
namespace {

struct WriterStatusMessage {
  static constexpr MessageType kType{"call.writer_status", PriorityChannel::kControl};

  WriterStatus status;

  RONDE_SERIALIZE(status)
};

constexpr TimeDelta kMaintenanceInterval = 250ms;
constexpr TimeDelta kEdgePollInterval = 50ms;
// A successor has claimed a call by then, or the sweep of the heads finds it.
constexpr TimeDelta kReleaseMemoryDuration = 60s;

Error MakeMovingError(const CallId& call_id) {
  return {ErrorCode::kUnavailable, fmt::format("the controller of call_id={} is moving", call_id)};
}

Task<Result<CallRecord>> ReadCallAtHome(const ControllerContext& context, HomeClaimer* home_claimer,
                                        StoredCallRequest request) {
  if (home_claimer != nullptr) {
    const Task<Status> check = CheckHome(context, home_claimer->GetTable(), home_claimer->GetLease(),
                                         request.call_id, request.needs_head);
    const Status status = co_await check;
    if (!status) co_return status.GetError();
  }
  co_return co_await ReadStoredCall(context, request.call_id);
}

}  // namespace

ControllerService::ControllerService(const ControllerContext& context, RecordingService& recording_service,
                                     MetadataStore& metadata_store, bool has_webhooks,
                                     HomeClaimer* home_claimer, const TenantClient* tenants)
    : context_(context),
      recording_service_(recording_service),
      store_context_{context.scheduler,
                     context.membership,
                     metadata_store,
                     recording_service.GetCatalog(),
                     context.counters,
                     has_webhooks,
                     home_claimer,
                     tenants,
                     std::bind_front(&ResumeWitness::FindResumeTime, &resume_witness_)},
      maintenance_timer_(context.scheduler, [this] { RunMaintenance(); }) {
  context_.metadata_store = &metadata_store;
  context_.audio_feeds = &audio_feeds_;
  Messenger& messenger = context_.messenger;
  registrations_.push_back(messenger.RegisterRequestHandler<EdgeReport>(
      [this](const MessageSender& sender, EdgeReport report, const auto& responder) {
        HandleReport(sender, std::move(report), responder);
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<CallSettingsNotice>(
      [this](const MessageSender&, const CallSettingsNotice& notice, const auto& responder) {
        HandleSettingsNotice(notice, responder);
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<StoredCallRequest>(
      [this](const MessageSender&, const StoredCallRequest& request, const auto& responder) {
        tasks_.AddTask(
            ReadCallAtHome(context_, store_context_.home_claimer, request),
            [responder, has_feed = audio_feeds_.HasFeed(request.call_id)](const Result<CallRecord>& record) {
              record ? responder(StoredCall{record->settings, record->head.recording.has_value(),
                                            record->head.active_stream_count, has_feed})
                     : responder(record.GetError());
            });
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<CallSequenceRequest>(
      [this](const MessageSender&, const CallSequenceRequest& request, const auto& responder) {
        tasks_.AddTask(ReadLocalSequence(context_, request.call_id), responder);
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<EntryCheckRequest>(
      [this](const MessageSender&, const EntryCheckRequest& request, const auto& responder) {
        CheckEntry(request, responder);
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<DescribeCallRequest>(
      [this](const MessageSender&, const DescribeCallRequest& request, const auto& responder) {
        DescribeCall(request, context_.scheduler.GetNow() + UnconfirmedEdgeTracker::kFirstReportDelay,
                     responder);
      }));
  registrations_.push_back(
      messenger.RegisterHandler<SpeakerClaim>([this](const MessageSender&, const SpeakerClaim& claim) {
        if (CallController* controller = FindController(claim.call_id))
          controller->HandleSpeakerClaim(claim.participant_id);
      }));
  registrations_.push_back(messenger.RegisterHandler<RenditionPreemptedMessage>(
      [this](const MessageSender&, const RenditionPreemptedMessage& message) {
        if (CallController* controller = FindController(message.call_id))
          controller->HandleRenditionPreempted(message.key);
      }));
  registrations_.push_back(messenger.RegisterHandler<RelocateRenditionMessage>(
      [this](const MessageSender& sender, const RelocateRenditionMessage& message) {
        if (CallController* controller = FindController(message.call_id))
          controller->RelocateRendition(message.key, sender);
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<RosterRequest>(
      [this](const MessageSender& sender, const RosterRequest& request, const auto& responder) {
        if (const Status status = CheckEdge(sender); !status) return responder(status.GetError());
        if (const Status status = CheckAuthority(request.call_id); !status)
          return responder(status.GetError());
        const CallController* controller = FindController(request.call_id);
        responder(controller != nullptr ? controller->GetRosterPage(request)
                                        : MakeMovingError(request.call_id));
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<PublishDataRequest>(
      [this](const MessageSender& sender, const PublishDataRequest& request, const auto& responder) {
        if (const Status status = CheckEdge(sender); !status) return responder(status);
        if (const Status status = CheckRecentLease(context_.membership, context_.scheduler.GetNow()); !status)
          return responder(status);
        if (CallController* controller = FindController(request.call_id))
          return responder(controller->PublishData(request.message));
        responder(MakeMovingError(request.call_id));
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<ServerDataRequest>(
      [this](const MessageSender&, const ServerDataRequest& request, const auto& responder) {
        responder(PublishServerData(request));
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<AudioFeedRequest>(
      [this](const MessageSender&, const AudioFeedRequest& request, const auto& responder) {
        responder(HandleAudioFeedRequest(request));
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<DataFlushRequest>(
      [](const MessageSender&, const DataFlushRequest&, const auto& responder) { responder(kOk); }));
  registrations_.push_back(messenger.RegisterRequestHandler<CallEdgesRequest>(
      [this](const MessageSender&, const CallEdgesRequest& request, const auto& responder) {
        const CallController* controller = FindController(request.call_id);
        responder(controller != nullptr ? controller->CountParticipantsByEdge() : CallEdges());
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<PlacementRequest>(
      [this](const MessageSender&, const PlacementRequest& request, const auto& responder) {
        const CallController* controller = FindController(request.call_id);
        responder(placer_.PlaceParticipant(request, controller != nullptr
                                                        ? controller->CountParticipantsByEdge()
                                                        : CallPlacer::ParticipantCounts{}));
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<CellPlacementRequest>(
      [this](const MessageSender&, const CellPlacementRequest& request, const auto& responder) {
        const CallController* controller = FindController(request.call_id);
        responder(placer_.PlaceFromOtherCell(request.call_id, controller != nullptr
                                                                  ? controller->CountParticipantsByEdge()
                                                                  : CallPlacer::ParticipantCounts{}));
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<QuerySaveFaultRequest>(
      [this](const MessageSender&, const QuerySaveFaultRequest& request, const auto& responder) {
        const CallController* controller = FindController(request.call_id);
        const bool is_recorded =
            controller != nullptr && controller->GetState().recording_id == request.recording_id;
        responder(is_recorded ? controller->GetState().recording_fault : std::nullopt);
      }));
  registrations_.push_back(
      context_.membership.AddObserver({.on_node_revoked =
                                           [this](const NodeIdentity& node) {
                                             for (auto& [call_id, controller] : controllers_)
                                               controller.HandleNodeRevoked(node);
                                           },
                                       .on_lease_changed =
                                           [this](bool) {
                                             for (auto& [call_id, controller] : controllers_)
                                               controller.HandleLeaseChange();
                                           },
                                       .on_view_changed = [this] { ReleaseMovedCalls(); }}));
  RegisterCommandHandlers();
  ObserveRecordings();
  maintenance_timer_.StartPeriodic(kMaintenanceInterval);
}

std::vector<CallId> ControllerService::ListCalls() const {
  std::vector<CallId> call_ids;
  call_ids.reserve(controllers_.size());
  for (const auto& [call_id, controller] : controllers_) {
    // An edge can report to a cell that is no longer the call's home.
    const CallRecord* record = coordinators_.at(call_id).FindRecord();
    if (store_context_.home_claimer == nullptr ||
        (record == nullptr ? controller.IsActive() : record->head.sequence != 0))
      call_ids.push_back(call_id);
  }
  return call_ids;
}

std::vector<CallSummary> ControllerService::ListActiveCalls(const CallId& start_after,
                                                            size_t max_count) const {
  std::vector<CallSummary> summaries;
  for (auto entry = controllers_.upper_bound(start_after);
       entry != controllers_.end() && summaries.size() < max_count; ++entry) {
    if (entry->second.IsActive()) summaries.push_back(entry->second.GetSummary());
  }
  return summaries;
}

void ControllerService::HandleSettingsNotice(
    const CallSettingsNotice& notice, const Messenger::ResponseCallback<CallSettingsNotice>& responder) {
  if (const Status status = CheckOwnership(notice.call_id); !status) return responder(status.GetError());
  const auto respond = [this, call_id = notice.call_id, responder](const Result<SettingsOutcome>& outcome) {
    if (!outcome) return responder(outcome);
    const CallController* controller = FindController(call_id);
    SettingsOutcome complete = unconfirmed_edge_tracker_.CompleteOutcome(
        call_id, *outcome, controller != nullptr ? &controller->GetState() : nullptr);
    complete.has_remote_leases |= MayHaveLeasesOfLostHome(call_id);
    responder(std::move(complete));
  };
  if (CallController* controller = FindController(notice.call_id))
    return controller->HandleSettingsNotice(notice, respond);
  respond(SettingsOutcome());
}

// A lost cell has granted remote leases until its own lease ended.
bool ControllerService::MayHaveLeasesOfLostHome(const CallId& call_id) {
  if (store_context_.home_claimer == nullptr) return false;
  const CellTable& table = store_context_.home_claimer->GetTable();
  const auto is_recent_loss = [&](const CellRecord& cell) {
    return cell.protection.partner == table.GetSelf().id &&
           std::chrono::abs(context_.scheduler.GetWallTime() - cell.protection.takeover_time) <
               kRemoteLeaseDuration + kRemoteTransitAllowance;
  };
  if (std::ranges::none_of(table.GetCells(), is_recent_loss)) return false;
  const Result<CallCoordinator*> coordinator = GetCoordinator(call_id);
  const CallRecord* record = coordinator ? (*coordinator)->FindRecord() : nullptr;
  return record == nullptr || record->head.generation_offset != 0;
}

bool ControllerService::AreCallsMoving() const {
  return unconfirmed_edge_tracker_.AreCallsMoving() ||
         std::ranges::any_of(controllers_, [](const auto& entry) { return entry.second.HasAwaitedEdges(); });
}

bool ControllerService::IsCallMoving(const CallId& call_id) {
  const CallController* controller = FindController(call_id);
  return controller != nullptr && controller->HasAdoptedState()
             ? controller->HasAwaitedEdges()
             : unconfirmed_edge_tracker_.IsCallMoving(call_id);
}

Result<uint32_t> ControllerService::PublishServerData(const ServerDataRequest& request) {
  if (const Status status = CheckAuthority(request.call_id); !status) return status.GetError();
  if (IsCallMoving(request.call_id)) return MakeMovingError(request.call_id);
  CallController* controller = FindController(request.call_id);
  if (controller == nullptr || !controller->IsActive()) return 0;
  if (const Status status = controller->PublishData(request.message); !status) return status.GetError();
  return controller->GetSummary().participant_count;
}

Result<AudioFeedStatus> ControllerService::HandleAudioFeedRequest(const AudioFeedRequest& request) {
  const CallId& call_id = request.call_id;
  if (const Status status = CheckAuthority(call_id); !status) return status.GetError();
  // An edge may still hand the feed over, which spares its readers a gap.
  if (!audio_feeds_.HasFeed(call_id) && IsCallMoving(call_id)) return MakeMovingError(call_id);
  CallController* controller = FindController(call_id);
  AudioFeedStatus status{context_.scheduler.GetWallTime()};
  if (controller != nullptr) status.participant_count = controller->GetSummary().participant_count;
  if (request.is_renewal && audio_feeds_.RenewFeed(call_id, status.participant_count > 0) &&
      controller != nullptr)
    controller->HandleAudioFeedChange();
  if (audio_feeds_.HasFeed(call_id))
    status.feed =
        controller != nullptr ? controller->UpdateAudioFeed() : audio_feeds_.UpdateEdges(call_id, {});
  return status;
}

void ControllerService::EndAudioFeedsIf(const std::function<bool(const CallId&)>& predicate) {
  for (const CallId& call_id : audio_feeds_.RemoveFeedsIf(predicate)) {
    if (CallController* controller = FindController(call_id)) controller->HandleAudioFeedChange();
  }
}

void ControllerService::DescribeCall(const DescribeCallRequest& request, Timestamp deadline,
                                     const Messenger::ResponseCallback<DescribeCallRequest>& responder) {
  if (const Status status = CheckAuthority(request.call_id); !status) return responder(status.GetError());
  const CallController* controller = FindController(request.call_id);
  if (IsCallMoving(request.call_id)) {
    const Timestamp now = context_.scheduler.GetNow();
    if (now >= deadline) return responder(MakeMovingError(request.call_id));
    context_.scheduler.ScheduleTask(
        now + kEdgePollInterval,
        guard_.Bind([this, request, deadline, responder] { DescribeCall(request, deadline, responder); }));
    return;
  }
  if (controller == nullptr || !controller->IsActive()) return responder(std::optional<CallDescription>());
  responder(std::optional(controller->DescribeCall(request)));
}

void ControllerService::DescribeBreakout(
    const BreakoutPresenceRequest& request, Timestamp deadline,
    const Messenger::ResponseCallback<BreakoutPresenceRequest>& responder) {
  const Result<CallCoordinator*> coordinator = GetCoordinator(request.call_id);
  if (!coordinator) return responder(coordinator.GetError());
  if (const std::optional<BreakoutPresence> presence = (*coordinator)->DescribeBreakout(request))
    return responder(*presence);
  const Timestamp now = context_.scheduler.GetNow();
  if (now >= deadline) return responder(MakeMovingError(request.call_id));
  context_.scheduler.ScheduleTask(now + kEdgePollInterval, guard_.Bind([this, request, deadline, responder] {
    DescribeBreakout(request, deadline, responder);
  }));
}

void ControllerService::CheckEntry(const EntryCheckRequest& request,
                                   const Messenger::ResponseCallback<EntryCheckRequest>& responder) {
  if (const Status status = CheckAuthority(request.call_id); !status) return responder(status.GetError());
  const auto entry = coordinators_.find(request.call_id);
  if (entry != coordinators_.end()) {
    const CallRecord* record = entry->second.FindRecord();
    if (record == nullptr) return responder(MakeMovingError(request.call_id));
    return responder(ForecastEntry(*record, request.participant, context_.scheduler.GetWallTime()));
  }
  tasks_.AddTask(ReadStoredCall(context_, request.call_id),
                 [this, request, responder](const Result<CallRecord>& record) {
                   if (!record) return responder(record.GetError());
                   // The read omits the sessions, which only a meeting has.
                   if (record->head.meeting_number != 0) return responder(MakeMovingError(request.call_id));
                   responder(ForecastEntry(*record, request.participant, context_.scheduler.GetWallTime()));
                 });
}

void ControllerService::RegisterCommandHandlers() {
  Messenger& messenger = context_.messenger;
  registrations_.push_back(messenger.RegisterRequestHandler<JoinCallRequest>(
      [this](const MessageSender& sender, const JoinCallRequest& request, const auto& responder) {
        if (request.controller != context_.membership.GetSelf().identity)
          return responder(MakeMovingError(request.call_id));
        const Result<CallCoordinator*> coordinator = GetCoordinator(request.call_id, sender);
        coordinator ? (*coordinator)->HandleJoin(request, responder) : responder(coordinator.GetError());
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<BreakoutPresenceRequest>(
      [this](const MessageSender&, BreakoutPresenceRequest request, const auto& responder) {
        if (request.send_time)
          request.max_join_time = ClockOffset(*request.send_time, context_.scheduler.GetWallTime())
                                      .ToLocalTime(request.max_join_time);
        DescribeBreakout(request, context_.scheduler.GetNow() + BreakoutPresenceRequest::kTimeout, responder);
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<ClaimDialogRequest>(
      [this](const MessageSender& sender, const ClaimDialogRequest& request, const auto& responder) {
        const Result<CallCoordinator*> coordinator = GetCoordinator(request.call_id, sender);
        coordinator ? (*coordinator)->GetDialogs().HandleClaim(request, responder)
                    : responder(coordinator.GetError());
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<UpdateDialogRequest>(
      [this](const MessageSender&, const UpdateDialogRequest& request, const auto& responder) {
        const Result<CallCoordinator*> coordinator = GetCoordinator(request.call_id);
        coordinator ? (*coordinator)->GetDialogs().HandleUpdate(request.update, responder)
                    : responder(coordinator.GetError());
      }));
  // A leave is true whatever has become of the node that reports it.
  registrations_.push_back(messenger.RegisterRequestHandler<LeaveCallRequest>(
      [this](const MessageSender&, const LeaveCallRequest& request, const auto& responder) {
        const Result<CallCoordinator*> coordinator =
            GetCoordinator(request.call_id, context_.membership.GetSelf().identity);
        coordinator ? (*coordinator)->HandleDepartures(request.departures, responder)
                    : responder(coordinator.GetError());
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<CheckSessionRequest>(
      [this](const MessageSender&, const CheckSessionRequest& request, const auto& responder) {
        const auto entry = coordinators_.find(request.call_id);
        if (entry == coordinators_.end() || entry->second.FindRecord() == nullptr)
          return responder(SessionStatus());
        CallCoordinator& coordinator = entry->second;
        if (coordinator.ProbeAbsence()) return responder(MakeWrongHomeError(request.call_id));
        coordinator.CheckSequence(request.participant.session_number);
        responder(
            SessionStatus{coordinator.JudgeSession(request.participant) == CallCoordinator::Verdict::kEnded,
                          coordinator.FindRecord()->settings.FindEviction(request.participant)});
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<SetRecordingRequest>(
      [this](const MessageSender& sender, SetRecordingRequest request, const auto& responder) {
        if (context_.membership.IsRemote(sender.id))
          request.time = context_.scheduler.GetWallTime() - request.age;
        const Result<CallCoordinator*> coordinator = GetCoordinator(request.call_id, sender);
        coordinator ? SetRecording(request, responder) : responder(coordinator.GetError());
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<CommandRequest>(
      [this](const MessageSender& sender, CommandRequest request, const auto& responder) {
        // Another cell sends only links of breakouts, whose order does not depend on their time.
        if (context_.membership.IsRemote(sender.id)) request.time = context_.scheduler.GetWallTime();
        RunCommand(request, std::nullopt,
                   context_.scheduler.GetNow() + UnconfirmedEdgeTracker::kFirstReportDelay, responder);
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<SecureCallRequest>(
      [this](const MessageSender&, const SecureCallRequest& request, const auto& responder) {
        const Result<CallCoordinator*> coordinator = GetCoordinator(request.call_id);
        coordinator ? (*coordinator)->SecureCall(responder) : responder(coordinator.GetError());
      }));
  // A call without a coordinator has no meeting to continue.
  registrations_.push_back(messenger.RegisterHandler<RefusedJoinNotice>(
      [this](const MessageSender&, const RefusedJoinNotice& notice) {
        const auto entry = coordinators_.find(notice.call_id);
        if (entry != coordinators_.end())
          entry->second.HandleRefusedJoin(notice.identity, notice.retry_after);
      }));
  registrations_.push_back(messenger.RegisterHandler<WakeCallMessage>(
      [this](const MessageSender&, const WakeCallMessage& message) {
        if (const Result<CallCoordinator*> coordinator = GetCoordinator(message.call_id))
          (*coordinator)->Wake();
      }));
}

void ControllerService::RunCommand(const CommandRequest& request, std::optional<ParticipantId> requester,
                                   Timestamp deadline,
                                   const CallCoordinator::Callback<CommandResponse>& callback) {
  const Result<CallCoordinator*> coordinator = GetCoordinator(request.call_id);
  if (!coordinator) return callback(coordinator.GetError());
  const auto* change = std::get_if<ChangeSettings>(&request.action);
  const bool is_stop =
      std::holds_alternative<RecordingStopRequest>(request.action) || (change != nullptr && change->IsEnd());
  const CallRecord* record = (*coordinator)->FindRecord();
  const Timestamp now = context_.scheduler.GetNow();
  if (!is_stop || now >= deadline ||
      (record != nullptr && (!record->head.recording || !record->head.recording->IsBound())) ||
      !IsCallMoving(request.call_id))
    return (*coordinator)->HandleCommand(request, requester, callback);
  context_.scheduler.ScheduleTask(now + kEdgePollInterval, guard_.Bind([=, this] {
    RunCommand(request, requester, deadline, callback);
  }));
}

void ControllerService::SetRecording(const SetRecordingRequest& request,
                                     const Messenger::ResponseCallback<SetRecordingRequest>& responder) {
  CommandRequest command{request.call_id, RecordingStopRequest(), context_.scheduler.GenerateRandom() | 1,
                         request.time};
  if (request.is_enabled) command.action = RecordingStartRequest();
  RunCommand(command, request.participant_id,
             context_.scheduler.GetNow() + UnconfirmedEdgeTracker::kFirstReportDelay,
             [this, is_enabled = request.is_enabled, responder](const Result<CommandResponse>& response) {
               if (!response) return responder(response.GetError());
               if (is_enabled || !response->result.recording_id) return responder(kOk);
               recording_service_.WaitForStop(
                   *response->result.recording_id,
                   [responder](const Result<RecordingSummary>&) { responder(kOk); });
             });
}

void ControllerService::ObserveRecordings() {
  registrations_.push_back(context_.messenger.RegisterHandler<WriterStatusMessage>(
      [this](const MessageSender& sender, const WriterStatusMessage& message) {
        const Result<CallId> call_id = ParseCallId(message.status.recording_id);
        const auto entry = call_id ? coordinators_.find(*call_id) : coordinators_.end();
        if (entry != coordinators_.end())
          entry->second.GetRecordingMonitor().HandleWriterStatus(sender, message.status);
      }));
  const auto send_status = [this](const WriterStatus& status) {
    if (const Result<CallId> call_id = ParseCallId(status.recording_id))
      context_.messenger.Send(SelectController(context_.membership, *call_id).id,
                              WriterStatusMessage{status});
  };
  const auto execute_report = [this](const RecordingId& recording_id, CommandRequest::Action report,
                                     std::function<void(Status)> callback) {
    tasks_.AddTask(ExecuteCommand(context_, *ParseCallId(recording_id), std::move(report)),
                   [callback = std::move(callback)](const Result<CommandResponse>& response) {
                     callback(response ? kOk : Status(response.GetError()));
                   });
  };
  const auto report_upload = [this, execute_report](const RecordingId& recording_id, const UploadedCopy& copy,
                                                    std::function<void(Status)> callback) {
    if (!store_context_.HasWebhook(*ParseCallId(recording_id))) return callback(kOk);
    // The call may have had another home since the recording.
    if (store_context_.home_claimer != nullptr)
      return store_context_.home_claimer->ReportUploadAtHome({recording_id, copy}, std::move(callback));
    execute_report(recording_id, ReportUpload{recording_id, copy}, std::move(callback));
  };
  const auto report_restored_stop = [this, execute_report](const RecordingId& recording_id,
                                                           std::function<void(Status)> callback) {
    if (!store_context_.HasWebhook(*ParseCallId(recording_id))) return callback(kOk);
    if (store_context_.home_claimer != nullptr)
      return store_context_.home_claimer->ReportRestoredStopAtHome(recording_id, std::move(callback));
    execute_report(recording_id, RecordingStopRequest{recording_id, /*is_restored=*/true},
                   std::move(callback));
  };
  registrations_.push_back(recording_service_.SetObserver({.on_writer_status = send_status,
                                                           .on_uploaded = report_upload,
                                                           .on_restored_stop = report_restored_stop}));
}

Result<CallCoordinator*> ControllerService::GetCoordinator(const CallId& call_id) {
  if (const auto entry = coordinators_.find(call_id); entry != coordinators_.end()) return &entry->second;
  if (const Status status = CheckOwnership(call_id); !status) return status.GetError();
  return &coordinators_.try_emplace(call_id, context_, store_context_, recording_service_, call_id)
              .first->second;
}

Result<CallCoordinator*> ControllerService::GetCoordinator(const CallId& call_id,
                                                           const NodeIdentity& edge_node) {
  if (const Status status = CheckEdge(edge_node); !status) return status.GetError();
  // The edge repeats a refused message.
  if (pause_detector_.FindPauseStart(context_.scheduler.GetNow()))
    return Error{ErrorCode::kUnavailable, "the message may have been buffered during a pause"};
  return GetCoordinator(call_id);
}

void ControllerService::ReleaseMovedCalls() {
  for (auto entry = coordinators_.begin(); entry != coordinators_.end();) {
    const Status status = CheckOwnership(entry->first);
    if (status) {
      ++entry;
      continue;
    }
    if (const CallController* controller = FindController(entry->first))
      unconfirmed_edge_tracker_.AddReleasedLeases(controller->GetRemoteLeaseEndTime());
    controllers_.erase(entry->first);
    entry->second.FailRequests(status.GetError());
    release_times_[entry->first] = context_.scheduler.GetNow();
    entry = coordinators_.erase(entry);
  }
  EndAudioFeedsIf([this](const CallId& call_id) { return !CheckOwnership(call_id); });
}

std::vector<RecordingId> ControllerService::ListUnsavedRecordings() const {
  std::vector<RecordingId> recording_ids;
  for (const auto& [call_id, coordinator] : coordinators_) {
    const RecordingMonitor& monitor = coordinator.GetRecordingMonitor();
    if (monitor.GetFault()) recording_ids.push_back(*monitor.GetRecordingId());
  }
  return recording_ids;
}

Status ControllerService::CheckOwnership(const CallId& call_id) const {
  if (!context_.membership.HasCurrentView()) return context_.membership.CheckAvailability();
  const NodeIdentity owner = SelectController(context_.membership, call_id);
  if (owner == context_.membership.GetSelf().identity) return kOk;
  return Error{ErrorCode::kUnavailable, fmt::format("the controller of call_id={} has moved to node_id={}",
                                                    call_id, ToInteger(owner.id))};
}

Status ControllerService::CheckAuthority(const CallId& call_id) const {
  const Status status = CheckRecentLease(context_.membership, context_.scheduler.GetNow());
  return status ? CheckOwnership(call_id) : status;
}

Status ControllerService::CheckEdge(const NodeIdentity& edge_node) const {
  if (!context_.membership.IsRevoked(edge_node)) return kOk;
  return Error{ErrorCode::kUnavailable,
               fmt::format("incarnation={} of node_id={} was revoked", ToInteger(edge_node.incarnation),
                           ToInteger(edge_node.id))};
}

CallController* ControllerService::FindController(const CallId& call_id) {
  const auto entry = controllers_.find(call_id);
  return entry != controllers_.end() ? &entry->second : nullptr;
}

void ControllerService::HandleReport(NodeIdentity edge_node, EdgeReport report,
                                     const Messenger::ResponseCallback<EdgeReport>& responder) {
  if (HomeClaimer* home = store_context_.home_claimer) {
    if (const Status status = home->GetLease().CheckHeld(); !status) return responder(status.GetError());
    // The state of a lost home names its nodes, and its settings may lack a confirmed change. Only the
    // speakers' turns stay valid.
    if (report.previous_state && context_.membership.IsRemote(report.previous_state->controller.id)) {
      CallState turns;
      turns.controller = report.previous_state->controller;
      turns.publishers = std::move(report.previous_state->publishers);
      report.previous_state = std::move(turns);
      report.previous_settings.reset();
    }
  }
  const Result<CallCoordinator*> coordinator = GetCoordinator(report.call_id, edge_node);
  if (!coordinator) return responder(coordinator.GetError());
  unconfirmed_edge_tracker_.HandleReport(edge_node);
  CallController* controller = FindController(report.call_id);
  if (controller == nullptr)
    controller =
        &controllers_.try_emplace(report.call_id, context_, **coordinator, report.call_id).first->second;
  controller->HandleReport(edge_node, std::move(report), responder);
}

void ControllerService::RunMaintenance() {
  resume_witness_.RemoveExpiredResumes();
  pause_detector_.RecordActivity(context_.scheduler.GetNow());
  if (!context_.membership.HasAuthority() || !context_.membership.IsControlPlaneReachable() ||
      !context_.is_store_reachable())
    context_.availability_time = context_.scheduler.GetNow();
  for (auto entry = coordinators_.begin(); entry != coordinators_.end();)
    entry = entry->second.RunMaintenance() ? std::next(entry) : coordinators_.erase(entry);
  EndAudioFeedsIf([](const CallId&) { return false; });
  // Otherwise silence from the edges says nothing about the call.
  if (!context_.membership.HasAuthority()) return;
  std::erase_if(release_times_, [this](const auto& entry) {
    const Result<CallCoordinator*> coordinator = GetCoordinator(entry.first);
    if (coordinator) (*coordinator)->Wake();
    return coordinator || context_.scheduler.GetNow() - entry.second >= kReleaseMemoryDuration;
  });
  for (auto entry = controllers_.begin(); entry != controllers_.end();) {
    entry = entry->second.RunMaintenance(unconfirmed_edge_tracker_) ? std::next(entry)
                                                                    : controllers_.erase(entry);
  }
}

}  // namespace ronde
