#include "platform/http_server.h"

#include <gmock/gmock.h>

#include <optional>

#include "platform/http_client.h"
#include "platform/web_socket_connection.h"

namespace ronde {
namespace {

constexpr TimeDelta kTimeout = 20s;

struct WebSocketEnd {
  void Attach(std::unique_ptr<WebSocket> new_socket) {
    socket = std::move(new_socket);
    socket->SetCallbacks(
        {[this](std::string_view message) { messages.emplace_back(message); }, [this] { is_closed = true; }});
  }

  std::unique_ptr<WebSocket> socket;
  std::vector<std::string> messages;
  bool is_closed = false;
};

class HttpServerTest : public ::testing::Test, public HttpService {
 protected:
  void HandleRequest(HttpRequest request, HttpResponder responder) override {
    if (request.target == "/unanswered") return pending_responders.push_back(std::move(responder));
    responder({201, "text/plain", request.method + request.target + request.authorization + request.body});
  }

  void AcceptWebSocket(std::string_view, std::unique_ptr<WebSocket> web_socket) override {
    server_end.Attach(std::move(web_socket));
  }

  void ConnectEnds() {
    ConnectWebSocket(loop, address, "/", kTimeout, [this](Result<std::unique_ptr<WebSocket>> socket) {
      client_end.Attach(*std::move(socket));
    });
    ASSERT_TRUE(loop.RunUntil([this] { return client_end.socket && server_end.socket; }, kTimeout));
  }

  EventLoop loop;
  std::unique_ptr<HttpServer> server = *HttpServer::Start(loop, *SocketAddress::Parse("127.0.0.1:0"), *this);
  const SocketAddress address = server->GetLocalAddress();
  HttpClient client{loop};
  std::vector<HttpResponder> pending_responders;
  WebSocketEnd client_end;
  WebSocketEnd server_end;
};

TEST_F(HttpServerTest, AnswersSuccessiveRequests) {
  for (const std::string& body : {std::string("small"), std::string(HttpServer::kMaxBodySize, 'x')}) {
    const HttpResponse response =
        *client.SendRequestAndWait(address, {"POST", "/a?b", "key", body}, kTimeout);
    EXPECT_EQ(response.status, 201);
    EXPECT_EQ(response.content_type, "text/plain");
    EXPECT_TRUE(response.body == "POST/a?bkey" + body);
  }
}

TEST_F(HttpServerTest, RefusesOversizedAndMalformedRequests) {
  const auto get_status = [this](HttpRequest request) {
    return client.SendRequestAndWait(address, std::move(request), kTimeout)->status;
  };
  EXPECT_EQ(get_status({"POST", "/", "", std::string(HttpServer::kMaxBodySize + 1, 'x')}), 413);
  EXPECT_EQ(get_status({"GET", "/", std::string(2 * HttpServer::kMaxHeaderSize, 'x')}), 431);
  EXPECT_EQ(get_status({"GET", "/a b"}), 400);
}

TEST_F(HttpServerTest, TimeoutReportsThatRequestWasSent) {
  bool was_sent = false;
  const auto response = client.SendRequestAndWait(address, {"GET", "/unanswered"}, 1s, &was_sent);
  EXPECT_EQ(response.GetError().code, ErrorCode::kTimeout);
  EXPECT_TRUE(was_sent);
}

TEST_F(HttpServerTest, RefusedConnectionReportsThatRequestWasNotSent) {
  server.reset();
  bool was_sent = true;
  EXPECT_FALSE(client.SendRequestAndWait(address, {"GET", "/"}, kTimeout, &was_sent));
  EXPECT_FALSE(was_sent);
}

TEST_F(HttpServerTest, WebSocketDeliversQueuedMessagesBeforeItCloses) {
  ConnectEnds();
  client_end.socket->SendMessage("request");
  ASSERT_TRUE(loop.RunUntil([this] { return !server_end.messages.empty(); }, kTimeout));
  server_end.socket->SendMessage(server_end.messages.front());
  server_end.socket->SendMessage("last");
  server_end.socket.reset();
  ASSERT_TRUE(loop.RunUntil([this] { return client_end.is_closed; }, kTimeout));
  EXPECT_THAT(client_end.messages, ::testing::ElementsAre("request", "last"));
}

TEST_F(HttpServerTest, WebSocketClosesOnOversizedMessage) {
  ConnectEnds();
  client_end.socket->SendMessage(std::string((256 << 10) + 1, 'x'));
  ASSERT_TRUE(loop.RunUntil([this] { return server_end.is_closed; }, kTimeout));
  EXPECT_TRUE(server_end.messages.empty());
}

}  // namespace
}  // namespace ronde
