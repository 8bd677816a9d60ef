#include "call/controller/call_coordinator.h"

#include <spdlog/spdlog.h>

#include "call/controller/breakout_link.h"
#include "call/controller/resume_witness.h"
#include "call/protocol/breakout_id.h"
#include "call/protocol/control_plane_error.h"
#include "call/state/apply_command.h"
#include "call/state/waiting_session.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// Covers the election of an etcd leader.
constexpr TimeDelta kCommitTimeout = 2s;
constexpr TimeDelta kPresencePollInterval = 20ms;
constexpr size_t kMaxRecordingRequestCount = 64;
// A call that could not be read is dropped this long after its last request.
constexpr TimeDelta kUnreadCallTimeout = 5s;

std::optional<CallCommand> ConvertToDialCommand(const CommandRequest::Action& action) {
  if (const auto* begin = std::get_if<BeginDial>(&action)) return CallCommand{*begin};
  if (const auto* claim = std::get_if<ClaimDial>(&action)) return CallCommand{*claim};
  if (const auto* update = std::get_if<UpdateDial>(&action)) return CallCommand{*update};
  return std::nullopt;
}

std::optional<CallCommand> ConvertToLiveStreamCommand(const CommandRequest& request) {
  if (const auto* begin = std::get_if<BeginLiveStream>(&request.action))
    return CallCommand{*begin, request.id};
  if (const auto* stop = std::get_if<StopLiveStream>(&request.action)) return CallCommand{*stop, request.id};
  if (const auto* claim = std::get_if<ClaimLiveStream>(&request.action)) return CallCommand{*claim};
  if (const auto* update = std::get_if<UpdateLiveStream>(&request.action)) return CallCommand{*update};
  return std::nullopt;
}

// When etcd is overloaded, these go before other calls' joins and leaves.
bool IsUrgent(const CommandRequest::Action& action) {
  const auto* change = std::get_if<ChangeSettings>(&action);
  return change != nullptr ? IsRestriction(*change)
                           : std::holds_alternative<RecordingStopRequest>(action) ||
                                 std::holds_alternative<StopLiveStream>(action);
}

// A session that a meeting has moved to a breakout continues that meeting when it returns, as a resume does.
void AcceptReturn(const CallRecord& record, const Participant& participant,
                  const RecordedMeeting& recorded_meeting, const StreamedMeeting& streamed_meeting,
                  MeetingVerdict& verdict) {
  const auto entry = record.settings.moves.find(participant.identity);
  if (!participant.IsFollower() || entry == record.settings.moves.end() ||
      !IsBreakout(entry->second.destination))
    return;
  const uint64_t sequence = entry->second.sequence;
  const std::optional<RecordingIntent>& recording = record.head.recording;
  if (recording && !recording->exclusion && recording->binding_sequence < sequence &&
      recorded_meeting.IsFromMeeting(record, participant))
    verdict.absence.reset();
  const auto is_later_stream = [&](const auto& stream) {
    return stream.second.progress.IsStarted() && stream.second.sequence > sequence;
  };
  if (verdict.streams == MeetingVerdict::Streams::kEnd &&
      std::ranges::none_of(record.live_streams, is_later_stream) &&
      streamed_meeting.IsFromMeeting(record, participant))
    verdict.streams = MeetingVerdict::Streams::kContinue;
}

CommandResponse CreateResponse(const CallRecord& record, const CommandResult& result) {
  CommandResponse response{result};
  if (const DialRecord* dial = result.dial_id ? record.FindDial(*result.dial_id) : nullptr)
    response.dial = *dial;
  if (const LiveStreamRecord* stream =
          result.live_stream_id ? record.FindLiveStream(*result.live_stream_id) : nullptr)
    response.live_stream = *stream;
  return response;
}

}  // namespace

