#pragma once

#include "recording/model/replica_selector.h"
#include "recording/service/recording_test_support.h"

namespace ronde {

// A recording of 5 s so far, with two saved segments. The writer, the reader and the spare store no copy.
class RecordingFaultTest : public testing::Test {
 protected:
  RecordingFaultTest() : id(cluster.StartRecording(0)) {
    std::vector<NodeRecord> nodes = cluster.GetNode(0).membership->GetLiveNodes();
    for (const NodeIdentity& node : ReplicaSelector(id).SelectReplicas(nodes, {}, {})) {
      replicas.push_back(ToInteger(node.id));
      std::erase_if(nodes, [&](const NodeRecord& record) { return record.identity == node; });
    }
    writer = ToInteger(nodes[0].identity.id);
    reader = ToInteger(nodes[1].identity.id);
    spare = ToInteger(nodes[2].identity.id);
    cluster.StartEncoder(writer, id);
    world.RunFor(5s);
    saved_segments = GetTimeline().segments;
    EXPECT_EQ(saved_segments.size(), 2);
  }

  RecordingTimeline GetTimeline() { return cluster.GetTimeline(reader, id); }

  // Returns the final timeline, after checking it against all segments that were saved.
  RecordingTimeline StopAndCheckRecording() {
    EXPECT_EQ(cluster.StopRecording(reader, id), RecordingState::kStopped);
    RecordingTimeline timeline = GetTimeline();
    ExpectSegmentsKept(saved_segments, timeline);
    EXPECT_GE(timeline.segments.size(), cluster.GetCounter("recording_segments_saved"));
    cluster.ExpectValidTimeline(reader, timeline);
    return timeline;
  }

  // No request is made meanwhile, so only the replicas' own checks can start the repair.
  void ExpectRepairWithin(TimeDelta timeout) {
    world.RunFor(timeout);
    cluster.ExpectThreeCopies(reader, id);
  }

  void RestartWithDisk(size_t index, const simulation::SimulatedDisk::Snapshot& snapshot) {
    cluster.CrashNode(index);
    cluster.GetDisk(index).RestoreSnapshot(snapshot);
    cluster.RestartNode(index);
  }

  RecordingCluster cluster{6};
  simulation::SimulatedWorld& world = cluster.GetWorld();
  const RecordingId id;
  std::vector<size_t> replicas;
  size_t writer = 0;
  size_t reader = 0;
  size_t spare = 0;
  std::vector<TimelineSegment> saved_segments;
};

}  // namespace ronde
