#include "call/controller/recording_supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "call/controller/recording_announcer.h"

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
// How long a rendition runs without a controller.
constexpr TimeDelta kMaxOrphanDuration = 10s;
// Without any notice for this long, the announcers may have missed the stop.
constexpr TimeDelta kConfirmationTimeout = 5 * RecordingAnnouncer::kRefreshInterval / 2;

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
      backoff_(kRetryPolicy),
      tasks_(context.scheduler) {}

Registration RecordingSupervisor::AttachController(std::function<void()> on_changed) {
  on_changed_ = std::move(on_changed);
  needs_read_ |= !record_;
  Reconcile();
  return Registration([this] {
    on_changed_ = nullptr;
    has_video_ = is_composite_refused_ = is_meeting_inherited_ = false;
    earliest_publisher_join_time_.reset();
    meeting_.SetRoster(std::nullopt, false, context_.scheduler.GetWallTime());
  });
}

void RecordingSupervisor::HandleReport(const EdgeReport& report) {
  // Departures count also between two recordings.
  if (recording_id_ || lookup_state_ != LookupState::kRead || !report.departures.empty())
    meeting_.HandleReport(report, context_.scheduler.GetWallTime());
  // A room that dials again replaces its earlier session before that reaches the roster.
  for (const auto& [participant, reason] : report.departures) {
    if (reason == DepartureReason::kReplaced && video_start_time_ && !participant.sources.empty())
      UpdateVideoStart(participant.join_time, /*is_earlier_session=*/true);
  }
}

void RecordingSupervisor::AdoptState(const CallState& state) {
  is_meeting_inherited_ |= state.participant_count > 0;
  if (lookup_state_ != LookupState::kRead) {
    lookup_state_ = LookupState::kCached;
    if (state.recording_id) SetRecordingId(state.recording_id);
  }
  if (recording_id_ && state.recording_id == recording_id_ && state.participant_count > 0)
    meeting_.AdoptState(state, context_.scheduler.GetWallTime());
}

void RecordingSupervisor::FillState(const Participant* earliest, bool has_resumed_participant,
                                    CallState& state) {
  meeting_.SetRoster(earliest != nullptr ? std::optional(earliest->join_time) : std::nullopt,
                     has_resumed_participant, context_.scheduler.GetWallTime());
  UpdateMeeting();
  if (!std::exchange(has_video_, is_recording_ && earliest != nullptr && !state.publishers.empty()))
    writer_deadline_ = context_.scheduler.GetNow() + kWriterTimeout;
  earliest_publisher_join_time_.reset();
  if (!state.publishers.empty()) {
    const Participant& publisher = *std::ranges::min_element(state.publishers, {}, &Participant::join_time);
    earliest_publisher_join_time_ = publisher.join_time;
    if (has_video_) UpdateVideoStart(publisher.join_time, publisher.generation > 1);
  }
  is_meeting_inherited_ |= has_resumed_participant;
  UpdateMeetingNote();
  state.recording_id = is_recording_ ? recording_id_ : std::nullopt;
  state.recording_fault = save_fault_;
  Reconcile();
}

