#pragma once

#include <memory>

#include "io/http.h"
#include "platform/event_loop.h"

namespace ronde {

// Serves HTTP/1.1 and WebSocket. Destruction stops accepting connections and ends the calls to the service.
class HttpServer {
 public:
  static constexpr size_t kMaxHeaderSize = 16 << 10;
  static constexpr size_t kMaxBodySize = 1 << 20;

  // `service` is called on the loop's thread and outlives the server.
  static Result<std::unique_ptr<HttpServer>> Start(EventLoop& loop, const SocketAddress& address,
                                                   HttpService& service);
  ~HttpServer();

  const SocketAddress& GetLocalAddress() const { return local_address_; }

 private:
  class Listener;

  HttpServer() = default;

  std::shared_ptr<Listener> listener_;
  SocketAddress local_address_;
  CallbackGuard guard_;
};

}  // namespace ronde
