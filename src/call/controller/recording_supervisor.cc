#include "call/controller/recording_supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "call/controller/recording_announcer.h"
#include "call/protocol/meeting_note_store.h"

namespace ronde {
namespace {

using Change = RecordingCatalog::Change;

constexpr BackoffPolicy kRetryPolicy = {.initial_delay = 250ms, .max_delay = 4s};
// A call is empty for a moment when its only participant moves to another edge.
constexpr TimeDelta kPendingStopDelay = 200ms;
// In this time a pending stop reaches the current controller, and that withdraws it.
constexpr TimeDelta kMinPendingStopAge = 5s;
// A recording whose writer is silent for this long is not being saved. It outlasts the failover of a writer.
constexpr TimeDelta kWriterTimeout = 4500ms;
static_assert(kWriterTimeout > 2 * kWriterStatusInterval);
// Spares the notes of a failover whose reads succeed. The predecessor's note may not have left its node.
constexpr TimeDelta kInheritedNoteDelay = 500ms;
// The participants of a failed node resume within this time of a newcomer's join.
constexpr TimeDelta kSuspensionReportDelay = 3s;
// Without any notice for this long, the announcers may have missed the stop.
constexpr TimeDelta kConfirmationTimeout = 5 * RecordingAnnouncer::kRefreshInterval / 2;

// Only a controller with participants starts a writer, except one that saves the tail of a failed ledger.
std::optional<WallTime> FindLastWriterStart(const RecordingRecord& record) {
  std::optional<WallTime> time;
  const Ledger* previous = nullptr;
  for (const Ledger& ledger : record.ledgers) {
    if (previous == nullptr || !previous->HasFailed() || previous->epoch != ledger.epoch)
      time = ledger.open_time;
    previous = &ledger;
  }
  return time;
}

}  // namespace

RecordingSupervisor::RecordingSupervisor(const ControllerContext& context,
                                         RecordingService& recording_service, CallObserver* observer,
                                         CallId call_id)
    : context_(context),
      recording_service_(recording_service),
      observer_(observer),
      call_id_(std::move(call_id)),
      creation_time_(context.scheduler.GetNow()),
      confirmation_time_(creation_time_),
      meeting_note_(call_id_, context.scheduler, context.messenger, context.membership,
                    context.meeting_notes),
      refusal_note_(call_id_, context.scheduler, context.messenger, context.membership,
                    context.meeting_notes),
      loss_note_(call_id_, context.scheduler, context.messenger, context.membership, context.meeting_notes),
      backoff_(kRetryPolicy),
      tasks_(context.scheduler),
      late_writes_(context.scheduler) {}

Registration RecordingSupervisor::AttachController(std::function<void()> on_changed) {
  on_changed_ = std::move(on_changed);
  needs_read_ |= !record_;
  Reconcile();
  return Registration([this] {
    on_changed_ = nullptr;
    waiting_admissions_.clear();
    if (is_composite_refused_) AddRefusal(context_.scheduler.GetWallTime());
    expects_writer_ = is_composite_refused_ = is_meeting_inherited_ = false;
    earliest_publisher_join_time_.reset();
    meeting_.SetOccupied(false, context_.scheduler.GetWallTime());
  });
}

void RecordingSupervisor::HandleReport(const EdgeReport& report, EdgeReportResponse& response) {
  is_meeting_inherited_ |=
      !meeting_.IsOccupied() && std::ranges::any_of(report.participants, [](const Participant& participant) {
        return participant.meeting.has_value();
      });
  meeting_.HandleReport(report, /*detects_losses=*/recording_id_ || lookup_state_ != LookupState::kRead,
                        context_.scheduler.GetWallTime());
  if (!std::ranges::all_of(report.participants, &Participant::is_unconfirmed)) {
    UpdateMeeting();
    response.meeting = DescribeMeeting();
  }
  if (meeting_.GetMeeting()) response.presence_time = meeting_.GetLastPresenceTime();
  // A room that dials again replaces its earlier session before that reaches the roster. Nor does a
  // resumed session reach it if its participant was removed meanwhile.
  for (const auto& [participant, reason, time, is_unadmitted] : report.departures) {
    if ((reason != DepartureReason::kReplaced && !participant.IsResumed()) || participant.sources.empty())
      continue;
    if (video_start_time_) {
      UpdateVideoStart(participant.join_time, /*is_earlier_session=*/true);
    } else {
      departed_publisher_join_time_ = std::min(departed_publisher_join_time_, participant.join_time);
    }
  }
}

void RecordingSupervisor::AdoptState(const CallState& state, std::optional<WallTime> presence_time) {
  is_meeting_inherited_ |= state.participant_count > 0;
  if (lookup_state_ != LookupState::kRead) {
    lookup_state_ = LookupState::kCached;
    if (state.recording_id) SetRecordingId(state.recording_id);
  }
  const WallTime now = context_.scheduler.GetWallTime();
  if (meeting_.AdoptState(state, std::min(presence_time.value_or(now), now)) && recording_id_ &&
      state.recording_id == recording_id_)
    binding_.AdoptMeeting(meeting_);
  const auto composite = std::ranges::find(state.renditions, kMainComposite, &RenditionStatus::key);
  if (recording_id_ && state.recording_id == recording_id_ && composite != state.renditions.end() &&
      !composite->location)
    AddRefusal(std::min(presence_time.value_or(now), now));
}

void RecordingSupervisor::FillState(bool has_confirmed_participant, CallState& state) {
  meeting_.SetOccupied(has_confirmed_participant, context_.scheduler.GetWallTime());
  UpdateMeeting();
  if (!std::exchange(expects_writer_, is_recording_ && has_confirmed_participant))
    writer_deadline_ = context_.scheduler.GetNow() + kWriterTimeout;
  earliest_publisher_join_time_.reset();
  if (!state.publishers.empty()) {
    const Participant& publisher = *std::ranges::min_element(state.publishers, {}, &Participant::join_time);
    earliest_publisher_join_time_ = publisher.join_time;
    if (expects_writer_) UpdateVideoStart(publisher.join_time, publisher.IsResumed());
  } else if (!state.audio_nodes.empty() && meeting_.IsOccupied()) {
    // The state does not list the participants without video.
    earliest_publisher_join_time_ = meeting_.GetMeeting()->start_time;
    if (expects_writer_) UpdateVideoStart(*earliest_publisher_join_time_, /*is_earlier_session=*/false);
  }
  UpdateMeetingNote();
  state.recording_id = is_recording_ ? recording_id_ : std::nullopt;
  state.recording_fault = is_recording_ ? save_fault_ : std::nullopt;
  state.meeting = DescribeMeeting();
  Reconcile();
}

std::optional<Meeting> RecordingSupervisor::DescribeMeeting() const {
  if (!meeting_.IsOccupied()) return std::nullopt;
  const bool is_undecided = recording_id_ ? binding_.NeedsLastActivityTime() && !HasCallEnded()
                                          : lookup_state_ != LookupState::kRead;
  const Meeting& meeting = *meeting_.GetMeeting();
  return Meeting{meeting.start_time, is_recording_ || (is_undecided && meeting.is_recorded),
                 is_undecided ? meeting.is_excluded : binding_.GetPendingStop().has_value()};
}

void RecordingSupervisor::ApplySettings(const CallSettings& settings) {
  settings_ = settings;
  call_end_time_ = std::max(call_end_time_, settings.GetLastEndTime());
  meeting_.SetCallEndTime(call_end_time_);
  UpdateMeeting();
}

bool RecordingSupervisor::HasCallEnded() const {
  return recording_id_ && call_end_time_ && GetCreationTime(*recording_id_) <= *call_end_time_;
}

bool RecordingSupervisor::MayMeetingResume() const {
  const std::optional<PendingStop>& pending_stop = binding_.GetPendingStop();
  return recording_id_ && !HasCallEnded() &&
         (!pending_stop || pending_stop->reason == StopReason::kParticipantsLost);
}

bool RecordingSupervisor::IsSuspended() const {
  return record_ && meeting_.IsOccupied() && !binding_.IsInProgress() && MayMeetingResume();
}

std::vector<MeetingNote> RecordingSupervisor::ListNotes() const {
  if (context_.meeting_notes == nullptr) return {};
  std::vector<MeetingNote> notes = context_.meeting_notes->ListNotes(call_id_);
  std::erase_if(notes, [this](const MeetingNote& note) {
    return note.loss || note.IsRefused(settings_, context_.scheduler.GetWallTime());
  });
  return notes;
}

MeetingStatus RecordingSupervisor::GetMeetingStatus(const RecordingChange& change) const {
  const Timestamp now = context_.scheduler.GetNow();
  if (!record_ || change.recording_id != recording_id_ || announced_revision_ > known_revision_ ||
      !context_.membership.HasAuthority())
    return {false};
  if (binding_.IsInProgress()) return {meeting_.IsOccupied()};
  if (binding_.IsArmed()) {
    return {std::ranges::none_of(ListNotes(), [this](const MeetingNote& note) {
      return note.last_occupied_time >= FindArmedTime(*record_);
    })};
  }
  if (binding_.GetPendingStop()) return {now >= next_pending_stop_time_, binding_.GetPendingStop()};
  // Nobody has resumed, and the last segments are unreachable.
  return {now - creation_time_ >= kResumeGracePeriod + 1s, CreateLostStop(context_.scheduler.GetWallTime())};
}

void RecordingSupervisor::SetCompositeRefused(bool is_refused) {
  is_refused &= is_recording_;
  if (std::exchange(is_composite_refused_, is_refused) == is_refused) return;
  const Timestamp now = context_.scheduler.GetNow();
  const TimeDelta duration = is_refused ? TimeDelta() : now - refusal_time_;
  AddRefusal(context_.scheduler.GetWallTime() - duration);
  refusal_time_ = now;
  Reconcile();
}

void RecordingSupervisor::AddRefusal(WallTime start_time) {
  if (unwritten_refusal_) start_time = std::min(start_time, unwritten_refusal_->first);
  unwritten_refusal_ = {start_time, context_.scheduler.GetWallTime()};
}

void RecordingSupervisor::HandleChange(const RecordingChange& change) {
  if (change.recording_id == recording_id_) confirmation_time_ = context_.scheduler.GetNow();
  if (change.revision <= known_revision_) return;
  if (change.recording_id) {
    announced_revision_ = std::max(announced_revision_, change.revision);
    next_attempt_time_ = {};
    return Reconcile();
  }
  // A recording may have started and stopped unseen.
  if (!recording_id_ && lookup_state_ != LookupState::kRead && observer_ != nullptr)
    observer_->HandleRecordingChange(call_id_);
  known_revision_ = change.revision;
  lookup_state_ = LookupState::kRead;
  SetRecordingId(std::nullopt);
  if (on_changed_) on_changed_();
}

void RecordingSupervisor::HandleWriterStatus(NodeIdentity writer, const WriterStatus& status) {
  if (status.recording_id != recording_id_ || status.epoch < writer_epoch_ || !binding_.IsInProgress())
    return;
  writer_epoch_ = status.epoch;
  writer_ = writer;
  if (suspended_writer_ != writer) suspended_writer_.reset();
  writer_deadline_ = context_.scheduler.GetNow() + kWriterTimeout;
  SetSaveFault(status.fault, status.detail);
  Reconcile();
}

void RecordingSupervisor::RunMaintenance() {
  const Timestamp now = context_.scheduler.GetNow();
  // The writer's silence says nothing while this node is cut off, unless the call has no composite.
  if (!context_.membership.HasAuthority() && !is_composite_refused_) writer_deadline_ = now + kWriterTimeout;
  if (recording_id_) {
    UpdateMeeting();
    if (expects_writer_ && now >= writer_deadline_)
      SetSaveFault(is_composite_refused_ ? SaveFault::kNoEncoder : SaveFault::kNoWriter);
    if (suspension_time_ && now - *suspension_time_ >= kSuspensionReportDelay)
      SetSaveFault(SaveFault::kNoWriter, "no participant of the recorded meeting is in the call");
    needs_read_ |= tasks_.GetTaskCount() == 0 && now - confirmation_time_ >= kConfirmationTimeout;
  }
  UpdateMeetingNote();
  Reconcile();
}

bool RecordingSupervisor::IsFinished() const {
  // A start request that was made during the call can arrive after it, and must not arm for the next meeting.
  return !HasController() && !recording_id_ && late_writes_.GetTaskCount() == 0 &&
         announced_revision_ <= known_revision_ &&
         context_.scheduler.GetNow() - creation_time_ >= kRejoinTimeout &&
         meeting_.GetLastOccupiedTime() <= context_.scheduler.GetWallTime() - kRejoinTimeout;
}

void RecordingSupervisor::SetRecordingId(const std::optional<RecordingId>& recording_id) {
  if (recording_id == recording_id_) return;
  if (const std::optional<TimeRange> refusal = std::exchange(unwritten_refusal_, std::nullopt))
    late_writes_.AddTask(WriteLateRefusal(*recording_id_, *refusal));
  refusal_note_.AbandonNote();
  loss_note_.WithdrawNote();
  recording_id_ = recording_id;
  record_.reset();
  binding_ = {};
  suspension_time_.reset();
  stop_time_.reset();
  video_start_time_.reset();
  corrected_video_start_time_.reset();
  save_fault_.reset();
  is_recording_ = expects_writer_ = is_composite_refused_ = false;
  writer_epoch_ = {};
  writer_ = suspended_writer_ = std::nullopt;
  is_fault_reported_ = false;
  if (observer_ != nullptr) observer_->HandleRecordingChange(call_id_);
}

void RecordingSupervisor::ObserveRecord(const RecordingRecord& record) {
  const Timestamp now = context_.scheduler.GetNow();
  if (!record_ && !save_fault_) save_fault_ = record.save_fault;
  if (!record.pending_stop) {
    if (stop_time_ && binding_.GetPendingStop()) next_pending_stop_time_ = now + kMinPendingStopAge;
    stop_time_.reset();
  } else if (!stop_time_ || record_->pending_stop != record.pending_stop) {
    stop_time_ = now + std::clamp(record.pending_stop->deadline - context_.scheduler.GetWallTime(),
                                  kMinPendingStopAge, kResumeTimeout);
  }
  record_ = record;
  UpdateMeeting();
}

void RecordingSupervisor::UpdateMeeting() {
  if (!recording_id_) return;
  const Timestamp now = context_.scheduler.GetNow();
  const bool was_in_progress = binding_.IsInProgress();
  if (record_ && !was_in_progress && meeting_.IsOccupied() && FindArmedTime(*record_)) {
    for (const MeetingNote& note : ListNotes())
      meeting_.AddEarlierMeeting(note.GetFirstTime(), note.last_occupied_time);
  }
  const std::optional<WallTime> noted_max_join_time =
      record_ && record_->pending_stop ? FindNotedMaxJoinTime(record_->pending_stop->empty_time)
                                       : std::nullopt;
  binding_.Update(record_ ? &*record_ : nullptr, noted_max_join_time, meeting_);
  if (!video_start_time_) video_start_time_ = binding_.GetMissedVideoTime();
  if (was_in_progress && !binding_.IsInProgress()) next_pending_stop_time_ = now + kPendingStopDelay;
  if (!binding_.IsInProgress() && MayMeetingResume()) suspended_writer_ = writer_;
  if (IsSuspended()) {
    suspension_time_ = suspension_time_.value_or(now);
  } else {
    if (std::exchange(suspension_time_, std::nullopt) && binding_.IsInProgress()) SetSaveFault(std::nullopt);
    if (binding_.GetPendingStop()) save_fault_.reset();
  }
  const bool is_recording = binding_.MayRecord() && !HasCallEnded();
  if (std::exchange(is_recording_, is_recording) != is_recording && on_changed_) on_changed_();
}

bool RecordingSupervisor::IsRecordKnown() const {
  return lookup_state_ == LookupState::kRead && announced_revision_ <= known_revision_ &&
         (record_ || (!recording_id_ && !needs_read_));
}

bool RecordingSupervisor::IsRecordUnbound() const {
  return record_ && FindArmedTime(*record_).value_or(WallTime::max()) <= meeting_.GetLastOccupiedTime();
}

bool RecordingSupervisor::IsMeetingDurable() const {
  return context_.meeting_notes == nullptr || (IsRecordKnown() && !IsRecordUnbound()) ||
         (meeting_note_.IsDurable() && noted_meeting_number_ == meeting_.GetMeetingNumber());
}

void RecordingSupervisor::UpdateRefusalNote() {
  // The note of an unbound record's meeting marks the same time.
  if (!unwritten_refusal_ || IsRecordUnbound()) return refusal_note_.WithdrawNote();
  if (!record_ || (!binding_.IsInProgress() && !binding_.GetPendingStop())) return;
  const auto [start_time, end_time] = *unwritten_refusal_;
  const PendingStop stop = binding_.GetPendingStop().value_or(CreateLostStop(meeting_.GetLastOccupiedTime()));
  if (stop.empty_time <= start_time) return refusal_note_.WithdrawNote();
  refusal_note_.UpdateNote(
      start_time, is_composite_refused_ ? stop.empty_time : std::min(end_time, stop.empty_time),
      /*video_start_time=*/{}, /*unadmitted_identities=*/{}, UnsavedMeeting{*recording_id_, stop});
}

void RecordingSupervisor::UpdateLossNote() {
  // The controller can move while the roster still lists the lost participants.
  const std::optional<WallTime> max_join_time =
      binding_.IsInProgress() ? meeting_.FindMaxJoinTimeAfterLosses() : binding_.FindObservedMaxJoinTime();
  const std::optional<PendingStop>& stop = binding_.GetPendingStop();
  const bool is_leave = stop && stop->reason != StopReason::kParticipantsLost;
  if (!max_join_time || !record_ || FindArmedTime(*record_) ||
      (record_->pending_stop && *max_join_time <= record_->pending_stop->empty_time) ||
      (is_leave && record_->pending_stop))
    return loss_note_.WithdrawNote();
  // With these times, a holder of release 0.2.0 changes no record.
  loss_note_.UpdateNote(record_->start_time, record_->start_time, /*video_start_time=*/{},
                        /*unadmitted_identities=*/{}, /*unsaved_meeting=*/{},
                        MeetingLoss{*recording_id_, *max_join_time});
  // Without the note, a successor takes the leave for a loss.
  if (is_leave) loss_note_.FlushNote();
}

std::optional<WallTime> RecordingSupervisor::FindNotedMaxJoinTime(WallTime activity_time) const {
  if (context_.meeting_notes == nullptr) return std::nullopt;
  std::optional<WallTime> time;
  for (const MeetingNote& note : context_.meeting_notes->ListNotes(call_id_)) {
    if (note.loss && note.loss->recording_id == recording_id_ && note.loss->max_join_time > time)
      time = note.loss->max_join_time;
  }
  const bool has_continued =
      time < activity_time - kMaxOrphanDuration || time < FindLastWriterStart(*record_);
  return has_continued ? std::nullopt : time;
}

void RecordingSupervisor::UpdateMeetingNote() {
  UpdateLossNote();
  UpdateRefusalNote();
  if (std::exchange(noted_meeting_number_, meeting_.GetMeetingNumber()) != noted_meeting_number_) {
    meeting_note_.FlushNote();
    meeting_note_.AbandonNote();
  }
  const TimeDelta age = context_.scheduler.GetNow() - creation_time_;
  const bool has_waiting_admission = !waiting_admissions_.empty();
  const bool needs_note =
      IsRecordKnown() ? IsRecordUnbound() || (record_ && video_start_time_ && !record_->video_start_time)
                      : !is_meeting_inherited_ || has_waiting_admission || age >= kInheritedNoteDelay;
  if (needs_note && meeting_.GetMeeting()) {
    meeting_note_.UpdateNote(meeting_.GetInterval().first_join_time, meeting_.GetLastOccupiedTime(),
                             earliest_publisher_join_time_);
    if (IsRecordUnbound()) meeting_note_.FlushNote();
  } else if (lookup_state_ == LookupState::kRead && announced_revision_ <= known_revision_) {
    // Only the record itself shows that the note is superfluous.
    meeting_note_.WithdrawNote();
  } else {
    meeting_note_.AbandonNote();
  }
  if (has_waiting_admission) RunWaitingAdmissions();
}

void RecordingSupervisor::RunWhenMeetingIsDurable(NodeId edge_node, std::function<void()> task) {
  if (IsMeetingDurable()) return task();
  waiting_admissions_[edge_node] = std::move(task);
}

void RecordingSupervisor::RunWaitingAdmissions() {
  if (!IsMeetingDurable()) return meeting_note_.SyncNote([this] { UpdateMeetingNote(); });
  for (const auto& [edge_node, task] : std::exchange(waiting_admissions_, {})) task();
}

// After a loss of all nodes, a room dials in as a new participant, possibly before an earlier sender resumes.
void RecordingSupervisor::UpdateVideoStart(WallTime time, bool is_earlier_session) {
  const bool is_in_recovery_period = context_.scheduler.GetNow() - creation_time_ < 2 * kResumeGracePeriod;
  if (video_start_time_) {
    if (!is_in_recovery_period || !is_earlier_session || time >= *video_start_time_) return;
    if (!corrected_video_start_time_) corrected_video_start_time_ = video_start_time_;
  } else if (is_in_recovery_period && departed_publisher_join_time_ >= GetCreationTime(*recording_id_)) {
    time = std::min(time, departed_publisher_join_time_);
  }
  video_start_time_ = time;
}

void RecordingSupervisor::SetSaveFault(std::optional<SaveFault> fault, std::string_view detail) {
  const bool was_reported = std::exchange(is_fault_reported_, fault.has_value());
  if (std::exchange(save_fault_, fault) == fault && (fault || !was_reported)) return;
  if (fault) {
    context_.counters.Increment("recording_save_faults");
    spdlog::error("event=recording_not_saving recording_id={} cause={} detail={:?}", *recording_id_,
                  GetName(*fault), detail);
  } else {
    spdlog::info("event=recording_saving recording_id={}", *recording_id_);
  }
  if (observer_ != nullptr) observer_->HandleSaveFault(*recording_id_, fault);
  if (on_changed_) on_changed_();
}

bool RecordingSupervisor::EditRecord(RecordingRecord& record) const {
  const Timestamp now = context_.scheduler.GetNow();
  const WallTime wall_time = context_.scheduler.GetWallTime();
  if (HasCallEnded()) return record.SetStopTime(wall_time, StopReason::kCallEnded);
  if (binding_.IsArmed()) {
    if (record.armed_time)
      return wall_time - *record.armed_time >= kArmedTimeout &&
             record.SetStopTime(record.start_time, StopReason::kNeverStarted);
    // Release 0.1.0 had no such timeout, so it begins with the upgrade.
    record.armed_time = wall_time;
    return true;
  }
  if (binding_.NeedsLastActivityTime()) return std::exchange(record.save_fault, save_fault_) != save_fault_;
  const std::optional<PendingStop>& pending_stop = binding_.GetPendingStop();
  if (pending_stop && record.pending_stop == pending_stop && stop_time_ && now >= *stop_time_)
    return record.SetStopTime(pending_stop->empty_time, pending_stop->reason);

  bool has_changed = false;
  const auto assign = [&](auto& field, const auto& value) {
    has_changed |= std::exchange(field, value) != value;
  };
  if (FindArmedTime(record)) {
    record.armed_time.reset();
    record.meeting_time = binding_.GetMeetingTime();
    has_changed = true;
  }
  if (!pending_stop || now >= next_pending_stop_time_) assign(record.pending_stop, pending_stop);
  if (video_start_time_ &&
      (!record.video_start_time || record.video_start_time == corrected_video_start_time_))
    assign(record.video_start_time, std::max(*video_start_time_, record.start_time));
  assign(record.save_fault, save_fault_);
  return has_changed;
}

void RecordingSupervisor::Reconcile() {
  const Timestamp now = context_.scheduler.GetNow();
  if (tasks_.GetTaskCount() > 0 || now < next_attempt_time_) return;
  const auto handle_outcome = [this](const Status& status) {
    if (status) {
      backoff_.Reset();
      UpdateMeetingNote();
      return Reconcile();
    }
    next_attempt_time_ = context_.scheduler.GetNow() + backoff_.TakeDelay(context_.scheduler);
  };
  if (needs_read_ || announced_revision_ > known_revision_)
    return tasks_.AddTask(ReadRecord(), handle_outcome);
  if (!record_ || !context_.membership.HasAuthority()) return;
  // `record_` lacks the writers' changes of the ledgers.
  if (RecordingRecord record = *record_; unwritten_refusal_ || EditRecord(record))
    return tasks_.AddTask(WriteRecord(), handle_outcome);
  // After a failover the participants resume, which saves reading the timeline.
  if (binding_.NeedsLastActivityTime() &&
      (meeting_.IsOccupied() || now - creation_time_ >= kResumeGracePeriod))
    tasks_.AddTask(ReadLastActivityTime(), handle_outcome);
}

Task<Status> RecordingSupervisor::ReadRecord() {
  const Revision min_revision = announced_revision_;
  const Result<ActiveRecord> active = co_await recording_service_.ReadActiveRecord(call_id_);
  lookup_state_ = std::max(lookup_state_, active ? LookupState::kRead : LookupState::kCached);
  if (on_changed_) on_changed_();
  if (!active) co_return active.GetError();
  needs_read_ = false;
  confirmation_time_ = context_.scheduler.GetNow();
  if (active->revision < known_revision_ && !recording_id_) co_return kOk;
  known_revision_ = std::max({known_revision_, active->revision, min_revision});
  SetRecordingId(active->recording ? std::optional(active->recording->id) : std::nullopt);
  if (active->recording) ObserveRecord(active->recording->record);
  co_return kOk;
}

Task<Status> RecordingSupervisor::ReadLastActivityTime() {
  const RecordingId recording_id = *recording_id_;
  const Result<RecordingService::LastActivity> activity =
      co_await recording_service_.FindLastActivityTime(recording_id);
  if (!activity) co_return activity.GetError();
  if (recording_id != recording_id_) co_return kOk;
  // A composite that has lost its controller records frozen tiles until it stops by itself. What it saved
  // since this takeover does not show that anybody was in the call.
  const WallTime now = context_.scheduler.GetWallTime();
  const WallTime takeover_time = now - (context_.scheduler.GetNow() - creation_time_);
  WallTime activity_time = std::clamp(takeover_time, activity->time - kMaxOrphanDuration, activity->time);
  activity_time = std::max(activity_time, record_->meeting_time.value_or(activity_time));
  activity_time = std::max(activity_time, FindLastWriterStart(*record_).value_or(activity_time));
  // A time that is too early would take the meeting's own participants for those of the next one.
  const bool needs_exact_time = meeting_.IsOccupied()
                                    ? meeting_.GetMeeting()->start_time > activity_time + kRejoinTimeout
                                    : now < takeover_time + kResumeTimeout;
  if (activity->is_lower_bound && needs_exact_time)
    co_return Error{ErrorCode::kUnavailable, "the recording's last segments are unreachable"};
  binding_.SetLastActivityTime(activity_time, FindNotedMaxJoinTime(activity_time), now);
  UpdateMeeting();
  if (on_changed_) on_changed_();
  co_return kOk;
}

Task<Status> RecordingSupervisor::WriteRecord() {
  const RecordingId recording_id = *recording_id_;
  std::optional<TimeRange> refusal;
  const RecordingCatalog::Mutation edit_record = [&](RecordingRecord& record) -> Result<Change> {
    refusal.reset();
    if (record.stop_time || recording_id != recording_id_) return Change::kNone;
    if (!context_.membership.HasAuthority())
      return Error{ErrorCode::kUnavailable, "the node has no authority"};
    ObserveRecord(record);
    refusal = unwritten_refusal_;
    const bool has_marked_refusal = refusal && record.MarkMissingEncoder(refusal->first, refusal->second);
    return EditRecord(record) || has_marked_refusal ? Change::kWrite : Change::kNone;
  };
  const Result<StoredRecording> stored = co_await recording_service_.UpdateRecord(recording_id, edit_record);
  if (!stored) {
    needs_read_ |= stored.GetError().code == ErrorCode::kNotFound;
    co_return stored.GetError();
  }
  if (recording_id != recording_id_) co_return kOk;
  if (refusal == unwritten_refusal_) unwritten_refusal_.reset();
  if (!stored->record.stop_time) {
    known_revision_ = std::max(known_revision_, stored->revision);
    ObserveRecord(stored->record);
    co_return kOk;
  }
  spdlog::info("event=recording_stopped recording_id={} reason={}", recording_id,
               GetName(stored->record.stop_reason));
  SetRecordingId(std::nullopt);
  if (on_changed_) on_changed_();
  co_return kOk;
}

Task<Status> RecordingSupervisor::WriteLateRefusal(RecordingId recording_id, TimeRange refusal) {
  const RecordingCatalog::Mutation mark_refusal = [&](RecordingRecord& record) -> Result<Change> {
    return record.MarkMissingEncoder(refusal.first, refusal.second) ? Change::kWrite : Change::kNone;
  };
  Backoff backoff(kRetryPolicy);
  while (true) {
    const Result<StoredRecording> stored =
        co_await recording_service_.UpdateRecord(recording_id, mark_refusal);
    if (stored) co_return kOk;
    if (stored.GetError().code != ErrorCode::kUnavailable) co_return stored.GetError();
    co_await SleepFor(context_.scheduler, backoff.TakeDelay(context_.scheduler));
  }
}

}  // namespace ronde
