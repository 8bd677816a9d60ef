#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/io/timer.h"
#include "call/controller/controller_context.h"
#include "call/protocol/call_state.h"
#include "call/protocol/expiring_log.h"

namespace ronde {

// A leave or a replacement, which ends the session of `participant_id`; or that participant's join, which
// ends the earlier sessions of its identity.
struct SessionEnd {
  ParticipantId participant_id{};
  // No resume token of an ended session is valid from this time on.
  WallTime expiry_time;
  // Of the call ID and the identity or a PIN's caller. Zero unless it is a join.
  uint64_t identity_hash = 0;
  WallTime join_time;

  RONDE_SERIALIZE(participant_id, expiry_time, identity_hash, join_time)
};

struct EndedSession {
  CallId call_id;
  SessionEnd end;

  RONDE_SERIALIZE(call_id, end)
};

// The response means that the receiver's EndedSessions has the sessions.
struct EndedSessionsCopy {
  static constexpr MessageType kType{"call.ended_sessions", Lane::kBulk};
  using Response = std::monostate;

  std::vector<EndedSession> sessions;

  RONDE_SERIALIZE(sessions)
};

// The participants who have left or were replaced, until their resume tokens have expired. A call's
// controller and its two successors hold them in memory and on disk, also after the meeting, and copy them to
// each new holder.
class EndedSessions {
 public:
  // `context` must outlive this object.
  explicit EndedSessions(const ControllerContext& context);

  void AddSession(const CallId& call_id, ParticipantId participant_id);
  // Ends the earlier sessions of a listed participant's identity, also those that the roster has forgotten.
  void AddJoin(const CallId& call_id, const Participant& participant);
  // Tells only of `AddSession`.
  bool HasEnded(ParticipantId participant_id) const { return participant_ids_.contains(participant_id); }
  bool IsRefused(const CallId& call_id, const Participant& participant) const;
  // True if a controller has recorded the session's end, or its join as the latest of its identity.
  bool IsKnownSession(const CallId& call_id, const Participant& participant) const;
  // True if the latest join of the participant's identity, or of a PIN's caller, is that of another session.
  bool HasOtherJoin(const CallId& call_id, const Participant& participant) const;
  // True while this node reads the sessions of its earlier incarnations, unless that is overdue.
  bool IsLoading() const;

 private:
  struct CallSessions {
    // In order of insertion. The first has `first_index`.
    std::vector<SessionEnd> sessions;
    size_t first_index = 0;
    // By holder, the index after the last session that it has acknowledged or is being sent.
    std::map<NodeIdentity, size_t> copied_end_indexes;
  };
  struct Batch {
    EndedSessionsCopy copy;
    std::vector<CallId> call_ids;
  };

  // Returns false if the session is known.
  bool InsertSession(const EndedSession& session);
  void StoreSession(const EndedSession& session);
  void StoreJoin(const CallId& call_id, const Participant& participant, uint64_t identity_hash);
  void LoadSession(ByteView record);
  void CopyCall(const CallId& call_id);
  void RemoveOldSessions();
  void ScheduleCopies(TimeDelta delay);
  void SendCopies();
  void SendBatch(NodeIdentity holder, const Batch& batch);
  void RetryCopies();

  const ControllerContext& context_;
  std::map<CallId, CallSessions> calls_;
  std::set<ParticipantId> participant_ids_;
  std::map<uint64_t, SessionEnd> latest_joins_;  // By `identity_hash`.
  // The call of each session, in order of insertion.
  std::deque<std::map<CallId, CallSessions>::iterator> insertion_order_;
  std::set<CallId> changed_call_ids_;
  bool has_view_changed_ = false;
  std::set<std::pair<CallId, NodeIdentity>> failed_copies_;
  Timer copy_timer_;
  Timer retry_timer_;
  Registration copy_handler_;
  Registration membership_observer_;
  const Timestamp load_deadline_;
  std::optional<ExpiringLog> log_;
  CallbackGuard guard_;
};

}  // namespace ronde
