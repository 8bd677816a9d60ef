#pragma once

#include <deque>

#include "gateway/sip/dial_agent.h"
#include "gateway/sip/dialog_store.h"
#include "gateway/sip/entry_gate.h"
#include "gateway/sip/inline_rtp_loop.h"
#include "gateway/sip/port_releaser.h"
#include "gateway/sip/room_session.h"
#include "gateway/sip/room_standby.h"
#include "gateway/sip/rtp_port_pool.h"
#include "rtc/sip/sip_request_limiter.h"

namespace ronde {

// Serves the SIP rooms of one incarnation: admits their calls, and stands by for those of other nodes.
class RoomService {
 public:
  // The references must outlive this object.
  RoomService(EdgeService& edge, MetadataStore& metadata_store, const RoomNetwork& network, KeyRing token_key,
              ShortPinStore& pin_store, WorkerPool& worker_pool, Disk& disk, RoomHandoff& handoff);

  // For a drain. Starts a batch of handovers, and returns the number of rooms that are still here.
  size_t MoveRooms();
  // For a saturated node: offers up to `count` rooms to their standbys.
  void RelocateRooms(size_t count);
  // Call just before the node leaves, so that no room waits for a takeover that cannot reach it.
  void HangUpRooms();

  size_t GetSessionCount() const { return sessions_.size(); }
  size_t GetStandbyRecordCount() const { return standby_.GetRecordCount(); }

 private:
  // Call-ID and the room's tag, which is empty until a dialled room answers.
  using SessionKey = std::pair<std::string, std::string>;

  void HandleRequest(const SipMessage& request, const SipPeer& peer);
  // Both return the response if there is no session to send it.
  std::optional<SipMessage> HandleRequestOutsideDialog(const SipMessage& request, const SipPeer& peer,
                                                       bool has_session);
  std::optional<SipMessage> AdmitInvite(const SipMessage& invite, const SipPeer& peer,
                                        std::string_view refusal_tag);
  uint64_t HashCaller(const SipMessage& invite, const SipPeer& peer) const;
  // Tells the call's controller, so that the redials of its last participant prolong the meeting.
  void ReportRefusedInvite(const SipMessage& invite, const SipPeer& peer, const JoinClaims& claims,
                           const Error& refusal);
  void RelayRequest(NodeId sender, RelaySipRequest relay, std::function<void(Result<SipMessage>)> responder);
  RtpLoop& SelectRtpLoop();
  // Returns null if the dialog has a session already.
  RoomSession* CreateSession(RoomRecord&& record);
  void EraseSession(const SessionKey& key);
  void Dial(RoomRecord&& record, DialAttempt::Options options);
  void StopDial(const std::string& sip_call_id, std::string_view cause);

  const KeyRing token_key_;
  const RoomContext context_;
  InlineRtpLoop main_rtp_loop_;
  size_t next_rtp_loop_index_ = 0;
  bool is_draining_ = false;
  SipRequestLimiter request_limiter_;
  SharedLease lease_;
  EntryGate entry_gate_;
  EntryScreens entry_screens_;
  SipEndpoint endpoint_;
  BfcpTransport bfcp_transport_{context_.network.bfcp_listeners, context_.counters};
  DialogStore dialog_store_;
  RtpPortPool port_pool_;
  PortReleaser port_releaser_{context_};
  ConnectionsByAddress connections_by_address_;
  std::map<SessionKey, RoomSession> sessions_;
  // The local tags' hashes of the last dialogs that were handed over, the newest last.
  std::deque<uint64_t> moved_tag_hashes_;
  RoomStandby standby_;
  Registration relay_handler_;
  Registration release_handler_;
  Registration keypad_handler_;
  DialAgent dial_agent_;
  Timer dial_drain_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
