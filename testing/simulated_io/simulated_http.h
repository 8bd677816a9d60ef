#pragma once

#include "base/io/http.h"
#include "testing/simulated_io/simulated_host.h"

namespace ronde::simulation {

// The HTTP half of ClientNetwork. A crashed server or an unbound port is kUnavailable; a paused or
// unreachable server is kTimeout.
void SendSimulatedHttpRequest(SimulatedHost& client, const SocketAddress& server, HttpRequest request,
                              TimeDelta timeout, std::function<void(Result<HttpResponse>)> callback);
void ConnectSimulatedWebSocket(SimulatedHost& client, const SocketAddress& server, std::string target,
                               TimeDelta timeout,
                               std::function<void(Result<std::unique_ptr<WebSocket>>)> callback);

}  // namespace ronde::simulation
