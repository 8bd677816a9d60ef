#pragma once

#include "call/controller/meeting_presence.h"

namespace ronde {

// Decides whether a session continues the meeting of a call's started live streams, and when that meeting is
// over. A method accepts a `record` with uncommitted changes.
class StreamedMeeting {
 public:
  // The references must outlive this object. `on_changed` runs when a command may have become due.
  StreamedMeeting(const ControllerContext& context, const CallId& call_id, const PresenceTracker& presence,
                  std::function<void()> on_changed)
      : context_(context),
        presence_(presence),
        meeting_presence_(context, call_id, presence, std::move(on_changed)) {}

  void RunMaintenance(const CallRecord& record) {
    meeting_presence_.RunMaintenance(record, FindMeeting(record));
  }
  MeetingVerdict::Streams JudgeEntry(const CallRecord& record, const std::string& identity) const;
  // Whether `session` does not wait, and has timed out in a meeting before the streamed one.
  bool IsFromEarlierMeeting(const CallRecord& record, const SessionRecord& session) const;

  // The first precedes the sessions' commands, and the second follows them.
  void ListContinuation(const CallRecord& record, std::vector<CallCommand>& commands) const;
  void ListTimeouts(const CallRecord& record, std::vector<CallCommand>& commands) const;
  // See `MeetingPresence::IsFromMeeting`.
  bool IsFromMeeting(const CallRecord& record, const Participant& follower) const;

 private:
  // Returns nothing unless a stream has started.
  std::optional<Meeting> FindMeeting(const CallRecord& record) const;

  const ControllerContext& context_;
  const PresenceTracker& presence_;
  MeetingPresence meeting_presence_;
};

}  // namespace ronde
