#include "launcher/local_cluster.h"

#include <gmock/gmock.h>

#include <boost/json/parse.hpp>

#include "platform/files.h"
#include "platform/http_client.h"

namespace ronde {
namespace {

constexpr TimeDelta kTimeout = 30s;
constexpr int kNodeCount = 5;

class LocalClusterTest : public ::testing::Test {
 protected:
  void SetUp() override {
    Result<std::unique_ptr<LocalCluster>> result = LocalCluster::Start(options);
    ASSERT_TRUE(result) << result.GetError().message;
    cluster = *std::move(result);
    ASSERT_TRUE(WaitForLiveNodeCount(kNodeCount));
  }

  void TearDown() override {
    if (cluster) {
      EXPECT_THAT(cluster->PollUnexpectedExits(), ::testing::IsEmpty());
    }
  }

  // Returns null if the node does not describe itself.
  boost::json::value GetNodeField(int node_index, std::string_view name) {
    const auto response =
        client.SendRequestAndWait(cluster->GetHttpAddresses()[node_index],
                                  {"GET", "/v1/node", "Bearer " + cluster->GetKeys().api_key}, 5s);
    return response && response->status == 200 ? boost::json::parse(response->body).at(name) : nullptr;
  }

  static bool WaitUntil(const std::function<bool()>& condition) {
    return EventLoop().RunUntil(condition, kTimeout);
  }

  // Node 0 observes, and is never the target of a fault.
  bool WaitForLiveNodeCount(size_t count) {
    return WaitUntil([&] {
      const boost::json::value live_nodes = GetNodeField(0, "live_nodes");
      return live_nodes.is_array() && live_nodes.get_array().size() == count;
    });
  }

  void ExpectRevocationAndReturn(const std::function<void()>& inject_fault,
                                 const std::function<void()>& undo_fault) {
    const int64_t observer_incarnation = GetNodeField(0, "incarnation").as_int64();
    const int64_t old_incarnation = GetNodeField(1, "incarnation").as_int64();
    inject_fault();
    ASSERT_TRUE(WaitForLiveNodeCount(kNodeCount - 1));
    undo_fault();
    ASSERT_TRUE(WaitForLiveNodeCount(kNodeCount));
    ASSERT_TRUE(WaitUntil([&] { return GetNodeField(1, "has_lease") == true; }));
    EXPECT_GT(GetNodeField(1, "incarnation").as_int64(), old_incarnation);
    EXPECT_EQ(GetNodeField(0, "incarnation"), observer_incarnation);
  }

  const TemporaryDirectory directory;
  LocalClusterOptions options{.data_directory = directory.GetPath(),
                              .node_count = kNodeCount,
                              .should_kill_watchdogs = true,
                              .enable_fault_injection = true,
                              .ronde_executable = RONDE_EXECUTABLE};
  EventLoop loop;
  HttpClient client{loop};
  std::unique_ptr<LocalCluster> cluster;
};

TEST_F(LocalClusterTest, KilledNodeReturnsAsNewIncarnation) {
  ExpectRevocationAndReturn([&] { cluster->KillNode(1); },
                            [&] { ASSERT_TRUE(cluster->RestartNode(1, RestartDisk::kEmpty)); });
}

class WatchdogTest : public LocalClusterTest {
 protected:
  WatchdogTest() { options.should_kill_watchdogs = false; }
};

TEST_F(WatchdogTest, RevokesKilledNodeButNotPausedOne) {
  cluster->PauseNode(2);
  cluster->KillNode(1);
  ASSERT_TRUE(WaitUntil([&] {
    const Result<std::string> log = ReadWholeFile(directory.GetPath() / "logs/node-1.log");
    return log && log->find("has died: it is revoked") != std::string::npos;
  }));
  EXPECT_THAT(*ReadWholeFile(directory.GetPath() / "logs/node-2.log"),
              ::testing::Not(::testing::HasSubstr("has died")));
  cluster->ResumeNode(2);
  EXPECT_TRUE(WaitForLiveNodeCount(kNodeCount - 1));
}

TEST_F(LocalClusterTest, PausedNodeReturnsAsNewIncarnation) {
  ExpectRevocationAndReturn([&] { cluster->PauseNode(1); }, [&] { cluster->ResumeNode(1); });
}

TEST_F(LocalClusterTest, DrainedNodeExitsCleanly) {
  ExpectRevocationAndReturn([&] { cluster->DrainNode(1); },
                            [&] {
                              ASSERT_TRUE(WaitUntil([&] { return GetNodeField(1, "node_id").is_null(); }));
                              ASSERT_TRUE(cluster->RestartNode(1));
                            });
}

TEST_F(LocalClusterTest, PartitionedNodeLosesLeaseBeforeItIsRevoked) {
  for (const NodePartition partition : {NodePartition::kBothDirections, NodePartition::kOutgoing}) {
    ExpectRevocationAndReturn([&] { ASSERT_TRUE(cluster->SetNodePartition(1, partition)); },
                              [&] {
                                EXPECT_NE(GetNodeField(1, "has_lease"), true);
                                ASSERT_TRUE(cluster->SetNodePartition(1, NodePartition::kNone));
                              });
  }
}

TEST_F(LocalClusterTest, RevokesNodeThatIsKilledWithEtcdLeader) {
  const int leader_index = *cluster->FindEtcdLeader();
  ExpectRevocationAndReturn(
      [&] {
        cluster->KillControlHost(leader_index);
        cluster->KillNode(1);
      },
      [&] { ASSERT_TRUE(cluster->RestartNode(1)); });
}

TEST_F(LocalClusterTest, RefusesSecondClusterInSameDirectory) {
  EXPECT_EQ(LocalCluster::Start(options).GetError().code, ErrorCode::kConflict);
}

TEST_F(LocalClusterTest, ApiRequiresKey) {
  EXPECT_EQ(client.SendRequestAndWait(cluster->GetHttpAddresses()[0], {"GET", "/v1/node"}, kTimeout)->status,
            401);
}

}  // namespace
}  // namespace ronde
