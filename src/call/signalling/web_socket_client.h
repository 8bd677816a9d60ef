#pragma once

#include "base/io/http.h"
#include "call/edge/edge_service.h"

namespace ronde {

// Serves the signalling protocol (docs/integrate/protocol.md) on `web_socket`, as a client of `edge`.
void AcceptSignallingClient(EdgeService& edge, std::unique_ptr<WebSocket> web_socket);

}  // namespace ronde
