#pragma once

#include "call/edge/call_preview.h"
#include "call/edge/client_observer.h"
#include "call/edge/move_follower.h"
#include "call/edge/participant_session.h"
#include "call/edge/standby_groups.h"
#include "call/edge/standby_pacer.h"
#include "cluster/overload/overload_control.h"
#include "rtc/webrtc/webrtc_transport.h"

namespace ronde {

// One connection of a WebRTC client, over WebSocket or WHIP: admits and places it, answers its offer, and
// keeps its resume token current.
class ClientConnection {
 public:
  // What the connections of one node share.
  struct Host {
    const EdgeContext& context;
    OverloadControl& overload;
    StandbyGroups& standby_groups;
    StandbyPacer& standby_pacer;
    WebRtcTransport& transport;
    KeyRing token_key;
    TurnConfig turn;
    std::function<EdgeCall&(const CallId&)> get_call;
    std::function<bool(const CallId&)> has_members;
    // Runs when a connection gets an offer time, and when it becomes ready.
    std::function<void()> on_offer_changed;
  };

  // Returns the protocol's side of a connection, which the connection owns.
  using ObserverFactory = std::function<std::unique_ptr<ClientObserver>(ClientConnection& connection)>;

  // `on_closed` runs from a task of its own, and destroys this object.
  ClientConnection(const Host& host, const ObserverFactory& create_observer, std::function<void()> on_closed);

  // An error leaves the connection open. A failure after the placement goes to the observer.
  Status Join(const JoinRequest& join);
  // `callback` does not run after the connection has closed.
  void FetchPreview(const std::string& token, std::function<void(const Result<CallPreview>&)> callback);
  // Whether `Join` waits for its placement or its commit.
  bool IsJoining() const { return is_joining_; }
  // These are null until the client has joined.
  ParticipantSession* FindSession() { return session_.get(); }
  const Admission* FindAdmission() const { return session_ ? &admission_ : nullptr; }

  // Whether the client has joined as a standby, and has not switched to this connection yet.
  bool IsStandby() const { return standby_ != nullptr; }
  // Fails if this node could not take the standby's client over now.
  Status CheckStandby() const;
  // Needs a standby, which becomes the session. After an error, the connection must be closed.
  Status ActivateStandby(const SwitchRequest& request);

  // These six need a session. `ReportPositions` and `CommitHandover` also show that the client has left its
  // previous connection.
  void ReportPositions(const SourcePositions& positions);
  void CommitHandover(const SwitchState& state);
  Status SetSourceEnabled(SourceKind kind, bool is_enabled, TimeDelta message_age);
  void SetRecording(bool is_enabled, const std::function<void(const Status&)>& callback);
  // An eviction waits for `callback`, so that a moderator who ends the call gets the answer.
  void Moderate(const ModeratorRequest& request, const ModeratorCallback& callback);
  void OfferHandover(const NodeRecord& target, std::string_view reason = "node_draining");
  // A client that uses a standby answers an offer once it has one at the target, and then waits for the
  // order.
  void MarkAsReady();
  // Empty unless such a client has an offer that no order has followed.
  std::optional<Timestamp> GetOfferTime() const { return offer_time_; }
  bool IsReady() const { return is_ready_; }
  void OrderSwitch();
  // Tells a client that uses a standby its downlink's rate and this node's overload, if one has changed.
  void RefreshSwitchState();
  bool IsHandoverPending() const { return session_ && session_->IsHandoverPending(); }
  // Whether the client has been here for `min_age`, and its link can carry its video twice.
  bool CanMoveWithoutPause(TimeDelta min_age) const;

  bool CanRelocate() const;
  // Offers a handover to `target`, or tells the client to resume there at once.
  void Relocate(const NodeRecord& target, bool is_urgent);
  // False again if the client has not left in time.
  bool IsRelocating() const { return relocation_timer_.IsRunning(); }
  // These two need a session.
  const std::string& GetStandbyGroup() const { return standby_group_; }
  double GetWeight() const { return weight_; }
  // Closes a standby that this node no longer accepts, so that its client opens one elsewhere. Returns
  // whether it did.
  bool CloseExcessStandby();

  void AdviseReconnect(std::string_view reason);
  // Issues a new resume token if the standbys have changed or the token or its key is old.
  void RefreshResumeInfo(bool has_membership_changed);

  // Unlike `Close`, it removes the participant from the call at once.
  // See `EdgeCall::RemoveMember` for `leave_age`.
  void Leave(std::optional<TimeDelta> leave_age = {});
  void CloseWithError(const Error& error);
  void Close();
  bool IsClosing() const { return close_timer_.IsRunning(); }

