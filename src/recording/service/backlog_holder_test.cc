#include "recording/service/recording_test_support.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

// Three nodes. The recordings' hashes select different holders.
class BacklogHolderTest : public testing::Test {
 protected:
  BacklogHolderTest() {
    for (int index = 0; index < 8; ++index) ids.push_back(cluster.StartRecording(0, std::to_string(index)));
    StartEncoders(0);
    world.RunFor(5s);
  }

  void StartEncoders(size_t index) {
    for (const RecordingId& id : ids) cluster.StartEncoder(index, id);
  }
  void StopDuringStorageFault() {
    cluster.GetDisk(2).SetFull(true);
    world.RunFor(15s);
    for (const RecordingId& id : ids) cluster.GetService(2).StopRecording(id, [](const auto&) {});
    world.RunFor(1s);
  }
  void ExpectSavedDuration(TimeDelta min_duration) {
    world.RunFor(40s);
    for (const RecordingId& id : ids) {
      EXPECT_EQ(cluster.StopRecording(2, id), RecordingState::kStopped);
      const RecordingTimeline timeline = cluster.GetTimeline(2, id);
      cluster.ExpectValidTimeline(2, timeline);
      EXPECT_GE(CountFrames(timeline), min_duration / kTestFrameInterval) << id;
    }
  }

  RecordingCluster cluster{3};
  simulation::SimulatedWorld& world = cluster.GetWorld();
  std::vector<RecordingId> ids;
};

TEST_F(BacklogHolderTest, WriterWithoutWriteSetHasHolder) {
  cluster.KillNode(0);
  StartEncoders(1);
  world.RunFor(15s);
  cluster.RestartNode(1);
  cluster.RestartNode(0);
  ExpectSavedDuration(18800ms);
}

TEST_F(BacklogHolderTest, WriterReplacesRevokedHolderThatStaysInWriteSet) {
  cluster.KillNode(1);
  world.RunFor(15s);
  cluster.RestartNode(0);
  cluster.RestartNode(1);
  ExpectSavedDuration(19400ms);
}

TEST_F(BacklogHolderTest, BacklogSurvivesRollingRestartThatBeginsWithWriter) {
  StopDuringStorageFault();
  for (const size_t index : {0, 1, 2, 0}) {
    cluster.RestartNode(index);
    world.RunFor(8s);
  }
  cluster.GetDisk(2).SetFull(false);
  ExpectSavedDuration(19900ms);
}

TEST_F(BacklogHolderTest, BacklogSurvivesRollingRestartThatEndsWithWriter) {
  StopDuringStorageFault();
  for (const size_t index : {2, 1, 0}) {
    cluster.RestartNode(index);
    world.RunFor(8s);
  }
  cluster.GetDisk(2).SetFull(false);
  ExpectSavedDuration(19900ms);
}

TEST_F(BacklogHolderTest, WriterReplacesCrashedHolderWithoutMetadataStore) {
  world.GetMetadataService().SetAvailable(false);
  cluster.CrashNode(1);
  world.RunFor(15s);
  cluster.CrashNode(0);
  world.GetMetadataService().SetAvailable(true);
  cluster.RestartNode(0);
  cluster.RestartNode(1);
  world.RunFor(40s);
  std::vector<uint32_t> frame_counts;
  for (const RecordingId& id : ids) {
    EXPECT_EQ(cluster.StopRecording(2, id), RecordingState::kStopped);
    frame_counts.push_back(CountFrames(cluster.GetTimeline(2, id)));
  }
  constexpr auto kMinFrameCount = 18s / kTestFrameInterval;
  // The recordings whose holder is node 2.
  EXPECT_GE(std::ranges::max(frame_counts), kMinFrameCount);
  ExpectKnownIssue("FIX-62", std::ranges::min(frame_counts) >= kMinFrameCount);
}

}  // namespace
}  // namespace ronde
