#include "cluster/membership/known_node.h"
#include "cluster/membership/membership_keys.h"
#include "testing/known_issue.h"
#include "tests/integration/api_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using ::testing::ElementsAre;

class ClusterStatusTest : public ApiTest {
 protected:
  std::vector<std::string> ListStates() {
    std::vector<std::string> states;
    const json::value page = RequestJson("GET", "/v1/nodes");
    for (const json::value& node : page.at("nodes").as_array())
      states.emplace_back(node.at("state").as_string());
    return states;
  }

  void DecommissionAndRestore(MetadataTransaction restore) {
    RequestJson("POST", "/v1/nodes/4/decommission");
    world_.RunFor(4s);
    ASSERT_EQ(ListStates().at(4), "decommissioned");
    restore.writes.push_back({std::string(kClusterGenerationKey), "1"});
    for (int index = 0; index < 4; ++index) {
      cluster_.KillNode(index);
      restore.writes.push_back({GetNodeKey(static_cast<NodeId>(index))});
    }
    ASSERT_TRUE(world_.GetMetadataService().ApplyTransaction(restore));
    for (int index = 0; index < 4; ++index) ASSERT_TRUE(cluster_.RestartNode(index, EventDisk::kKept));
    world_.RunFor(5s);
  }
};

TEST_F(ClusterStatusTest, DecommissionAfterTheBackupIsNoFailure) {
  MetadataTransaction restore;
  for (const MetadataEntry& entry : world_.GetMetadataService().ReadRange({GetKnownNodeKey(NodeId{4})}))
    restore.writes.push_back({entry.key, entry.value});
  ASSERT_EQ(restore.writes.size(), 1);
  DecommissionAndRestore(restore);
  ExpectKnownIssue("OP-43", ListStates().at(4) != "failed");
}

TEST_F(ClusterStatusTest, DecommissionOfEarlierGenerationIsReportedAsStop) {
  DecommissionAndRestore({});
  EXPECT_EQ(ListStates().at(4), "stopped");
  EXPECT_EQ(RequestJson("GET", "/v1/nodes/4/maintenance").at("state"), "stopped");
}

TEST_F(ClusterStatusTest, ListsNodesThatHaveLeftWithTheirCause) {
  RequestJson("POST", "/v1/nodes/4/decommission");
  cluster_.DrainNode(3);
  world_.RunFor(4s);
  cluster_.KillNode(2);
  world_.RunFor(2s);
  EXPECT_THAT(ListStates(), ElementsAre("ready", "ready", "failed", "drained", "decommissioned"));
  const json::value status = RequestJson("GET", "/v1/cluster");
  EXPECT_EQ(status.at("failed_nodes"), json::array{2});
  EXPECT_EQ(status.at_pointer("/node_counts_by_state/drained"), 1);
  EXPECT_EQ(status.at("metadata_write_error"), nullptr);
  EXPECT_EQ(RequestJson("GET", "/v1/nodes?start_after=2&limit=1").at("next_start_after"), "3");

  RequestJson("DELETE", "/v1/nodes/1", "", 409);
  RequestJson("DELETE", "/v1/nodes/4");
  ASSERT_TRUE(cluster_.RestartNode(3, EventDisk::kKept));
  world_.RunFor(2s);
  cluster_.KillNode(3);
  world_.RunFor(2s);
  EXPECT_THAT(ListStates(), ElementsAre("ready", "ready", "failed", "failed"));

  world_.GetMetadataService().SetAvailable(false);
  world_.RunFor(5s);
  EXPECT_THAT(ListStates(), ElementsAre("ready", "ready", "failed", "failed"));
  EXPECT_TRUE(RequestJson("GET", "/v1/cluster").at("metadata_write_error").is_string());
}

TEST_F(ClusterStatusTest, ShowsNodeThatIsCutFromStoreOrWhoseWatchHasStalled) {
  ASSERT_TRUE(cluster_.SetNodeMetadataPartition(1, true));
  ASSERT_TRUE(cluster_.SetNodeWatchStalled(0, true));
  cluster_.KillNode(2);
  world_.RunFor(3s);
  EXPECT_THAT(ListStates(), ElementsAre("ready", "detached", "failed", "ready", "ready"));
}

}  // namespace
}  // namespace ronde::tools