CallCoordinator::CallCoordinator(const ControllerContext& context, const CallStoreContext& store_context,
                                 RecordingService& recording_service, CallId call_id)
    : context_(context),
      recording_service_(recording_service),
      call_id_(std::move(call_id)),
      meeting_(context, call_id_, presence_, recording_service, [this] { HandleObservation(); }),
      monitor_(context, [this] { HandleObservation(); }),
      store_(store_context, call_id_,
             {std::bind_front(&CallCoordinator::ListDueCommands, this),
              std::bind_front(&CallCoordinator::HandleRecord, this),
              std::bind_front(&PresenceTracker::FindQuality, &presence_),
              std::bind_front(&SlotTracker::GetDemandedCount, &slots_),
              std::bind_front(&SlotTracker::HandleReservation, &slots_)}),
      tasks_(context.scheduler) {}

Registration CallCoordinator::AttachController(std::function<void(bool)> on_changed) {
  on_changed_ = std::move(on_changed);
  return Registration([this] {
    on_changed_ = nullptr;
    monitor_.SetCompositeRefused(false);
    monitor_.SetObservation({});
    slots_.SetDemand({});
  });
}

void CallCoordinator::HandleObservation() {
  store_.ScheduleCommit();
  if (on_changed_) on_changed_(/*is_commit=*/false);
}

void CallCoordinator::HandleNodeRevoked() {
  if (FindRecord() != nullptr && FindRecord()->head.active_stream_count) store_.ScheduleCommit();
}

void CallCoordinator::HandleRecord(const CallChanges* changes) {
  const CallRecord& record = *FindRecord();
  presence_.HandleRecord(record, changes);
  meeting_.HandleRecord(record);
  monitor_.HandleRecord(record);
  speech_coverage_.HandleRecord(record);
  live_streams_.HandleRecord(record, changes);
  slots_.HandleRecord(record);
  if (changes == nullptr) dialogs_.RunMaintenance(record);
  if (changes != nullptr) {
    dials_.HandleCommit(*changes);
    for (const CallEvent& event : changes->events) {
      if (event.type == CallEventType::kRecordingStopped)
        spdlog::info("event=recording_stopped recording_id={} reason={}", event.recording_id,
                     GetName(*event.stop_reason));
    }
  }
  if (on_changed_) on_changed_(/*is_commit=*/true);
}

std::vector<CallCommand> CallCoordinator::ListDueCommands(const CallRecord& record) const {
  std::vector<CallCommand> commands;
  if (record.settings.expiry_time && *record.settings.expiry_time <= context_.scheduler.GetWallTime())
    return {{ExpireSettings()}};
  dials_.ListDueCommands(record, commands);
  live_streams_.ListDueCommands(record, commands);
  meeting_.ListContinuation(record, commands);
  streamed_meeting_.ListContinuation(record, commands);
  monitor_.ListDueCommands(record, commands);
  if (!commands.empty()) return commands;
  presence_.ListDueCommands(record, commands);
  for (CallCommand& command : commands) {
    if (std::holds_alternative<ResumeSession>(command.action))
      command.verdict = JudgeEntry(record, /*identity=*/{});
  }
  if (commands.empty()) streamed_meeting_.ListTimeouts(record, commands);
  ListSpeechEdgeUpdate(record, commands);
  if (commands.empty()) meeting_.ListTimeouts(record, commands);
  if (!commands.empty() && std::holds_alternative<EndRecording>(commands.back().action))
    commands.insert(commands.begin(), CreateStopPreparation(record));
  slots_.ListDueCommands(record, commands);
  return commands;
}

bool CallCoordinator::MayRecordSpeech(const CallRecord& record) const {
  return record.head.recording && (!record.head.recording->IsBound() || meeting_.IsRecorded(record));
}

