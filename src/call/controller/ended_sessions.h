#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/io/timer.h"
#include "call/controller/controller_context.h"
#include "call/protocol/call_state.h"

namespace ronde {

struct EndedSession {
  CallId call_id;
  ParticipantId participant_id{};
  // No resume token of the participant is valid from this time on.
  WallTime expiry_time;

  RONDE_SERIALIZE(call_id, participant_id, expiry_time)
};

// The response means that the receiver's EndedSessions has the sessions.
struct EndedSessionsCopy {
  static constexpr MessageType kType{"call.ended_sessions", Lane::kBulk};
  using Response = std::monostate;

  std::vector<EndedSession> sessions;

  RONDE_SERIALIZE(sessions)
};

// The participants who have left or were replaced, until their resume tokens have expired. A call's
// controller and its two successors hold them in memory, also after the meeting, and copy them to each new
// holder.
class EndedSessions {
 public:
  // `context` must outlive this object.
  explicit EndedSessions(const ControllerContext& context);

  void AddSession(const CallId& call_id, ParticipantId participant_id);
  bool HasEnded(ParticipantId participant_id) const { return participant_ids_.contains(participant_id); }

 private:
  struct CallSessions {
    // In order of insertion. The first has `first_index`.
    std::vector<std::pair<ParticipantId, WallTime>> sessions;
    size_t first_index = 0;
    // By holder, the index after the last session that it has acknowledged or is being sent.
    std::map<NodeIdentity, size_t> copied_end_indexes;
  };
  struct Batch {
    EndedSessionsCopy copy;
    std::vector<CallId> call_ids;
  };

  void InsertSession(const EndedSession& session);
  void RemoveOldSessions();
  void ScheduleCopies(TimeDelta delay);
  void SendCopies();
  void SendBatch(NodeIdentity holder, const Batch& batch);
  void RetryCopies();

  const ControllerContext& context_;
  std::map<CallId, CallSessions> calls_;
  std::set<ParticipantId> participant_ids_;
  // The call of each session, in order of insertion.
  std::deque<std::map<CallId, CallSessions>::iterator> insertion_order_;
  std::set<CallId> changed_call_ids_;
  bool has_view_changed_ = false;
  std::set<std::pair<CallId, NodeIdentity>> failed_copies_;
  Timer copy_timer_;
  Timer retry_timer_;
  Registration copy_handler_;
  Registration membership_observer_;
  CallbackGuard guard_;
};

}  // namespace ronde
