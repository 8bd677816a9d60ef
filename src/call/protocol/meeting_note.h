#pragma once

#include <map>
#include <optional>

#include "cluster/membership/messenger.h"

namespace ronde {

// A call had participants, and its recording's record may not say so yet.
struct MeetingNote {
  static constexpr MessageType kType{"call.meeting_note", Lane::kControl};

  uint64_t id = 0;
  CallId call_id;
  WallTime last_occupied_time;
  std::optional<WallTime> video_start_time;
  // The author no longer needs the note.
  bool is_withdrawn = false;

  RONDE_SERIALIZE(id, call_id, last_occupied_time, video_start_time, is_withdrawn)
};

// The notes that a process holds, its own included. It outlives the process's incarnations.
class MeetingNoteStore {
 public:
  // Beyond the capacity, a new note is dropped.
  void StoreNote(const MeetingNote& note, Timestamp now);
  // Returns a note whose author has ceased to repeat it.
  std::optional<MeetingNote> FindAbandonedNote(Timestamp now) const;
  void RemoveNote(uint64_t note_id) { entries_.erase(note_id); }

 private:
  struct Entry {
    MeetingNote note;
    Timestamp abandon_time;
  };

  std::map<uint64_t, Entry> entries_;
};

// Keeps a note on this node and on four others while a meeting is not durable. Destruction abandons the note,
// and its holders then write it to the record. See journal/recording_lifecycle.md.
class MeetingNoteAuthor {
 public:
  // The arguments must outlive this object. Without `store`, it does nothing.
  MeetingNoteAuthor(CallId call_id, Scheduler& scheduler, Messenger& messenger, const Membership& membership,
                    MeetingNoteStore* store);

  // Call a few times per second. Nothing is sent for a note that is withdrawn within 200 ms.
  void UpdateNote(WallTime last_occupied_time, std::optional<WallTime> video_start_time);
  void WithdrawNote();
  // True once the note has been repeated, which takes over a second.
  bool IsOld() const { return send_count_ > 1; }
  // The next update starts another note.
  void AbandonNote();

 private:
  Scheduler& scheduler_;
  Messenger& messenger_;
  const Membership& membership_;
  MeetingNoteStore* const store_;
  MeetingNote note_;
  Timestamp next_send_time_;
  int send_count_ = 0;
  std::vector<NodeId> holder_ids_;  // Other than this node.
};

}  // namespace ronde