void CallCoordinator::ListSpeechEdgeUpdate(const CallRecord& record,
                                           std::vector<CallCommand>& commands) const {
  if (!record.head.recording) return;
  UpdateSpeechEdges update = speech_coverage_.CreateUpdate(record, MayRecordSpeech(record));
  // Until the meeting's absence is committed, its participants can resume on an edge that nothing lists. The
  // listed edges stand for that one: each hands the call's state over, or gets a marker.
  if (update.HasRemovals() && !record.head.recording->absence && meeting_.FindAbsence(record))
    update = {update.recording_id, update.listed_edges};
  if (!update.listed_edges.empty() || update.HasRemovals()) commands.push_back({std::move(update)});
}

CallCommand CallCoordinator::CreateStopPreparation(const CallRecord& record) const {
  if (!MayRecordSpeech(record)) return {Barrier()};
  const RecordingId& id = record.head.recording->id;
  return {UpdateSpeechEdges{.recording_id = id,
                            .listed_edges = speech_coverage_.ListUnconfirmedEdges(id),
                            .composite = monitor_.FindComposite()}};
}

void CallCoordinator::PrepareStop(Timestamp deadline) {
  store_.AddRequest(
      {std::bind_front(&CallCoordinator::CreateStopPreparation, this), deadline, [](const auto&) {}});
}

void CallCoordinator::HandleSpeechStatus(const NodeIdentity& edge_node, const EdgeReport& report) {
  if (speech_coverage_.HandleReport(edge_node, report)) store_.ScheduleCommit();
}

bool CallCoordinator::IsSpeechEdge(const NodeIdentity& edge_node) const {
  return FindRecord() != nullptr ? speech_coverage_.IsListed(edge_node) : IsRecorded();
}

MeetingVerdict CallCoordinator::JudgeEntry(const CallRecord& record, const std::string& identity) const {
  const std::optional<RefusedJoins::Series> refused_joins =
      presence_.GetRefusedJoins().FindSeries(identity, context_.scheduler.GetWallTime());
  return {meeting_.FindAbsenceForJoin(record, identity),
          live_streams_.HasOpenWriters() ? MeetingVerdict::Streams::kUnknown
                                         : streamed_meeting_.JudgeEntry(record, identity),
          refused_joins ? std::optional(refused_joins->first_time) : std::nullopt};
}

std::optional<BreakoutPresence> CallCoordinator::DescribeBreakout(
    const BreakoutPresenceRequest& request) const {
  if (FindRecord() == nullptr) return std::nullopt;
  return ronde::DescribeBreakout(context_, request, *FindRecord(), presence_);
}

CallCoordinator::Verdict CallCoordinator::JudgeSession(const Participant& participant) const {
  if (participant.session_number == 0) return participant.is_dialling ? Verdict::kAccepted : Verdict::kEnded;
  if (presence_.HasLeft(participant.id)) return Verdict::kEnded;
  const CallRecord* record = FindRecord();
  if (record == nullptr) return Verdict::kAccepted;
  // Another controller has committed the join, and this one has yet to read it.
  if (participant.session_number > record->head.sequence && store_.IsReadPending()) return Verdict::kDeferred;
  const SessionRecord* session = record->FindSession(participant.id);
  if (session == nullptr || session->number != participant.session_number || session->is_moved ||
      HasMissedAdmission(record->settings, *session) || record->head.end_sequence != 0)
    return Verdict::kEnded;
  const std::optional<RecordingIntent>& recording = record->head.recording;
  const bool is_from_earlier_meeting = (session->timeout && recording && recording->IsBound() &&
                                        !recording->Includes(*session) && record->IsAdmitted(*session)) ||
                                       streamed_meeting_.IsFromEarlierMeeting(*record, *session);
  return is_from_earlier_meeting ? Verdict::kDeferred : Verdict::kAccepted;
}

