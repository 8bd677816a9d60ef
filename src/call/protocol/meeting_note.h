#pragma once

#include <optional>
#include <set>

#include "base/io/timer.h"
#include "call/protocol/call_settings.h"
#include "cluster/membership/messenger.h"
#include "recording/model/ledger.h"

namespace ronde {

class MeetingNoteStore;

// A recording had no encoder for the duration of a note.
struct UnsavedMeeting {
  RecordingId recording_id;
  // Applies unless the meeting has continued after the note.
  PendingStop stop;

  RONDE_SERIALIZE(recording_id, stop)
};

// A recorded meeting has no connected participant, and its record does not imply `max_join_time`.
struct MeetingLoss {
  RecordingId recording_id;
  // A later join does not continue the meeting.
  WallTime max_join_time;

  RONDE_SERIALIZE(recording_id, max_join_time)
};

// A call had participants, and its recording's record may not say so yet.
struct MeetingNote {
  static constexpr MessageType kType{"call.meeting_note", Lane::kControl};
  static constexpr TimeDelta kSendInterval = 1s;

  uint64_t id = 0;
  CallId call_id;
  WallTime last_occupied_time;
  std::optional<WallTime> video_start_time;
  // The author no longer needs the note.
  bool is_withdrawn = false;
  // Absent in a note of release 0.2.0.
  std::optional<WallTime> first_join_time;
  // Everyone who has joined, if nobody was admitted. Otherwise empty.
  std::set<std::string> unadmitted_identities;
  std::optional<UnsavedMeeting> unsaved_meeting;
  // Such a note is only for the call's next controller. It is never written to the record, because its author
  // may have been cut off from a meeting that continued.
  std::optional<MeetingLoss> loss;

  // True if the note describes only joins that `settings` refuse, which are not a meeting.
  bool IsRefused(const CallSettings& settings, WallTime now) const;
  WallTime GetFirstTime() const {
    return first_join_time.value_or(video_start_time.value_or(last_occupied_time));
  }
  RONDE_SERIALIZE(id, call_id, last_occupied_time, video_start_time, is_withdrawn, first_join_time,
                  unadmitted_identities, unsaved_meeting, loss)
};

// Follows the note. The response means that the receiver has it in memory, and on its disk unless that fails.
struct MeetingNoteSyncRequest {
  static constexpr MessageType kType{"call.meeting_note_sync", Lane::kControl};
  using Response = std::monostate;

  uint64_t note_id = 0;

  RONDE_SERIALIZE(note_id)
};

// Keeps a note on this node and on four others while a meeting is not durable. Destruction abandons the note,
// and its holders then write it to the record. See journal/recording_lifecycle.md.
class MeetingNoteAuthor {
 public:
  // The arguments must outlive this object. Without `store`, it does nothing.
  MeetingNoteAuthor(CallId call_id, Scheduler& scheduler, Messenger& messenger, const Membership& membership,
                    MeetingNoteStore* store);

  // Call a few times per second. Nothing is sent or written for a note that is withdrawn within 100 ms.
  void UpdateNote(WallTime first_join_time, WallTime last_occupied_time,
                  std::optional<WallTime> video_start_time,
                  const std::set<std::string>& unadmitted_identities = {},
                  std::optional<UnsavedMeeting> unsaved_meeting = {}, std::optional<MeetingLoss> loss = {});
  // Sends and writes a note that is still within those 100 ms.
  void FlushNote();
  // Calls `on_durable` once three nodes have synced the note, or every holder that answers has. It waits for
  // the note's first transmission, and replaces an earlier callback.
  void SyncNote(std::function<void()> on_durable);
  bool IsDurable() const { return is_durable_; }
  void WithdrawNote();
  // True once the note has been repeated, which takes over a second.
  bool IsOld() const { return send_count_ > 1; }
  // The next update starts another note. A note describes one meeting.
  void AbandonNote();

 private:
  void SendNote();
  void RequestSyncs();
  void HandleSyncResponse(const Status& status);

  Scheduler& scheduler_;
  Messenger& messenger_;
  const Membership& membership_;
  MeetingNoteStore* const store_;
  MeetingNote note_;
  int send_count_ = 0;
  std::vector<NodeId> holder_ids_;  // Other than this node.
  Timer send_timer_;
  std::function<void()> on_durable_;
  size_t pending_sync_count_ = 0;
  size_t sync_count_ = 0;
  bool is_durable_ = false;
  CallbackGuard sync_guard_;
};

}  // namespace ronde
