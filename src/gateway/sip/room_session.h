#pragma once

#include "base/io/backoff.h"
#include "call/edge/move_follower.h"
#include "gateway/sip/dial_attempt.h"
#include "gateway/sip/room_handover.h"
#include "gateway/sip/room_media.h"
#include "gateway/sip/room_replicator.h"
#include "gateway/sip/rtp_port_pool.h"

namespace ronde {

// The dialog of one room on the node that owns it. Destruction sends nothing, because a standby continues the
// call of a revoked incarnation.
class RoomSession {
 public:
  // `on_ended` runs from a task of its own, and destroys this object.
  RoomSession(const RoomContext& context, RoomRecord record, std::function<void()> on_ended);

  // Call one of the three, once. Requests go through `relay_node` until the room has this node's addresses.
  // With `entry`, the record has no call yet: the INVITE is answered at once, and the join is committed
  // once the caller has entered a PIN.
  void AcceptInvite(const SipMessage& invite, const SipPeer& peer, JoinCredentials credentials,
                    std::optional<RoomEntry::Options> entry);
  void TakeOver(std::optional<NodeIdentity> relay_node, RtpPortPool::Reservation ports);
  // Calls the room. `on_answered` runs, and then the join is committed.
  void Dial(DialAttempt::Options options, std::function<void(const OutgoingInvite::Answer&)> on_answered);
  // Does nothing once the room has answered.
  void StopDial(std::string_view cause);
  bool IsDialling() const { return state_ == State::kDialling; }

  // For a request that carries the dialog's tags.
  void HandleRequest(const SipMessage& request, const SipPeer& peer);
  void HandleCancel(const SipMessage& cancel, const SipPeer& peer);
  const std::string& GetLocalTag() const { return record_.dialog.local.tag; }

  // Returns false unless the call is established, with no offer pending and a standby to move to.
  bool StartHandover(RoomHandover::RecordCallback on_released = nullptr);
  // For a saturated node: offers the room to a standby, unless it has been relocated too often. The call
  // continues here until that standby has claimed it. Returns true if the room is offered or moving.
  bool Relocate();
  void HandleReleaseRequest(const ReleaseRoomRequest& request,
                            const std::function<void(Result<RoomRecord>)>& responder);
  // Null unless a handover is in progress.
  RoomHandover* FindHandover() { return state_ == State::kHandingOver ? &*handover_ : nullptr; }
  // Whether the dialog may continue on a successor after this session has ended.
  bool HasMoved() const { return has_moved_; }
  // For a `RoomKeypadMessage`.
  void SetKeypadState(const KeypadState& state) { media_.SetKeypadState(state); }
  // Tells the room `cause` with a refusal or a BYE.
  void HangUp(std::string_view cause);

 private:
  //   AcceptInvite --> kAdmitting --composite runs, the join is committed: 200-----> kAnswered --ACK--+
  //   TakeOver ------> kTakingOver --re-INVITE with this node's addresses: 200--> kEstablished <------+
  //   Dial ----------> kDialling --200, after which the join is committed--> kEstablished
  //   kEstablished --StartHandover--> kHandingOver;   any state --> kEnded
  enum class State : uint8_t {
    kAdmitting,
    kDialling,
    kAnswered,
    kTakingOver,
    kEstablished,
    kHandingOver,
    kEnded
  };
  // How the call's roster learns of the session's end.
  enum class Departure : uint8_t { kLeft, kDisconnected };

  struct PendingAck {
    uint32_t sequence_number = 0;
    bool has_answer = false;
  };

  void WaitForPorts(RtpPortPool::Reservation ports);
  void InitializeMedia();
  void ReleasePorts() { media_.GetConnection().CreatePortReleaser()(); }
  void HandleDecision(const std::optional<DeliveryDecision>& decision);
  void HandleAccess(const ParticipantAccess& access);
  // Answers or refuses the first INVITE once its outcome is known, and reports later changes of the video.
  void ReportAdmission();
  void ReportRecordingFault();
  void AddRecordingFault(SipMessage& message) const;
  void RepeatStatus(Timestamp now);
  void CommitJoin();
  void CommitJoinAfterPorts(uint64_t change_number, Timestamp deadline);
  void HandleJoinOutcome(const Result<JoinOutcome>& outcome);
  void AnswerInvite();
  void RefuseInvite(SipMessage response);
  // Returns true if the status differs from the one that was last reported.
  bool UpdateVideoStatus();
  void AddVideoStatus(SipMessage& message) const;
  void Establish();
  void SendFirstInvite();
  void HandleDialAnswer(const OutgoingInvite::Answer& answer);
  // Does nothing without `RoomRecord::unsent_ack`, which it keeps.
  void SendAnswerAck();
  void FinishEntry(const Result<PinGrant>& grant);

  void HandleEarlyRequest(const SipMessage& request, const SipPeer& peer);
  SipMessage HandleSessionRequest(const SipMessage& request, const SipPeer& peer);
  SipMessage CreateAcceptance(const SipMessage& request);
  void AddSessionHeaders(SipMessage& message) const;
  SipMessage HandleInfo(const SipMessage& request);
  void HandleAck(const SipMessage& ack);

