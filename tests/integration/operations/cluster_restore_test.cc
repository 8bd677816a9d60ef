// Tokens and recordings after a restore of the metadata store.

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/auth/tokens.h"
#include "cluster/membership/generation_fence.h"
#include "tests/integration/api/api_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using testing::HasSubstr;

class ClusterRestoreTest : public ApiTest {
 protected:
  std::string CreateToken(std::optional<WallTime> issue_time, std::string_view token_key = {}) {
    return CreateJoinToken({.call_id = "call",
                            .identity = "carol",
                            .expiry_time = client_host_.GetWallTime() + 1h,
                            .issue_time = issue_time},
                           token_key.empty() ? cluster_.GetEndpoints().keys.token_key : token_key);
  }
  // Returns the error message, or an empty string after an admission.
  std::string JoinWithToken(const std::string& token, int node_index = 1) {
    ScriptedParticipant& participant =
        participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "carol");
    participant.join_token = token;
    return Connect(participant, node_index);
  }
  std::string Connect(ScriptedParticipant& participant, int node_index) {
    participant.Connect(node_index);
    world_.RunFor(2s);
    return participant.IsInCall() ? "" : json::serialize(participant.FindLastMessage("error"));
  }
  std::string StartRecording(const CallId& call_id) {
    const json::value summary =
        RequestJson("POST", "/v1/recordings", fmt::format(R"({{"call_id": "{}"}})", call_id));
    world_.RunFor(5s);
    return "/v1/recordings/" + std::string(summary.at("recording_id").as_string());
  }
  std::vector<std::string> ListStopEvents() const {
    std::vector<std::string> stops;
    for (const json::value& event : events_) {
      if (event.at("type") != "recording.stopped") continue;
      stops.push_back(fmt::format("/v1/recordings/{} {}", event.at("recording_id").as_string().c_str(),
                                  event.at("reason").as_string().c_str()));
    }
    return stops;
  }

  simulation::SimulatedMetadataService& metadata_ = world_.GetMetadataService();
  simulation::SimulatedMetadataService::Snapshot backup_ = metadata_.TakeSnapshot();
};

TEST_F(ClusterRestoreTest, RefusesEarlierTokensOnEveryNodeAndAfterRestarts) {
  ScriptedParticipant& alice = Join("alice", 0);
  ScriptedParticipant& removed = Join("mallory", 1);
  backup_ = metadata_.TakeSnapshot();
  RequestJson("POST", "/v1/calls/call/participants/mallory/remove");
  RestoreBackup(backup_);
  const std::string later_token = CreateToken(client_host_.GetWallTime());
  for (int index = 0; index < kNodeCount; ++index) {
    if (index == 3) RestartAllNodes();
    EXPECT_THAT(Connect(alice, index), HasSubstr("another cluster generation"));
    EXPECT_THAT(JoinWithToken(removed.join_token, index), HasSubstr("issue a new token"));
    EXPECT_EQ(JoinWithToken(later_token, index), "");
  }
  ScriptedParticipant& bob = Join("bob", 0);
  world_.RunFor(1s);
  EXPECT_EQ(Connect(bob, 2), "");
}

TEST_F(ClusterRestoreTest, TokenWithoutIssueTimeNeedsALaterKey) {
  const std::string token = CreateToken(std::nullopt);
  EXPECT_EQ(JoinWithToken(token), "");
  RestoreBackup(backup_);
  EXPECT_THAT(JoinWithToken(token), HasSubstr("add it, or rotate"));
  ClusterKeys keys = cluster_.GetEndpoints().keys;
  keys.overlapping_keys["previous_token_key"] = std::exchange(keys.token_key, std::string(32, 'n'));
  cluster_.ReplaceKeys(keys);
  EXPECT_THAT(JoinWithToken(token), HasSubstr("add it, or rotate"));
  EXPECT_EQ(JoinWithToken(CreateToken(std::nullopt)), "");
}

