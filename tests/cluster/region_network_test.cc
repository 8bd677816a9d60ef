#include "tools/bench/region_network.h"

#include <gtest/gtest.h>

#include "platform/event_loop.h"
#include "platform/udp_socket.h"

namespace ronde::tools {
namespace {

constexpr TimeDelta kRoundTrip = 80ms;
// Only a failing test waits this long.
constexpr TimeDelta kTimeout = 30s;

void CheckLinksBetweenRegions() {
  const DeploymentLayout layout(CreateRegionalCluster({{"eu", 1, 5}, {"us", 1, 5}}, kRoundTrip));
  const Result<std::unique_ptr<RegionNetwork>> network = RegionNetwork::Create(layout);
  if (!network) GTEST_SKIP() << network.GetError().message;
  EventLoop loop;
  Counters counters;
  const auto observer = *CreateUdpSocket(loop, counters, RegionNetwork::GetObserverAddress());
  (*network)->EnterRegion(0);
  const auto sender = *CreateUdpSocket(loop, counters, RegionNetwork::GetRegionAddress(0));
  (*network)->EnterRegion(1);
  const auto receiver = *CreateUdpSocket(loop, counters, RegionNetwork::GetRegionAddress(1));
  std::vector<size_t> received_sizes;
  receiver->SetReceiver([&](const SocketAddress&, MutableByteView datagram, Timestamp) {
    received_sizes.push_back(datagram.size());
  });
  const auto send_datagram = [&](DatagramSocket& socket, size_t size) {
    std::ranges::fill(socket.QueueMessage(receiver->GetLocalAddress(), size, size), 0);
  };
  const auto wait_for_datagrams = [&](size_t count) {
    return loop.RunUntil([&] { return received_sizes.size() >= count; }, kTimeout);
  };

  const Timestamp send_time = ReadMonotonicClock();
  send_datagram(*sender, 100);
  ASSERT_TRUE(wait_for_datagrams(1));
  EXPECT_GE(ReadMonotonicClock() - send_time, kRoundTrip / 2);
  EXPECT_EQ((*network)->CountBytes(), 128u);

  // The tunnels are read in order, so the observer's second datagram follows the drop of the sender's.
  const WorkloadEvent partition{.action = EventAction::kPartitionRegion, .region_index = 1};
  (*network)->SetFault(0, partition, true);
  send_datagram(*sender, 200);
  send_datagram(*observer, 300);
  ASSERT_TRUE(wait_for_datagrams(2));
  send_datagram(*observer, 400);
  ASSERT_TRUE(wait_for_datagrams(3));
  (*network)->SetFault(0, partition, false);
  send_datagram(*sender, 500);
  ASSERT_TRUE(wait_for_datagrams(4));
  EXPECT_EQ(received_sizes, (std::vector<size_t>{100, 300, 400, 500}));
}

// The thread leaves the machine's network.
TEST(RegionNetworkTest, DelaysAndCutsRegionsButNotTheObserver) {
  std::jthread thread(CheckLinksBetweenRegions);
}

}  // namespace
}  // namespace ronde::tools
