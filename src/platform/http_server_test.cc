#include "platform/http_server.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <future>
#include <optional>
#include <thread>

#include "platform/http_client.h"
#include "platform/http_semantics.h"
#include "platform/network_thread.h"
#include "platform/tcp_test_client.h"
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
    if (request.target == "/unauthenticated") return responder({401});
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

  // Writes each part once a response header has followed the previous one. Returns all that the server sends.
  std::string ExchangeText(const std::vector<std::string>& parts) {
    namespace asio = boost::asio;
    std::future<std::string> result = std::async([&] {
      asio::io_context context;
      asio::ip::tcp::socket socket(context);
      socket.connect(ToTcpEndpoint(address));
      std::string input;
      boost::system::error_code error;
      for (const std::string& part : parts) {
        asio::write(socket, asio::buffer(part), error);
        asio::read_until(socket, asio::dynamic_buffer(input), "\r\n\r\n", error);
      }
      asio::read(socket, asio::dynamic_buffer(input), error);
      return input;
    });
    while (!loop.RunUntil([&] { return result.wait_for(0s) == std::future_status::ready; }, 10ms)) {
    }
    return result.get();
  }

  EventLoop loop;
  std::unique_ptr<HttpServer> server = *HttpServer::Start(loop, *SocketAddress::Parse("127.0.0.1:0"), *this);
  SocketAddress address = server->GetLocalAddress();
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

TEST_F(HttpServerTest, AsksForTheBodyIfTheClientExpectsThat) {
  const std::string header =
      "POST /a HTTP/1.1\r\nexpect: 100-Continue\r\nconnection: close\r\ncontent-length: ";
  EXPECT_THAT(ExchangeText({header + "4\r\n\r\n", "body"}),
              ::testing::MatchesRegex("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 201 .*POST/abody"));
  EXPECT_THAT(ExchangeText({header + "9999999\r\n\r\n"}), ::testing::StartsWith("HTTP/1.1 413"));
}

TEST_F(HttpServerTest, AnswersPipelinedRequestsOfAllFormsInOrder) {
  EXPECT_THAT(
      ExchangeText(
          {"\r\nPOST /a HTTP/1.1\r\nTransfer-Encoding: Chunked\r\n\r\n1;x=y\r\nb\r\n1\r\nc\r\n0\r\n\r\n\r\n"
           "HEAD /d HTTP/1.0\r\nConnection: Keep-Alive\r\n\r\n"
           "OPTIONS * HTTP/1.1\r\n\r\n"
           "GET http://node/%65 HTTP/1.0\r\n\r\n"}),
      ::testing::MatchesRegex("HTTP/1.1 201 .*POST/abc"
                              "HTTP/1.1 201 .*Connection: keep-alive.*Content-Length: 5\r\n\r\n"
                              "HTTP/1.1 204 .*Connection: close.*GET/e"));
}

