#pragma once

#include <string>
#include <vector>

#include "base/identifiers.h"
#include "io/socket_address.h"
#include "media/rendition.h"

namespace ronde {

struct NodeConfig {
  NodeId node_id{};
  std::string zone;
  // The addresses at which clients and other nodes reach this node.
  SocketAddress http_address;
  SocketAddress media_address;
  SocketAddress peer_address;
  std::vector<SocketAddress> monitor_addresses;
  int encoder_slots = 24;
  EncoderKind encoder_kind = EncoderKind::kSoftware;
  double burn_ns_per_pixel = 9.5;
};

}  // namespace ronde
