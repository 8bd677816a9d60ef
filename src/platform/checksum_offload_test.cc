#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <cstdlib>
#include <filesystem>

#include "platform/udp_socket.h"

namespace ronde {
namespace {

bool RunShellCommand(const std::string& command) {
  return std::system(("PATH=$PATH:/usr/sbin:/sbin; " + command).c_str()) == 0;
}

void DisableChecksumOffload(std::string_view interface_name) {
  const FileDescriptor control_socket(socket(AF_INET, SOCK_DGRAM, 0));
  ethtool_value value{.cmd = ETHTOOL_STXCSUM};
  ifreq request{};
  interface_name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&value);
  RONDE_CHECK(ioctl(control_socket.GetValue(), SIOCETHTOOL, &request) == 0);
}

// Needs a user and a network namespace of its own. Returns true if all datagrams of one message pass source
// NAT.
bool SendSegmentsThroughNat() {
  const FileDescriptor receiver_namespace(open("/proc/self/ns/net", O_RDONLY));
  EventLoop loop;
  Counters counters;
  const auto receiver = *CreateUdpSocket(loop, counters, *SocketAddress::Parse("0.0.0.0:7000"));

  RONDE_CHECK(unshare(CLONE_NEWNET) == 0);
  RONDE_CHECK(RunShellCommand(fmt::format(
      "ip link add node type veth peer name client netns /proc/self/fd/{} && "
      "ip address add 10.0.0.1/24 dev node && ip address add 10.0.0.3/24 dev node && ip link set node up && "
      "nft 'add table ip nat; add chain ip nat source {{ type nat hook postrouting priority 100; }}; "
      "add rule ip nat source snat to 10.0.0.3'",
      receiver_namespace.GetValue())));
  DisableChecksumOffload("node");
  const auto sender = *CreateUdpSocket(loop, counters, *SocketAddress::Parse("10.0.0.1:7000"));
  RONDE_CHECK(setns(receiver_namespace.GetValue(), CLONE_NEWNET) == 0);
  RONDE_CHECK(RunShellCommand("ip address add 10.0.0.2/24 dev client && ip link set client up"));

  size_t segment_count = 0;
  bool is_connected = false;
  receiver->SetReceiver([&](const SocketAddress&, MutableByteView datagram, Timestamp) {
    is_connected = true;
    segment_count += datagram.size() == 1000 ? 1 : 0;
  });
  const SocketAddress destination = *SocketAddress::Parse("10.0.0.2:7000");
  // The link comes up asynchronously.
  for (int attempt = 0; attempt < 200 && !is_connected; ++attempt) {
    sender->SendDatagram(destination, Bytes(1));
    loop.RunUntil([&] { return is_connected; }, 100ms);
  }
  RONDE_CHECK(is_connected);
  std::ranges::fill(sender->QueueMessage(destination, 3000, 1000), 1);
  return loop.RunUntil([&] { return segment_count == 3; }, 20s);
}

// It runs itself again in new namespaces, since a process with threads cannot enter a user namespace.
TEST(ChecksumOffloadTest, SegmentsPassNatOnInterfaceWithoutOffload) {
  if (std::getenv("RONDE_TEST_HAS_NAMESPACES") != nullptr) {
    EXPECT_TRUE(SendSegmentsThroughNat());
    return;
  }
  if (!RunShellCommand("unshare --map-root-user --net sh -c 'ip link add type veth && nft add table ip nat'"))
    GTEST_SKIP() << "needs user namespaces, veth, iproute2 and nftables";
  EXPECT_TRUE(RunShellCommand(
      fmt::format("env -u GTEST_TOTAL_SHARDS -u GTEST_SHARD_INDEX RONDE_TEST_HAS_NAMESPACES=1 "
                  "unshare --map-root-user --net '{}' --gtest_filter='ChecksumOffloadTest.*'",
                  std::filesystem::read_symlink("/proc/self/exe").string())));
}

}  // namespace
}  // namespace ronde