void CallCoordinator::HandleConnection(const Participant& participant, std::optional<TimeDelta> loss_age) {
  const CallRecord* record = FindRecord();
  const SessionRecord* session = record != nullptr ? record->FindSession(participant.id) : nullptr;
  if (session == nullptr || !presence_.HandleConnection(*record, participant, loss_age)) return;
  meeting_.HandleConnectedSession(*record, *session);
  if (record->head.recording && record->head.recording->AwaitsResume() && record->IsRecorded(*session) &&
      context_.scheduler.GetNow() >= next_resume_notice_time_) {
    next_resume_notice_time_ = context_.scheduler.GetNow() + kAbsenceConfirmationInterval;
    AnnounceResume(context_, call_id_);
  }
  if (live_streams_.HandleConnectedSession(*record, *session) || session->timeout) store_.ScheduleCommit();
}

void CallCoordinator::CheckSequence(uint64_t sequence) {
  const CallRecord* record = FindRecord();
  if (record == nullptr || sequence <= std::max(record->head.sequence, checked_sequence_)) return;
  checked_sequence_ = sequence;
  store_.ScheduleRead();
}

void CallCoordinator::AdoptRecording(const CallState& state) {
  if (FindRecord() == nullptr && state.recording_id)
    monitor_.SetRecording(state.recording_id, state.recording_fault);
  const auto composite = std::ranges::find(state.renditions, kMainComposite, &RenditionStatus::key);
  if (state.recording_id && state.recording_id == monitor_.GetRecordingId() &&
      (state.recording_fault == SaveFault::kNoEncoder ||
       (composite != state.renditions.end() && !composite->location)))
    monitor_.AddRefusal(context_.scheduler.GetWallTime());
}

std::optional<SlotAllowance> CallCoordinator::FindSlotAllowance() const {
  if (!store_.GetTenantLimits().max_slot_count) return std::nullopt;
  return slots_.GetAllowance(store_.GetHeldSlotCount());
}

bool CallCoordinator::IsRecorded() const {
  return FindRecord() != nullptr ? meeting_.IsRecorded(*FindRecord()) : monitor_.GetRecordingId().has_value();
}

bool CallCoordinator::MayMeetingResume() const {
  return FindRecord() != nullptr ? meeting_.MayResume(*FindRecord()) : monitor_.GetRecordingId().has_value();
}

void CallCoordinator::HandleJoin(const JoinCallRequest& request, const Callback<JoinOutcome>& callback) {
  HandleDepartures(request.departures, [](const Status&) {});
  NewSession session = request.session;
  if (request.edge_time)
    session.participant =
        session.participant.ConvertTimes(ClockOffset(*request.edge_time, context_.scheduler.GetWallTime()));
  if (session.cutoff_time.value_or(WallTime()) < context_.membership.GetCutoffTime()) {
    return callback(Error{ErrorCode::kUnavailable,
                          "the credential was verified by a node that has not learned of a restore of etcd"});
  }
  // A due command lists the edge in the transaction of the join.
  if (request.microphone_time)
    speech_coverage_.HandleJoin(session.participant.edge_node, *request.microphone_time);
  const Timestamp deadline = request_time_ + request.timeout;
  const Participant& participant = session.participant;
  if (!IsBreakout(call_id_) || participant.move_number != 0 ||
      participant.entry_right == EntryRight::kInvited)
    return ProbeAndCommitJoin(session, deadline, callback);
  // It has a token or a PIN of the breakout. A removal that follows the link reaches this call before its
  // 200.
  probed_join_ids_.insert(participant.id);
  const bool has_breakout_pin = !session.credentials.pin_hashes.empty();
  const auto continue_join = [this, session, deadline, callback](const Result<CommandResult>& result) {
    const bool is_pending = !probed_join_ids_.extract(session.participant.id).empty();
    if (!result) return callback(result.GetError());
    if (result->eviction) return callback(JoinOutcome{.eviction = result->eviction});
    if (!is_pending) return callback(Error{ErrorCode::kUnavailable, "the join was cancelled"});
    ProbeAndCommitJoin(session, deadline, callback);
  };
  tasks_.AddTask(
      LinkBreakout(context_, call_id_, participant.identity, std::nullopt, has_breakout_pin, deadline),
      [this, identity = participant.identity, deadline, continue_join](const Result<CommandResponse>& link) {
        if (!link) return continue_join(link.GetError());
        const std::optional<ChangeSettings> change = CreateInheritCommand(link->settings, identity);
        if (!change || link->result.eviction) return continue_join(link->result);
        store_.AddRequest(
            {[change](const CallRecord&) { return CallCommand{*change}; }, deadline, continue_join});
      });
}

