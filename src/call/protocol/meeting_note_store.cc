#include "call/protocol/meeting_note_store.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "base/record_format.h"

namespace ronde {
namespace {

using NoteFormat = RecordFormat<MeetingNote, 1>;
constexpr std::string_view kExtension = ".meeting";
// When many calls start while the metadata store is slow, their notes must not delay the segments.
constexpr int kMaxPendingSyncCount = 2;
constexpr size_t kMaxFileSize = 4096;
constexpr TimeDelta kAbandonTimeout = 5 * MeetingNote::kSendInterval / 2;
// At the design peak, a node collects this many in a day without the metadata store.
constexpr size_t kCapacity = 10'000;

std::string GetFileName(uint64_t note_id) { return fmt::format("{:016x}{}", note_id, kExtension); }

void IgnoreStatus(const Status& /*status*/) {}

}  // namespace

MeetingNoteStore::MeetingNoteStore(Disk& disk) : disk_(disk), snapshots_(disk) {
  disk_.ListFiles(guard_.Bind([this](const Result<std::vector<FileInfo>>& files) {
    if (!files) return LoadFiles({}, {});
    snapshots_.LoadNotes(*files, std::bind_front(&MeetingNoteStore::LoadFiles, this, *files));
  }));
}

void MeetingNoteStore::LoadFiles(const std::vector<FileInfo>& files, std::vector<MeetingNote> updated_notes) {
  const auto updates = std::make_shared<std::map<uint64_t, MeetingNote>>();
  for (MeetingNote& note : updated_notes) updates->emplace(note.id, std::move(note));
  for (const FileInfo& file : files) {
    if (!file.name.ends_with(kExtension)) continue;
    ++blocking_operation_count_;
    disk_.ReadFile(file.name, 0, kMaxFileSize,
                   guard_.Bind([this, updates, name = file.name](const Result<Bytes>& data) {
                     if (data) AddLoadedNote(name, *data, *updates);
                     --blocking_operation_count_;
                   }));
  }
  --blocking_operation_count_;
}

void MeetingNoteStore::AddLoadedNote(const std::string& file_name, ByteView file,
                                     const std::map<uint64_t, MeetingNote>& updates) {
  ByteReader reader(file);
  const auto hash = reader.ReadInteger<uint64_t>();
  const ByteView encoded = file.subspan(std::min(file.size(), sizeof hash));
  // A crash tore the write.
  if (encoded.empty() || ComputeHash(encoded) != hash) return disk_.RemoveFile(file_name, IgnoreStatus);
  const Result<MeetingNote> note = NoteFormat::Decode(AsText(encoded), file_name);
  if (!note) return;
  const auto update = updates.find(note->id);
  const Entry loaded{update != updates.end() ? update->second : *note, Timestamp::min()};
  Entry& entry = entries_.try_emplace(note->id, loaded).first->second;
  entry.has_file = true;
  entry.is_newer_than_file = update != updates.end();
}

void MeetingNoteStore::StoreNote(const MeetingNote& note, Timestamp now) {
  if (note.is_withdrawn) return RemoveNote(note.id);
  if (entries_.size() >= kCapacity && !entries_.contains(note.id)) return;
  Entry& entry = entries_[note.id];
  if (entry.has_file && Serialize(entry.note) != Serialize(note))
    entry.is_newer_than_file = has_unwritten_updates_ = true;
  entry.note = note;
  entry.abandon_time = now + kAbandonTimeout;
}

void MeetingNoteStore::PersistNote(uint64_t note_id) {
  const auto entry = entries_.find(note_id);
  if (entry == entries_.end() || pending_sync_count_ >= kMaxPendingSyncCount ||
      std::exchange(entry->second.has_file, true))
    return;
  const std::string encoded = NoteFormat::Encode(entry->second.note);
  Bytes file;
  AppendBigEndian(file, ComputeHash(AsBytes(encoded)));
  AppendBytes(file, AsBytes(encoded));
  disk_.WriteFile(GetFileName(note_id), 0, std::move(file), IgnoreStatus);
  ++pending_sync_count_;
  entry->second.is_syncing = true;
  disk_.SyncFile(GetFileName(note_id), guard_.Bind([this, note_id](const Status&) { FinishSync(note_id); }));
}

void MeetingNoteStore::PersistUpdates() {
  if (blocking_operation_count_ > 0 || !std::exchange(has_unwritten_updates_, false)) return;
  std::vector<MeetingNote> notes;
  for (const auto& [note_id, entry] : entries_) {
    if (entry.is_newer_than_file) notes.push_back(entry.note);
  }
  ++blocking_operation_count_;
  snapshots_.WriteNotes(std::move(notes), [this](const Status& status) {
    --blocking_operation_count_;
    has_unwritten_updates_ |= !status;
  });
}

void MeetingNoteStore::SyncNote(uint64_t note_id, std::function<void(Status)> callback) {
  const auto found = entries_.find(note_id);
  if (found == entries_.end())
    return callback(Error{ErrorCode::kNotFound, fmt::format("note_id={} is not on this node", note_id)});
  Entry& entry = found->second;
  PersistNote(note_id);
  if (entry.has_file && !entry.is_syncing) return callback(kOk);
  if (!entry.has_file && !entry.on_synced && queued_note_ids_.size() < kCapacity)
    queued_note_ids_.push_back(note_id);
  entry.on_synced = std::move(callback);
}

void MeetingNoteStore::FinishSync(uint64_t note_id) {
  --pending_sync_count_;
  for (; !queued_note_ids_.empty() && pending_sync_count_ < kMaxPendingSyncCount;
       queued_note_ids_.pop_front())
    PersistNote(queued_note_ids_.front());
  const auto entry = entries_.find(note_id);
  if (entry == entries_.end()) return;
  entry->second.is_syncing = false;
  if (entry->second.on_synced) std::exchange(entry->second.on_synced, nullptr)(kOk);
}

std::optional<MeetingNote> MeetingNoteStore::FindAbandonedNote(Timestamp now) const {
  const MeetingNote* earliest = nullptr;
  for (const auto& [note_id, entry] : entries_) {
    if (entry.abandon_time <= now &&
        (earliest == nullptr || entry.note.GetFirstTime() < earliest->GetFirstTime()))
      earliest = &entry.note;
  }
  return earliest != nullptr ? std::optional(*earliest) : std::nullopt;
}

std::vector<MeetingNote> MeetingNoteStore::ListNotes(const CallId& call_id) const {
  std::vector<MeetingNote> notes;
  for (const auto& [note_id, entry] : entries_) {
    if (entry.note.call_id == call_id) notes.push_back(entry.note);
  }
  return notes;
}

void MeetingNoteStore::RemoveNote(uint64_t note_id) {
  const auto entry = entries_.extract(note_id);
  has_unwritten_updates_ |= entry && entry.mapped().is_newer_than_file;
  if (entry && entry.mapped().has_file) disk_.RemoveFile(GetFileName(note_id), IgnoreStatus);
}

}  // namespace ronde
