#pragma once

#include <deque>

#include "base/io/timer.h"
#include "base/serializable.h"
#include "rtc/bfcp/bfcp_transport.h"

namespace ronde {

// What another node needs to continue a FloorSession.
struct FloorState {
  // Returns a state with new secret IDs.
  static FloorState Generate();

  uint32_t conference_id = 0;  // Zero without floor control.
  uint16_t user_id = 0;
  uint8_t version = 0;  // Of the client's last request, or zero.
  enum class Holder : uint8_t { kNobody, kClient, kOther } holder = Holder::kNobody;
  // Of the holder's request, or of the last holder's. Each new request gets the next ID.
  uint16_t request_id = 0;

  bool operator==(const FloorState&) const = default;
  RONDE_SERIALIZE(conference_id, user_id, version, holder, request_id)
};

// The floor control server (RFC 8855) for one client and one floor. Everyone else in the call is one other
// user. A request is granted or denied at once, so there is no queue.
class FloorSession {
 public:
  // From the client's session description.
  struct Client {
    BfcpPeer peer;  // The port is zero if it is unknown.
    bool accepts_connection = false;
    uint8_t version = 1;  // Applies until the client has sent a request.
    uint16_t floor_id = 1;

    bool operator==(const Client&) const = default;
  };

  // None may destroy the session.
  struct Callbacks {
    // While it returns false, nothing is sent or answered.
    std::function<bool()> is_serving;
    std::function<bool()> may_grant;
    // The state has changed. Runs before the client is told.
    std::function<void()> on_change;
  };

  // `state` must outlive this object.
  FloorSession(Scheduler& scheduler, BfcpTransport& transport, FloorState& state, Callbacks callbacks);

  void SetClient(const Client& client);
  // Call once the client has this node's address. Until then, only its requests are answered.
  void Start();
  // Has no effect while the client holds the floor.
  void SetOtherPresenter(bool is_presenting);
  void RevokeFloor();
  // For a client that presents without the floor after a takeover: the previous node may have failed before
  // it had replicated a grant. Has an effect once, and only before the client's first FloorRequest.
  void RevokeLostGrant();
  bool IsGranted() const { return state_.holder == FloorState::Holder::kClient; }
  bool HasConnection() const { return learned_address_.has_value(); }

 private:
  struct CachedResponse {
    BfcpMessage request;
    Bytes response;
    Timestamp expiry_time;
  };

  void HandleMessage(const BfcpMessage& message, const BfcpPeer& source);
  bool HandleAcknowledgement(const BfcpMessage& message);
  BfcpMessage HandleRequest(const BfcpMessage& request);
  BfcpMessage HandleFloorRequest(const BfcpMessage& request);
  BfcpMessage HandleFloorRelease(const BfcpMessage& request);
  BfcpMessage HandleFloorQuery(const BfcpMessage& request);
  BfcpMessage CreateRequestStatus(uint16_t request_id, BfcpRequestStatus status) const;
  BfcpMessage CreateFloorStatus() const;
  BfcpAttribute DescribeRequest(uint16_t request_id, BfcpRequestStatus status, uint16_t user_id) const;
  void SetHolder(FloorState::Holder holder);

  // Sends the next pending notification, unless one is unacknowledged.
  void SendNotification();
  void RetransmitNotification();
  void SendKeepAlive();
  bool CanSend() const;
  void SendBytes(ByteView message) const;

  Scheduler& scheduler_;
  BfcpTransport& transport_;
  FloorState& state_;
  const Callbacks callbacks_;
  Client client_;
  std::optional<SocketAddress> learned_address_;  // The source of the client's last message.
  bool is_started_ = false;
  bool is_subscribed_ = false;
  bool was_client_last_holder_ = false;
  std::deque<CachedResponse> responses_;

  // Both stay set until they are acknowledged.
  std::optional<uint16_t> revoked_request_id_;
  bool needs_floor_status_ = false;
  // A revocation whose transmissions have all failed. The client's next message starts it again.
  std::optional<uint16_t> unconfirmed_request_id_;
  // The client may have missed a change during a takeover, so the next `SetOtherPresenter` is reported.
  bool is_continued_;
  std::optional<uint16_t> lost_request_id_;  // See `RevokeLostGrant`.
  std::optional<BfcpMessage> notification_;  // Sent over UDP, and unacknowledged.
  int transmission_count_ = 0;
  uint16_t transaction_id_;
  Timer notification_timer_{scheduler_, [this] { SendNotification(); }};
  Timer retransmission_timer_{scheduler_, [this] { RetransmitNotification(); }};
  Timer keep_alive_timer_{scheduler_, [this] { SendKeepAlive(); }};
  const Registration receiver_;
};

}  // namespace ronde
