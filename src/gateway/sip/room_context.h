#pragma once

#include <map>
#include <set>

#include "call/edge/edge_service.h"
#include "gateway/sip/room_network.h"
#include "gateway/sip/shared_lease.h"
#include "rtc/sip/sip_endpoint.h"

namespace ronde {

class DialogStore;
class EntryGate;
class EntryScreens;
class PortReleaser;
class RoomConnection;
class RtpPortPool;

// By the RTP addresses in the SDP of their rooms.
using ConnectionsByAddress = std::map<SocketAddress, std::set<RoomConnection*>>;

// What the rooms of one incarnation share. Everything in it outlives them.
struct RoomContext : EdgeContext {
  EdgeService& edge;
  const RoomNetwork& network;
  const KeyRing& token_key;
  SipEndpoint& endpoint;
  DialogStore& dialog_store;
  SharedLease& lease;
  EntryGate& entry_gate;
  EntryScreens& entry_screens;
  RtpPortPool& port_pool;
  // Returns the loop for a new room's packets.
  std::function<RtpLoop&()> select_rtp_loop;
  BfcpTransport& bfcp_transport;
  PortReleaser& port_releaser;
  ConnectionsByAddress& connections_by_address;
};

}  // namespace ronde
