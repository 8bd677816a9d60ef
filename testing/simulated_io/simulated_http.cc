#include "testing/simulated_io/simulated_http.h"

#include <fmt/format.h>

#include "testing/simulated_io/simulated_connection.h"
#include "testing/simulated_io/simulated_world.h"

namespace ronde::simulation {
namespace {

class SimulatedWebSocket : public WebSocket {
 public:
  explicit SimulatedWebSocket(SimulatedConnection::Pointer connection) : connection_(std::move(connection)) {
    connection_->on_close = nullptr;
  }
  ~SimulatedWebSocket() override { connection_->Close(); }

  void SetCallbacks(Callbacks callbacks) override {
    connection_->on_message = std::move(callbacks.on_message);
    connection_->on_close = std::move(callbacks.on_close);
  }
  void SendMessage(std::string message) override {
    const size_t size = message.size();
    connection_->Send(size, [message = std::move(message)](SimulatedConnection& peer) {
      if (const auto on_message = peer.on_message) on_message(message);
    });
  }
  TimeDelta GetMessageAge() const override { return connection_->message_age; }

 private:
  SimulatedConnection::Pointer connection_;
};

// The client's side of a request. Its timeout task owns it, so a crash of the client destroys it.
template <typename Response>
struct PendingRequest {
  void Complete(Result<Response> result) {
    client.CancelTask(timeout_task_id);
    connection = nullptr;
    callback(std::move(result));
  }

  SimulatedHost& client;
  std::function<void(Result<Response>)> callback;
  SimulatedConnection::Pointer connection;
  TaskId timeout_task_id{};
};

// Connects to `server` and calls `serve(service, server_end, weak_request)` on its host.
template <typename Response, typename Serve>
void StartRequest(SimulatedHost& client, const SocketAddress& server, TimeDelta timeout,
                  std::function<void(Result<Response>)> callback, const Serve& serve) {
  const auto request =
      std::make_shared<PendingRequest<Response>>(PendingRequest<Response>{client, std::move(callback)});
  request->timeout_task_id = client.ScheduleTask(client.GetNow() + timeout, [request, server, timeout] {
    request->Complete(Error{ErrorCode::kTimeout, fmt::format("server={} did not answer within timeout_ms={}",
                                                             server.ToString(), ToMilliseconds(timeout))});
  });
  SimulatedHost* server_host = client.GetWorld().FindHost(server);
  if (server_host == nullptr) return;

  const std::weak_ptr weak_request = request;
  request->connection =
      SimulatedConnection::Connect(client, *server_host, [=](const SimulatedConnection::Pointer& server_end) {
        if (HttpService* service =
                server_host->GetWorld().GetNetwork().FindHttpService(*server_host, server.port))
          serve(*service, server_end, weak_request);
      });
  request->connection->on_close = [weak_request, server] {
    if (const auto pending = weak_request.lock()) {
      pending->Complete(
          Error{ErrorCode::kUnavailable, fmt::format("server={} closed the connection", server.ToString())});
    }
  };
}

}  // namespace

void SendSimulatedHttpRequest(SimulatedHost& client, const SocketAddress& server, HttpRequest request,
                              TimeDelta timeout, std::function<void(Result<HttpResponse>)> callback) {
  const auto serve = [request = std::move(request)](HttpService& service, const auto& server_end,
                                                    const auto& weak_request) {
    service.HandleRequest(request, [server_end, weak_request](HttpResponse response) {
      const size_t size = response.body.size();
      server_end->Send(size, [weak_request, response = std::move(response)](SimulatedConnection&) {
        if (const auto pending = weak_request.lock()) pending->Complete(response);
      });
    });
  };
  StartRequest(client, server, timeout, std::move(callback), serve);
}

void ConnectSimulatedWebSocket(SimulatedHost& client, const SocketAddress& server, std::string target,
                               TimeDelta timeout,
                               std::function<void(Result<std::unique_ptr<WebSocket>>)> callback) {
  const auto serve = [target = std::move(target)](HttpService& service, const auto& server_end,
                                                  const auto& weak_request) {
    server_end->Send(0, [weak_request](SimulatedConnection&) {
      if (const auto pending = weak_request.lock()) {
        pending->Complete(
            std::unique_ptr<WebSocket>(std::make_unique<SimulatedWebSocket>(pending->connection)));
      }
    });
    service.AcceptWebSocket(target, std::make_unique<SimulatedWebSocket>(server_end));
  };
  StartRequest(client, server, timeout, std::move(callback), serve);
}

}  // namespace ronde::simulation
