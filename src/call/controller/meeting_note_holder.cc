#include "call/controller/meeting_note_holder.h"

#include <algorithm>

#include "call/controller/meeting_binding.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr TimeDelta kPollInterval = 500ms;
// A successor needs the note of a loss when an outage of the metadata store ends.
constexpr TimeDelta kLossLifetime = 24h;

// Returns true if it has changed `record`.
bool ApplyUnsavedMeeting(const MeetingNote& note, RecordingRecord& record) {
  const PendingStop& stop = note.unsaved_meeting->stop;
  const bool has_later_ledger =
      !record.ledgers.empty() && record.ledgers.back().open_time > note.GetFirstTime();
  bool is_stop_outdated = false;
  if (record.stop_time) {
    // A pending stop was executed although the meeting had continued, or is from an older version of `note`.
    const WallTime min_stop_time = has_later_ledger ? note.GetFirstTime() : stop.empty_time;
    is_stop_outdated =
        *record.stop_time < min_stop_time && (record.stop_reason == StopReason::kParticipantsLeft ||
                                              record.stop_reason == StopReason::kParticipantsLost);
    if (is_stop_outdated) record.stop_time = stop.empty_time;
  } else if (!has_later_ledger) {
    is_stop_outdated = !record.pending_stop || record.pending_stop->empty_time < stop.empty_time;
    // A controller that has the meeting withdraws it.
    if (is_stop_outdated) record.pending_stop = stop;
  }
  return record.MarkMissingEncoder(note.GetFirstTime(), note.last_occupied_time) || is_stop_outdated;
}

// Likewise.
bool ApplyNote(const MeetingNote& note, RecordingRecord& record) {
  if (record.deletion_time) return false;
  if (note.unsaved_meeting) return ApplyUnsavedMeeting(note, record);
  bool has_changed = false;
  if (const std::optional<WallTime> armed_time = FindArmedTime(record);
      armed_time && *armed_time <= note.last_occupied_time) {
    record.armed_time.reset();
    record.meeting_time = std::max(*armed_time, note.GetFirstTime());
    // A controller that has the meeting withdraws it.
    record.pending_stop = CreateLostStop(note.last_occupied_time);
    has_changed = true;
  }
  if (note.video_start_time) {
    const WallTime time = std::max(*note.video_start_time, record.start_time);
    if (time < record.video_start_time.value_or(WallTime::max())) {
      record.video_start_time = time;
      has_changed = true;
    }
  }
  return has_changed;
}

}  // namespace

MeetingNoteHolder::MeetingNoteHolder(const ControllerContext& context, RecordingService& recording_service,
                                     SettingsStore& settings_store)
    : context_(context),
      recording_service_(recording_service),
      settings_store_(settings_store),
      persist_timer_(context.scheduler, [this] { context_.meeting_notes->PersistUpdates(); }),
      tasks_(context.scheduler) {
  if (context.meeting_notes == nullptr) return;
  note_handler_ =
      context.messenger.RegisterHandler<MeetingNote>([this](const MessageSender&, const MeetingNote& note) {
        context_.meeting_notes->StoreNote(note, context_.scheduler.GetNow());
        context_.meeting_notes->PersistNote(note.id);
      });
  sync_handler_ = context.messenger.RegisterRequestHandler<MeetingNoteSyncRequest>(
      [this](const MessageSender&, const MeetingNoteSyncRequest& request, const auto& responder) {
        context_.meeting_notes->SyncNote(
            request.note_id, guard_.Bind([responder](const Status& status) { responder(status); }));
      });
  persist_timer_.StartPeriodic(MeetingNote::kSendInterval);
  tasks_.AddTask(WriteAbandonedNotes());
}

// One note at a time bounds the load on a metadata store that has just returned.
Task<bool> MeetingNoteHolder::WriteAbandonedNotes() {
  MeetingNoteStore& store = *context_.meeting_notes;
  while (true) {
    co_await SleepFor(context_.scheduler, kPollInterval);
    for (auto note = store.FindAbandonedNote(context_.scheduler.GetNow()); note;
         note = store.FindAbandonedNote(context_.scheduler.GetNow())) {
      if (note->loss) {
        const TimeDelta lifetime =
            note->loss->max_join_time + kLossLifetime - context_.scheduler.GetWallTime();
        lifetime > 0s ? store.StoreNote(*note, context_.scheduler.GetNow() + lifetime)
                      : store.RemoveNote(note->id);
        continue;
      }
      const Status status = co_await WriteNote(*note);
      if (status) {
        store.RemoveNote(note->id);
        continue;
      }
      if (status.GetError().code != ErrorCode::kNotFound) break;
      // Postpones the retry, so that other notes proceed. The author may have changed or withdrawn the note.
      for (const MeetingNote& current_note : store.ListNotes(note->call_id)) {
        if (current_note.id == note->id) store.StoreNote(current_note, context_.scheduler.GetNow());
      }
    }
  }
}

// Fails with kNotFound if the catalog may lack a recording of `note`, as after a restore.
Task<Status> MeetingNoteHolder::WriteNote(MeetingNote note) {
  using Change = RecordingCatalog::Change;
  if (!note.unadmitted_identities.empty()) {
    Channel<Result<CallSettings>> reads;
    settings_store_.ReadSettings(note.call_id, reads.CreateCallback());
    const Result<CallSettings> settings = co_await reads.Receive();
    // Unreadable settings must not block the notes of other calls.
    if (!settings && settings.GetError().code != ErrorCode::kDataCorrupted) co_return settings.GetError();
    if (settings && note.IsRefused(*settings, context_.scheduler.GetWallTime())) co_return kOk;
  }
  const RecordingCatalog::Mutation apply_note = [&](RecordingRecord& record) -> Result<Change> {
    return ApplyNote(note, record) ? Change::kWrite : Change::kNone;
  };
  const WallTime first_time = note.GetFirstTime();
  // An earlier recording has had its meeting, or has stopped waiting for one.
  RecordingQuery query{note.call_id, CreateRecordingId(note.call_id, first_time - kArmedTimeout, 0)};
  bool is_complete = true;
  while (query.start_after) {
    Channel<Result<RecordingPage>> pages;
    recording_service_.ListRecordings(query, pages.CreateCallback());
    const Result<RecordingPage> page = co_await pages.Receive();
    if (!page) co_return page.GetError();
    is_complete &= page->is_complete;
    for (const RecordingSummary& summary : page->recordings) {
      const bool is_concurrent = summary.start_time <= note.last_occupied_time &&
                                 summary.stop_time.value_or(first_time) >= first_time;
      if (note.unsaved_meeting ? summary.id != note.unsaved_meeting->recording_id : !is_concurrent) continue;
      const Result<StoredRecording> stored = co_await recording_service_.UpdateRecord(summary.id, apply_note);
      if (!stored) co_return stored.GetError();
      if (note.unsaved_meeting) co_return kOk;
    }
    query.start_after = page->next_start_after;
  }
  if (is_complete) co_return kOk;
  co_return Error{ErrorCode::kNotFound, "the catalog may lack recordings of call_id=" + note.call_id};
}

}  // namespace ronde