void CallCoordinator::ProbeAndCommitJoin(const NewSession& session, Timestamp deadline,
                                         const Callback<JoinOutcome>& callback) {
  const SessionRecord* predecessor =
      FindRecord() != nullptr ? FindRecord()->FindSession(session.participant.identity) : nullptr;
  if (predecessor == nullptr || predecessor->id == session.participant.id ||
      presence_.HasLeft(predecessor->id) || presence_.GetPresence(predecessor->id).loss_time)
    return CommitJoin(session, deadline, callback);
  // A transaction that etcd holds back is committed after its join was refused, and would end a working
  // connection.
  probed_join_ids_.insert(session.participant.id);
  store_.AddRequest({[](const CallRecord&) { return CallCommand{Barrier()}; }, deadline,
                     [this, session, deadline, callback](const Result<CommandResult>& result) {
                       const bool is_pending = !probed_join_ids_.extract(session.participant.id).empty();
                       if (!result) return callback(result.GetError());
                       if (!is_pending)
                         return callback(Error{ErrorCode::kUnavailable, "the join was cancelled"});
                       CommitJoin(session, deadline, callback);
                     }});
}

void CallCoordinator::CommitJoin(const NewSession& session, Timestamp deadline,
                                 const Callback<JoinOutcome>& callback) {
  const auto create_command =
      [this, join = JoinCall{session.participant, session.has_media, session.credentials, session.dialog,
                             session.required_permissions}](const CallRecord& record) {
        CallCommand command{.action = join, .verdict = JudgeEntry(record, join.participant.identity)};
        AcceptReturn(record, join.participant, meeting_, streamed_meeting_, command.verdict);
        command.verdict.is_prompt_rejoin =
            IsPromptRejoin(context_, record, presence_, join.participant.identity);
        return command;
      };
  store_.AddRequest(
      {create_command, deadline,
       [this, callback, participant_id = session.participant.id](const Result<CommandResult>& result) {
         if (!result) return callback(result.GetError());
         const SessionRecord* stored = FindRecord()->FindSession(participant_id);
         // A later command of the same transaction may have closed the session.
         const ParticipantAccess access = stored != nullptr
                                              ? FindRecord()->settings.GetAccess(stored->ToParticipant())
                                              : ParticipantAccess{.permissions = {}, .is_waiting = true};
         // This join has ended a stream. The edge repeats it.
         if (stored != nullptr && !access.is_waiting && live_streams_.HasOpenWriters())
           return callback(Error{ErrorCode::kUnavailable, std::string(kStreamedMeetingOverMessage)});
         callback(JoinOutcome{result->session_number, result->eviction,
                              stored != nullptr && stored->may_be_redial, access, result->forwarding});
       }});
}

// A leave is a due command, which precedes later timeouts and outlasts its request. The request follows a
// join that still waits.
void CallCoordinator::HandleDepartures(std::span<const Departure> departures,
                                       const Callback<std::monostate>& callback) {
  request_time_ = context_.scheduler.GetNow();
  const Timestamp deadline = request_time_ + LeaveCallRequest::kCommitTimeout;
  for (const Departure& departure : departures) {
    probed_join_ids_.erase(departure.participant_id);
    if (const std::optional<LeaveCall> leave = presence_.HandleDeparture(FindRecord(), departure))
      store_.AddRequest(
          {[leave](const CallRecord&) { return CallCommand{*leave}; }, deadline, [](const auto&) {}});
  }
  if (departures.empty()) return callback(kOk);
  store_.AddRequest({[](const CallRecord&) { return CallCommand{Barrier()}; }, deadline,
                     [callback](const Result<CommandResult>& result) {
                       callback(result ? kOk : Status(result.GetError()));
                     }});
}

