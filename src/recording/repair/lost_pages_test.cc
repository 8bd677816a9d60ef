// The rebuild of the catalog when a part of it cannot be read.

#include "recording/catalog/catalog_format.h"
#include "recording/service/recording_test_support.h"

namespace ronde {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

class LostPagesTest : public testing::Test {
 protected:
  LostPagesTest() {
    for (int index = 0; index < 20; ++index) {
      const RecordingId id = cluster.StartRecording(0, "call-" + std::to_string(index));
      cluster.StartEncoder(1, id);
      world.RunFor(3s);
      cluster.StopRecording(0, id);
      cluster.StopEncoders(1);
      timelines.push_back(cluster.GetTimeline(0, id));
    }
    cluster.StepWallClocks(25h);
    world.RunFor(15s);
    const std::vector<MetadataEntry> entries = world.GetMetadataService().ReadRange({"recordings/", true});
    EXPECT_EQ(entries.size(), 1);
    page_nodes = DecodeEntry(entries.at(0))->record.ledgers.at(0).fragments.at(0).nodes;
    while (std::ranges::count(page_nodes, static_cast<NodeId>(survivor)) > 0) ++survivor;
    backup = cluster.SaveBackup();
  }

  void ExpectRecordingsOfSurvivors() {
    size_t kept_count = 0;
    for (const RecordingTimeline& expected : timelines) {
      if (std::ranges::is_permutation(expected.summary.replicas, page_nodes)) continue;
      const RecordingTimeline timeline = cluster.GetTimeline(survivor, expected.summary.id);
      EXPECT_EQ(timeline.summary.stop_time, expected.summary.stop_time);
      ExpectSegmentsKept(expected.segments, timeline);
      ++kept_count;
    }
    EXPECT_GT(kept_count, 10);
    EXPECT_GE(CountListedRecordings(), kept_count);
  }
  size_t CountListedRecordings() {
    const Result<RecordingPage> page =
        cluster.CallService<RecordingPage>(survivor, &RecordingService::ListRecordings, RecordingQuery());
    return page ? page->recordings.size() : 0;
  }

  RecordingCluster cluster{7};
  simulation::SimulatedWorld& world = cluster.GetWorld();
  std::vector<RecordingTimeline> timelines;
  std::vector<NodeId> page_nodes;
  size_t survivor = 0;
  std::vector<MetadataEntry> backup;
};

TEST_F(LostPagesTest, RebuildsTheRecordsOfAPageWhoseNodesAreDeclaredLost) {
  for (const NodeId node_id : page_nodes) cluster.KillNode(ToInteger(node_id));
  cluster.RestoreBackup(backup);
  world.RunFor(20s);
  cluster.CompleteCatalog();
  ExpectRecordingsOfSurvivors();
  cluster.StartRecording(survivor, "next");

  for (const NodeId node_id : page_nodes) cluster.RestartNode(ToInteger(node_id));
  world.RunFor(30s);
  EXPECT_EQ(CountListedRecordings(), timelines.size() + 1);
}

TEST_F(LostPagesTest, RebuildsTheRecordsOfAPageWhoseNodesReturnWithEmptyDisks) {
  for (const NodeId node_id : page_nodes) cluster.KillNode(ToInteger(node_id));
  cluster.RestoreBackup(backup);
  for (const NodeId node_id : page_nodes) {
    cluster.GetDisk(ToInteger(node_id)).RestoreSnapshot({});
    cluster.RestartNode(ToInteger(node_id));
  }
  cluster.CompleteCatalog();
  ExpectRecordingsOfSurvivors();
}

TEST_F(LostPagesTest, KeepsThePageOfAwaitedNodesAndNamesItAsTheCauseOfTheDelay) {
  for (const NodeId node_id : page_nodes) cluster.KillNode(ToInteger(node_id));
  cluster.RestoreBackup(backup);
  world.RunFor(5min);
  const RebuildProgress progress = cluster.RequestCompletion({page_nodes[0], page_nodes[1]});
  EXPECT_EQ(progress.absent_nodes, std::set{page_nodes[2]});
  EXPECT_EQ(progress.delay_causes.size(), 4);
  EXPECT_THAT(progress.delay_causes, Each(Pair(testing::_, HasSubstr("archive page_id="))));

  cluster.RestartNode(ToInteger(page_nodes[2]));
  cluster.CompleteCatalog();
  EXPECT_EQ(CountListedRecordings(), timelines.size());
  EXPECT_EQ(cluster.GetCounter("recording_records_restored"), 0);
}

TEST_F(LostPagesTest, UndecodableRecordBlocksOnlyItself) {
  backup.push_back({GetRecordKey(timelines[0].summary.id), "\xff"});
  cluster.RestoreBackup(backup);
  cluster.CompleteCatalog();
  EXPECT_EQ(CountListedRecordings(), timelines.size() - 1);
  EXPECT_THAT(cluster.RequestCompletion().merging_nodes, IsEmpty());
}

}  // namespace
}  // namespace ronde
