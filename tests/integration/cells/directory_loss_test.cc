// The directory loses data, alone or together with a cell.

#include "tests/integration/cells/protected_cells_test_support.h"

namespace ronde::tools {
namespace {

using Snapshot = simulation::SimulatedMetadataService::Snapshot;
using testing::ElementsAre;

class DirectoryLossTest : public ProtectedCellsTest {
 protected:
  // The directory fails right after the claim of `call_id` in the cell 2, and loses only that write.
  void LoseClaim(const CallId& call_id) {
    client_host_.SendHttpRequest(cluster_.GetEndpoints().http_addresses.at(kUsNode),
                                 {"POST", "/v1/calls", "Bearer " + cluster_.GetEndpoints().keys.api_key,
                                  fmt::format(R"({{"call_id": "{}"}})", call_id)},
                                 5s, [](const auto&) {});
    Snapshot backup;
    ASSERT_TRUE(world_.RunUntil(
        [&] {
          if (!directory_.ReadRange({GetClaimKey(call_id)}).empty()) return true;
          backup = directory_.TakeSnapshot();
          return false;
        },
        2s));
    ASSERT_TRUE(world_.RunUntil([&] { return !ListHomes(call_id).empty(); }, 1s));
    directory_.SetAvailable(false);
    // As if no monitor had raised its counter since the claim.
    for (const MetadataEntry& entry : directory_.ReadRange({GetWitnessKey(""), true}))
      backup.entries[entry.key] = entry;
    // As if other writes had followed the restore.
    backup.revision += 100;
    directory_.RestoreSnapshot(backup);
    world_.RunFor(2s);
  }
  void EmptyDirectory() {
    directory_.SetAvailable(false);
    directory_.RestoreSnapshot({});
    directory_.SetAvailable(true);
    world_.RunFor(3s);
  }
  bool RebuildDirectory(int node_index) {
    for (int attempt_count = 0; attempt_count < 5; ++attempt_count) {
      const int status = GetStatus(node_index, "POST", "/v1/cells/rebuild-directory");
      world_.RunFor(3s);
      if (status == 200) return true;
    }
    return false;
  }
  bool IsClosed() { return !directory_.ReadRange({std::string(kDirectoryDamageKey)}).empty(); }

  simulation::SimulatedMetadataService& directory_ = *cluster_.FindDirectoryService();
};

TEST_F(DirectoryLossTest, LossOfTheLastClaimGivesNoSecondHome) {
  LoseClaim("call");
  // The home cannot report the loss itself.
  SetDirectoryReachable(2, false);
  directory_.SetAvailable(true);
  world_.RunFor(300ms);
  EXPECT_EQ(CreateCall(0, "call").at("cell"), "us-0");
  EXPECT_THAT(ListHomes("call"), ElementsAre(2));

  SetDirectoryReachable(2, true);
  ASSERT_TRUE(world_.RunUntil([&] { return IsClosed(); }, 3s));
  ASSERT_TRUE(RebuildDirectory(0));
  EXPECT_EQ(CreateCall(kAsiaNode, "call").at("cell"), "us-0");
  EXPECT_EQ(CreateCall(kAsiaNode, "new").at("cell"), "asia-0");
  EXPECT_FALSE(world_.RunUntil([&] { return IsClosed(); }, 5s));
}

TEST_F(DirectoryLossTest, MonitorsThatHaveAllRestartedFindTheLossOfTheLastClaim) {
  LoseClaim("call");
  for (int index = 0; index < kCellCount; ++index) cluster_.KillCell(index);
  for (int index = 0; index < kCellCount; ++index) cluster_.RestartCell(index);
  directory_.SetAvailable(true);
  EXPECT_TRUE(world_.RunUntil([&] { return IsClosed(); }, 5s));
}

TEST_F(DirectoryLossTest, RebuildsWithACellWhoseBackupHasACallThatHasMoved) {
  const CallId moved_call_id = CreateCallInFirstCell();
  const Snapshot backup = cluster_.GetMetadataService(0).TakeSnapshot();
  cluster_.KillCell(0);
  ASSERT_TRUE(WaitForTakeover(0));
  cluster_.RestartCell(0);
  ASSERT_TRUE(WaitForProtection());
  EmptyDirectory();
  RestoreBackup(backup);
  ASSERT_TRUE(RebuildDirectory(kUsNode));
  EXPECT_TRUE(world_.RunUntil([&] { return ListHomes(moved_call_id) == std::vector{1}; }, 5s));
  EXPECT_EQ(CreateCall(0, moved_call_id).at("cell"), "eu-1");
}

TEST_F(DirectoryLossTest, RebuildsWithACellWhoseEtcdIsEmpty) {
  CreateCall(kUsNode, "call");
  EmptyDirectory();
  cluster_.KillCell(0);
  cluster_.RestoreBackup({});
  cluster_.RestartCell(0);
  world_.RunFor(6s);
  ASSERT_TRUE(RebuildDirectory(kUsNode));
  EXPECT_EQ(CreateCall(0, "call").at("cell"), "us-0");
  EXPECT_EQ(CreateCall(0, "new").at("region"), "eu");
}

TEST_F(DirectoryLossTest, RetiresACellThatWasLostWithoutProtectionOnceAnEmptyOneHasItsName) {
  const CallId call_id = CreateCallInFirstCell();
  cluster_.GetMetadataService(1).SetAvailable(false);
  ASSERT_TRUE(world_.RunUntil([&] { return GetProtection(0) == ProtectionState::kNone; }, 5s));
  cluster_.KillCell(0);
  cluster_.GetMetadataService(1).SetAvailable(true);
  world_.RunFor(5s);
  CreateCall(5, call_id, 503);
  RequestFrom(5, "POST", "/v1/cells/eu-0/drain");

  cluster_.RestoreBackup({});
  cluster_.RestartCell(0);
  for (int index = 0; index < kNodeCount; ++index) {
    cluster_.KillNode(index);
    ASSERT_TRUE(cluster_.RestartNode(index, EventDisk::kEmpty));
  }
  world_.RunFor(10s);
  api_node_index_ = 0;
  CompleteCatalog();
  world_.RunFor(3s);
  EXPECT_EQ(RequestFrom(5, "POST", "/v1/cells/eu-0/retire").at("state"), "retired");
  world_.RunFor(1s);
  cluster_.KillCell(0);
  EXPECT_EQ(CreateCall(5, call_id).at("cell"), "eu-1");
  EXPECT_EQ(CreateCall(5, "region-eu.new").at("cell"), "eu-1");
  EmptyDirectory();
  EXPECT_TRUE(RebuildDirectory(5));
}

}  // namespace
}  // namespace ronde::tools
