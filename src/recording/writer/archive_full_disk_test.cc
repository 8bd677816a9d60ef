#include "recording/catalog/catalog_format.h"
#include "recording/service/recording_test_support.h"

namespace ronde {
namespace {

class ArchiveFullDiskTest : public testing::Test {
 protected:
  explicit ArchiveFullDiskTest(size_t node_count = 4) : cluster(node_count) {}

  std::vector<MetadataEntry> ReadKeys(std::string_view prefix) {
    return world.GetMetadataService().ReadRange({std::string(prefix), true});
  }
  size_t CountPageRecords() {
    return ReadKeys(std::string(kRecordingPrefix) + std::string(kArchiveCallId)).size();
  }
  size_t CountPageCopies(size_t node_index) {
    return std::ranges::count_if(cluster.ReadLedgerFiles(node_index), [](const auto& file) {
      return file.first.starts_with(kArchiveCallId) && file.first.ends_with(".segments");
    });
  }

  // Makes stopped recordings due for the archive while the disk of node 2 is full.
  void ArchiveWithFullDisk(TimeDelta duration) {
    for (int index = 0; index < 20; ++index)
      cluster.StopRecording(0, cluster.StartRecording(0, "call-" + std::to_string(index)));
    cluster.GetDisk(2).SetFull(true);
    cluster.StepWallClocks(25h);
    world.RunFor(duration);
  }

  RecordingCluster cluster;
  simulation::SimulatedWorld& world = cluster.GetWorld();
};

TEST_F(ArchiveFullDiskTest, StoresThePageOnceOnTheWritableNodes) {
  ArchiveWithFullDisk(2min);
  EXPECT_EQ(ReadKeys(kPageIndexPrefix).size(), 1);
  EXPECT_EQ(CountPageRecords(), 1);
  for (const size_t node_index : {0, 1, 3}) EXPECT_EQ(CountPageCopies(node_index), 1);
}

class ArchiveWithoutSpareNodeTest : public ArchiveFullDiskTest {
 protected:
  ArchiveWithoutSpareNodeTest() : ArchiveFullDiskTest(3) {}
};

TEST_F(ArchiveWithoutSpareNodeTest, DeletesTheCopiesOfEachFailedAttempt) {
  ArchiveWithFullDisk(5min);
  EXPECT_THAT(ReadKeys(kPageIndexPrefix), testing::IsEmpty());
  EXPECT_LE(CountPageRecords(), 10);
  cluster.GetDisk(2).SetFull(false);
  world.RunFor(1min);
  EXPECT_EQ(ReadKeys(kPageIndexPrefix).size(), 1);
  for (const size_t node_index : {0, 1, 2}) EXPECT_EQ(CountPageCopies(node_index), 1);
}

}  // namespace
}  // namespace ronde
