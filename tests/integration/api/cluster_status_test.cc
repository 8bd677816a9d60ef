#include "cluster/membership/known_node.h"
#include "cluster/membership/membership_keys.h"
#include "tests/integration/api/api_test_support.h"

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
};

// The backup is from before or after the decommission, and the node may have run again after either.
TEST_F(ClusterStatusTest, NodeThatHasNotRegisteredSinceARestoreIsUnknown) {
  std::vector backups = {world_.GetMetadataService().TakeSnapshot()};
  RequestJson("POST", "/v1/nodes/4/decommission");
  world_.RunFor(4s);
  ASSERT_EQ(ListStates().at(4), "decommissioned");
  backups.push_back(world_.GetMetadataService().TakeSnapshot());
  for (const auto& backup : backups) {
    RestoreBackup(backup);
    EXPECT_THAT(ListStates(), ElementsAre("ready", "ready", "ready", "ready", "unknown"));
    EXPECT_EQ(RequestJson("GET", "/v1/cluster").at("failed_nodes"), json::array());
    EXPECT_EQ(RequestJson("GET", "/v1/nodes/4/maintenance").at("state"), "stopped");
  }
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

TEST_F(ClusterStatusTest, ShowsNoOutdatedExitWhileTheStoreIsDown) {
  cluster_.DrainNode(3);
  world_.RunFor(4s);
  ASSERT_THAT(ListStates(), ElementsAre("ready", "ready", "ready", "drained", "ready"));
  cluster_.DrainNode(2);
  ASSERT_TRUE(cluster_.RestartNode(3, EventDisk::kKept));
  world_.RunFor(4s);
  cluster_.KillNode(3);
  world_.RunFor(2s);
  world_.GetMetadataService().SetAvailable(false);
  EXPECT_THAT(ListStates(), ElementsAre("ready", "ready", "unknown", "unknown", "ready"));
  world_.GetMetadataService().SetAvailable(true);
  world_.RunFor(5s);
  EXPECT_THAT(ListStates(), ElementsAre("ready", "ready", "drained", "failed", "ready"));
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
