#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/io/datagram_socket.h"
#include "base/io/http.h"

namespace ronde {

// Outgoing connections of a client. Each callback runs exactly once, with kTimeout after `timeout`.
class ClientNetwork {
 public:
  virtual ~ClientNetwork() = default;

  // Binds an ephemeral port. The socket is polled, so a sender never pays for waking its thread.
  virtual Result<std::unique_ptr<DatagramSocket>> CreateDatagramSocket() = 0;

  // Succeeds once the server has answered the WebSocket handshake.
  virtual void ConnectWebSocket(const SocketAddress& server, std::string target, TimeDelta timeout,
                                std::function<void(Result<std::unique_ptr<WebSocket>>)> callback) = 0;

  virtual void SendHttpRequest(const SocketAddress& server, HttpRequest request, TimeDelta timeout,
                               std::function<void(Result<HttpResponse>)> callback) = 0;
};

}  // namespace ronde
