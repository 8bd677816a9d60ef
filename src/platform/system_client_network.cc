#include "platform/system_client_network.h"

#include "platform/http_client.h"
#include "platform/udp_socket.h"
#include "platform/web_socket_connection.h"

namespace ronde {
namespace {

class SystemClientNetwork final : public ClientNetwork {
 public:
  SystemClientNetwork(EventLoop& loop, Counters& counters, const SocketAddress& local_address,
                      std::optional<TlsClient> http_tls)
      : loop_(loop),
        counters_(counters),
        local_address_(local_address),
        http_tls_(std::move(http_tls)),
        http_client_(loop, {}, http_tls_) {}

  Result<std::unique_ptr<DatagramSocket>> CreateDatagramSocket() override {
    return CreateUdpSocket(loop_, counters_, local_address_,
                           {.is_polled = true, .kernel_buffer_size = 4 << 20});
  }

  void ConnectWebSocket(const SocketAddress& server, std::string target, TimeDelta timeout,
                        WebSocketCallback callback) override {
    ronde::ConnectWebSocket(loop_, server, std::move(target), timeout, guard_.Bind(std::move(callback)),
                            http_tls_);
  }

  void SendHttpRequest(const SocketAddress& server, HttpRequest request, TimeDelta timeout,
                       std::function<void(Result<HttpResponse>)> callback) override {
    http_client_.SendRequest(server, std::move(request), timeout,
                             [callback = std::move(callback)](Result<HttpResponse> response, bool) {
                               callback(std::move(response));
                             });
  }

 private:
  EventLoop& loop_;
  Counters& counters_;
  const SocketAddress local_address_;
  const std::optional<TlsClient> http_tls_;
  HttpClient http_client_;
  CallbackGuard guard_;
};

}  // namespace

std::unique_ptr<ClientNetwork> CreateClientNetwork(EventLoop& loop, Counters& counters,
                                                   const SocketAddress& local_address,
                                                   std::optional<TlsClient> http_tls) {
  return std::make_unique<SystemClientNetwork>(loop, counters, local_address, std::move(http_tls));
}

}  // namespace ronde