  void SendRequest(SipMessage request, std::function<void(const SipMessage&)> on_response);
  // Answers challenges, if this side or a trunk has started the dialog.
  void SendAuthorizedRequest(SipMessage request, std::function<void(const SipMessage&)> on_response);
  void SendDirectRequest(SipMessage request, std::function<void(const SipMessage&)> on_response);
  // Returns nothing if requests take the direct path.
  std::optional<NodeId> SelectRelayNode() const;
  // An answer shows that the room needs no relay.
  void ProbeDirectPath();
  // Only a request of the room can open the direct path, and only a session timer makes a room send one.
  bool NeedsRefreshByRoom() const;
  void SendReinvite();
  // Replaces a takeover's unanswered direct re-INVITE once the node that the firewall admits has returned.
  void RelayPendingReinvite();
  void AdoptFirstFlow(const SipPeer& peer);
  // A transaction keeps the path on which it began.
  void RestartPendingReinvite();
  void HandleReinviteResponse(const SipMessage& response);
  void HandleReinviteFailure(const SipMessage& response);
  // For a 2xx of either side to an INVITE or UPDATE.
  void RestartSessionTimer();
  void ScheduleRefreshRetry(TimeDelta min_delay);
  void SendInfo(SipMessage request);
  void SendFastUpdate();

  void FollowMove(const Forwarding& forwarding);
  void FinishMove(Admission admission, const Result<JoinOutcome>& outcome);
  // Does nothing unless a move is being followed. It cancels that.
  void LeaveMovedSession();

  void ReplicateRecord();
  void HandleKey(bool has_changed_record);
  void Evict();
  void RunMaintenance();
  void CheckAdmissionTimeout(Timestamp now);
  void CheckPresence(Timestamp now);
  void CheckTimeouts(Timestamp now);
  bool IsSilent(Timestamp now);
  bool CanStartHandover() const;
  void FinishHandover(bool is_successful);
  void HangUp(std::string_view cause, Departure departure);
  void SendBye(std::string_view cause);
  // See `EdgeCall::RemoveMember` for `leave_age`.
  void EndSession(std::string_view cause, Departure departure = Departure::kLeft,
                  std::optional<TimeDelta> leave_age = {});
  bool HasJoined() const { return record_.admission.participant.session_number != 0; }
  // The node is the room's only owner, and may send it requests.
  bool IsOwner() const { return state_ != State::kHandingOver && state_ != State::kEnded; }

  const RoomContext& context_;
  RoomRecord record_;
  const Timestamp start_time_;
  State state_ = State::kAdmitting;
  std::optional<std::pair<SipMessage, SipPeer>> first_invite_;  // Present in kAdmitting.
  std::optional<NodeIdentity> relay_node_;                      // Only in kTakingOver.
  std::optional<RtpPortPool::Reservation> port_reservation_;    // Until `InitializeMedia`.
  JoinCredentials credentials_;
  std::string failed_owner_sdp_;  // Only in kTakingOver. See `RoomRecord::failed_owner`.
  std::optional<PendingAck> pending_ack_;
  bool is_reinvite_pending_ = false;
  bool is_reinvite_relayed_ = false;
  uint32_t min_session_seconds_ = 0;  // The highest Min-SE that the room has sent in this dialog.
  Backoff reinvite_backoff_;
  Backoff status_backoff_;
  std::optional<Timestamp> status_repeat_time_;  // Present after an INFO with a status has failed.
  bool is_superseded_ = false;
  bool has_moved_ = false;
  std::optional<Timestamp> offer_time_;  // Of the last offer to a standby.
  size_t offer_count_ = 0;
  Timestamp refresh_time_;              // Of the last INVITE or UPDATE with a final outcome.
  Timestamp session_timer_start_time_;  // Of the last one that has succeeded.
  std::optional<Timestamp> refresh_retry_time_;
  Backoff refresh_backoff_;
  bool has_probed_direct_path_ = false;
  bool has_adopted_flow_ = false;
  bool is_probe_pending_ = false;
  Timestamp probe_time_;
  Timestamp probe_answer_time_;
  std::optional<DeliveryDecision> decision_;
  std::optional<std::string> recording_fault_;  // Empty for none. Absent until the call's state is known.
  ParticipantAccess access_;
  std::optional<Error> eviction_;
  Timer eviction_timer_;
  Timer port_timer_;
  Timer admission_timer_;
  Timer reinvite_timer_;
  Timer maintenance_timer_;
  Timer end_timer_;
  RoomReplicator replicator_;
  RoomMedia media_;
  std::optional<RoomHandover> handover_;
  std::optional<DialAttempt> dial_;
  std::string answer_branch_;         // Of the INVITE that a dialled room has answered.
  std::optional<Registration> join_;  // Present once the join was requested.
  std::unique_ptr<MoveFollower> move_follower_;
  CallbackGuard reinvite_guard_;
  CallbackGuard guard_;
};

}  // namespace ronde
