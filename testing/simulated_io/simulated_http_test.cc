#include <gmock/gmock.h>

#include "testing/simulated_io/simulated_world.h"

namespace ronde::simulation {
namespace {

using testing::ElementsAre;

class SimulatedHttpTest : public testing::Test, public HttpService {
 protected:
  void HandleRequest(HttpRequest request, HttpResponder responder) override {
    if (request.target == "/echo") responder({.body = request.body});
  }
  void AcceptWebSocket(std::string_view, std::unique_ptr<WebSocket> web_socket) override {
    server_socket = std::move(web_socket);
    server_socket->SetCallbacks(
        {[this](std::string_view text) { server_socket->SendMessage(std::string(text)); },
         [this] { server_socket.reset(); }});
  }

  // Returns the response body or the name of the error.
  std::string Fetch(const std::string& target, uint16_t port = 80) {
    std::string outcome;
    client.SendHttpRequest(server.GetAddress(port), {.target = target, .body = "body"}, 1s,
                           [&](const Result<HttpResponse>& response) {
                             outcome += response ? response->body : GetName(response.GetError().code);
                           });
    world.RunFor(2s);
    return outcome;
  }

  void Connect() {
    client.ConnectWebSocket(
        server.GetAddress(80), "/", 1s, [this](Result<std::unique_ptr<WebSocket>> result) {
          client_socket = std::move(*result);
          client_socket->SetCallbacks({[this](std::string_view text) { events.emplace_back(text); },
                                       [this] { events.emplace_back("closed"); }});
        });
    world.RunFor(2s);
  }

  SimulatedWorld world;
  SimulatedHost& client = world.AddHost();
  SimulatedHost& server = world.AddHost();
  Registration registration = server.ServeHttp(80, *this);
  std::unique_ptr<WebSocket> client_socket;
  std::unique_ptr<WebSocket> server_socket;
  std::vector<std::string> events;
};

TEST_F(SimulatedHttpTest, ReportsEachOutcomeOnce) {
  EXPECT_EQ(Fetch("/echo"), "body");
  EXPECT_EQ(Fetch("/dropped"), "unavailable");
  EXPECT_EQ(Fetch("/echo", 81), "unavailable");
  server.Pause();
  EXPECT_EQ(Fetch("/echo"), "timeout");
  server.Crash();
  EXPECT_EQ(Fetch("/echo"), "unavailable");
}

TEST_F(SimulatedHttpTest, WebSocketStallsInPartitionAndKeepsOrder) {
  Connect();
  world.GetNetwork().SetPartitioned(client, server, true);
  client_socket->SendMessage("first");
  world.RunFor(1s);
  EXPECT_TRUE(events.empty());
  world.GetNetwork().SetPartitioned(client, server, false);
  client_socket->SendMessage("second");
  world.RunFor(1s);
  EXPECT_THAT(events, ElementsAre("first", "second"));
}

TEST_F(SimulatedHttpTest, CrashClosesWebSocketAfterSentMessages) {
  Connect();
  server_socket->SendMessage("before");
  server.Crash();
  server_socket->SendMessage("after");
  world.RunFor(1s);
  EXPECT_THAT(events, ElementsAre("before", "closed"));
}

TEST_F(SimulatedHttpTest, DestructionClosesWebSocket) {
  Connect();
  client_socket.reset();
  world.RunFor(1s);
  EXPECT_EQ(server_socket, nullptr);
  EXPECT_TRUE(events.empty());
}

}  // namespace
}  // namespace ronde::simulation