void CallCoordinator::HandleCommand(const CommandRequest& request, std::optional<ParticipantId> requester,
                                    Callback<CommandResponse> callback) {
  request_time_ = context_.scheduler.GetNow();
  const TimeDelta age = std::max(context_.scheduler.GetWallTime() - request.time, TimeDelta());
  if (age >= request.GetTimeout()) {
    return callback(
        Error{ErrorCode::kUnavailable,
              fmt::format("the request for call_id={} has expired after {} s", call_id_, ToSeconds(age))});
  }
  const Timestamp deadline = request_time_ + request.GetTimeout() - age;
  if (const auto* change = std::get_if<ChangeSettings>(&request.action)) {
    const auto create_command = [this, change = *change](const CallRecord& record) mutable {
      const SessionRecord* session = record.FindSession(change.identity);
      // Just after a takeover, an open session is presumed to be connected.
      change.is_disconnected = meeting_.IsPresenceKnown(record) &&
                               (session != nullptr ? !presence_.IsPresent(session->id) &&
                                                         !presence_.GetPresence(session->id).is_inherited
                                                   : !meeting_.HasParticipants(record));
      change.call_id = call_id_;
      return CallCommand{.action = change, .verdict = JudgeEntry(record, /*identity=*/{})};
    };
    if (change->IsEnd()) PrepareStop(deadline);
    return AddCommand(
        request, deadline, create_command,
        [this, change = *change, callback = std::move(callback)](Result<CommandResponse> response) {
          if (!response && response.GetError().message == kStreamedMeetingOverMessage) EndStreamedMeeting();
          if (response) response->breakout_updates = ListNextUpdates(call_id_, *FindRecord(), change);
          callback(std::move(response));
        });
  }
  // A dial keeps its own result, so the command needs no ID.
  std::optional<CallCommand> command = ConvertToDialCommand(request.action);
  if (!command) command = ConvertToLiveStreamCommand(request);
  if (command) {
    command->request_time = request.time;
    const auto create_command = [this, command](const CallRecord& record) mutable {
      if (auto* begin = std::get_if<BeginLiveStream>(&command->action))
        begin->has_participants = meeting_.HasParticipants(record);
      return *command;
    };
    return store_.AddRequest(
        {create_command, std::min(deadline, request_time_ + kCommitTimeout),
         [this, callback = std::move(callback)](const Result<CommandResult>& result) {
           if (!result) return callback(result.GetError());
           callback(CreateResponse(*FindRecord(), *result));
         },
         IsUrgent(request.action) ? MetadataPriority::kUrgent : MetadataPriority::kNormal});
  }
  if (std::holds_alternative<Barrier>(request.action))
    return AddCommand(
        request, deadline, [](const CallRecord&) { return CallCommand{Barrier()}; }, std::move(callback));
  if (const auto* upload = std::get_if<ReportUpload>(&request.action))
    return AddCommand(
        request, deadline, [upload = *upload](const CallRecord&) { return CallCommand{upload}; },
        std::move(callback));
  if (const auto* stop = std::get_if<RecordingStopRequest>(&request.action);
      stop != nullptr && stop->is_restored) {
    const EndRecording report{stop->recording_id, StopReason::kCatalogRestored};
    return AddCommand(
        request, deadline, [report](const CallRecord&) { return CallCommand{report}; }, std::move(callback));
  }
  if (recording_requests_.size() == kMaxRecordingRequestCount) {
    return callback(
        Error{ErrorCode::kResourceExhausted, fmt::format("call_id={} already has {} waiting starts and stops",
                                                         call_id_, kMaxRecordingRequestCount)});
  }
  recording_requests_.push_back({request, requester, request_time_, deadline, std::move(callback)});
  if (recording_requests_.size() == 1) StartRecordingRequest();
}

