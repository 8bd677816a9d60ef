#pragma once

#include <span>

#include "base/io/socket_address.h"
#include "platform/file_descriptor.h"

namespace ronde {

// Names the socket that receives a source's datagrams, among those that share a port.
struct SteeringRule {
  SocketAddress source;
  int socket_index = 0;  // In the order in which the sockets were bound. Below 64.
};

// Replaces the rules of the sockets that share the port of `socket`, with a classic BPF program, which needs
// no privilege. The kernel's hash assigns the other sources, and a few of those may follow a rule instead.
// Returns false if some rules are not in effect: a program has room for 2,000 to 3,800.
bool AttachSteeringRules(const FileDescriptor& socket, bool is_ipv4, std::span<const SteeringRule> rules);

}  // namespace ronde
