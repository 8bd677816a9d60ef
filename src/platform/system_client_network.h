#pragma once

#include <memory>

#include "base/counters.h"
#include "base/io/client_network.h"
#include "platform/event_loop.h"
#include "platform/tls_client.h"

namespace ronde {

// The real ClientNetwork of one loop, with one background thread for its TCP connections. It outlives its
// sockets. Once it is destroyed, pending callbacks no longer run. Datagram sockets bind `local_address`,
// whose port must be zero; `counters` receives their errors and receive buffer overflows. With `http_tls`,
// HTTP requests and WebSockets use TLS.
std::unique_ptr<ClientNetwork> CreateClientNetwork(
    EventLoop& loop, Counters& counters,
    const SocketAddress& local_address = SocketAddress::FromIpv4(0x7f000001, 0),
    std::optional<TlsClient> http_tls = {});

}  // namespace ronde
