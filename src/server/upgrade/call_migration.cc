#include "server/upgrade/call_migration.h"

#include <spdlog/spdlog.h>

#include "call/protocol/pin_identity.h"
#include "server/upgrade/event_migration.h"
#include "server/upgrade/stop_correction.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// The recovery of an interrupted ledger takes less, unless its replicas are down.
constexpr TimeDelta kRecoveryTimeout = 5s;
constexpr TimeDelta kRecoveryPollInterval = 200ms;
constexpr int kCatalogPageSize = 100;

// The indexes of the reads that follow `CreateCallReads`.
constexpr size_t kLegacySettingsIndex = 2;
constexpr size_t kLegacyRecordingIndex = 3;

MetadataTransaction CreateReads(const CallId& call_id) {
  MetadataTransaction transaction{.reads = CreateCallReads(call_id)};
  for (const std::string_view prefix : {legacy::kSettingsPrefix, legacy::kActiveRecordingPrefix})
    transaction.reads.push_back({GetCallKey(prefix, call_id)});
  return transaction;
}

// Sessions are not migrated, so readmissions and earlier ends refuse nobody.
CallSettings ConvertSettings(const legacy::Settings& old_settings, uint64_t sequence) {
  CallSettings settings{.version = Epoch{sequence},
                        .expiry_time = old_settings.expiry_time,
                        .creation_time = old_settings.creation_time,
                        .muted_kinds_by_identity = old_settings.muted_kinds_by_identity,
                        .layout = old_settings.layout};
  if (old_settings.has_ended) settings.end_time = old_settings.end_time.value_or(WallTime());
  for (const std::string& identity : old_settings.removed_identities)
    settings.removals[identity] = {sequence};
  return settings;
}

// Returns since when the recording has waited for a meeting, unless it has had one.
std::optional<WallTime> FindWaitingTime(const RecordingRecord& record) {
  if (record.pending_start_time || record.stop_time) return record.pending_start_time;
  const bool has_had_meeting =
      record.meeting_time || record.video_start_time || record.pending_stop || !record.ledgers.empty();
  return has_had_meeting ? std::nullopt : std::optional(record.start_time);
}

// Returns the end of the last saved activity, or the start of the meeting.
Task<RecordingService::LastActivity> FindLastActivity(MigrationContext& context, StoredRecording stored) {
  RecordingService::LastActivity result{stored.record.meeting_time.value_or(stored.record.start_time), true};
  const Timestamp deadline = context.scheduler.GetNow() + kRecoveryTimeout;
  while (context.scheduler.GetNow() < deadline) {
    const auto activity = co_await context.recording_service.FindLastActivityTime(stored.id);
    if (activity) result = {std::max(result.time, activity->time), activity->is_lower_bound};
    if (!result.is_lower_bound) break;
    co_await SleepFor(context.scheduler, kRecoveryPollInterval);
  }
  result.time = std::min(result.time, context.scheduler.GetWallTime());
  co_return result;
}

