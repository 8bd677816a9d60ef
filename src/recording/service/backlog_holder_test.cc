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
  // Returns the shortest saved duration.
  TimeDelta StopRecordings() {
    TimeDelta duration = TimeDelta::max();
    world.RunFor(40s);
    for (const RecordingId& id : ids) {
      EXPECT_EQ(cluster.StopRecording(2, id), RecordingState::kStopped);
      const RecordingTimeline timeline = cluster.GetTimeline(2, id);
      cluster.ExpectValidTimeline(2, timeline);
      duration = std::min<TimeDelta>(duration, kTestFrameInterval * CountFrames(timeline));
    }
    return duration;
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
  ExpectKnownIssue("CORE-34", StopRecordings() >= 18800ms);
}

TEST_F(BacklogHolderTest, WriterReplacesRevokedHolderThatStaysInWriteSet) {
  cluster.KillNode(1);
  world.RunFor(15s);
  cluster.RestartNode(0);
  cluster.RestartNode(1);
  ExpectKnownIssue("CORE-37", StopRecordings() >= 19400ms);
}

TEST_F(BacklogHolderTest, BacklogSurvivesRollingRestartThatBeginsWithWriter) {
  StopDuringStorageFault();
  for (const size_t index : {0, 1, 2, 0}) {
    cluster.RestartNode(index);
    world.RunFor(8s);
  }
  cluster.GetDisk(2).SetFull(false);
  ExpectKnownIssue("CORE-35", StopRecordings() >= 19900ms);
}

TEST_F(BacklogHolderTest, BacklogSurvivesRollingRestartThatEndsWithWriter) {
  StopDuringStorageFault();
  for (const size_t index : {2, 1, 0}) {
    cluster.RestartNode(index);
    world.RunFor(8s);
  }
  cluster.GetDisk(2).SetFull(false);
  ExpectKnownIssue("CORE-35", StopRecordings() >= 19900ms);
}

}  // namespace
}  // namespace ronde
