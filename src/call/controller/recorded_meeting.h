#pragma once

#include "call/controller/meeting_presence.h"
#include "recording/service/recording_service.h"

namespace ronde {

// Decides whether the participants of a call belong to the meeting of its active recording, and when that
// meeting is over. A method with a `record` accepts one with uncommitted changes.
class RecordedMeeting {
 public:
  // `on_changed` runs when a command may have become due.
  RecordedMeeting(const ControllerContext& context, const CallId& call_id, const PresenceTracker& presence,
                  RecordingService& recording_service, std::function<void()> on_changed);

  // These three take the committed record.
  void HandleRecord(const CallRecord& record);
  void HandleConnectedSession(const CallRecord& record, const SessionRecord& session);
  void RunMaintenance(const CallRecord& record);

  // Whether the call's participants are recorded now.
  bool IsRecorded(const CallRecord& record) const;
  // False once nobody of the meeting can resume.
  bool MayResume(const CallRecord& record) const;
  // False while the edges may have yet to report to a new controller.
  bool IsPresenceKnown(const CallRecord& record) const;
  // Whether a session is connected, or within its grace period.
  bool HasParticipants(const CallRecord& record) const;
  // Returns nothing while a participant of the recorded meeting is connected.
  std::optional<Absence> FindAbsence(const CallRecord& record) const;
  // Returns the meeting's absence, unless a join of `identity` would continue the meeting.
  std::optional<Absence> FindAbsenceForJoin(const CallRecord& record, const std::string& identity) const;
  // Likewise, unless a participant may still be reconnecting.
  std::optional<Absence> FindSettledAbsence(const CallRecord& record) const;
  // Returns the absence for which a start replaces the recording: a settled one, unless the meeting is in its
  // breakouts.
  std::optional<Absence> FindAbsenceForStart(const CallRecord& record) const;
  // False until that result is known for a start that has arrived at `arrival_time`.
  bool CanJudgeStart(const CallRecord& record, Timestamp arrival_time) const;

  // The first precedes the sessions' commands, and the second follows them.
  void ListContinuation(const CallRecord& record, std::vector<CallCommand>& commands) const;
  void ListTimeouts(const CallRecord& record, std::vector<CallCommand>& commands) const;
  // See `MeetingPresence::IsFromMeeting`.
  bool IsFromMeeting(const CallRecord& record, const Participant& follower) const;

 private:
  // The times of an absence on the monotonic clock.
  struct Deadlines {
    uint64_t sequence = 0;
    Timestamp max_join_time;
    Timestamp stop_time;
  };

  // Returns nothing unless the recording is bound.
  std::optional<Meeting> FindMeeting(const CallRecord& record) const;
  bool HasContinued(const RecordingIntent& recording) const;
  Deadlines GetDeadlines(const RecordingIntent& recording, const Absence& absence) const;

  const ControllerContext& context_;
  const PresenceTracker& presence_;
  RecordingService& recording_service_;
  const std::function<void()> on_changed_;
  MeetingPresence meeting_presence_;
  // The call's sequence number when a participant of the meeting was last reported as connected.
  uint64_t connection_sequence_ = 0;
  Deadlines deadlines_;  // Of the committed absence.
  // The predecessor had the meeting of this recording in progress, and no participant has been reported
  // since.
  struct Takeover {
    RecordingId recording_id;
    WallTime time;
    // The meeting was certainly in progress until this time.
    WallTime activity_time;
    bool is_activity_read = false;
  };
  std::optional<Takeover> takeover_;
  bool has_record_ = false;
  TaskSet tasks_;
};

}  // namespace ronde