// `stored` is active. Returns false if it is unchanged, and stays in the call's state. Adds to
// `writes` what must be stored with it.
Task<bool> ConvertRecording(MigrationContext& context, CallEdit& edit, StoredRecording& stored,
                            std::optional<WallTime> call_end_time, std::vector<MetadataWrite>& writes) {
  RecordingRecord& record = stored.record;
  CallHead& head = edit.changes.head;
  const std::optional<WallTime> waiting_time = FindWaitingTime(record);
  if (waiting_time && head.recording) co_return false;
  OutboxEntry entry;
  const auto add_event = [&](CallEventType type, WallTime time) -> CallEvent& {
    return entry.events.emplace_back(CallEvent{.type = type, .time = time, .recording_id = stored.id});
  };
  bool is_announced = head.recording || !context.has_webhooks;
  if (!is_announced) is_announced = co_await IsRecordingAnnounced(context, stored.id);
  if (!is_announced) add_event(CallEventType::kRecordingStarted, record.start_time);

  if (call_end_time >= record.start_time) {
    record.SetStopTime(*call_end_time, StopReason::kCallEnded);
  } else if (waiting_time) {
    head.recording = {.id = stored.id, .request_time = *waiting_time, .sequence = ++head.sequence};
    record.pending_start_time.reset();
    record.pending_stop.reset();
    record.save_fault.reset();
  } else if (const std::optional<PendingStop> stop = record.pending_stop) {
    record.SetStopTime(stop->empty_time, stop->reason);
  } else {
    const RecordingService::LastActivity activity = co_await FindLastActivity(context, stored);
    if (activity.is_lower_bound) writes.push_back(CreateStopCorrectionWrite(stored.id));
    // The recovery has changed the record.
    const Result<StoredRecording> current = co_await context.recording.catalog.ReadRecording(stored.id);
    if (current) stored = *current;
    record.SetStopTime(activity.time, StopReason::kParticipantsLost);
  }
  if (record.stop_time) {
    head.recording.reset();
    add_event(CallEventType::kRecordingStopped, context.scheduler.GetWallTime()).stop_reason =
        record.stop_reason;
  }
  if (context.has_webhooks && !entry.events.empty()) edit.AddOutboxEntry(entry);
  co_return true;
}

// The rebuild of the catalog stops the recordings of a backup, but sends no webhook. Returns true if it has
// added one.
bool AnnounceRestoredStop(MigrationContext& context, CallEdit& edit, const StoredRecording& stored) {
  const RecordingRecord& record = stored.record;
  if (!context.has_webhooks || (record.stop_time && record.stop_reason != StopReason::kCatalogRestored))
    return false;
  OutboxEntry entry;
  entry.events
      .emplace_back(CallEvent{.type = CallEventType::kRecordingStopped,
                              .time = context.scheduler.GetWallTime(),
                              .recording_id = stored.id})
      .stop_reason = StopReason::kCatalogRestored;
  edit.AddOutboxEntry(entry);
  return true;
}

// Returns false after a conflict.
Task<Result<bool>> TryMigrateCall(MigrationContext& context, CallId call_id) {
  const MetadataTransaction reads = CreateReads(call_id);
  const MetadataResponse response = co_await context.ExecuteTransaction(reads);
  MetadataTransaction cleanup;
  for (const size_t index : {kLegacySettingsIndex, kLegacyRecordingIndex}) {
    for (const MetadataEntry& entry : response.reads.at(index)) {
      cleanup.conditions.push_back({entry.key, entry.revision});
      cleanup.writes.push_back({entry.key});
    }
  }
  Result<CallEdit> edit = CallEdit::Create(context, call_id, response);
  // A call with unreadable state is refused, so a note has nothing to stop.
  if (!edit) co_return cleanup.writes.empty() ? Result<bool>(true) : edit.GetError();
  CallHead& head = edit->changes.head;

  std::optional<WallTime> call_end_time;
  for (const MetadataEntry& entry : response.reads[kLegacySettingsIndex]) {
    const Result<legacy::Settings> settings = legacy::SettingsFormat::Decode(entry.value, entry.key);
    if (!settings) {
      // No format has version 0, so the call stays refused instead of losing its removals.
      spdlog::error("event=upgrade_settings_unreadable error={:?}", settings.GetError().message);
      cleanup.writes.push_back({GetCallKey(kCallSettingsPrefix, call_id), '\0' + entry.value});
      continue;
    }
    call_end_time = std::max(settings->end_time, settings->repeated_end_time);
    if (settings->expiry_time <= context.scheduler.GetWallTime()) continue;
    edit->changes.settings = ConvertSettings(*settings, ++head.sequence);
    head.settings_version = edit->changes.settings->version;
    head.expiry_time = std::max(head.expiry_time, settings->expiry_time);
  }

  std::optional<RecordingId> recording_id;
  if (head.recording && !head.recording->IsBound()) recording_id = head.recording->id;
  bool is_from_backup = false;
  const std::optional<RestoreRecord>& restore = context.recording.membership.GetRestore();
  for (const MetadataEntry& entry : response.reads[kLegacyRecordingIndex]) {
    const bool is_restored = restore && entry.revision <= restore->revision;
    if (is_restored && recording_id) continue;
    recording_id = entry.value;
    is_from_backup = is_restored;
  }
  bool has_event = false;
  std::optional<StoredRecording> changed;
  if (recording_id) {
    Result<StoredRecording> stored = co_await context.recording.catalog.ReadRecording(*recording_id);
    if (!stored && stored.GetError().code == ErrorCode::kUnavailable) co_return stored.GetError();
    if (!stored) spdlog::error("event=upgrade_recording_unreadable error={:?}", stored.GetError().message);
    if (stored && is_from_backup) has_event = AnnounceRestoredStop(context, *edit, *stored);
    bool has_changed = stored && !is_from_backup && !stored->record.stop_time;
    if (has_changed)
      has_changed = co_await ConvertRecording(context, *edit, *stored, call_end_time, cleanup.writes);
    if (has_changed) changed = *std::move(stored);
  }
  if (cleanup.writes.empty() && !changed) co_return true;

  MetadataTransaction transaction =
      changed || has_event || edit->changes.settings ? edit->CreateTransaction() : MetadataTransaction();
  std::ranges::move(cleanup.conditions, std::back_inserter(transaction.conditions));
  std::ranges::move(cleanup.writes, std::back_inserter(transaction.writes));
  if (changed) context.recording.catalog.AddRecordWrite(*changed, transaction);
  const MetadataResponse outcome = co_await context.ExecuteTransaction(transaction);
  if (outcome.conditions_held && changed) context.recording.catalog.AnnounceWrite(*changed, outcome.revision);
  co_return outcome.conditions_held;
}