void CallCoordinator::EndStreamedMeeting() {
  const auto create_command = [this](const CallRecord& record) {
    const bool is_over =
        streamed_meeting_.JudgeEntry(record, /*identity=*/{}) == MeetingVerdict::Streams::kEnd;
    return is_over ? CallCommand{StopMeetingStreams()} : CallCommand{Barrier()};
  };
  store_.AddRequest({create_command, context_.scheduler.GetNow() + kCommitTimeout, [](const auto&) {},
                     MetadataPriority::kUrgent});
}

void CallCoordinator::SecureCall(const Callback<std::monostate>& callback) {
  request_time_ = context_.scheduler.GetNow();
  store_.ScheduleRead();
  store_.AddRequest({[](const CallRecord&) { return CallCommand{Barrier()}; }, request_time_ + kCommitTimeout,
                     [callback](const Result<CommandResult>& result) {
                       callback(result ? kOk : Status(result.GetError()));
                     },
                     MetadataPriority::kNormal, CallCopier::OnSilence::kWait});
}

bool CallCoordinator::ProbeAbsence() {
  if (!store_.IsHeadAbsent()) return false;
  store_.ScheduleRead();
  return true;
}

void CallCoordinator::AddCommand(const CommandRequest& request, Timestamp deadline,
                                 std::function<CallCommand(const CallRecord&)> create_command,
                                 Callback<CommandResponse> callback) {
  const auto* change = std::get_if<ChangeSettings>(&request.action);
  std::optional<std::set<std::string>> identities;
  if (change != nullptr && request.accepts_excerpt) {
    identities.emplace().insert(change->identity);
    for (const auto& [identity, destination] : change->destinations) identities->insert(identity);
    for (const BreakoutUpdate& update : change->breakout_updates) identities->insert(update.identity);
  }
  store_.AddRequest({[id = request.id, time = request.time,
                      create_command = std::move(create_command)](const CallRecord& record) {
                       CallCommand command = create_command(record);
                       command.id = id;
                       command.request_time = time;
                       return command;
                     },
                     std::min(deadline, context_.scheduler.GetNow() + kCommitTimeout),
                     [this, needs_settings = change != nullptr, identities = std::move(identities),
                      callback = std::move(callback)](const Result<CommandResult>& result) {
                       if (!result) return callback(result.GetError());
                       CommandResponse response{*result};
                       const CallSettings& settings = FindRecord()->settings;
                       response.is_excerpt = identities && AreSettingsLarge(settings);
                       if (needs_settings)
                         response.settings =
                             response.is_excerpt ? CreateExcerpt(settings, *identities) : settings;
                       callback(std::move(response));
                     },
                     IsUrgent(request.action) ? MetadataPriority::kUrgent : MetadataPriority::kNormal});
}

void CallCoordinator::StartRecordingRequest() {
  while (!recording_requests_.empty()) {
    RecordingRequest& next = recording_requests_.front();
    const auto* stop = std::get_if<RecordingStopRequest>(&next.request.action);
    if (stop == nullptr) break;
    const EndRecording command{stop->recording_id, StopReason::kRequested, next.request.time};
    PrepareStop(next.deadline);
    AddCommand(
        next.request, next.deadline, [command](const CallRecord&) { return CallCommand{command}; },
        std::move(next.callback));
    recording_requests_.pop_front();
  }
  if (recording_requests_.empty()) return;
  const RecordingId recording_id =
      CreateRecordingId(call_id_, context_.scheduler.GetWallTime(), context_.scheduler.GenerateRandom());
  tasks_.AddTask(PrepareStart(recording_id, recording_requests_.front().deadline), [this, recording_id](
                                                                                       const Status& status) {
    if (recording_requests_.empty()) return;
    RecordingRequest start = std::move(recording_requests_.front());
    recording_requests_.pop_front();
    const auto create_command = [this, recording_id, time = start.request.time,
                                 requester = start.requester](const CallRecord& record) {
      return CallCommand{BeginRecording{recording_id, time, requester, meeting_.HasParticipants(record),
                                        monitor_.HasMedia(), meeting_.FindAbsenceForStart(record),
                                        speech_coverage_.ListUnconfirmedEdges(recording_id)}};
    };
    status ? AddCommand(start.request, start.deadline, create_command, std::move(start.callback))
           : start.callback(status.GetError());
    StartRecordingRequest();
  });
}

