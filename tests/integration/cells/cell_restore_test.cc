// The completion of a restore in a deployment of cells.

#include <boost/json/serialize.hpp>

#include "testing/known_issue.h"
#include "tests/integration/cells/cell_test_support.h"

namespace ronde::tools {
namespace {

using CellRestoreRequestTest = CellTest;

TEST_F(CellRestoreRequestTest, RequestRunsInTheCellOfItsNodes) {
  RestoreBackup(cluster_.GetMetadataService(0).TakeSnapshot());
  const std::string mixed_nodes = fmt::format(R"({{"nodes": [0, 1, 2, 3, 4, {}]}})", kUsNode);
  EXPECT_THAT(boost::json::serialize(RequestFrom(kUsNode, "POST", "/v1/cluster/restore", mixed_nodes, 400)),
              testing::HasSubstr("restore each cell"));
  RequestFrom(0, "POST", "/v1/cluster/restore", fmt::format(R"({{"nodes": [{}]}})", kUsNode), 409);
  EXPECT_EQ(RequestFrom(0, "GET", "/v1/cluster").at("is_recording_catalog_complete"), false);
  EXPECT_EQ(
      RequestFrom(kUsNode, "POST", "/v1/cluster/restore", R"({"nodes": [0, 1, 2, 3, 4]})").at("is_complete"),
      true);
  world_.RunFor(2s);
  EXPECT_EQ(RequestFrom(0, "GET", "/v1/cluster").at("is_recording_catalog_complete"), true);
}

TEST_F(CellRestoreRequestTest, RecordingsOfALostCellStopAtTheTakeover) {
  const auto start_recording = [&](const std::string& prefix) {
    CallId call_id;
    for (int index = 0; index == 0 || ListHomes(call_id).at(0) != 0; ++index)
      CreateCall(0, call_id = fmt::format("{}-{}", prefix, index));
    Join("alice", 0, call_id);
    RequestJson("POST", "/v1/recordings", fmt::format(R"({{"call_id": "{}"}})", call_id));
    world_.RunFor(5s);
  };
  world_.RunFor(15s);
  start_recording("earlier");
  const auto backup = cluster_.GetMetadataService(0).TakeSnapshot();
  start_recording("later");
  cluster_.KillCell(0);
  world_.RunFor(60s);
  cluster_.RestoreBackup(backup);
  cluster_.RestartCell(0);
  world_.RunFor(6s);
  EXPECT_THAT(
      boost::json::serialize(RequestFrom(kUsNode, "POST", "/v1/cluster/restore", R"({"nodes": [0]})", 409)),
      testing::HasSubstr("cell=eu-0, which is lost"));
  api_node_index_ = 0;
  CompleteCatalog();
  world_.RunFor(20s);
  int stop_count = 0;
  for (const boost::json::value& event : events_) {
    if (event.at("type") != "recording.stopped" || event.at("reason") != "cell_lost") continue;
    const boost::json::value recording =
        RequestJson("GET", "/v1/recordings/" + std::string(event.at("recording_id").as_string()));
    EXPECT_EQ(recording.at("stop_reason"), "cell_lost");
    EXPECT_LT(std::abs(recording.at("stopped_at_us").as_int64() - event.at("time_us").as_int64()), 1'000'000);
    ++stop_count;
  }
  EXPECT_EQ(stop_count, 2);
}

TEST_F(CellRestoreRequestTest, KnownIssueRecordingOfALostCellStopsAtTheTakeoverWithoutTheDirectory) {
  world_.RunFor(15s);
  CallId call_id;
  for (int index = 0; index == 0 || ListHomes(call_id).at(0) != 0; ++index)
    CreateCall(0, call_id = fmt::format("call-{}", index));
  Join("alice", 0, call_id);
  const boost::json::value summary =
      RequestJson("POST", "/v1/recordings", fmt::format(R"({{"call_id": "{}"}})", call_id));
  world_.RunFor(5s);
  const auto backup = cluster_.GetMetadataService(0).TakeSnapshot();
  cluster_.KillCell(0);
  world_.RunFor(60s);
  ASSERT_TRUE(std::ranges::any_of(events_, [](const boost::json::value& event) {
    return event.at("type") == "recording.stopped" && event.at("reason") == "cell_lost";
  }));
  cluster_.SetDirectoryKilled(true);
  cluster_.RestoreBackup(backup);
  cluster_.RestartCell(0);
  world_.RunFor(6s);
  api_node_index_ = 0;
  SendRequest({"POST", "/v1/cluster/restore", "Bearer " + cluster_.GetEndpoints().keys.api_key,
               R"({"nodes": [0, 1, 2, 3, 4]})"});
  cluster_.SetDirectoryKilled(false);
  world_.RunFor(20s);
  CompleteCatalog();
  world_.RunFor(20s);
  const boost::json::value recording =
      RequestJson("GET", "/v1/recordings/" + std::string(summary.at("recording_id").as_string()));
  ExpectKnownIssue("ZONE-2b", recording.at("stop_reason") == "cell_lost");
}

TEST_F(CellRestoreRequestTest, EndsARemoteSessionOfACallThatTheBackupLacks) {
  const auto backup = cluster_.GetMetadataService(0).TakeSnapshot();
  CallId call_id;
  for (int index = 0; index == 0 || ListHomes(call_id).at(0) != 0; ++index)
    CreateCall(0, call_id = fmt::format("call-{}", index));
  const ScriptedParticipant& remote = Join("remote", kUsNode, call_id);
  RestoreBackup(backup);
  EXPECT_TRUE(world_.RunUntil([&] { return !remote.is_open; }, 10s));
}

}  // namespace
}  // namespace ronde::tools