// Returns true if it has changed `record`.
bool ApplyUnsavedMeeting(const legacy::MeetingNote& note, RecordingRecord& record) {
  const PendingStop& stop = note.unsaved_meeting->stop;
  const bool has_later_ledger = std::ranges::any_of(
      record.ledgers, [&](const Ledger& ledger) { return ledger.open_time > note.GetFirstTime(); });
  bool is_stop_outdated = false;
  if (record.stop_time) {
    is_stop_outdated = *record.stop_time < (has_later_ledger ? note.GetFirstTime() : stop.empty_time) &&
                       (record.stop_reason == StopReason::kParticipantsLeft ||
                        record.stop_reason == StopReason::kParticipantsLost);
    if (is_stop_outdated) record.stop_time = stop.empty_time;
  } else if (!has_later_ledger) {
    is_stop_outdated = !record.pending_stop || record.pending_stop->empty_time < stop.empty_time;
    if (is_stop_outdated) record.pending_stop = stop;
  }
  return record.MarkMissingEncoder(note.GetFirstTime(), note.last_occupied_time) || is_stop_outdated;
}

// Likewise.
bool ApplyNote(const legacy::MeetingNote& note, const RecordingId& recording_id, RecordingRecord& record) {
  if (record.deletion_time) return false;
  if (note.unsaved_meeting)
    return note.unsaved_meeting->recording_id == recording_id && ApplyUnsavedMeeting(note, record);
  if (record.start_time > note.last_occupied_time ||
      record.stop_time.value_or(WallTime::max()) < note.GetFirstTime())
    return false;
  bool has_changed = false;
  if (const std::optional<WallTime> time = FindWaitingTime(record);
      time && *time <= note.last_occupied_time) {
    record.pending_start_time.reset();
    record.meeting_time = std::max(*time, note.GetFirstTime());
    record.pending_stop = {note.last_occupied_time, note.last_occupied_time, StopReason::kParticipantsLost};
    has_changed = true;
  }
  // Another node had an earlier version of the note.
  WallTime* end_time = record.pending_stop ? &record.pending_stop->empty_time : nullptr;
  if (record.stop_time) end_time = &*record.stop_time;
  const StopReason reason = record.pending_stop ? record.pending_stop->reason : record.stop_reason;
  if (end_time != nullptr && reason == StopReason::kParticipantsLost && record.ledgers.empty() &&
      note.GetFirstTime() <= *end_time && *end_time < note.last_occupied_time) {
    *end_time = note.last_occupied_time;
    has_changed = true;
  }
  const WallTime video_time = std::max(note.video_start_time.value_or(WallTime::max()), record.start_time);
  if (video_time >= record.video_start_time.value_or(WallTime::max())) return has_changed;
  record.video_start_time = video_time;
  return true;
}

