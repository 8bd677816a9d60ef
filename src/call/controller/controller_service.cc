#include "call/controller/controller_service.h"

#include <spdlog/spdlog.h>

#include "call/protocol/controller_link.h"
#include "recording/model/messages.h"

namespace ronde {
namespace {

constexpr TimeDelta kMaintenanceInterval = 250ms;
constexpr TimeDelta kEdgePollInterval = 50ms;

Error MakeMovingError(const CallId& call_id) {
  return {ErrorCode::kUnavailable, fmt::format("the controller of call_id={} is moving", call_id)};
}

}  // namespace

ControllerService::ControllerService(const ControllerContext& context, RecordingService& recording_service,
                                     MetadataStore& metadata_store, CallObserver* observer)
    : context_(context),
      recording_service_(recording_service),
      observer_(observer),
      settings_store_(context_, metadata_store),
      maintenance_timer_(context.scheduler, [this] { RunMaintenance(); }) {
  context_.metadata_store = &metadata_store;
  context_.speaker_orders = &speaker_orders_;
  Messenger& messenger = context_.messenger;
  registrations_.push_back(messenger.RegisterRequestHandler<EdgeReport>(
      [this](const MessageSender& sender, EdgeReport report, const auto& responder) {
        HandleReport(sender, std::move(report), responder);
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<CallSettingsNotice>(
      [this](const MessageSender&, const CallSettingsNotice& notice, const auto& responder) {
        HandleSettingsNotice(notice, responder);
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<SettingsCopy>(
      [this](const MessageSender&, const SettingsCopy& copy, const auto& responder) {
        settings_cache_.AddSettings(copy.call_id, copy.settings);
        responder(kOk);
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<StoredCallRequest>(
      [this](const MessageSender&, const StoredCallRequest& request, const auto& responder) {
        ReadStoredCall(request.call_id, responder);
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<DescribeCallRequest>(
      [this](const MessageSender&, const DescribeCallRequest& request, const auto& responder) {
        DescribeCall(request, context_.scheduler.GetNow() + EdgeCoverage::kFirstReportDelay, responder);
      }));
  registrations_.push_back(
      messenger.RegisterHandler<SpeakerClaim>([this](const MessageSender&, const SpeakerClaim& claim) {
        if (CallController* controller = FindController(claim.call_id))
          controller->HandleSpeakerClaim(claim.participant_id);
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<RosterRequest>(
      [this](const MessageSender& sender, const RosterRequest& request, const auto& responder) {
        if (const Status status = CheckEdge(sender); !status) return responder(status.GetError());
        if (const Status status = CheckAuthority(request.call_id); !status)
          return responder(status.GetError());
        const CallController* controller = FindController(request.call_id);
        responder(controller != nullptr ? controller->GetRosterPage(request.offset)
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
  registrations_.push_back(messenger.RegisterRequestHandler<DataFlushRequest>(
      [](const MessageSender&, const DataFlushRequest&, const auto& responder) { responder(kOk); }));
  registrations_.push_back(messenger.RegisterRequestHandler<SetRecordingRequest>(
      [this](const MessageSender& sender, const SetRecordingRequest& request, const auto& responder) {
        if (const Status status = CheckEdge(sender); !status) return responder(status);
        recording_requests_.AddRequest(request, responder);
      }));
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
  registrations_.push_back(messenger.RegisterRequestHandler<QuerySaveFaultRequest>(
      [this](const MessageSender&, const QuerySaveFaultRequest& request, const auto& responder) {
        const CallController* controller = FindController(request.call_id);
        const bool is_recorded =
            controller != nullptr && controller->GetState().recording_id == request.recording_id;
        responder(is_recorded ? controller->GetState().recording_fault : std::nullopt);
      }));
  const auto remove_moved_calls = [this] {
    std::erase_if(controllers_, [this](const auto& entry) { return !CheckOwnership(entry.first); });
  };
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
                                       .on_view_changed = remove_moved_calls}));
  maintenance_timer_.StartPeriodic(kMaintenanceInterval);
}

std::vector<CallId> ControllerService::ListCalls() const {
  std::vector<CallId> call_ids;
  call_ids.reserve(controllers_.size());
  for (const auto& [call_id, controller] : controllers_) call_ids.push_back(call_id);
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
  settings_cache_.AddSettings(notice.call_id, notice.settings);
  if (const Status status = CheckOwnership(notice.call_id); !status) return responder(status.GetError());
  if (observer_ != nullptr) observer_->HandleSettings(notice.call_id, notice.settings);
  const auto respond = [this, call_id = notice.call_id, responder](const Result<SettingsOutcome>& outcome) {
    const CallController* controller = FindController(call_id);
    responder(edge_coverage_.CompleteOutcome(call_id, *outcome,
                                             controller != nullptr ? &controller->GetState() : nullptr));
  };
  if (CallController* controller = FindController(notice.call_id))
    return controller->HandleSettingsNotice(notice, respond);
  respond(SettingsOutcome());
}

bool ControllerService::AreCallsMoving() const {
  return edge_coverage_.AreCallsMoving() ||
         std::ranges::any_of(controllers_, [](const auto& entry) { return entry.second.HasAwaitedEdges(); });
}

void ControllerService::DescribeCall(const DescribeCallRequest& request, Timestamp deadline,
                                     const Messenger::ResponseCallback<DescribeCallRequest>& responder) {
  if (const Status status = CheckAuthority(request.call_id); !status) return responder(status.GetError());
  const CallController* controller = FindController(request.call_id);
  const bool is_moving = controller != nullptr && controller->HasAdoptedState()
                             ? controller->HasAwaitedEdges()
                             : edge_coverage_.IsCallMoving(request.call_id);
  if (is_moving) {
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

void ControllerService::ReadStoredCall(const CallId& call_id,
                                       const Messenger::ResponseCallback<StoredCallRequest>& responder) {
  settings_store_.ReadSettings(call_id, [this, call_id, responder](const Result<CallSettings>& settings) {
    if (!settings) return responder(settings.GetError());
    recording_service_.FindActiveRecording(
        call_id, [settings = *settings, responder](const Result<std::optional<RecordingId>>& recording_id) {
          if (!recording_id) return responder(recording_id.GetError());
          responder(StoredCall{settings, recording_id->has_value()});
        });
  });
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
  if (const Status status = CheckEdge(edge_node); !status) return responder(status.GetError());
  // A report counts as the edge's present state, and the edge repeats a refused one.
  if (pause_detector_.FindPauseStart(context_.scheduler.GetNow()))
    return responder(Error{ErrorCode::kUnavailable, "the report may have been buffered during a pause"});
  edge_coverage_.HandleReport(edge_node);
  const auto is_resumed = [](const Participant& participant) { return participant.generation > 1; };
  // A call that an edge hands over must not wait for the disk.
  if (ended_sessions_.IsLoading() && !report.previous_state &&
      std::ranges::any_of(report.participants, is_resumed))
    return responder(MakeMovingError(report.call_id));
  CallController* controller = FindController(report.call_id);
  if (controller == nullptr) {
    if (const Status status = CheckOwnership(report.call_id); !status) return responder(status.GetError());
    controller =
        &controllers_
             .try_emplace(report.call_id, context_, recordings_.GetSupervisor(report.call_id),
                          settings_store_, settings_cache_, ended_sessions_, observer_, report.call_id)
             .first->second;
    controller->PresumeSpeakerOrder(speaker_orders_.TakeOrder(report.call_id));
    if (const CallSettings* settings = settings_cache_.FindSettings(report.call_id))
      controller->ApplySettings(*settings);
  }
  controller->HandleReport(edge_node, std::move(report), responder);
}

void ControllerService::RunMaintenance() {
  pause_detector_.RecordActivity(context_.scheduler.GetNow());
  // Otherwise silence from the edges says nothing about the call.
  if (!context_.membership.HasAuthority()) return;
  for (auto entry = controllers_.begin(); entry != controllers_.end();) {
    entry = entry->second.RunMaintenance(edge_coverage_) ? std::next(entry) : controllers_.erase(entry);
  }
}

}  // namespace ronde
