#include "tools/loadgen/emulated_socket.h"

#include <gmock/gmock.h>

#include "testing/simulated_io/simulated_world.h"

namespace ronde::tools {
namespace {

using testing::ElementsAre;

// With its IPv4 and UDP headers, a datagram takes 10 ms on the link.
constexpr size_t kDatagramSize = 1280 - 28;
constexpr AccessLinkConditions kConditions{DataRate::FromKbps(1024), 15ms};

class EmulatedSocketTest : public testing::Test {
 protected:
  EmulatedSocketTest() { world_.GetNetwork().SetDefaultConditions({.delay = {}}); }

  simulation::SimulatedWorld world_;
  simulation::SimulatedHost& host_ = world_.AddHost();
  const std::unique_ptr<DatagramSocket> server_ = world_.AddHost().BindDatagramSocket();
  AccessLink link_{{host_, kConditions}, {host_, kConditions}};
  EmulatedSocket socket_{host_, link_, host_.BindDatagramSocket()};
  const Timestamp start_time_ = world_.GetNow() + 1s;
};

TEST_F(EmulatedSocketTest, SendsSegmentsOfOneMessageAtLinkRate) {
  world_.RunFor(1s);
  std::vector<TimeDelta> arrival_times;
  std::vector<TimeDelta> observed_times;
  server_->SetReceiver([&](const SocketAddress&, ByteView datagram, Timestamp time) {
    EXPECT_THAT(datagram, testing::Each(0x80));
    arrival_times.push_back(time - start_time_);
  });
  socket_.SetSendObserver([&](ByteView) { observed_times.push_back(host_.GetNow() - start_time_); });
  std::ranges::fill(socket_.QueueMessage(server_->GetLocalAddress(), 3 * kDatagramSize, kDatagramSize), 0x80);
  world_.RunFor(1s);
  EXPECT_THAT(arrival_times, ElementsAre(15ms, 25ms, 35ms));
  EXPECT_EQ(observed_times, arrival_times);
}

TEST_F(EmulatedSocketTest, ReportsEmulatedArrivalTimeAndClusterExitTime) {
  world_.RunFor(1s);
  std::vector<TimeDelta> arrival_times;
  socket_.SetReceiver([&](const SocketAddress&, ByteView, Timestamp time) {
    EXPECT_GE(host_.GetNow(), time);
    EXPECT_EQ(socket_.FindClusterExitTime(time), start_time_);
    arrival_times.push_back(time - start_time_);
  });
  for (int count = 0; count < 3; ++count)
    server_->SendDatagram(socket_.GetLocalAddress(), Bytes(kDatagramSize));
  world_.RunFor(1s);
  EXPECT_THAT(arrival_times, ElementsAre(15ms, 25ms, 35ms));
}

}  // namespace
}  // namespace ronde::tools