// Joins that the settings refuse are no meeting.
bool IsRefused(const legacy::MeetingNote& note, const MetadataResponse& response) {
  Result<CallRecord> record = DecodeCallReads(response);
  if (!record || note.unadmitted_identities.empty()) return false;
  for (const MetadataEntry& entry : response.reads.at(kLegacySettingsIndex)) {
    if (const auto settings = legacy::SettingsFormat::Decode(entry.value, entry.key))
      record->settings = ConvertSettings(*settings, 1);
  }
  return std::ranges::all_of(note.unadmitted_identities, [&](const std::string& identity) {
    return record->settings
        .FindEviction({.id = ParsePinIdentity(identity).value_or(ParticipantId{}), .identity = identity})
        .has_value();
  });
}

Task<Status> UpdateRecords(MigrationContext& context, legacy::MeetingNote note) {
  using Change = RecordingCatalog::Change;
  // An earlier recording has had its meeting, or has stopped waiting for one.
  std::string cursor =
      GetRecordKey(CreateRecordingId(note.call_id, note.GetFirstTime() - kPendingStartTimeout, 0));
  const std::string prefix = cursor.substr(0, cursor.rfind('/') + 1);
  for (bool is_last = false; !is_last;) {
    Result<CatalogRange> range =
        co_await context.recording.catalog.ReadRange(prefix, cursor, kCatalogPageSize);
    if (!range) co_return range.GetError();
    if (!range->page) co_return range->page.GetError();
    for (StoredRecording& stored : range->recordings) {
      if (!ApplyNote(note, stored.id, stored.record)) continue;
      const RecordingCatalog::Mutation apply_note = [&](RecordingRecord& record) -> Result<Change> {
        return ApplyNote(note, stored.id, record) ? Change::kWrite : Change::kNone;
      };
      const Result<StoredRecording> updated =
          co_await context.recording.catalog.UpdateRecording(stored.id, apply_note);
      if (!updated) co_return updated.GetError();
    }
    cursor = range->end_key;
    is_last = range->is_last;
  }
  co_return kOk;
}

}  // namespace

Task<bool> MigrateCall(MigrationContext& context, CallId call_id) {
  while (true) {
    const Result<bool> is_done = co_await TryMigrateCall(context, call_id);
    if (is_done && *is_done) co_return true;
    if (!is_done) co_await context.WaitAfterError(is_done.GetError());
  }
}

Task<bool> MigrateNote(MigrationContext& context, legacy::MeetingNote note) {
  if (note.is_withdrawn || note.loss || !ValidateCallId(note.call_id)) co_return true;
  const MetadataTransaction reads = CreateReads(note.call_id);
  MetadataResponse response = co_await context.ExecuteTransaction(reads);
  if (IsRefused(note, response)) co_return true;
  while (true) {
    const Status status = co_await UpdateRecords(context, note);
    if (status) break;
    co_await context.WaitAfterError(status.GetError());
  }
  response = co_await context.ExecuteTransaction(reads);
  const Result<CallRecord> record = DecodeCallReads(response);
  if (record && record->head.recording) co_await MigrateCall(context, note.call_id);
  co_return true;
}

}  // namespace ronde
