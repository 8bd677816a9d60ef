#pragma once

#include <deque>
#include <map>

#include "base/io/disk.h"
#include "call/protocol/meeting_note_snapshots.h"

namespace ronde {

// The notes that a process holds, its own included. It outlives the process's incarnations, and a note's
// first version also outlives the process, in a file:
//
//   <note ID>.meeting   | hash of the rest: 8 | format version, MeetingNote |
//
// Its later versions are in MeetingNoteSnapshots, and count only while that file exists.
class MeetingNoteStore {
 public:
  // Loads the files of earlier processes, as abandoned notes. `disk` must outlive this object.
  explicit MeetingNoteStore(Disk& disk);

  // Beyond the capacity, a new note is dropped.
  void StoreNote(const MeetingNote& note, Timestamp now);
  // Writes the note's file, unless it has one or the disk is busy with others. After a failure the note is
  // only in memory.
  void PersistNote(uint64_t note_id);
  // Like `PersistNote`, but waits for a busy disk. `callback` runs after the write, also if that has failed,
  // unless the note is removed first. It gets kNotFound for an unknown note.
  void SyncNote(uint64_t note_id, std::function<void(Status)> callback);
  // Writes the current version of all notes that differ from their files, if one has changed since the last
  // write. Call it periodically.
  void PersistUpdates();
  // Returns the earliest note whose author has ceased to repeat it, because a recording belongs to its first
  // meeting.
  std::optional<MeetingNote> FindAbandonedNote(Timestamp now) const;
  // Visits every note.
  std::vector<MeetingNote> ListNotes(const CallId& call_id) const;
  void RemoveNote(uint64_t note_id);

 private:
  struct Entry {
    MeetingNote note;
    Timestamp abandon_time;
    bool has_file = false;
    bool is_syncing = false;
    bool is_newer_than_file = false;
    std::function<void(Status)> on_synced;  // Of the latest request.
  };

  void LoadFiles(const std::vector<FileInfo>& files, std::vector<MeetingNote> updated_notes);
  void AddLoadedNote(const std::string& file_name, ByteView file,
                     const std::map<uint64_t, MeetingNote>& updates);
  void FinishSync(uint64_t note_id);

  Disk& disk_;
  std::map<uint64_t, Entry> entries_;
  MeetingNoteSnapshots snapshots_;
  bool has_unwritten_updates_ = false;
  // The listing, the reads and the write that the next snapshot must wait for.
  int blocking_operation_count_ = 1;
  int pending_sync_count_ = 0;
  std::deque<uint64_t> queued_note_ids_;
  CallbackGuard guard_;
};

}  // namespace ronde
