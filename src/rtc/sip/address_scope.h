#pragma once

#include "base/io/socket_address.h"

namespace ronde {

// Returns false for an address that a NAT may hide, and for one of no single host.
bool IsPublicAddress(const SocketAddress& address);

// Returns true if both addresses are public and of one IP version, or are in the same private block, such as
// 10.0.0.0/8. A peer at one of them can then direct no request into another network by naming the other.
bool HaveSameScope(const SocketAddress& left, const SocketAddress& right);

}  // namespace ronde
