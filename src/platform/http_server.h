#pragma once

#include <memory>
#include <optional>

#include "base/io/http.h"
#include "base/io/rate_limiter.h"
#include "platform/event_loop.h"
#include "platform/tls_context.h"

namespace ronde {

// Of one client; see GetClientKey.
struct HttpClientLimits {
  size_t max_connection_count = 16'384;  // WebSockets included.
  // A connection, a request and each 4 KiB of a body take one token each.
  RateLimit rate = kClientRequestLimit;
  // A TLS proxy or a load generator on this machine stands for many clients.
  bool is_loopback_exempt = true;
};

// Serves HTTP/1.1 and WebSocket. Destruction stops accepting connections and ends the calls to the service.
class HttpServer {
 public:
  static constexpr size_t kMaxHeaderSize = 16 << 10;
  static constexpr size_t kMaxBodySize = 1 << 20;

  // `service` is called on the loop's thread and outlives the server. With `tls_files`, the server
  // accepts only TLS.
  static Result<std::unique_ptr<HttpServer>> Start(EventLoop& loop, const SocketAddress& address,
                                                   HttpService& service,
                                                   const std::optional<TlsFiles>& tls_files = {},
                                                   const HttpClientLimits& limits = {});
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
