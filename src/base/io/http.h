#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/io/socket_address.h"
#include "base/result.h"

namespace ronde {

struct HttpRequest {
  std::string method;
  std::string target;         // Path and query, percent-encoded.
  std::string authorization;  // Value of the Authorization header.
  std::string body;
  std::string content_type;  // Set by a server. A client sends JSON.
  // Set by a server. The repeats of a request with the header Ronde-Request-Id share it. Otherwise zero.
  uint64_t request_id = 0;
};

struct HttpResponse {
  int status = 200;
  std::string content_type = "application/json";
  std::string body;
  std::vector<std::pair<std::string, std::string>> headers;  // Further headers. Clients do not report them.
};

using HttpResponder = std::function<void(HttpResponse)>;

// One end of a WebSocket connection that carries text messages. Destruction closes it after the queued
// messages were sent, and ends the callbacks; a callback may destroy it.
class WebSocket {
 public:
  struct Callbacks {
    std::function<void(std::string_view message)> on_message;
    std::function<void()> on_close;
  };

  virtual ~WebSocket() = default;

  // Must be called from the callback that delivers this object.
  virtual void SetCallbacks(Callbacks callbacks) = 0;
  // A peer that does not read its messages is disconnected.
  virtual void SendMessage(std::string message) = 0;
  // Returns the bytes of the messages that have not been passed to the kernel yet.
  virtual size_t GetQueuedSize() const { return 0; }
  // Inside `on_message`: a lower bound of the time since the message reached this host.
  virtual TimeDelta GetMessageAge() const { return {}; }
};

// What a node's TCP port serves.
class HttpService {
 public:
  virtual ~HttpService() = default;

  // The service calls `responder` at most once. Dropping it closes the connection.
  virtual void HandleRequest(HttpRequest request, HttpResponder responder) = 0;
  virtual void AcceptWebSocket(std::string_view target, std::unique_ptr<WebSocket> web_socket) = 0;
};

}  // namespace ronde
