#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

#include "platform/files.h"
#include "platform/udp_socket.h"

namespace ronde {
namespace {

constexpr TimeDelta kTimeout = 20s;

class BusySocketTest : public ::testing::Test {
 protected:
  BusySocketTest() {
    receiver->SetReceiver([this](const SocketAddress&, MutableByteView datagram, Timestamp) {
      sizes.push_back(datagram.size());
    });
  }

  bool WaitForDatagrams(size_t count) {
    return loop.RunUntil([&] { return sizes.size() >= count; }, kTimeout);
  }

  // Counts the descriptors in the loop's epoll set that are sockets (proc_pid_fdinfo(5)).
  int CountWatchedSockets() const {
    std::istringstream words(*ReadWholeFile(fmt::format("/proc/self/fdinfo/{}", loop.GetDescriptor())));
    int count = 0;
    for (std::string word; words >> word;) {
      if (word == "tfd:" && words >> word)
        count += std::filesystem::is_socket("/proc/self/fd/" + word) ? 1 : 0;
    }
    return count;
  }

  const SocketAddress loopback = *SocketAddress::Parse("127.0.0.1:0");
  EventLoop loop{10us};
  Counters counters;
  std::unique_ptr<DatagramSocket> sender =
      *CreateUdpSocket(loop, counters, loopback, {.avoids_fragmentation = true});
  std::unique_ptr<DatagramSocket> receiver =
      *CreateUdpSocket(loop, counters, loopback, {.probes_link = true, .leaves_epoll_while_busy = true});
  std::vector<size_t> sizes;
};

TEST_F(BusySocketTest, ReceivesOutsideEpollSetAndReturnsWhenIdle) {
  size_t sent_count = 0;
  const auto send_datagram = [&] {
    sender->SendDatagram(receiver->GetLocalAddress(), Bytes(1));
    ++sent_count;
  };
  ASSERT_EQ(CountWatchedSockets(), 2);
  ASSERT_TRUE(loop.RunUntil(
      [&] {
        send_datagram();
        return CountWatchedSockets() == 1;
      },
      kTimeout));
  send_datagram();
  ASSERT_TRUE(WaitForDatagrams(sent_count));

  ASSERT_TRUE(loop.RunUntil([&] { return CountWatchedSockets() == 2; }, kTimeout));
  send_datagram();
  EXPECT_TRUE(WaitForDatagrams(sent_count));
}

// It runs itself again in new namespaces, since a process with threads cannot enter a user namespace.
TEST_F(BusySocketTest, FragmentsDatagramsAbovePathMtu) {
  if (std::getenv("RONDE_TEST_HAS_NAMESPACES") == nullptr) {
    const std::string prefix =
        "PATH=$PATH:/usr/sbin:/sbin unshare --map-root-user --net sh -c 'ip link set lo mtu 1000 up && ";
    if (std::system((prefix + "true'").c_str()) != 0) GTEST_SKIP() << "needs user namespaces and iproute2";
    const std::string command = fmt::format(
        "{}env -u GTEST_TOTAL_SHARDS -u GTEST_SHARD_INDEX RONDE_TEST_HAS_NAMESPACES=1 \"{}\" "
        "--gtest_filter=BusySocketTest.FragmentsDatagramsAbovePathMtu'",
        prefix, std::filesystem::read_symlink("/proc/self/exe").string());
    EXPECT_EQ(std::system(command.c_str()), 0);
    return;
  }
  for (const size_t size : {100, 1200, 200, 1200})
    sender->SendDatagram(receiver->GetLocalAddress(), Bytes(size));
  ASSERT_TRUE(WaitForDatagrams(4));
  const auto gso_sender = *CreateUdpSocket(loop, counters, loopback, {.avoids_fragmentation = true});
  gso_sender->QueueMessage(receiver->GetLocalAddress(), 1500, 1200);
  ASSERT_TRUE(WaitForDatagrams(6));
  EXPECT_EQ(sizes, (std::vector<size_t>{100, 1200, 200, 1200, 1200, 300}));
  EXPECT_EQ(counters.GetCounter("udp_send_errors"), 0);
}

}  // namespace
}  // namespace ronde
