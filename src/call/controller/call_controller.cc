#include "call/controller/call_controller.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "call/controller/audio_feed_registry.h"
#include "call/controller/state_timeline.h"
#include "call/protocol/audio_feed_messages.h"
#include "call/protocol/call_history.h"
#include "call/protocol/standby_refusal.h"
#include "cluster/cells/call_directory.h"

namespace ronde {
namespace {

// An edge that is live but cannot reach this node loses its participants after this long.
constexpr TimeDelta kSilentEdgeTimeout = 10s;
// Cameras return to their own codec this long after the last demand for H.264. Each change costs keyframes.
constexpr TimeDelta kH264Hold = 10s;
// A longer hold prevents more flapping when people interrupt each other.
constexpr TimeDelta kMinSpeakerHold = 400ms;
// Together these bound the cost of a large call's updates, each of which goes to every edge.
constexpr TimeDelta kUpdateSpacingPerEdge = 200us;
constexpr TimeDelta kCountUpdateSpacing = 250ms;
// A call that an edge hands over continues after this time without its record, as while etcd is down.
constexpr TimeDelta kRecordTimeout = 150ms;

}  // namespace

CallController::CallController(const ControllerContext& context, CallCoordinator& coordinator, CallId call_id)
    : context_(context),
      coordinator_(coordinator),
      call_id_(std::move(call_id)),
      creation_time_(context.scheduler.GetNow()),
      renditions_(context, call_id_, [this] { ScheduleUpdate(); }),
      update_timer_(context.scheduler, [this] { UpdateState(); }),
      confirmations_(context.scheduler, std::bind_front(&CallController::ListOutdatedEdges, this)),
      ready_timer_(context.scheduler, [this] { AnswerWaitingReports(); }),
      coordinator_attachment_(
          coordinator.AttachController(std::bind_front(&CallController::HandleCoordinatorChange, this))) {
  state_.controller = context.membership.GetSelf().identity;
  roster_.ObserveEndedHandovers(
      [this](NodeIdentity edge_node, ParticipantId participant_id, uint32_t generation) {
        context_.messenger.Send(edge_node.id, StandbyRefusal{call_id_, participant_id, generation});
      });
  HandleCoordinatorChange(/*is_commit=*/false);
}

bool CallController::IsInRecoveryPeriod() const {
  return context_.scheduler.GetNow() - creation_time_ < kResumeGracePeriod;
}

void CallController::HandleReport(NodeIdentity edge_node, EdgeReport report,
                                  const Messenger::ResponseCallback<EdgeReport>& responder) {
  if (report.previous_settings) ApplySettings(*report.previous_settings);
  if (is_ready_) return responder(ApplyReport(edge_node, std::move(report)));
  if (report.previous_settings) ready_timer_.StartNoLaterThan(creation_time_ + kRecordTimeout);
  waiting_reports_[edge_node.id] = [this, edge_node, responder, report = std::move(report)]() mutable {
    responder(ApplyReport(edge_node, std::move(report)));
  };
}

void CallController::AnswerWaitingReports() {
  is_ready_ = true;
  for (const auto& [node_id, answer_report] : std::exchange(waiting_reports_, {})) answer_report();
}

void CallController::HandleCoordinatorChange(bool is_commit) {
  const CallRecord* record = coordinator_.FindRecord();
  const bool was_recorded = state_.recording_id.has_value();
  if (record != nullptr) {
    if (is_commit && record->settings.version > settings_.version) PublishMeetingEnd(*record);
    ApplySettings(record->settings);
    if (!std::exchange(has_checked_roster_, true))
      roster_.RemoveParticipantsIf(std::bind_front(&CallController::IsEvicted, this),
                                   context_.scheduler.GetNow());
    AnswerWaitingReports();
  }
  if (edges_.empty()) return;
  // The edges must end the recording before they admit a participant who is not part of it.
  if (is_commit && was_recorded && !coordinator_.IsRecorded()) return UpdateState();
  if (state_.recording_id || state_.has_pending_recording ||
      coordinator_.GetRecordingMonitor().GetRecordingId() ||
      (record != nullptr && ListStreamWriters(*record) != state_.stream_writers) ||
      renditions_.HasUnadmittedKeys() || (is_commit && ListEndedSessions(state_) != state_.ended_ids))
    ScheduleUpdate();
}

// An admission can end the recorded or streamed meeting. An edge applies the settings before a state that
// depends on them, so this state does not.
void CallController::PublishMeetingEnd(const CallRecord& record) {
  const bool ends_recording = state_.recording_id && !record.settings.end_time && !coordinator_.IsRecorded();
  const bool ends_streams = state_.stream_writers && !record.settings.end_time && !ListStreamWriters(record);
  if (state_.version == 0 || is_adoption_pending_ || (!ends_recording && !ends_streams)) return;
  CallState state = state_;
  if (ends_recording) {
    state.recording_id.reset();
    state.recording_fault.reset();
  }
  if (ends_streams) state.stream_writers.reset();
  PublishState(std::move(state));
}

std::vector<ParticipantId> CallController::ListEndedSessions(const CallState& state) const {
  std::vector<ParticipantId> participant_ids;
  const auto add_ended = [&](const std::vector<Participant>& participants) {
    for (const Participant& participant : participants) {
      if (coordinator_.JudgeSession(participant) == CallCoordinator::Verdict::kEnded)
        participant_ids.push_back(participant.id);
    }
  };
  add_ended(state.publishers);
  if (state.attendees) add_ended(*state.attendees);
  return participant_ids;
}

void CallController::ApplySettings(const CallSettings& settings) {
  if (settings.version <= settings_.version) return;
  settings_history_.AddVersion(settings_, settings);
  remote_leases_.PublishSettings(call_id_, settings,
                                 settings_history_.CreatePatch(settings_.version, settings));
  settings_ = settings;
  coordinator_.CheckSequence(ToInteger(settings.version));
  roster_.ApplySettings(settings_);
  roster_.RemoveParticipantsIf(std::bind_front(&CallController::IsEvicted, this),
                               context_.scheduler.GetNow());
  if (!edges_.empty()) ScheduleUpdate();
}

void CallController::HandleSettingsNotice(const CallSettingsNotice& notice,
                                          const Messenger::ResponseCallback<CallSettingsNotice>& responder) {
  ApplySettings(notice.settings);
  if (notice.excerpt && notice.excerpt->version > settings_.version) {
    coordinator_.CheckSequence(ToInteger(notice.excerpt->version));
    return responder(Error{ErrorCode::kUnavailable,
                           fmt::format("the controller of call_id={} has yet to read settings_version={}",
                                       call_id_, ToInteger(notice.excerpt->version))});
  }
  confirmations_.WaitForEdges(settings_.version, [responder](std::vector<NodeId> edges) {
    responder(SettingsOutcome{std::move(edges)});
  });
}

std::vector<NodeId> CallController::ListOutdatedEdges(Epoch settings_version) const {
  std::vector<NodeId> node_ids = remote_leases_.ListOutdatedEdges(settings_version);
  for (const auto& [node, edge] : edges_) {
    if (context_.membership.IsRemote(node.id)) continue;
    const bool has_participants = edge.HasConnections() || !edge.report_time;
    if (has_participants && edge.settings_version < settings_version && !context_.membership.IsRevoked(node))
      node_ids.push_back(node.id);
  }
  return node_ids;
}

bool CallController::IsEvicted(const Participant& participant) const {
  return settings_.FindEviction(participant) ||
         coordinator_.JudgeSession(participant) == CallCoordinator::Verdict::kEnded;
}

void CallController::AddTimelineEvent(TimelineEvent event) const {
  if (context_.history != nullptr) context_.history->AddEvent(call_id_, std::move(event));
}

void CallController::AddTimelineEvent(TimelineEventType type, NodeId node_id, std::string detail) {
  AddTimelineEvent({.time = context_.scheduler.GetWallTime(),
                    .type = type,
                    .node_id = node_id,
                    .detail = std::move(detail)});
}

Result<EdgeReportResponse> CallController::ApplyReport(NodeIdentity edge_node, EdgeReport report) {
  // Only the home knows whether these sessions have ended.
  if ((!report.participants.empty() || !report.pending_handovers.empty()) && coordinator_.ProbeAbsence())
    return MakeWrongHomeError(call_id_);
  const Timestamp now = context_.scheduler.GetNow();
  EdgeReportResponse response;
  if (report.settings_version < settings_.version) {
    if (report.accepts_settings_patch)
      response.settings_patch = settings_history_.CreatePatch(report.settings_version, settings_);
    if (!response.settings_patch) response.settings = settings_;
  }
  if (context_.membership.IsRemote(edge_node.id))
    response.lease = remote_leases_.HandleReport(edge_node, report, coordinator_.FindRecord() != nullptr);
  // The edge evicts these itself, and tells them why.
  const size_t evicted_count = std::erase_if(report.participants, [&](const Participant& participant) {
    return settings_.FindEviction(participant).has_value();
  });
  if (report.data_log) ExchangeDataLogs(edge_node, *std::move(report.data_log));
  Edge& edge = edges_[edge_node];
  if (!edge.report_time || *edge.report_time <= report.send_time) {
    edge = {report.send_time, now + kSilentEdgeTimeout, std::move(report.demanded_renditions)};
    edge.participant_count = static_cast<int>(report.participants.size() + evicted_count);
    edge.settings_version = report.settings_version;
    if (report.needs_h264_cameras) h264_end_time_ = now + kH264Hold;
    edge.composite_viewers = std::move(report.composite_viewers);
    edge.has_pending_handover = !report.pending_handovers.empty() || report.has_pending_join;
    confirmations_.CheckEdges();
    coordinator_.HandleSpeechStatus(edge_node, report);
    ApplyConnections(edge_node, report, response);
    for (const auto& [participant_id, sample] : report.quality_samples)
      coordinator_.HandleQuality(participant_id, sample);
    has_resumed_participant_ |= std::ranges::any_of(
        report.participants, [](const Participant& participant) { return participant.IsResumed(); });
    if (report.previous_state) AdoptState(*report.previous_state, report.acknowledgement_age);
    // An edge admits joins itself until it learns that its connections were refused.
    if (!edge.HasConnections()) edge.expiry_time = now;
    if (context_.membership.IsRevoked(edge_node)) HandleNodeRevoked(edge_node);
    ScheduleUpdate();
  }
  response.is_speech_edge = coordinator_.IsSpeechEdge(edge_node);
  // The edge must not admit a participant under an earlier state that names a recording.
  const bool may_name_recording =
      report.previous_state ? report.previous_state->recording_id.has_value() : report.state_version != 0;
  if (may_name_recording && !coordinator_.IsRecorded() && (state_.version == 0 || is_adoption_pending_))
    UpdateState();
  if (state_.version != 0 && state_.version != report.state_version && !is_adoption_pending_)
    response.state = state_;
  return response;
}

// The previous controller may have reached only some edges. No new message is published before all have
// reported, so the others get the missing ones in order.
void CallController::ExchangeDataLogs(NodeIdentity edge_node, std::vector<DataBatch> batches) {
  const Timestamp now = context_.scheduler.GetNow();
  const uint64_t first_new_index = data_log_.GetEndIndex();
  for (DataLog::Entry& entry : DataLog::ReadBatches(std::move(batches), now))
    data_log_.AddEntry(std::move(entry));
  if (data_log_.GetBeginIndex() == data_log_.GetEndIndex()) return;
  context_.messenger.Send(edge_node.id, DataLogDelivery{call_id_, data_log_.CreateBatches(now)});
  if (first_new_index == data_log_.GetEndIndex()) return;
  context_.messenger.SendToMany(ListReportingEdges(),
                                DataLogDelivery{call_id_, data_log_.CreateBatches(now, first_new_index)});
}

void CallController::ApplyConnections(NodeIdentity edge_node, EdgeReport& report,
                                      EdgeReportResponse& response) {
  ConnectionGenerations& superseded = response.superseded_generations;
  std::erase_if(report.participants, [&](const Participant& participant) {
    coordinator_.CheckSequence(participant.session_number);
    max_session_number_ = std::max(max_session_number_, participant.session_number);
    CallCoordinator::Verdict verdict = coordinator_.JudgeSession(participant);
    // Without the record, only the predecessor's state shows that a resumed session is open.
    if (verdict == CallCoordinator::Verdict::kAccepted && coordinator_.FindRecord() == nullptr &&
        participant.IsResumed() && report.unadmitted_ids.contains(participant.id) &&
        roster_.FindParticipant(participant.id) == nullptr)
      verdict = CallCoordinator::Verdict::kDeferred;
    if (verdict != CallCoordinator::Verdict::kEnded) {
      const auto loss = report.loss_ages.find(participant.id);
      const auto loss_age = loss != report.loss_ages.end() ? std::optional(loss->second) : std::nullopt;
      if (report.edge_time) {
        const ClockOffset offset(*report.edge_time, context_.scheduler.GetWallTime());
        coordinator_.HandleConnection(participant.ConvertTimes(offset), loss_age);
      } else {
        coordinator_.HandleConnection(participant, loss_age);
      }
    }
    if (verdict == CallCoordinator::Verdict::kAccepted) return false;
    (verdict == CallCoordinator::Verdict::kEnded ? superseded : response.deferred_generations)
        .emplace_back(participant.id, participant.generation);
    return true;
  });
  for (const auto& connection :
       roster_.ApplyReport(edge_node, report.participants, context_.scheduler.GetNow())) {
    superseded.push_back(connection);
    std::erase_if(report.participants,
                  [&](const Participant& participant) { return participant.id == connection.first; });
  }
  for (const auto& [participant_id, generation] : report.pending_handovers) {
    const Participant* listed = roster_.FindParticipant(participant_id);
    const Roster::HandoverVerdict verdict =
        listed != nullptr && IsEvicted(*listed)
            ? Roster::HandoverVerdict::kSuperseded
            : roster_.ApplyHandover(edge_node, participant_id, generation);
    if (verdict == Roster::HandoverVerdict::kAccepted) continue;
    // A standby stays valid while it is deferred, if the previous controller has accepted it.
    const CallRecord* record = coordinator_.FindRecord();
    const bool has_ended = record != nullptr && record->FindSession(participant_id) == nullptr;
    const bool may_be_listed_later =
        verdict == Roster::HandoverVerdict::kUnlisted && IsInRecoveryPeriod() && !has_ended;
    (may_be_listed_later ? response.deferred_generations : superseded)
        .emplace_back(participant_id, generation);
  }
}

void CallController::AdoptState(const CallState& state, TimeDelta age) {
  const bool is_own_state = state.controller == state_.controller &&
                            state.version >= static_cast<uint64_t>(creation_time_.time_since_epoch().count());
  if (is_own_state || !IsInRecoveryPeriod()) return;
  // A lost home's state adds no participant.
  if (context_.membership.IsRemote(state.controller.id))
    return roster_.AdoptState(state, [](NodeIdentity) { return true; });
  const Edge adopted_edge{.expiry_time = creation_time_ + kResumeGracePeriod};
  for (const Participant* participant : state.ListParticipants()) {
    edges_.try_emplace(participant->edge_node, adopted_edge);
    max_session_number_ = std::max(max_session_number_, participant->session_number);
  }
  for (const NodeIdentity& node : state.edge_nodes) {
    if (!context_.membership.IsRevoked(node)) edges_.try_emplace(node, adopted_edge);
  }
  for (const NodeIdentity& node : state.audio_nodes) {
    Edge& edge = edges_.try_emplace(node, adopted_edge).first->second;
    edge.has_adopted_audio = !edge.report_time;
  }
  roster_.AdoptState(state, [this](NodeIdentity node) { return edges_.at(node).report_time.has_value(); });
  if (!has_adopted_state_) {
    adopted_participant_count_ = state.participant_count;
    described_state_.renditions = state.renditions;
    const NodeId previous_node = state.controller.id;
    if (context_.membership.IsRevoked(state.controller))
      AddTimelineEvent(TimelineEventType::kNodeFailed, previous_node, "controller");
    if (state.controller != state_.controller) {
      AddTimelineEvent(TimelineEventType::kControllerMoved, state_.controller.id,
                       fmt::format("from node {}", ToInteger(previous_node)));
    }
  }
  state_.generation_offset = std::max(state_.generation_offset, state.generation_offset);
  if (!has_adopted_state_ && coordinator_.FindRecord() == nullptr)
    state_.stream_writers = state.stream_writers;
  is_adoption_pending_ |= !std::exchange(has_adopted_state_, true);
  if (state.needs_h264_cameras) h264_end_time_ = context_.scheduler.GetNow() + kH264Hold;
  renditions_.AdoptRenditions(state.renditions);
  renditions_.AddCompositeRungs(state.composite_rungs);
  previous_speaker_offer_.AdoptState(state);
  if (state.has_composite_variants) renditions_.MarkCompositeVariant();
  is_composite_recorded_ |= state.recording_id.has_value();
  if (state.audio_feed && age < kAudioFeedRetention)
    context_.audio_feeds->AdoptFeed(call_id_, *state.audio_feed);
  coordinator_.AdoptRecording(state);
  coordinator_.GetSpeechCoverage().AdoptState(state, age);
  for (const Participant* participant : state.ListParticipants()) {
    if (IsEvicted(*participant)) roster_.RemoveParticipant(participant->id, context_.scheduler.GetNow());
  }
}

void CallController::HandleSpeakerClaim(ParticipantId participant_id) {
  const Timestamp now = context_.scheduler.GetNow();
  if (state_.active_speaker == participant_id || now - speaker_change_time_ < kMinSpeakerHold) return;
  speaker_change_time_ = now;
  roster_.SetActiveSpeaker(participant_id, context_.scheduler.GetWallTime());
  ScheduleUpdate();
}

bool CallController::HasAwaitedEdges() const {
  return std::ranges::any_of(edges_, [this](const auto& entry) {
    return !entry.second.report_time && !context_.membership.IsRevoked(entry.first);
  });
}

Status CallController::CheckEdgesKnown() const {
  if (!edges_.empty() && !HasAwaitedEdges()) return kOk;
  return Error{ErrorCode::kUnavailable,
               fmt::format("the new controller of call_id={} awaits the reports of its edges", call_id_)};
}

Status CallController::PublishData(const DataMessage& message) {
  if (Status status = CheckEdgesKnown(); !status) return status;
  if (!message.server_message_id) {
    if (const auto reason = settings_.FindEviction({.identity = message.sender_identity}))
      return MakeEvictionError(*reason);
    // The sender's edge has checked its token. It may not have had these settings.
    if (!settings_.GetAccess({.identity = message.sender_identity}).Allows(Permission::kPublishData))
      return Error{ErrorCode::kPermissionDenied, "the sender has lost the permission can_publish_data"};
  }
  // A recipient can have resumed on an edge that has not seen the first delivery.
  if (message.server_message_id && server_message_ids_.Contains(*message.server_message_id)) return kOk;
  DataLimiter& limiter = message.server_message_id ? server_data_limiter_ : data_limiter_;
  Status status = limiter.AdmitMessage(message, roster_.GetParticipantCount(), context_.scheduler.GetNow());
  if (!status) return status;
  if (message.server_message_id) server_message_ids_.AddId(*message.server_message_id);
  DataDelivery delivery{call_id_, message};
  // Nodes of two cells can have the same incarnation.
  delivery.message.sequencer = ComputeHash(Serialize(state_.controller));
  // The monotonic clock keeps the numbers increasing across the controllers that this incarnation runs.
  data_sequence_number_ =
      std::max<uint64_t>(data_sequence_number_ + 1, context_.scheduler.GetNow().time_since_epoch().count());
  delivery.message.sequence_number = data_sequence_number_;
  const CallRecord* record = coordinator_.FindRecord();
  delivery.message.max_session_number =
      std::max(max_session_number_, record != nullptr ? record->head.sequence : 0);
  data_log_.AddEntry(data_log_.CreateLiveEntry(delivery.message, settings_, context_.scheduler.GetNow()));
  context_.messenger.SendToMany(ListReportingEdges(), delivery);
  return kOk;
}

std::optional<AudioFeedState> CallController::UpdateAudioFeed() {
  if (context_.audio_feeds == nullptr || !context_.audio_feeds->HasFeed(call_id_)) return std::nullopt;
  std::vector<NodeIdentity> nodes;
  for (const auto& [node, edge] : edges_) {
    if (edge.participant_count > 0) nodes.push_back(node);
  }
  return context_.audio_feeds->UpdateEdges(call_id_, nodes);
}

void CallController::HandleNodeRevoked(NodeIdentity node) {
  const auto is_encoded_there = [&](const RenditionStatus& status) {
    return status.location && status.location->origin == node;
  };
  if (std::ranges::any_of(state_.renditions, is_encoded_there))
    AddTimelineEvent(TimelineEventType::kNodeFailed, node.id, "encoder");
  renditions_.HandleNodeRevoked(node);
  coordinator_.HandleNodeRevoked();
  if (const auto edge = edges_.find(node); edge != edges_.end()) {
    // A node that has drained has reported that it has no connections.
    if (edge->second.HasConnections() || !edge->second.report_time)
      AddTimelineEvent(TimelineEventType::kNodeFailed, node.id, "edge");
    edge->second.expiry_time =
        std::min(edge->second.expiry_time, context_.scheduler.GetNow() + kResumeGracePeriod);
  }
}

Result<RosterPage> CallController::GetRosterPage(const RosterRequest& request) const {
  if (const Status status = CheckEdgesKnown(); !status) return status.GetError();
  return RosterPage{static_cast<uint32_t>(roster_.GetListedCount()),
                    roster_.ListParticipants(request.offset, RosterRequest::kPageSize, request.start_after)};
}

CallSummary CallController::GetSummary() const {
  CallSummary summary{.call_id = call_id_,
                      .controller_node = state_.controller.id,
                      .participant_count = static_cast<uint32_t>(roster_.GetParticipantCount()),
                      .edge_count = static_cast<uint32_t>(edges_.size()),
                      .recording_id = state_.recording_id};
  for (const RenditionStatus& status : state_.renditions) {
    ++(status.location ? summary.rendition_count : summary.refused_rendition_count);
    if (status.location && status.key == kMainComposite) summary.composite_node = status.location->origin.id;
  }
  return summary;
}

CallDescription CallController::DescribeCall(const DescribeCallRequest& request) const {
  CallDescription description{
      .summary = GetSummary(),
      .active_speaker = state_.active_speaker,
      .publishers = state_.publishers,
      .renditions = state_.renditions,
      .participants = roster_.ListParticipantsByIdentity(
          request.start_after,
          request.identity.empty() ? request.participant_limit + 1 : roster_.GetParticipantCount()),
      .settings = settings_,
      .may_be_recorded = coordinator_.FindRecord() == nullptr || coordinator_.FindRecord()->head.recording,
      .listed_count = static_cast<uint32_t>(roster_.GetListedCount())};
  if (const CallRecord* record = coordinator_.FindRecord()) {
    description.active_stream_count = record->head.active_stream_count;
  } else if (state_.stream_writers) {
    description.active_stream_count = 1;
  }
  if (state_.audio_feed) description.audio_feed_start_time = state_.audio_feed->start_time;
  std::erase_if(description.participants, [&](const Participant& participant) {
    return !request.identity.empty() && participant.identity != request.identity;
  });
  description.has_more_participants = description.participants.size() > request.participant_limit;
  if (description.has_more_participants) description.participants.pop_back();
  return description;
}

bool CallController::RunMaintenance(UnconfirmedEdgeTracker& unconfirmed_edge_tracker) {
  if (!is_ready_) return true;
  const Timestamp now = context_.scheduler.GetNow();
  data_log_.RemoveExpiredEntries(now);
  std::erase_if(edges_, [&](const auto& entry) {
    // Adoption relies on knowing which edges have reported, the empty ones included.
    if (entry.second.expiry_time > now || (IsInRecoveryPeriod() && roster_.GetParticipantCount() > 0))
      return false;
    if (entry.second.HasConnections() && !context_.membership.IsRemote(entry.first.id) &&
        context_.membership.IsLive(entry.first))
      unconfirmed_edge_tracker.AddSilentEdge(entry.first);
    roster_.RemoveEdge(entry.first, now);
    ScheduleUpdate();
    return true;
  });
  if (previous_speaker_offer_.CheckSlots()) ScheduleUpdate();
  if (state_.recording_id &&
      coordinator_.GetSpeechCoverage().DescribeEdges(state_.recording_id) != state_.speech_edges)
    ScheduleUpdate();
  stream_inputs_.SendInputs(state_);
  if (!edges_.empty()) return true;
  renditions_.StopAllRenditions(coordinator_.MayMeetingResume());
  return false;
}

void CallController::ScheduleUpdate() {
  update_timer_.StartNoLaterThan(
      std::max(context_.scheduler.GetNow(), publish_time_ + kUpdateSpacingPerEdge * std::ssize(edges_)));
}

void CallController::UpdateState() {
  if (!is_ready_) return;
  CallState state = state_;
  roster_.FillState(state, settings_.pinned_identities);
  state.ended_ids = ListEndedSessions(state);
  const CallRecord* record = coordinator_.FindRecord();
  if (record != nullptr) {
    state.generation_offset = record->head.generation_offset;
    state.stream_writers = ListStreamWriters(*record);
  }
  // An edge that has failed or lags cannot withdraw a forbidden source, of which other nodes may have cached
  // frames.
  for (Participant& publisher : state.publishers) {
    std::erase_if(publisher.sources, [&](const VideoSource& source) {
      return !settings_.CanPublish(publisher, source.id.kind);
    });
  }
  is_adoption_pending_ = false;
  state.edge_nodes.clear();
  for (const auto& [node, edge] : edges_) {
    if (edge.HasConnections() || !edge.report_time) state.edge_nodes.push_back(node);
    if (edge.has_adopted_audio && std::ranges::count(state.audio_nodes, node) == 0)
      state.audio_nodes.push_back(node);
  }
  RecordingMonitor& monitor = coordinator_.GetRecordingMonitor();
  const bool is_recorded = coordinator_.IsRecorded();
  monitor.SetObservation({is_recorded, roster_.HasConfirmedParticipant(),
                          !state.publishers.empty() || !state.audio_nodes.empty()});
  state.recording_id = is_recorded ? monitor.GetRecordingId() : std::nullopt;
  state.speech_edges = coordinator_.GetSpeechCoverage().DescribeEdges(state.recording_id);
  state.has_pending_recording = !is_recorded && monitor.GetRecordingId();
  state.recording_fault = is_recorded ? monitor.GetFault() : std::nullopt;
  // The composite would record new participants, and an update of it needs authority.
  if (is_composite_recorded_ && !is_recorded && monitor.GetRecordingId() &&
      !context_.membership.HasAuthority())
    renditions_.StopRendition(kMainComposite, coordinator_.MayMeetingResume());
  // Nothing starts for an empty call. What runs stays for the moment in which a participant changes its edge.
  const bool is_idle = roster_.GetParticipantCount() == 0 &&
                       std::ranges::none_of(renditions_.ListStatuses(), [](const RenditionStatus& status) {
                         return status.location.has_value();
                       });
  // The edges of a lost cell's call can report before its head exists, which has the offset of its epochs.
  const bool are_epochs_known = context_.membership.GetRemoteNodes() == nullptr || has_adopted_state_ ||
                                (record != nullptr && record->head.sequence != 0);
  if (context_.membership.HasLease() && !is_idle && are_epochs_known) {
    RenditionDemand demand = ComputeDemand(state);
    state.previous_speaker_rungs = previous_speaker_offer_.ApplyToDemand(demand);
    if (const std::optional<SlotAllowance> allowance = coordinator_.FindSlotAllowance()) {
      demand.slot_allowance = *allowance;
      // An optional composite must not take a slot that another call of the tenant needs.
      state.previous_speaker_rungs.clear();
    }
    renditions_.ApplyDemand(demand);
    is_composite_recorded_ = is_recorded;
  } else if (is_recorded && !is_idle && monitor.FindSuspendedWriter()) {
    renditions_.ResumeRecording(ComputeDemand(state));
    is_composite_recorded_ = true;
  }
  state.renditions = renditions_.ListStatuses();
  const auto composite = std::ranges::find(state.renditions, kMainComposite, &RenditionStatus::key);
  monitor.SetComposite(
      composite != state.renditions.end() && composite->location
          ? std::optional(CompositeWriter{composite->location->origin, composite->location->epoch})
          : std::nullopt);
  coordinator_.SetSlotDemand(renditions_.GetSlotDemand());
  state.composite_rungs = renditions_.GetCompositeRungs();
  state.has_composite_variants = renditions_.HasCompositeVariants();
  // Without authority no placement is attempted, so a composite without a status counts as refused.
  const bool is_placement_blocked =
      !context_.membership.HasAuthority() && !monitor.FindSuspendedWriter() &&
      std::ranges::count(state.renditions, kMainComposite, &RenditionStatus::key) == 0;
  monitor.SetCompositeRefused(is_placement_blocked || renditions_.IsRefused(kMainComposite));
  state.settings_version = settings_.version;
  state.audio_feed = UpdateAudioFeed();
  state.needs_h264_cameras = context_.scheduler.GetNow() < h264_end_time_;

  const bool has_urgent_change = state != state_;
  state.participant_count = static_cast<uint32_t>(roster_.GetListedCount());
  if (HasAwaitedEdges())
    state.participant_count = std::max(state.participant_count, adopted_participant_count_);
  if (state == state_) return;
  if (has_urgent_change || context_.scheduler.GetNow() >= publish_time_ + kCountUpdateSpacing) {
    PublishState(std::move(state));
  } else {
    update_timer_.StartNoLaterThan(publish_time_ + kCountUpdateSpacing);
  }
}

RenditionDemand CallController::ComputeDemand(const CallState& state) const {
  RenditionDemand demand{.sources = state.ListSources(),
                         .recording_id = state.recording_id,
                         .audio_locations = state.ListAudioLocations(call_id_),
                         .audience_size = roster_.GetParticipantCount(),
                         .is_recovering = has_resumed_participant_ && IsInRecoveryPeriod(),
                         .keeps_writer = coordinator_.MayMeetingResume(),
                         .suspended_writer = coordinator_.GetRecordingMonitor().FindSuspendedWriter()};
  demand.generation_offset = state.generation_offset;
  if (const CallRecord* record = coordinator_.FindRecord()) demand.head_id = record->head.id;
  demand.participant_count = roster_.GetListedCount();
  for (const auto& [node, edge] : edges_) {
    demand.keys.insert(edge.demanded_renditions.begin(), edge.demanded_renditions.end());
    for (const auto& [key, viewer] : edge.composite_viewers) demand.AddConsumer(key, viewer);
  }
  const auto add_name = [&](const Participant& participant) {
    demand.names[participant.id] = participant.name.empty() ? participant.identity : participant.name;
    demand.owners[participant.id] = {participant.identity, participant.session_number};
  };
  for (const Participant& publisher : state.publishers) add_name(publisher);
  if (demand.recording_id) {
    // A microphone can be turned on while the call has no controller.
    for (const NodeIdentity& node : state.edge_nodes) {
      if (std::ranges::count(state.audio_nodes, node) == 0)
        demand.audio_locations.push_back(GetAudioLocation(call_id_, node));
    }
    std::ranges::sort(demand.audio_locations);
    demand.has_recording_fault = state.recording_fault.has_value();
  }
  demand.is_streamed = state.stream_writers.has_value();
  if (demand.recording_id || demand.is_streamed) {
    demand.keys.insert(kMainComposite);
    demand.AddConsumer(kMainComposite, ParticipantId{});
  }
  for (const Participant* voice :
       demand.sole_viewers.empty() ? std::vector<const Participant*>() : roster_.ListVoices()) {
    add_name(*voice);
    demand.voices.push_back(voice->id);
  }
  if (const Participant* earliest = roster_.FindEarliestParticipant()) {
    demand.layout = earliest->composite_layout;
    demand.preferred_node = earliest->encoder_node_hint;
  }
  if (settings_.layout) demand.layout = *settings_.layout;
  return demand;
}

void CallController::PublishState(CallState state) {
  publish_time_ = context_.scheduler.GetNow();
  // The monotonic clock keeps versions increasing across the controllers that this incarnation runs.
  state.version = std::max<uint64_t>(state_.version + 1, publish_time_.time_since_epoch().count());
  state_ = std::move(state);
  for (TimelineEvent& event : ListRenditionEvents(described_state_, state_, context_.scheduler.GetWallTime()))
    AddTimelineEvent(std::move(event));
  described_state_.renditions = state_.renditions;
  context_.messenger.SendToMany(ListReportingEdges(), CallStateUpdate{call_id_, state_});
  stream_inputs_.SendInputs(state_);
}

std::map<NodeId, int> CallController::CountParticipantsByEdge() const {
  std::map<NodeId, int> counts;
  for (const auto& [node, edge] : edges_) {
    if (edge.participant_count > 0 && !context_.membership.IsRemote(node.id) &&
        context_.membership.IsLive(node))
      counts[node.id] = edge.participant_count;
  }
  return counts;
}

std::vector<NodeId> CallController::ListReportingEdges() const {
  std::vector<NodeId> destinations;
  for (const auto& [node, edge] : edges_) {
    if (edge.report_time && !context_.membership.IsRevoked(node)) destinations.push_back(node.id);
  }
  return destinations;
}

}  // namespace ronde
