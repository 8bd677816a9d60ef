#include "platform/socket_steering.h"

#include <gtest/gtest.h>

#include "platform/udp_socket.h"

namespace ronde {
namespace {

constexpr int kSocketCount = 5;

class SocketSteeringTest : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    for (int index = 0; index < kSocketCount; ++index) {
      auto socket = CreateUdpSocket(loop_, counters_, address_, {.shares_port = true});
      if (!socket && !address_.IsIpv4()) GTEST_SKIP() << socket.GetError().message;
      address_ = sockets_.emplace_back(*std::move(socket))->GetLocalAddress();
      sockets_.back()->SetReceiver([this, index](const SocketAddress& source, MutableByteView, Timestamp) {
        socket_indexes_[source] = index;
      });
    }
    // They take three blocks of the program.
    while (clients_.size() < 300)
      clients_.push_back(*CreateUdpSocket(loop_, counters_, {address_.ip, 0}, {.kernel_buffer_size = 4096}));
  }

  // Returns the socket that each client reaches.
  std::map<SocketAddress, int> SendFromAllClients() {
    socket_indexes_.clear();
    for (size_t index = 0; index < clients_.size(); ++index) {
      clients_[index]->SendDatagram(address_, AsBytes("datagram"));
      if (index % 50 != 49) continue;
      EXPECT_TRUE(loop_.RunUntil([&] { return socket_indexes_.size() > index; }, 20s));
    }
    return socket_indexes_;
  }

  EventLoop loop_;
  Counters counters_;
  SocketAddress address_ = *SocketAddress::FromIp(GetParam(), 0);
  std::vector<std::unique_ptr<DatagramSocket>> sockets_;
  std::vector<std::unique_ptr<DatagramSocket>> clients_;
  std::map<SocketAddress, int> socket_indexes_;
};

TEST_P(SocketSteeringTest, MovesListedSourcesAndNoOthers) {
  const std::map<SocketAddress, int> hashed_indexes = SendFromAllClients();
  std::map<SocketAddress, int> expected_indexes = hashed_indexes;
  std::vector<SteeringRule> rules;
  for (int position = 0; auto& [source, socket_index] : expected_indexes) {
    if (position++ % 10 == 0) continue;
    socket_index = (socket_index + 1) % kSocketCount;
    rules.push_back({source, socket_index});
  }
  ASSERT_TRUE(SteerSources(*sockets_.front(), rules));
  EXPECT_EQ(SendFromAllClients(), expected_indexes);
  ASSERT_TRUE(SteerSources(*sockets_.front(), {}));
  EXPECT_EQ(SendFromAllClients(), hashed_indexes);
}

TEST_P(SocketSteeringTest, ReportsRulesThatDoNotFit) {
  std::vector<SteeringRule> rules;
  for (uint16_t port = 1; port <= 5000; ++port) rules.push_back({{address_.ip, port}, port % kSocketCount});
  EXPECT_TRUE(SteerSources(*sockets_.front(), std::span(rules).first(2000)));
  EXPECT_FALSE(SteerSources(*sockets_.front(), rules));
  EXPECT_EQ(SendFromAllClients().size(), clients_.size());
}

INSTANTIATE_TEST_SUITE_P(Families, SocketSteeringTest, testing::Values("127.0.0.1", "::1"));

}  // namespace
}  // namespace ronde