TEST_F(HttpServerTest, DoesNotRunARequestThatWasSentLongAgo) {
  EXPECT_THAT(ExchangeText({"POST / HTTP/1.0\r\nRonde-Request-Time: 1000\r\n\r\n"}),
              ::testing::MatchesRegex("HTTP/1.1 503 .*Ronde-Time: [0-9]+.*\"unavailable\".*"));
  const WallTime now(10'000ms);
  for (const char* time : {"", "6000", "14000"}) EXPECT_FALSE(RefuseOutdatedRequest(time, now)) << time;
  for (const char* time : {"5999", "14001", "-1"})
    EXPECT_EQ(RefuseOutdatedRequest(time, now).value().status, 503);
  for (const char* time : {"now", "1e4", "99999999999999999999"})
    EXPECT_EQ(RefuseOutdatedRequest(time, now).value().status, 400);
  EXPECT_NE(ComputeRequestId("a", {"POST", "/mute"}), ComputeRequestId("a", {"POST", "/remove"}));
}

TEST_F(HttpServerTest, RefusesBodiesInUnsupportedCodings) {
  for (const auto& [field, status] : {std::pair("Transfer-Encoding: gzip, chunked", "501"),
                                      {"Transfer-Encoding: gzip", "400"},
                                      {"Content-Encoding: gzip", "415"}}) {
    EXPECT_THAT(ExchangeText({std::string("POST / HTTP/1.1\r\n") + field + "\r\n\r\n"}),
                ::testing::StartsWith(std::string("HTTP/1.1 ") + status));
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

TEST_F(HttpServerTest, ClosesAfterAWrongCredentialOrAnEndlessChunkHeader) {
  for (const std::string& request :
       {std::string("GET /unauthenticated HTTP/1.1\r\n\r\n"),
        "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;" + std::string(200'000, 'x')}) {
    TcpTestClient connection(loop, address);
    connection.WriteBytes(AsBytes(request));
    EXPECT_TRUE(loop.RunUntil([&] { return connection.IsClosed(); }, kTimeout));
    EXPECT_EQ(client.SendRequestAndWait(address, {"GET", "/"}, kTimeout)->status, 201);
  }
}

TEST_F(HttpServerTest, RefusesAClientAboveItsRate) {
  server = *HttpServer::Start(loop, {address.ip}, *this, {}, {.rate = {1, 100}, .is_loopback_exempt = false});
  const auto send_body = [&](size_t size) {
    return *client.SendRequestAndWait(server->GetLocalAddress(), {"POST", "/", "", std::string(size, 'x')},
                                      kTimeout);
  };
  EXPECT_EQ(send_body(HttpServer::kMaxBodySize).status, 429);
  int admitted_count = 0;
  while (admitted_count < 1000 && send_body(0).status == 201) ++admitted_count;
  EXPECT_THAT(admitted_count, ::testing::AllOf(::testing::Ge(98), ::testing::Lt(1000)));
  EXPECT_THAT(send_body(HttpServer::kMaxBodySize).body,
              ::testing::ContainsRegex("resource_exhausted.*127.0.0.1 exceeds 1 requests"));
}

TEST_F(HttpServerTest, ChargesAChunkedBodyByItsSize) {
  server = *HttpServer::Start(loop, {address.ip}, *this, {}, {.rate = {1, 20}, .is_loopback_exempt = false});
  address = server->GetLocalAddress();
  const auto send_chunk = [&](size_t size) {
    return ExchangeText(
        {fmt::format("POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nTransfer-Encoding: "
                     "chunked\r\n\r\n{:x}\r\n{}\r\n0\r\n\r\n",
                     size, std::string(size, 'x'))});
  };
  for (int index = 0; index < 4; ++index) EXPECT_THAT(send_chunk(100), ::testing::StartsWith("HTTP/1.1 201"));
  EXPECT_THAT(send_chunk(200'000), ::testing::StartsWith("HTTP/1.1 429"));
}

TEST_F(HttpServerTest, CountsAWebSocketAsAConnectionUntilItCloses) {
  server = *HttpServer::Start(loop, {address.ip}, *this, {},
                              {.max_connection_count = 1, .is_loopback_exempt = false});
  address = server->GetLocalAddress();
  ConnectEnds();
  const auto get_status = [&] { return client.SendRequestAndWait(address, {"GET", "/"}, kTimeout)->status; };
  EXPECT_EQ(get_status(), 429);
  client_end.socket.reset();
  ASSERT_TRUE(loop.RunUntil([this] { return server_end.is_closed; }, kTimeout));
  server_end.socket.reset();
  const Timestamp deadline = loop.GetNow() + kTimeout;
  while (get_status() != 201) ASSERT_LT(loop.GetNow(), deadline);
}

TEST_F(HttpServerTest, DoesNotLimitLoopbackByDefault) {
  server = *HttpServer::Start(loop, {address.ip}, *this, {}, {.max_connection_count = 0, .rate = {1, 0}});
  EXPECT_EQ(client.SendRequestAndWait(server->GetLocalAddress(), {"GET", "/"}, kTimeout)->status, 201);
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

TEST_F(HttpServerTest, WebSocketCountsTheBytesThatAPeerDoesNotRead) {
  boost::asio::io_context context;
  boost::asio::ip::tcp::socket peer(context);
  peer.connect(ToTcpEndpoint(address));
  boost::asio::write(
      peer, boost::asio::buffer(std::string_view(
                "GET / HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
                "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")));
  ASSERT_TRUE(loop.RunUntil([this] { return server_end.socket != nullptr; }, kTimeout));
  WebSocket& socket = *server_end.socket;
  // The kernel takes the first messages.
  const auto wait_until_sent = [&] {
    const auto deadline = std::chrono::steady_clock::now() + 200ms;
    while (socket.GetQueuedSize() > 0 && std::chrono::steady_clock::now() < deadline)
      std::this_thread::sleep_for(1ms);
    return socket.GetQueuedSize() == 0;
  };
  for (int count = 0; wait_until_sent(); ++count) {
    ASSERT_LT(count, 1000);
    socket.SendMessage(std::string(256 << 10, 'x'));
  }
  peer.non_blocking(true);
  std::vector<char> buffer(1 << 20);
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  for (boost::system::error_code error; socket.GetQueuedSize() > 0;
       peer.read_some(boost::asio::buffer(buffer), error))
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
}

TEST_F(HttpServerTest, WebSocketClosesOnOversizedMessage) {
  ConnectEnds();
  client_end.socket->SendMessage(std::string((256 << 10) + 1, 'x'));
  ASSERT_TRUE(loop.RunUntil([this] { return server_end.is_closed; }, kTimeout));
  EXPECT_TRUE(server_end.messages.empty());
}

}  // namespace
}  // namespace ronde
