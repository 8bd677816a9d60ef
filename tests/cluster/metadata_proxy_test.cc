#include <csignal>

#include "base/auth/cluster_keys.h"
#include "cluster/metadata/proxy_client.h"
#include "platform/udp_socket.h"
#include "testing/metadata_checker/metadata_checker.h"
#include "tests/cluster/etcd_cluster_test_support.h"

namespace ronde::tools {
namespace {

struct NodeProcess {
  NodeProcess(EventLoop& loop, const KeyRing& key, const std::vector<SocketAddress>& proxy_addresses,
              MetadataStore& direct_store)
      : socket(*CreateUdpSocket(loop, counters, *SocketAddress::Parse("127.0.0.1:0"))),
        messenger(loop, *socket, key, counters),
        client(loop, messenger, proxy_addresses, direct_store, counters) {}

  Counters counters;
  const std::unique_ptr<DatagramSocket> socket;
  Messenger messenger;
  ProxyClient client;
};

class RealMetadataProxyTest : public EtcdClusterTest {
 protected:
  void StartMonitors() {
    ASSERT_TRUE(WriteWholeFile(directory.GetPath() / "keys.toml", FormatClusterKeys(keys), 0600));
    for (int index = 0; index < kMemberCount; ++index) {
      const std::filesystem::path path = directory.GetPath() / fmt::format("monitor-{}.toml", index);
      ASSERT_TRUE(WriteWholeFile(path, FormatMonitorConfig({}, layout, index)));
      monitors.emplace_back(std::vector<std::string>{RONDE_EXECUTABLE, "monitor", path},
                            path.native() + ".log");
      ASSERT_TRUE(monitors.back().Start());
    }
  }

  const ClusterKeys keys = GenerateClusterKeys();
  std::deque<ChildProcess> monitors;
};

TEST_F(RealMetadataProxyTest, IsLinearizableWhileMonitorsAndMembersArePausedAndKilled) {
  StartMonitors();
  const ClusterKeyRings key_rings(keys);
  std::deque<NodeProcess> nodes;
  for (int index = 0; index < 12; ++index)
    nodes.emplace_back(loop, key_rings.cluster_key, layout.monitor_addresses, store);
  simulation::MetadataChecker checker(loop, store);
  ASSERT_TRUE(loop.RunUntil([&] { return checker.IsWatching(); }, kTimeout));
  for (size_t index = 0; index < 48; ++index) checker.StartClient(nodes[index % nodes.size()].client);
  const auto run_clients = [&] {
    const size_t expected_count = checker.GetWriteCount() + 200;
    loop.RunUntil([] { return false; }, 600ms);
    ASSERT_TRUE(loop.RunUntil([&] { return checker.GetWriteCount() >= expected_count; }, kTimeout));
  };
  run_clients();
  for (int index = 0; index < kMemberCount; ++index) {
    for (ChildProcess* process : {&monitors[index], &members[index]}) {
      process->SendSignal(SIGSTOP);
      run_clients();
      process->SendSignal(SIGCONT);
    }
    monitors[index].KillAndWait();
    members[index].KillAndWait();
    run_clients();
    ASSERT_TRUE(members[index].Start());
    ASSERT_TRUE(monitors[index].Start());
  }
  checker.StopClients();
  ASSERT_TRUE(loop.RunUntil([&] { return checker.IsComplete(); }, kTimeout));
  EXPECT_EQ(checker.ListViolations().size(), 0) << checker.ListViolations().at(0);
  uint64_t direct_count = 0;
  for (NodeProcess& node : nodes) direct_count += node.counters.GetCounter("metadata_direct_transactions");
  EXPECT_LT(direct_count, checker.GetResponseCount() / 2);
}

}  // namespace
}  // namespace ronde::tools
