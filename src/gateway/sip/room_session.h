#pragma once

#include "gateway/sip/room_media.h"
#include "gateway/sip/room_replicator.h"

namespace ronde {

// The dialog of one room on the node that owns it.
//
//   AcceptInvite: admitting --composite runs, standbys have the record--> 200 --ACK--> established
//   TakeOver:     re-INVITE with this node's addresses --200--> established
//
// Destruction sends nothing, because a standby continues the call of a revoked incarnation.
class RoomSession {
 public:
  // `on_ended` runs from a task of its own, and destroys this object.
  RoomSession(const RoomContext& context, RoomRecord record, std::function<void()> on_ended);

  // Call one of the two, once.
  void AcceptInvite(const SipMessage& invite, const SipPeer& peer);
  void TakeOver();

  // For a request that carries the dialog's tags.
  void HandleRequest(const SipMessage& request, const SipPeer& peer);
  void HandleCancel(const SipMessage& cancel, const SipPeer& peer);
  void RequestCameraKeyframe();
  const std::string& GetLocalTag() const { return record_.dialog.local.tag; }

 private:
  struct PendingInvite {
    SipMessage request;
    SipPeer peer;
  };
  struct PendingAck {
    uint32_t sequence_number = 0;
    bool has_answer = false;
  };

  void HandleDecision(const std::optional<DeliveryDecision>& decision);
  // Answers or refuses the first INVITE once its outcome is known, and reports later changes of the video.
  void ReportAdmission();
  void RefuseInvite(SipMessage response);
  std::string FormatVideoStatus() const;

  SipMessage HandleSessionRequest(const SipMessage& request, const SipPeer& peer);
  SipMessage CreateAcceptance(const SipMessage& request);
  void AddSessionHeaders(SipMessage& message) const;
  SipMessage HandleInfo(const SipMessage& request);
  void HandleAck(const SipMessage& ack);

  void SendReinvite();
  void HandleReinviteResponse(const SipMessage& response);
  void SendInfo(SipMessage request);
  void SendFastUpdate();

  void ReplicateRecord();
  void Evict();
  void RunMaintenance();
  void HangUp(std::string_view cause);
  void SendBye(std::string_view cause);
  void EndSession(std::string_view cause);
  bool HasEnded() const { return end_timer_.IsRunning(); }

  const RoomContext& context_;
  RoomRecord record_;
  const Timestamp start_time_;
  std::optional<PendingInvite> pending_invite_;
  std::optional<PendingAck> pending_ack_;
  bool is_reinvite_pending_ = false;
  // False until the room has confirmed this node's addresses.
  bool is_established_ = false;
  bool is_superseded_ = false;
  Timestamp refresh_time_;
  std::optional<DeliveryDecision> decision_;
  std::optional<Error> eviction_;
  Timer eviction_timer_;
  Timer admission_timer_;
  Timer reinvite_timer_;
  Timer maintenance_timer_;
  Timer end_timer_;
  RoomReplicator replicator_;
  RoomMedia media_;
  CallbackGuard guard_;
};

}  // namespace ronde
