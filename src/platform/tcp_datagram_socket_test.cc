#include "platform/tcp_datagram_socket.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "platform/link_probe.h"
#include "platform/tcp_test_client.h"

namespace ronde {
namespace {

constexpr TimeDelta kTimeout = 20s;

// A socket that records its input.
struct Server {
  Server() {
    RONDE_CHECK(socket.Listen(*SocketAddress::Parse("127.0.0.1:0"), false).IsOk());
    socket.SetReceiver([this](const SocketAddress& source, MutableByteView datagram, Timestamp) {
      last_source = source;
      datagrams.emplace_back(datagram.begin(), datagram.end());
    });
  }

  // Returns the address of `client` as the server sees it.
  SocketAddress IdentifyClient(TcpTestClient& client) {
    datagrams.clear();
    client.SendDatagram({}, Bytes{1});
    RONDE_CHECK(loop.RunUntil([this] { return !datagrams.empty(); }, kTimeout));
    return last_source;
  }

  EventLoop loop;
  Counters counters;
  TcpDatagramSocket socket{loop, counters};
  SocketAddress last_source;
  std::vector<Bytes> datagrams;
};

RC_GTEST_PROP(TcpDatagramSocketTest, ReassemblesDatagramsFromAnySegmentation, ()) {
  const auto expected_datagrams = *rc::gen::container<std::vector<Bytes>>(rc::gen::nonEmpty<Bytes>());
  Bytes stream;
  for (const Bytes& datagram : expected_datagrams) {
    AppendBigEndian(stream, static_cast<uint16_t>(datagram.size()));
    AppendBytes(stream, datagram);
  }
  Server server;
  TcpTestClient client(server.loop, server.socket.GetLocalAddress());
  for (ByteView remainder = stream; !remainder.empty();) {
    const size_t size = *rc::gen::inRange<size_t>(1, remainder.size() + 1);
    client.WriteBytes(remainder.first(size));
    remainder = remainder.subspan(size);
    server.loop.RunUntil(nullptr, 100us);
  }
  server.loop.RunUntil([&] { return server.datagrams.size() >= expected_datagrams.size(); }, kTimeout);
  RC_ASSERT(server.datagrams == expected_datagrams);
}

TEST(TcpDatagramSocketTest, ClosesConnectionThatSpeaksAnotherProtocol) {
  Server server;
  TcpTestClient client(server.loop, server.socket.GetLocalAddress());
  client.WriteBytes(AsBytes("GET / HTTP/1.1\r\n\r\n"));
  EXPECT_TRUE(server.loop.RunUntil([&] { return client.IsClosed(); }, kTimeout));
  EXPECT_EQ(server.counters.GetCounter("tcp_oversized_datagrams"), 1);
  EXPECT_THAT(server.datagrams, testing::IsEmpty());
}

TEST(TcpDatagramSocketTest, UnansweredConnectionsAreBoundedAndExpire) {
  Server server;
  TcpTestClient answered_client(server.loop, server.socket.GetLocalAddress());
  server.socket.SendDatagram(server.IdentifyClient(answered_client), Bytes{1});
  std::deque<TcpTestClient> clients;
  for (size_t index = 0; index <= TcpDatagramSocket::kMaxUnansweredConnections; ++index)
    clients.emplace_back(server.loop, server.socket.GetLocalAddress());
  ASSERT_TRUE(server.loop.RunUntil([&] { return clients.back().IsClosed(); }, kTimeout));
  EXPECT_EQ(server.counters.GetCounter("tcp_refused_connections"), 1);
  EXPECT_FALSE(answered_client.IsClosed());
}

TEST(TcpDatagramSocketTest, StalledReceiverLosesWholeMessagesAndDoesNotAffectAnother) {
  constexpr size_t kSegmentSize = 1000;
  constexpr size_t kSegmentCount = 50;
  constexpr size_t kMessageCount = 200;
  Server server;
  TcpTestClient stalled_client(server.loop, server.socket.GetLocalAddress());
  TcpTestClient reading_client(server.loop, server.socket.GetLocalAddress());
  const std::array addresses = {server.IdentifyClient(stalled_client), server.IdentifyClient(reading_client)};
  std::array<std::vector<uint8_t>, 2> received_values;
  const auto record_into = [](std::vector<uint8_t>& values) {
    return
        [&values, expected_size = kSegmentSize](const SocketAddress&, MutableByteView datagram, Timestamp) {
          EXPECT_EQ(std::ranges::count(datagram, datagram.front()), expected_size);
          values.push_back(datagram.front());
        };
  };
  stalled_client.SetReceiver(record_into(received_values[0]));
  reading_client.SetReceiver(record_into(received_values[1]));
  const auto send_message = [&](const SocketAddress& address, size_t value) {
    std::ranges::fill(server.socket.QueueMessage(address, kSegmentCount * kSegmentSize, kSegmentSize), value);
  };

  stalled_client.SetReading(false);
  for (size_t index = 0; index < kMessageCount; ++index) {
    for (const SocketAddress& address : addresses) send_message(address, index);
    ASSERT_TRUE(server.loop.RunUntil([&] { return received_values[1].size() == (index + 1) * kSegmentCount; },
                                     kTimeout));
  }
  const size_t kept_count = kMessageCount - server.counters.GetCounter("tcp_dropped_messages");
  EXPECT_LT(kept_count * kSegmentCount * kSegmentSize, 2 * TcpDatagramSocket::kMaxQueuedSize);

  stalled_client.SetReading(true);
  ASSERT_TRUE(server.loop.RunUntil([&] { return received_values[0].size() == kept_count * kSegmentCount; },
                                   kTimeout));
  send_message(addresses[0], kMessageCount);
  EXPECT_TRUE(server.loop.RunUntil([&] { return received_values[0].back() == kMessageCount; }, kTimeout));
  EXPECT_TRUE(std::ranges::is_sorted(received_values[0]));
}

TEST(TcpDatagramSocketTest, CountsItsOutputTowardsTheLink) {
  Server server;
  TcpTestClient client(server.loop, server.socket.GetLocalAddress());
  const uint64_t initial_bytes = GetLinkUsage().sent_bytes;
  server.socket.SendDatagram(server.IdentifyClient(client), Bytes(1000));
  EXPECT_TRUE(
      server.loop.RunUntil([&] { return GetLinkUsage().sent_bytes >= initial_bytes + 1000; }, kTimeout));
}

}  // namespace
}  // namespace ronde
