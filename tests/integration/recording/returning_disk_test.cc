// All nodes run for a while without their volumes, which then return intact.

#include "tests/integration/api/api_test_support.h"

namespace ronde::tools {
namespace {

using ReturningDiskTest = ApiTest;

TEST_F(ReturningDiskTest, SegmentsOfALedgerThatEmptyDisksHaveClosedReturn) {
  ScriptedParticipant& alice = Join("alice", 1);
  const boost::json::value summary = RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  const std::string path = "/v1/recordings/" + std::string(summary.at("recording_id").as_string());
  for (int index = 0; index < 450; ++index) {
    alice.SendAudioPacket();
    world_.RunFor(20ms);
  }
  const boost::json::array saved_segments = RequestJson("GET", path).at("segments").as_array();
  ASSERT_EQ(saved_segments.size(), 4);
  std::vector<simulation::SimulatedDisk::Snapshot> volumes;
  volumes.reserve(kNodeCount);
  for (int index = 0; index < kNodeCount; ++index)
    volumes.push_back(cluster_.GetNodeHost(index).GetDisk().TakeSnapshot());
  RestartAllNodes(EventDisk::kEmpty);
  RequestJson("POST", path + "/stop");
  ASSERT_EQ(RequestJson("GET", path).at("segments").as_array().size(), 0);

  for (int index = 0; index < kNodeCount; ++index) cluster_.KillNode(index);
  for (int index = 0; index < kNodeCount; ++index) {
    cluster_.GetNodeHost(index).GetDisk().RestoreSnapshot(volumes[index]);
    ASSERT_TRUE(cluster_.RestartNode(index, EventDisk::kKept));
  }
  world_.RunFor(90s);
  const boost::json::array segments = RequestJson("GET", path).at("segments").as_array();
  ASSERT_EQ(segments.size(), saved_segments.size());
  for (size_t index = 0; index < segments.size(); ++index) {
    EXPECT_EQ(segments[index].at("checksum"), saved_segments[index].at("checksum"));
    EXPECT_EQ(segments[index].at("replicas").as_array().size(), 3);
  }
  EXPECT_EQ(RequestJson("GET", path + "/tracks").at("tracks").as_array().size(), 1);
}

}  // namespace
}  // namespace ronde::tools
