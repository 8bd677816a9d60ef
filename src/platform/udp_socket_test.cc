#include "platform/udp_socket.h"

#include <gmock/gmock.h>

#include <numeric>
#include <thread>

#include "platform/fault_injector.h"
#include "platform/files.h"
#include "platform/link_probe.h"

namespace ronde {
namespace {

constexpr TimeDelta kTimeout = 20s;

// The parameter enables GRO on the receiver.
class UdpSocketTest : public ::testing::TestWithParam<bool> {
 protected:
  UdpSocketTest() {
    receiver->SetReceiver(
        [this](const SocketAddress& source, MutableByteView datagram, Timestamp arrival_time) {
          EXPECT_EQ(source, sender->GetLocalAddress());
          EXPECT_LE(arrival_time, loop.GetNow());
          datagrams.emplace_back(datagram.begin(), datagram.end());
        });
  }

  bool WaitForDatagrams(size_t count) {
    return loop.RunUntil([&] { return datagrams.size() >= count; }, kTimeout);
  }

  const SocketAddress loopback = *SocketAddress::Parse("127.0.0.1:0");
  EventLoop loop;
  Counters counters;
  std::unique_ptr<DatagramSocket> sender = *CreateUdpSocket(loop, counters, loopback);
  std::unique_ptr<DatagramSocket> receiver =
      *CreateUdpSocket(loop, counters, loopback, {.enable_gro = GetParam()});
  std::vector<Bytes> datagrams;
};

TEST_P(UdpSocketTest, SplitsMessageIntoSegments) {
  const MutableByteView message = sender->QueueMessage(receiver->GetLocalAddress(), 8, 3);
  std::iota(message.begin(), message.end(), 0);
  ASSERT_TRUE(WaitForDatagrams(3));
  EXPECT_THAT(datagrams, ::testing::ElementsAre(Bytes{0, 1, 2}, Bytes{3, 4, 5}, Bytes{6, 7}));
}

TEST_P(UdpSocketTest, CountsItsOutputTowardsTheLink) {
  const uint64_t initial_bytes = GetLinkUsage().sent_bytes;
  sender->SendDatagram(receiver->GetLocalAddress(), Bytes(1000));
  ASSERT_TRUE(WaitForDatagrams(1));
  EXPECT_GE(GetLinkUsage().sent_bytes - initial_bytes, 1000);
}

TEST_P(UdpSocketTest, KeepsOrderAcrossBatches) {
  std::vector<Bytes> expected_datagrams;
  for (uint8_t index = 0; index < 150; ++index) {
    sender->SendDatagram(receiver->GetLocalAddress(), expected_datagrams.emplace_back(index + 1, index));
  }
  ASSERT_TRUE(WaitForDatagrams(150));
  EXPECT_EQ(datagrams, expected_datagrams);
}

TEST_P(UdpSocketTest, DropsOutputThatWasQueuedBeforeAPause) {
  sender = *CreateUdpSocket(loop, counters, loopback, {.drops_stale_output = true});
  sender->SendDatagram(receiver->GetLocalAddress(), Bytes{1});
  std::this_thread::sleep_for(300ms);
  ASSERT_TRUE(loop.RunUntil([&] { return counters.GetCounter("udp_stale_output_messages") == 1; }, kTimeout));
  sender->SendDatagram(receiver->GetLocalAddress(), Bytes{2});
  ASSERT_TRUE(WaitForDatagrams(1));
  EXPECT_THAT(datagrams, ::testing::ElementsAre(Bytes{2}));
}

TEST_P(UdpSocketTest, DropsOutputWhoseDeadlinePassesInTheQueue) {
  const auto deadline = std::make_shared<std::atomic<Timestamp>>(loop.GetNow() + 1ms);
  sender->SetSendDeadline(deadline);
  sender->SendDatagram(receiver->GetLocalAddress(), Bytes{1});
  std::this_thread::sleep_for(2ms);
  ASSERT_TRUE(loop.RunUntil([&] { return counters.GetCounter("udp_stale_output_messages") == 1; }, kTimeout));
  *deadline = Timestamp::max();
  sender->SendDatagram(receiver->GetLocalAddress(), Bytes{2});
  ASSERT_TRUE(WaitForDatagrams(1));
  EXPECT_THAT(datagrams, ::testing::ElementsAre(Bytes{2}));
}

TEST_P(UdpSocketTest, CountsFailedSendAndSendsTheRest) {
  sender->SendDatagram(loopback, Bytes{1});  // Port zero is invalid.
  sender->SendDatagram(receiver->GetLocalAddress(), Bytes{2});
  ASSERT_TRUE(WaitForDatagrams(1));
  EXPECT_EQ(counters.GetCounter("udp_send_errors"), 1);
}

TEST_P(UdpSocketTest, ReceiverMayDestroyItsSocket) {
  receiver->SetReceiver([this](const SocketAddress&, MutableByteView, Timestamp) {
    datagrams.emplace_back();
    receiver.reset();
  });
  std::ranges::fill(sender->QueueMessage(receiver->GetLocalAddress(), 30, 10), 0);
  ASSERT_TRUE(WaitForDatagrams(1));
  EXPECT_EQ(datagrams.size(), 1);
}

TEST_P(UdpSocketTest, NamesAddressThatIsInUse) {
  const auto duplicate = CreateUdpSocket(loop, counters, receiver->GetLocalAddress());
  EXPECT_THAT(duplicate.GetError().message, ::testing::HasSubstr(receiver->GetLocalAddress().ToString()));
}

TEST_P(UdpSocketTest, InjectedPartitionDropsDatagramsUntilFaultFileChanges) {
  const TemporaryDirectory directory;
  const std::filesystem::path fault_file = directory.GetPath() / "faults.toml";
  ASSERT_TRUE(WriteWholeFile(fault_file, FormatFaultSettings({.drop_outgoing = true, .clock_offset = -1h})));
  const auto injector = *FaultInjector::Start(loop, fault_file);
  sender = injector->WrapPeerSocket(std::move(sender));
  sender->SendDatagram(receiver->GetLocalAddress(), Bytes{1});

  const WallTime skewed_time = loop.GetWallTime();
  ASSERT_TRUE(WriteWholeFile(fault_file, FormatFaultSettings({})));
  ASSERT_TRUE(loop.RunUntil([&] { return loop.GetWallTime() > skewed_time + 59min; }, kTimeout));
  sender->SendDatagram(receiver->GetLocalAddress(), Bytes{2});
  ASSERT_TRUE(WaitForDatagrams(1));
  EXPECT_THAT(datagrams, ::testing::ElementsAre(Bytes{2}));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutGro, UdpSocketTest, ::testing::Bool());

}  // namespace
}  // namespace ronde
