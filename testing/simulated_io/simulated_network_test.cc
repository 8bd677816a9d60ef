#include <gmock/gmock.h>

#include <algorithm>

#include "testing/simulated_io/simulated_world.h"

namespace ronde::simulation {
namespace {

using testing::ElementsAre;

struct DatagramLink {
  explicit DatagramLink(uint64_t seed = 1) : world(seed) {
    receiver->SetReceiver([this](const SocketAddress&, MutableByteView datagram, Timestamp arrival_time) {
      received.emplace_back(AsText(datagram));
      last_arrival_time = arrival_time;
      std::ranges::fill(datagram, 0);
    });
  }

  void SendNumbers(int datagram_count) {
    for (int index = 0; index < datagram_count; ++index) {
      sender->SendDatagram(receiver->GetLocalAddress(), AsBytes(std::to_string(1000 + index)));
      world.RunFor(1ms);
    }
    world.RunFor(1s);
  }

  SimulatedWorld world;
  SimulatedHost& source = world.AddHost();
  SimulatedHost& destination = world.AddHost();
  std::unique_ptr<DatagramSocket> sender = source.BindDatagramSocket();
  std::unique_ptr<DatagramSocket> receiver = destination.BindDatagramSocket(7000);
  std::vector<std::string> received;
  Timestamp last_arrival_time;
};

TEST(SimulatedNetworkTest, SplitsMessageIntoSegments) {
  DatagramLink link;
  std::ranges::copy(AsBytes("aabbc"),
                    link.sender->QueueMessage(link.destination.GetAddress(7000), 5, 2).begin());
  link.world.RunFor(1ms);
  EXPECT_THAT(link.received, ElementsAre("aa", "bb", "c"));
}

TEST(SimulatedNetworkTest, JitterKeepsOrder) {
  DatagramLink link;
  link.world.GetNetwork().SetDefaultConditions({.jitter = 50ms});
  link.SendNumbers(100);
  EXPECT_EQ(link.received.size(), 100);
  EXPECT_TRUE(std::ranges::is_sorted(link.received));
}

TEST(SimulatedNetworkTest, SeedDeterminesLossDuplicationAndReordering) {
  const auto run_with_seed = [](uint64_t seed) {
    DatagramLink link(seed);
    link.world.GetNetwork().SetDefaultConditions(
        {.loss_probability = 0.2, .duplication_probability = 0.25, .reordering_probability = 0.1});
    link.SendNumbers(1000);
    return link.received;
  };
  const std::vector<std::string> received = run_with_seed(1);
  EXPECT_EQ(received, run_with_seed(1));
  EXPECT_NE(received, run_with_seed(2));
  EXPECT_FALSE(std::ranges::is_sorted(received));
  EXPECT_NEAR(received.size(), 1000, 70);
  EXPECT_NEAR(std::set(received.begin(), received.end()).size(), 800, 50);
}

TEST(SimulatedNetworkTest, BlocksOneDirection) {
  DatagramLink link;
  link.world.GetNetwork().SetBlocked(link.destination, link.source, true);
  link.SendNumbers(1);
  link.world.GetNetwork().SetBlocked(link.source, link.destination, true);
  link.SendNumbers(2);
  EXPECT_THAT(link.received, ElementsAre("1000"));
}

TEST(SimulatedNetworkTest, PausedHostReceivesWithOriginalArrivalTime) {
  DatagramLink link;
  const Timestamp expected_arrival_time = link.world.GetNow() + LinkConditions().delay;
  link.destination.Pause();
  link.SendNumbers(1);
  EXPECT_TRUE(link.received.empty());
  link.destination.Resume();
  link.world.RunFor(1ms);
  EXPECT_EQ(link.last_arrival_time, expected_arrival_time);
}

TEST(SimulatedNetworkTest, CrashUnbindsSocketsAndFreesTheirPorts) {
  DatagramLink link;
  const uint16_t port = link.sender->GetLocalAddress().port;
  link.source.Crash();
  link.source.Restart();
  std::unique_ptr<DatagramSocket> new_sender = link.source.BindDatagramSocket(port);
  link.SendNumbers(2);
  link.sender = std::move(new_sender);
  link.SendNumbers(1);
  EXPECT_THAT(link.received, ElementsAre("1000"));
}

}  // namespace
}  // namespace ronde::simulation