 private:
  static constexpr TimeDelta kJoinTimeout = 10s;

  struct PreparedOffer {
    AnsweredOffer offer;
    std::vector<int> track_indexes;  // Of the join's sources.
  };

  // An idle connection. Its session has not entered the call.
  struct Standby {
    JoinRequest join;  // Without the offer.
    std::vector<int> track_indexes;
    std::unique_ptr<ParticipantSession> session;
    Registration registration;
  };

  // Resolves the call's home, and redirects the client if another cell of this region serves the call.
  void StartCellPlacement(const JoinRequest& join);
  void HandlePlacement(JoinRequest join, const NodeRecord& node);
  // Repeats `Join` once the controller has told whether the call is running.
  Status FindCallAndJoin(const JoinRequest& join);
  Status AdmitLoad(const JoinRequest& join);
  // Answers the offer, and has a new participant's join committed.
  Status CheckCodecsAndPrepare(const JoinRequest& join);
  Status PrepareSession(const JoinRequest& join);
  TimeDelta GetCommitTimeout(const JoinRequest& join) const;
  void HandleJoinOutcome(const JoinRequest& join, const PreparedOffer& offer,
                         const Result<JoinOutcome>& outcome);
  Status StartSession(const JoinRequest& join, PreparedOffer offer,
                      const ParticipantAccess* access = nullptr);
  Status StartStandby(JoinRequest join, PreparedOffer offer);
  // Creates the media connection, and returns a session for it that has not entered the call.
  std::unique_ptr<ParticipantSession> CreateSession(const JoinRequest& join, AnsweredOffer offer,
                                                    EdgeCall& call);
  ParticipantSession::Callbacks CreateSessionCallbacks();
  // Makes `session` this connection's, with the sources of `join`.
  Status EnterCall(std::unique_ptr<ParticipantSession> session, const JoinRequest& join,
                   std::span<const int> track_indexes);
  void SendJoined(std::string answer_sdp, ParticipantAccess access = {});
  ResumeInfo CreateResumeInfo() const;
  void RefreshResumeToken();
  void SendResumeInfo(const ResumeInfo& resume);
  void SendSwitchState();
  void RecordStandbyLoss();
  void RegisterLoad(ClientPriority priority, const JoinRequest& join);
  // Extends the client's access if it is due and the session allows it. Returns whether it did.
  bool RenewTokenExpiry();
  void AdvancePositions(const SourcePositions& positions);
  void HandleCompositeTime(CaptureTime capture_time);
  void HandleTurn(WallTime turn_time);
  void Evict(DepartureReason reason);
  // `on_finished` runs with `admission_` replaced if a call has accepted the participant.
  void FollowMove(const Forwarding& forwarding, bool has_media,
                  std::function<void(const Result<JoinOutcome>&)> on_finished);
  void MoveSession();
  // Replaces the session by one of `admission_`, on the same media connection.
  void EnterDestination();

  const Host& host_;
  Admission admission_;
  bool is_joining_ = false;
  std::optional<Timestamp> lookup_start_time_;  // Of the call's home, in a deployment.
  bool is_looking_up_home_ = false;
  // Known once the controller has been asked.
  std::optional<bool> is_call_running_;
  Timestamp join_time_;
  double weight_ = 0;
  Registration load_registration_;
  Registration pending_join_;  // While the join is being committed.
  std::unique_ptr<MoveFollower> move_follower_;
  // Tells the client that the destination of its move does not answer.
  Timer move_notice_timer_{host_.context.scheduler, [this] { observer_->HandleInterruption(true); }};
  int moderator_request_count_ = 0;
  std::optional<DepartureReason> deferred_eviction_;
  std::string standby_group_;
  Registration standby_group_registration_;
  std::vector<std::string> standbys_;
  uint32_t token_key_version_ = 0;
  bool has_signalling_connection_ = false;
  bool uses_standby_ = false;
  bool is_ready_ = false;
  bool is_moving_ = false;  // The client was told to move to another node.
  bool has_announced_overload_ = false;
  bool is_standby_deferred_ = false;
  Registration standby_pacing_;
  std::optional<Timestamp> offer_time_;
  std::optional<DataRate> announced_downlink_rate_;
  Timer relocation_timer_{host_.context.scheduler,
                          [this] { RefreshResumeInfo(/*has_membership_changed=*/true); }};
  Timer join_timer_;
  Timer close_timer_;
  // Each of these four outlives the next.
  const std::unique_ptr<ClientObserver> observer_;
  std::unique_ptr<MediaConnection> media_connection_;
  std::unique_ptr<ParticipantSession> session_;
  std::unique_ptr<Standby> standby_;
  CallbackGuard guard_;
};

}  // namespace ronde
