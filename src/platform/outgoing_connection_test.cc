#include <gmock/gmock.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/write.hpp>

#include "platform/address_dialer.h"
#include "platform/curl_webhook_transport.h"
#include "platform/system_tcp_connector.h"

namespace ronde {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

class OutgoingConnectionTest : public testing::Test {
 protected:
  tcp::acceptor CreateListener() { return {context, {asio::ip::address_v4::loopback(), 0}}; }

  // Returns nothing if all addresses have failed.
  std::optional<tcp::endpoint> ConnectToAny(std::vector<tcp::endpoint> addresses) {
    std::optional<tcp::endpoint> result;
    const auto attempts = dialer.Connect(context.get_executor(), std::move(addresses),
                                         [&](const auto& error, const tcp::socket& socket) {
                                           if (!error) result = socket.remote_endpoint();
                                           context.stop();
                                         });
    context.restart();
    context.run_for(20s);
    EXPECT_TRUE(context.stopped());
    return result;
  }

  asio::io_context context;
  AddressDialer dialer;
};

TEST_F(OutgoingConnectionTest, SkipsAddressesThatDropPacketsOrRefuse) {
  // The kernel drops each SYN while the backlog is full.
  tcp::acceptor silent = CreateListener();
  silent.listen(0);
  tcp::socket queued_client(context);
  queued_client.connect(silent.local_endpoint());
  tcp::socket refusing(context, {asio::ip::address_v4::loopback(), 0});
  const tcp::acceptor healthy = CreateListener();
  EXPECT_EQ(ConnectToAny({silent.local_endpoint(), refusing.local_endpoint(), healthy.local_endpoint()}),
            healthy.local_endpoint());
  EXPECT_EQ(ConnectToAny({refusing.local_endpoint(), refusing.local_endpoint()}), std::nullopt);
}

TEST_F(OutgoingConnectionTest, StartsEachConnectionAtTheLeastRecentAddress) {
  const std::array listeners = {CreateListener(), CreateListener(), CreateListener()};
  std::vector<tcp::endpoint> addresses(listeners.size());
  std::ranges::transform(listeners, addresses.begin(),
                         [](const auto& entry) { return entry.local_endpoint(); });
  for (size_t index = 0; index < 5; ++index) EXPECT_EQ(ConnectToAny(addresses), addresses[index % 3]);
}

TEST_F(OutgoingConnectionTest, ClosesAStalledConnectionWhoseDataFitsTheKernelsQueue) {
  tcp::acceptor listener = CreateListener();
  listener.set_option(tcp::socket::receive_buffer_size(1024));
  EventLoop loop;
  SystemTcpConnector connector(loop, {});
  std::optional<Error> error;
  const auto connection = connector.Connect({"127.0.0.1", listener.local_endpoint().port()},
                                            {[](ByteView) {}, [&](const Error& cause) { error = cause; }});
  connection->SendData(Bytes(10'000));
  ASSERT_TRUE(loop.RunUntil([&] { return error.has_value(); }, 40s));
  EXPECT_THAT(error->message, testing::HasSubstr("has taken no data for 10 s"));
  EXPECT_EQ(connection->GetQueuedSize(), 0);
  // The server must get an RST without sending anything, or it refuses the next publisher.
  tcp::socket server = listener.accept();
  pollfd request{.fd = server.native_handle(), .events = POLLRDHUP, .revents = 0};
  EXPECT_EQ(poll(&request, 1, 5000), 1);
}

TEST_F(OutgoingConnectionTest, AWebhooksStatusCountsAlthoughItsBodyDoesNotEnd) {
  EventLoop loop;
  CurlWebhookTransport transport(loop);
  tcp::acceptor listener = CreateListener();
  for (const auto& [response, expected_message] : std::vector<std::pair<std::string, std::string>>{
           {"HTTP/1.1 200 OK\r\n\r\n", ""},
           {"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 202 Accepted\r\nContent-Length: 9\r\n\r\nok", ""},
           {"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nnot a chunk", ""},
           {"HTTP/1.1 503 Unavailable\r\n\r\n", "the receiver answered with HTTP status 503"}}) {
    std::optional<Status> status;
    transport.PostJson({.url = "http://127.0.0.1:" + std::to_string(listener.local_endpoint().port())},
                       [&](const Status& result) { status = result; });
    tcp::socket socket = listener.accept();
    socket.wait(tcp::socket::wait_read);
    asio::write(socket, asio::buffer(response));
    ASSERT_TRUE(loop.RunUntil([&] { return status.has_value(); }, 20s));
    EXPECT_EQ(*status ? "" : status->GetError().message, expected_message) << response;
  }
}

}  // namespace
}  // namespace ronde
