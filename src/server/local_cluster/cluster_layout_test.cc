#include "server/local_cluster/cluster_layout.h"

#include <gmock/gmock.h>

#include "platform/files.h"
#include "platform/native_address.h"

namespace ronde {
namespace {

using ::testing::HasSubstr;

Result<ClusterLayout> PrepareAndRelease(const TemporaryDirectory& directory, int node_count,
                                        uint16_t first_port) {
  PortReservations reservations;
  return PrepareClusterLayout(directory.GetPath(), {{.node_count = node_count}}, first_port, reservations);
}

// Each test has its own port range, because another test could take a port between its release and reuse.
TEST(ClusterLayoutTest, KeepsAddressesWhenNodesAreAddedAndRefusesToDropNodes) {
  const TemporaryDirectory directory;
  const ClusterLayout first = *PrepareAndRelease(directory, 2, 19000);
  const ClusterLayout second = *PrepareAndRelease(directory, 3, 19000);
  EXPECT_EQ(second.etcd_peer_addresses, first.etcd_peer_addresses);
  EXPECT_THAT(second.http_addresses,
              ::testing::ElementsAre(first.http_addresses[0], first.http_addresses[1], ::testing::_));
  EXPECT_THAT(PrepareAndRelease(directory, 2, 19000).GetError().message, HasSubstr("less than the 3 nodes"));
}

TEST(ClusterLayoutTest, MakesAClusterTheFirstCellAndOnlyAppendsCells) {
  const TemporaryDirectory directory;
  const auto prepare = [&](const std::vector<LocalCell>& cells) {
    PortReservations reservations;
    return PrepareClusterLayout(directory.GetPath(), cells, 19200, reservations);
  };
  const ClusterLayout single = *prepare({{"", 2}});
  EXPECT_TRUE(single.directory_client_addresses.empty());
  ASSERT_TRUE(prepare({{"eu", 2}, {"us", 1}, {"eu", 3}}));
  const ClusterLayout layout = *LoadClusterLayout(directory.GetPath());
  EXPECT_EQ(layout.http_addresses.at(1), single.http_addresses[1]);
  EXPECT_EQ(layout.etcd_peer_addresses.at(4), single.etcd_peer_addresses[4]);
  EXPECT_EQ(layout.GetCellName(layout.GetCellOfNode(3)), "eu-1");
  EXPECT_EQ(layout.GetCellOfDirectoryMember(1), 1);
  EXPECT_EQ(layout.GetCellOfDirectoryMember(2), 0);
  EXPECT_THAT(prepare({{"", 2}}).GetError().message, HasSubstr("must begin with eu,us,eu"));
  EXPECT_THAT(prepare({{"eu", 2}, {"us", 1}}).GetError().message, HasSubstr("must begin with eu,us,eu"));
  EXPECT_THAT(prepare({{"eu", 3}, {"us", 1}, {"eu", 3}}).GetError().message,
              HasSubstr("more than the 2 nodes"));
}

TEST(ClusterLayoutTest, AvoidsPortsOfAnotherCluster) {
  const TemporaryDirectory first_directory;
  const TemporaryDirectory second_directory;
  PortReservations reservations;
  const ClusterLayout first =
      *PrepareClusterLayout(first_directory.GetPath(), {{.node_count = 1}}, 19500, reservations);
  EXPECT_NE(PrepareAndRelease(second_directory, 1, 19500)->http_addresses, first.http_addresses);
  EXPECT_THAT(PrepareAndRelease(first_directory, 1, 19500).GetError().message,
              HasSubstr(first.http_addresses[0].ToString()));
}

// The kernel gives an outgoing connection only a port that no socket has bound.
TEST(PortReservationsTest, HoldsTcpPortUntilItsServerListens) {
  PortReservations reservations;
  const NativeAddress address = ToNativeAddress(*reservations.ReserveFreeAddress(19800), AF_INET);
  const FileDescriptor server(socket(AF_INET, SOCK_STREAM, 0));
  EXPECT_NE(bind(server.GetValue(), &address.generic, sizeof(address)), 0);
  const int reuse_address = 1;
  setsockopt(server.GetValue(), SOL_SOCKET, SO_REUSEADDR, &reuse_address, sizeof(reuse_address));
  EXPECT_EQ(bind(server.GetValue(), &address.generic, sizeof(address)), 0);
  EXPECT_EQ(listen(server.GetValue(), 1), 0);
}

}  // namespace
}  // namespace ronde