Task<Status> CallCoordinator::PrepareStart(RecordingId recording_id, Timestamp deadline) {
  if (call_id_ == kArchiveCallId)
    co_return Error{ErrorCode::kInvalidArgument, fmt::format("call_id={} is reserved", call_id_)};
  // It counts from the request's arrival, so that waiting starts fail together while etcd is down.
  const Timestamp arrival_time = recording_requests_.front().arrival_time;
  const Timestamp read_deadline = arrival_time + kCommitTimeout;
  while (FindRecord() == nullptr || !meeting_.CanJudgeStart(*FindRecord(), arrival_time)) {
    if (context_.scheduler.GetNow() >= (FindRecord() == nullptr ? read_deadline : deadline))
      co_return MakeControlPlaneError(
          fmt::format("it is unknown whether call_id={} has participants", call_id_));
    co_await SleepFor(context_.scheduler, kPresencePollInterval);
  }
  if (FindRecord()->head.recording && !meeting_.FindAbsenceForStart(*FindRecord())) co_return kOk;
  // A recording shares the call's composite, and one that waits for a meeting needs no slot yet.
  if (!slots_.HasComposite() && meeting_.HasParticipants(*FindRecord())) {
    const Status status = co_await store_.CheckCapacity(TenantClient::Resource::kSlot);
    if (!status) co_return status;
  }
  co_return co_await recording_service_.CheckStartPreconditions(recording_id);
}

bool CallCoordinator::RunMaintenance() {
  monitor_.RunMaintenance();
  slots_.RunMaintenance();
  const bool is_needed =
      on_changed_ || !store_.IsIdle() || !recording_requests_.empty() || !probed_join_ids_.empty();
  const CallRecord* record = FindRecord();
  if (record == nullptr)
    return is_needed || is_woken_ || context_.scheduler.GetNow() - request_time_ < kUnreadCallTimeout;
  presence_.RunMaintenance(*record);
  dialogs_.RunMaintenance(*record);
  dials_.RunMaintenance(*record);
  breakout_supervisor_.RunMaintenance(*record);
  live_streams_.OfferStreams(*record);
  meeting_.RunMaintenance(*record);
  streamed_meeting_.RunMaintenance(*record);
  const bool has_pending_edges = speech_coverage_.RunMaintenance();
  const bool has_due_work =
      !ListDueCommands(*record).empty() || store_.HasExpired() || store_.HasObsoletePatch();
  if (has_due_work) store_.ScheduleCommit();
  // The sweep finds a head that expires later.
  const bool expires_soon = record->head.sequence != 0 && record->GetSessions().empty() &&
                            !record->settings.expiry_time &&
                            store_.GetDeletionTime() <= context_.scheduler.GetWallTime() + kHeadRetention;
  return is_needed || has_due_work || has_pending_edges || expires_soon || !store_.IsSettled() ||
         record->head.IsActive() || store_.HasWriteExcess();
}

void CallCoordinator::FailRequests(const Error& error) {
  for (const RecordingRequest& request : std::exchange(recording_requests_, {})) request.callback(error);
  store_.FailRequests(error);
}

}  // namespace ronde
