#pragma once

#include "base/io/socket_address.h"

namespace ronde {

// Returns true if packets from `local_address` may leave through an interface that computes no checksums: one
// that has the address, or any Ethernet interface that is up.
bool MayLackChecksumOffload(const SocketAddress& local_address);

}  // namespace ronde