TEST_F(ClusterRestoreTest, KeepsLaterStartsWhoseTransactionsHadNoResponse) {
  metadata_.SetUnknownOutcomeProbability(0.2);
  std::vector<std::string> recording_ids;
  for (int index = 0; index < 60; ++index) {
    const HttpResponse response =
        SendRequest({"POST", "/v1/recordings", "Bearer " + cluster_.GetEndpoints().keys.api_key,
                     fmt::format(R"({{"call_id": "call-{}"}})", index)});
    if (response.status == 200)
      recording_ids.emplace_back(json::parse(response.body).at("recording_id").as_string());
  }
  ASSERT_GT(recording_ids.size(), 30);
  metadata_.SetUnknownOutcomeProbability(0);
  world_.RunFor(3s);
  RestoreBackup(backup_);
  CompleteCatalog();
  for (const std::string& recording_id : recording_ids) RequestJson("GET", "/v1/recordings/" + recording_id);
}

TEST_F(ClusterRestoreTest, ReportsTheStopOfARecordingThatStartedAfterTheBackup) {
  Join("alice", 0);
  const std::string path = StartRecording("call");
  RestoreBackup(backup_);
  CompleteCatalog();
  world_.RunFor(5s);
  ASSERT_EQ(RequestJson("GET", path).at("stop_reason"), "catalog_restored");
  EXPECT_THAT(ListStopEvents(), testing::ElementsAre(path + " catalog_restored"));
}

TEST_F(ClusterRestoreTest, ReportsEachStopOnceIfAllNodesRestartAfterTheCompletion) {
  for (const char* call_id : {"earlier", "later", "stopped"}) Join("alice", 0, call_id);
  const std::string earlier_path = StartRecording("earlier");
  backup_ = metadata_.TakeSnapshot();
  const std::string later_path = StartRecording("later");
  const std::string stopped_path = StartRecording("stopped");
  RequestJson("POST", stopped_path + "/stop");
  RestoreBackup(backup_);
  CompleteCatalog();
  RestartAllNodes(EventDisk::kKept);
  world_.RunFor(20s);
  EXPECT_THAT(ListStopEvents(),
              testing::UnorderedElementsAre(earlier_path + " catalog_restored",
                                            later_path + " catalog_restored", stopped_path + " requested"));
  EXPECT_THAT(metadata_.ReadRange({"recording-rebuilds/1/stops/", true}), testing::IsEmpty());
}

TEST_F(ClusterRestoreTest, ReportsEachStopWithOneIdIfTheCompletionIsInterrupted) {
  for (const char* call_id : {"earlier", "later"}) Join("alice", 0, call_id);
  const std::string earlier_path = StartRecording("earlier");
  backup_ = metadata_.TakeSnapshot();
  const std::string later_path = StartRecording("later");
  RestoreBackup(backup_);
  world_.RunFor(5s);
  client_host_.SendHttpRequest(
      cluster_.GetEndpoints().http_addresses.at(0),
      {"POST", "/v1/cluster/restore", "Bearer " + cluster_.GetEndpoints().keys.api_key, R"({"nodes": [0]})"},
      30s, [](const Result<HttpResponse>&) {});
  // The request stops the backup's recording, and writes the key of the other's event, before it completes.
  const auto get_revision = [&] { return metadata_.ReadRange({"recordings/earlier", true}).at(0).revision; };
  const Revision active_revision = get_revision();
  ASSERT_TRUE(world_.RunUntil([&] { return get_revision() != active_revision; }, 10s));
  RestartAllNodes(EventDisk::kKept);
  ASSERT_EQ(RequestJson("GET", "/v1/cluster").at("is_recording_catalog_complete"), false);
  CompleteCatalog();
  world_.RunFor(20s);
  EXPECT_THAT(ListStopEvents(), testing::UnorderedElementsAre(earlier_path + " catalog_restored",
                                                              later_path + " catalog_restored"));
}

