#pragma once

#include <string>

#include "base/identifiers.h"
#include "io/socket_address.h"

namespace ronde {

// What a node registers. It is constant for one incarnation.
struct NodeRecord {
  NodeIdentity identity;
  std::string zone;
  SocketAddress peer_address;
  SocketAddress http_address;
  int encoder_slots = 0;

  bool operator==(const NodeRecord&) const = default;
  RONDE_SERIALIZE(identity, zone, peer_address, http_address, encoder_slots)
};

struct NodeLoad {
  int slots_used = 0;
  int participant_count = 0;

  bool operator==(const NodeLoad&) const = default;
  RONDE_SERIALIZE(slots_used, participant_count)
};

}  // namespace ronde
