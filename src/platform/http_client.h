#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/io/http.h"
#include "platform/event_loop.h"
#include "platform/host_address.h"
#include "platform/tls_client.h"

namespace ronde {

// An HTTP/1.1 or gRPC client that reuses connections, and resolves a DNS name for each new one.
// Callbacks run on the loop's thread while the client exists.
class HttpClient {
 public:
  // If `was_sent` is false, the server cannot have received the request, so any request may be retried.
  using Callback = std::function<void(Result<HttpResponse> response, bool was_sent)>;

  // With gRPC, a request's target names the method, and its body is the message. See `GrpcSession`.
  enum class Protocol : uint8_t { kHttp1, kGrpc };

  // `headers` are added to each request. With `tls`, all requests use HTTPS.
  explicit HttpClient(EventLoop& loop, std::map<std::string, std::string> headers = {},
                      std::optional<TlsClient> tls = {}, Protocol protocol = Protocol::kHttp1);
  ~HttpClient();

  void SendRequest(const HostAddress& server, HttpRequest request, TimeDelta timeout, Callback callback);

  // The same, but a handshake or a request that is under way at the timeout continues for `grace_period`, and
  // its connection is then reused. `on_end` follows `callback`, when the connection is free or closed.
  void SendRequestWithGracePeriod(const HostAddress& server, HttpRequest request, TimeDelta timeout,
                                  TimeDelta grace_period, Callback callback,
                                  std::function<void(bool was_answered)> on_end);

  // Runs the loop until the response has arrived. For callers outside the loop.
  Result<HttpResponse> SendRequestAndWait(const HostAddress& server, HttpRequest request, TimeDelta timeout,
                                          bool* was_sent = nullptr);

  // Passes the body of an open-ended response to `on_data` as it arrives, with gRPC one message at a time,
  // and then calls `on_end`.
  Registration StreamResponse(const HostAddress& server, HttpRequest request,
                              std::function<void(std::string_view)> on_data, std::function<void()> on_end);

 private:
  class ConnectionPool;
  class Exchange;

  EventLoop& loop_;
  std::shared_ptr<ConnectionPool> pool_;
  CallbackGuard guard_;
};

}  // namespace ronde