TEST_F(ClusterRestoreTest, KeepsLaterStopsStartsAndDeletions) {
  Join("alice", 0);
  Join("bob", 3, "other");
  const std::string stopped_path = StartRecording("call");
  const std::string deleted_path = StartRecording("other");
  RequestJson("POST", deleted_path + "/stop");
  backup_ = metadata_.TakeSnapshot();
  RequestJson("POST", stopped_path + "/stop");
  const json::value expected_recording = RequestJson("GET", stopped_path);
  RequestJson("DELETE", deleted_path);
  const std::string active_path = StartRecording("other");
  const size_t saved_count = RequestJson("GET", active_path).at("segments").as_array().size();
  ASSERT_GT(saved_count, 0);
  RestoreBackup(backup_);

  EXPECT_TRUE(Join("alice", 0).IsInCall());
  for (const std::string& path : {std::string("/v1/recordings"), stopped_path, deleted_path, active_path})
    EXPECT_THAT(json::serialize(RequestJson("GET", path, "", 503)), HasSubstr("ronde cluster restore"));
  RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})", 503);
  EXPECT_EQ(RequestJson("GET", "/v1/cluster").at("is_recording_catalog_complete"), false);
  CompleteCatalog();
  EXPECT_EQ(RequestJson("GET", "/v1/cluster").at("is_recording_catalog_complete"), true);
  world_.RunFor(10s);

  EXPECT_EQ(RequestJson("GET", stopped_path), expected_recording);
  RequestJson("GET", deleted_path, "", 404);
  const json::value recording = RequestJson("GET", active_path);
  EXPECT_EQ(recording.at("stop_reason"), "catalog_restored");
  EXPECT_GE(recording.at("segments").as_array().size(), saved_count);
  EXPECT_EQ(RequestJson("POST", active_path + "/verify").at("is_intact"), true);
  EXPECT_NE(RequestJson("GET", StartRecording("call")).at("segments"), json::array());
}

// Nobody runs the restore command, and nobody joins one of the calls again.
TEST_F(ClusterRestoreTest, EndsMeetingsAndKeepsRemovalsOfTheBackup) {
  ScriptedParticipant& alice = Join("alice", 0);
  Join("bob", 3, "other");
  StartRecording("call");
  RequestJson("POST", "/v1/calls/call/participants/carol/remove");
  backup_ = metadata_.TakeSnapshot();
  Join("dave", 2);
  world_.RunFor(2s);
  const size_t earlier_event_count = events_.size();
  RestoreBackup(backup_);
  EXPECT_FALSE(alice.IsInCall());
  EXPECT_EQ(RequestJson("GET", "/v1/calls").at("calls"), json::array());
  EXPECT_THAT(JoinWithToken(CreateToken(client_host_.GetWallTime())), HasSubstr("removed"));
  EXPECT_EQ(Join("erin", 1).FindLastMessage("call").at("recording"), false);
  world_.RunFor(2s);
  // `events_` omits an event that repeats an ID.
  std::map<std::string, std::vector<std::string>> types_by_call;
  for (const json::value& event : std::span(events_).subspan(earlier_event_count))
    types_by_call[std::string(event.at("call_id").as_string())].emplace_back(event.at("type").as_string());
  EXPECT_THAT(types_by_call["other"], testing::ElementsAre("participant.left", "call.ended"));
  EXPECT_THAT(types_by_call["call"],
              testing::ElementsAre("recording.stopped", "participant.left", "call.ended", "call.started",
                                   "participant.joined"));
}

TEST_F(ClusterRestoreTest, RequestNamesTheAwaitedNodesAndRefusesBadInput) {
  RequestJson("POST", "/v1/cluster/restore", R"({"nodes": [0]})", 409);
  cluster_.KillNode(4);
  RestoreBackup(backup_);
  for (const char* body : {"{}", R"({"nodes": []})", R"({"nodes": [-1]})", R"({"nodes": "0"})",
                           R"({"nodes": [0], "lost": [4]})"})
    RequestJson("POST", "/v1/cluster/restore", body, 400);
  EXPECT_EQ(RequestJson("POST", "/v1/cluster/restore", R"({"nodes": [0, 9]})"),
            json::parse(R"({"is_complete": false, "merging_nodes": [], "absent_nodes": [4, 9]})"));
  CompleteCatalog("[4]");
}

// Release 0.2.1 stored an empty marker, and 0.2.0 none.
TEST_F(ClusterRestoreTest, UpgradeOfRestoredClusterIsNoRestore) {
  const std::string token = CreateToken(std::nullopt);
  RestoreBackup(backup_);
  for (const std::optional<std::string>& marker : {std::optional<std::string>(""), {}}) {
    ASSERT_TRUE(metadata_.ApplyTransaction({.writes = {{GenerationFence::GetMarkerKey(1), marker}}}));
    RestartAllNodes(EventDisk::kKept);
    EXPECT_EQ(RequestJson("GET", "/v1/recordings").at("is_complete"), true);
    EXPECT_EQ(JoinWithToken(token), "");
  }
}

}  // namespace
}  // namespace ronde::tools
