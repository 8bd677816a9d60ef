#include <gmock/gmock.h>

#include "testing/simulated_io/simulated_world.h"

namespace ronde::simulation {
namespace {

constexpr uint16_t kPort = 7000;
constexpr uint16_t kMediaPort = 7001;

// Hosts pass datagrams to random peers. Returns what each of them received, and when.
std::vector<std::vector<int64_t>> RunGossip(uint64_t seed, size_t thread_count) {
  constexpr size_t kHostCount = 24;
  SimulatedWorld world(seed, thread_count);
  world.GetNetwork().SetDefaultConditions({.loss_probability = 0.002, .duplication_probability = 0.002});
  std::vector<std::vector<int64_t>> logs(kHostCount);
  std::vector<std::unique_ptr<DatagramSocket>> sockets;
  for (size_t index = 0; index < kHostCount; ++index) {
    SimulatedHost& host = world.AddHost();
    DatagramSocket& socket = *sockets.emplace_back(host.BindDatagramSocket(kPort));
    const auto send = [&host, &socket] {
      const auto ip = static_cast<uint32_t>(SimulatedHost::kFirstIp + host.GenerateRandom() % kHostCount);
      socket.SendDatagram(SocketAddress::FromIpv4(ip, kPort), AsBytes("x"));
    };
    socket.SetReceiver([&log = logs[index], send](const SocketAddress& source, ByteView, Timestamp time) {
      log.insert(log.end(), {source.ip.back(), time.time_since_epoch().count()});
      send();
    });
    for (int count = 0; count < 4; ++count) host.ScheduleTask(host.GetNow(), send);
  }
  world.RunFor(50ms);
  return logs;
}

TEST(ShardedWorldTest, PacketRateIsSharedByBothDirections) {
  SimulatedWorld world(1, 1);
  std::array<SimulatedHost*, 2> hosts{&world.AddHost(), &world.AddHost()};
  hosts[0]->LimitResources({.packet_rate = 1000});
  const std::array sockets{hosts[0]->BindDatagramSocket(kPort), hosts[1]->BindDatagramSocket(kPort)};
  int received_count = 0;
  for (size_t index = 0; index < 2; ++index) {
    sockets[index]->SetReceiver([&](const SocketAddress&, ByteView, Timestamp) { ++received_count; });
    for (TimeDelta time{}; time < 2s; time += 1ms) {
      hosts[index]->ScheduleTask(world.GetNow() + time, [&, index] {
        sockets[index]->SendDatagram(sockets[1 - index]->GetLocalAddress(), AsBytes("x"));
      });
    }
  }
  world.RunFor(3s);
  EXPECT_NEAR(received_count, 2200, 10) << "2 s of packets and a queue of 200 ms";
}

TEST(ShardedWorldTest, RunDependsOnSeedAndNotOnThreadCount) {
  const auto logs = RunGossip(1, 1);
  EXPECT_THAT(logs, testing::Each(testing::SizeIs(testing::Gt(500))));
  for (const size_t thread_count : {2, 5, 40}) EXPECT_EQ(RunGossip(1, thread_count), logs);
  EXPECT_NE(RunGossip(2, 1), logs);
}

class HostResourcesTest : public testing::Test {
 protected:
  HostResourcesTest() {
    receiver_socket_->SetReceiver(
        [this](const SocketAddress&, ByteView, Timestamp) { last_receive_time_ = receiver_.GetNow(); });
  }

  // Returns the time until the last datagram of the burst was read.
  TimeDelta SendBurst(uint16_t source_port, int message_count, size_t size) {
    const auto socket = sender_.BindDatagramSocket(source_port);
    const Timestamp start_time = world_.GetNow();
    for (int count = 0; count < message_count; ++count)
      socket->QueueMessage(receiver_.GetAddress(kPort), size, size);
    world_.RunFor(200ms);
    return last_receive_time_ - start_time;
  }

  SimulatedWorld world_{1, 2};
  SimulatedHost& sender_ = world_.AddHost();
  SimulatedHost& receiver_ = world_.AddHost();
  std::unique_ptr<DatagramSocket> receiver_socket_ = receiver_.BindDatagramSocket(kPort);
  Timestamp last_receive_time_;
};

TEST_F(HostResourcesTest, BusyMainThreadDelaysInput) {
  EXPECT_EQ(SendBurst(kPort, 1000, 100), 250us);
  receiver_.LimitResources({.peer_port = kPort});
  const TimeDelta idle_time = SendBurst(kPort, 1000, 100);
  EXPECT_NEAR(ToSeconds(idle_time), receiver_.GetResources()->GetUsage().main_thread_seconds, 0.0003);
  EXPECT_GT(idle_time, 2ms);
  receiver_.GetResources()->SetBackgroundRate({.main_thread_seconds = 0.75});
  EXPECT_NEAR(ToSeconds(SendBurst(kPort, 1000, 100)), 4 * ToSeconds(idle_time), 0.001);
}

TEST_F(HostResourcesTest, NetworkInterfaceLimitsOutput) {
  sender_.LimitResources({.network_rate = DataRate::FromKbps(100'000), .peer_port = kPort});
  EXPECT_NEAR(ToSeconds(SendBurst(kMediaPort, 1000, 1222)), 0.1, 0.005);
  EXPECT_EQ(sender_.GetResources()->GetUsage().sent_bytes, 999 * 1250)
      << "the last message is not charged yet";
  EXPECT_EQ(sender_.GetResources()->GetUsage().main_thread_seconds, 0);
}

// Clients write in a closed loop. Returns the transactions of one second.
int MeasureMetadataThroughput(int client_count) {
  SimulatedWorld world(1, 1);
  world.GetMetadataService().SetLatency(0us);
  world.GetMetadataService().LimitThroughput();
  SimulatedHost& host = world.AddHost();
  int transaction_count = 0;
  std::function<void()> write = [&] {
    host.GetMetadataStore().ExecuteTransaction({.writes = {{"key", "value"}}}, [&](const auto& response) {
      transaction_count += response ? 1 : 0;
      write();
    });
  };
  for (int count = 0; count < client_count; ++count) write();
  world.RunFor(1s);
  return transaction_count;
}

TEST(ShardedWorldTest, MetadataServiceHasMeasuredLatencyAndThroughput) {
  EXPECT_NEAR(MeasureMetadataThroughput(1), 340, 15);
  EXPECT_NEAR(MeasureMetadataThroughput(128), 3500, 150);
}

}  // namespace
}  // namespace ronde::simulation