void RecordingSupervisor::SetCompositeRefused(bool is_refused) {
  is_refused &= is_recording_;
  if (std::exchange(is_composite_refused_, is_refused) == is_refused) return;
  needs_encoder_gap_ = is_refused;
  Reconcile();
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

void RecordingSupervisor::HandleWriterStatus(const WriterStatus& status) {
  if (status.recording_id != recording_id_ || status.epoch < writer_epoch_ || !meeting_.IsInProgress())
    return;
  writer_epoch_ = status.epoch;
  writer_deadline_ = context_.scheduler.GetNow() + kWriterTimeout;
  SetSaveFault(status.fault, status.detail);
  Reconcile();
}

void RecordingSupervisor::RunMaintenance() {
  const Timestamp now = context_.scheduler.GetNow();
  // The writer's silence says nothing while this node is cut off.
  if (!context_.membership.HasAuthority()) writer_deadline_ = now + kWriterTimeout;
  if (recording_id_) {
    UpdateMeeting();
    if (has_video_ && now >= writer_deadline_)
      SetSaveFault(is_composite_refused_ ? SaveFault::kNoEncoder : SaveFault::kNoWriter);
    needs_read_ |= tasks_.GetTaskCount() == 0 && now - confirmation_time_ >= kConfirmationTimeout;
  }
  UpdateMeetingNote();
  Reconcile();
}

bool RecordingSupervisor::IsFinished() const {
  // A start request that was made during the call can arrive after it, and must not arm for the next meeting.
  return !HasController() && !recording_id_ && announced_revision_ <= known_revision_ &&
         context_.scheduler.GetNow() - creation_time_ >= kRejoinTimeout &&
         meeting_.GetLastOccupiedTime() <= context_.scheduler.GetWallTime() - kRejoinTimeout;
}

void RecordingSupervisor::SetRecordingId(const std::optional<RecordingId>& recording_id) {
  if (recording_id == recording_id_) return;
  recording_id_ = recording_id;
  record_.reset();
  meeting_.Reset();
  stop_time_.reset();
  video_start_time_.reset();
  corrected_video_start_time_.reset();
  save_fault_.reset();
  is_recording_ = has_video_ = is_composite_refused_ = needs_encoder_gap_ = false;
  writer_epoch_ = {};
  if (observer_ != nullptr) observer_->HandleRecordingChange(call_id_);
}

void RecordingSupervisor::ObserveRecord(const RecordingRecord& record) {
  const Timestamp now = context_.scheduler.GetNow();
  if (!record_ && !save_fault_) save_fault_ = record.save_fault;
  if (!record.pending_stop) {
    if (stop_time_ && meeting_.GetPendingStop()) next_pending_stop_time_ = now + kMinPendingStopAge;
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
  const bool was_in_progress = meeting_.IsInProgress();
  meeting_.Update(record_ ? &*record_ : nullptr);
  if (!video_start_time_) video_start_time_ = meeting_.GetMissedVideoTime();
  if (was_in_progress && !meeting_.IsInProgress())
    next_pending_stop_time_ = context_.scheduler.GetNow() + kPendingStopDelay;
  if (meeting_.GetPendingStop()) save_fault_.reset();
  if (std::exchange(is_recording_, meeting_.MayRecord()) != is_recording_ && on_changed_) on_changed_();
}

void RecordingSupervisor::UpdateMeetingNote() {
  const WallTime time = meeting_.GetLastPresenceTime();
  bool needs_note = time != WallTime::min();
  if (lookup_state_ != LookupState::kRead || announced_revision_ > known_revision_ ||
      (recording_id_ && !record_)) {
    needs_note &=
        !is_meeting_inherited_ || context_.scheduler.GetNow() - creation_time_ >= kInheritedNoteDelay;
  } else {
    needs_note &= record_ && (record_->armed_time.value_or(WallTime::max()) <= time ||
                              (video_start_time_ && !record_->video_start_time));
  }
  if (needs_note) return meeting_note_.UpdateNote(time, earliest_publisher_join_time_);
  // Only the record itself shows that the note is superfluous.
  if (lookup_state_ == LookupState::kRead && announced_revision_ <= known_revision_)
    return meeting_note_.WithdrawNote();
  meeting_note_.AbandonNote();
}

// After a loss of all nodes, a room dials in as a new participant, possibly before an earlier sender resumes.
void RecordingSupervisor::UpdateVideoStart(WallTime time, bool is_earlier_session) {
  if (video_start_time_) {
    const bool is_in_recovery_period = context_.scheduler.GetNow() - creation_time_ < 2 * kResumeGracePeriod;
    if (!is_in_recovery_period || !is_earlier_session || time >= *video_start_time_) return;
    if (!corrected_video_start_time_) corrected_video_start_time_ = video_start_time_;
  }
  video_start_time_ = time;
}

void RecordingSupervisor::SetSaveFault(std::optional<SaveFault> fault, std::string_view detail) {
  if (std::exchange(save_fault_, fault) == fault) return;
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
  if (meeting_.IsArmed())
    return wall_time - *record.armed_time >= kArmedTimeout &&
           record.SetStopTime(record.start_time, StopReason::kNeverStarted);
  if (meeting_.NeedsLastActivityTime()) return false;
  const std::optional<PendingStop>& pending_stop = meeting_.GetPendingStop();
  if (pending_stop && stop_time_ && now >= *stop_time_)
    return record.SetStopTime(pending_stop->empty_time, pending_stop->reason);

  bool has_changed = false;
  const auto assign = [&](auto& field, const auto& value) {
    has_changed |= std::exchange(field, value) != value;
  };
  if (record.armed_time) {
    assign(record.armed_time, std::nullopt);
    record.meeting_time = wall_time;
  }
  if (!pending_stop || now >= next_pending_stop_time_) assign(record.pending_stop, pending_stop);
  if (video_start_time_ &&
      (!record.video_start_time || record.video_start_time == corrected_video_start_time_))
    assign(record.video_start_time, std::max(*video_start_time_, record.start_time));
  assign(record.save_fault, save_fault_);
  if (needs_encoder_gap_) has_changed |= record.MarkMissingEncoder(wall_time);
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
  // After a failover the participants resume, which saves reading the timeline.
  if (meeting_.NeedsLastActivityTime() &&
      (meeting_.IsOccupied() || now - creation_time_ >= kResumeGracePeriod))
    return tasks_.AddTask(ReadLastActivityTime(), handle_outcome);
  // `record_` lacks the writers' changes of the ledgers.
  if (RecordingRecord record = *record_; needs_encoder_gap_ || EditRecord(record))
    tasks_.AddTask(WriteRecord(), handle_outcome);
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
  // Only a controller with participants starts a writer.
  if (!record_->ledgers.empty()) activity_time = std::max(activity_time, record_->ledgers.back().open_time);
  // A time that is too early would take the meeting's own participants for those of the next one.
  if (activity->is_lower_bound && now < takeover_time + kResumeTimeout &&
      !meeting_.HasJoinedBy(activity_time + kRejoinTimeout))
    co_return Error{ErrorCode::kUnavailable, "the recording's last segments are unreachable"};
  meeting_.SetLastActivityTime(activity_time, now);
  UpdateMeeting();
  co_return kOk;
}

Task<Status> RecordingSupervisor::WriteRecord() {
  const RecordingId recording_id = *recording_id_;
  bool has_checked_encoder_gap = false;
  const RecordingCatalog::Mutation edit_record = [&](RecordingRecord& record) -> Result<Change> {
    if (record.stop_time || recording_id != recording_id_) return Change::kNone;
    if (!context_.membership.HasAuthority())
      return Error{ErrorCode::kUnavailable, "the node has no authority"};
    ObserveRecord(record);
    has_checked_encoder_gap = needs_encoder_gap_;
    return EditRecord(record) ? Change::kWrite : Change::kNone;
  };
  const Result<StoredRecording> stored = co_await recording_service_.UpdateRecord(recording_id, edit_record);
  if (!stored) {
    needs_read_ |= stored.GetError().code == ErrorCode::kNotFound;
    co_return stored.GetError();
  }
  if (recording_id != recording_id_) co_return kOk;
  if (has_checked_encoder_gap) needs_encoder_gap_ = false;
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

}  // namespace ronde
