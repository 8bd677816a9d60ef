// What was removed, revoked or deleted stays so in all cells.

#include <boost/json/serialize.hpp>

#include "base/auth/tokens.h"
#include "call/home/claim_sweeper.h"
#include "recording/catalog/recording_catalog.h"
#include "server/node/node_incarnation.h"
#include "tests/integration/cells/cell_test_support.h"
#include "tests/integration/sip/sip_room_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using testing::ElementsAre;
using testing::HasSubstr;

class CellCredentialsTest : public CellTest {
 protected:
  std::string CreateToken(const CallId& call_id) {
    return CreateJoinToken({.call_id = call_id,
                            .identity = "mallory",
                            .expiry_time = client_host_.GetWallTime() + 1h,
                            .issue_time = client_host_.GetWallTime()},
                           cluster_.GetEndpoints().keys.token_key);
  }
  // Returns the error code, or an empty string after an admission.
  std::string JoinWithToken(const std::string& token, int node_index) {
    ScriptedParticipant& participant =
        participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "unused", "mallory");
    participant.join_token = token;
    participant.Connect(node_index);
    world_.RunFor(4s);
    return participant.IsInCall() ? "" : participant.FindLastMessage("error").at("code").as_string().c_str();
  }
  std::string IssuePin(const CallId& call_id) {
    const std::string body = fmt::format(R"({{"call_id": "{}"}})", call_id);
    return RequestFrom(kUsNode, "POST", "/v1/sip/pins", body).at("pin").as_string().c_str();
  }
  // Returns whether a room that dials the short PIN enters the call, which must not exist yet.
  bool DialPin(const std::string& pin, const CallId& call_id, int node_index) {
    rooms_.emplace_back(world_, cluster_, CreateSdp()).Dial(node_index, call_id, [&](SipMessage& invite) {
      invite.request_uri.text = fmt::format("sip:*{}@node", pin);
    });
    world_.RunFor(3s);
    return !ListHomes(call_id).empty();
  }
  // Returns a call whose home is the first cell, which `RestoreBackup` restores.
  CallId CreateCallInFirstCell(std::string_view prefix) {
    for (int index = 0;; ++index) {
      CallId call_id = fmt::format("{}{}", prefix, index);
      if (CreateCall(0, call_id).at("cell") == "eu-0") return call_id;
    }
  }
  auto TakeBackup() { return cluster_.GetMetadataService(0).TakeSnapshot(); }

  std::deque<ScriptedRoom> rooms_;
};

TEST_F(CellCredentialsTest, RestoreRevokesEarlierTokensInEveryCell) {
  const CallId call_id = CreateCallInFirstCell("call-");
  const auto backup = TakeBackup();
  const std::string token = CreateToken(call_id);
  ASSERT_EQ(JoinWithToken(token, kUsNode), "");
  RequestFrom(0, "POST", fmt::format("/v1/calls/{}/participants/mallory/remove", call_id));
  RestoreBackup(backup);
  CompleteCatalog();
  for (const int node_index : {1, 6, kUsNode, kAsiaNode})
    EXPECT_EQ(JoinWithToken(token, node_index), "unauthenticated") << node_index;
  EXPECT_EQ(JoinWithToken(CreateToken(call_id), kUsNode), "");
}

TEST_F(CellCredentialsTest, CallThatTheBackupLacksRefusesEarlierTokensInItsNextHome) {
  const auto backup = TakeBackup();
  const CallId call_id = CreateCallInFirstCell("call-");
  const std::string token = CreateToken(call_id);
  RequestFrom(0, "POST", fmt::format("/v1/calls/{}/participants/mallory/remove", call_id));
  RestoreBackup(backup);
  world_.RunFor(2 * ClaimSweeper::kInterval);
  Join("alice", kUsNode, call_id);
  ASSERT_THAT(ListHomes(call_id), ElementsAre(2));
  EXPECT_EQ(JoinWithToken(token, kUsNode + 1), "unauthenticated");
}

TEST_F(CellCredentialsTest, HomeRefusesAnEdgeThatLacksItsCutoff) {
  const CallId call_id = CreateCallInFirstCell("region-eu.call-");
  const std::string token = CreateToken(call_id);
  const auto backup = TakeBackup();
  RequestFrom(0, "POST", fmt::format("/v1/calls/{}/participants/mallory/remove", call_id));
  cluster_.SetDirectoryKilled(true);
  world_.RunFor(6s);
  RestoreBackup(backup);
  ASSERT_EQ(JoinWithToken(CreateToken(call_id), 1), "");
  EXPECT_EQ(JoinWithToken(token, kUsNode), "unavailable");
  EXPECT_THAT(
      json::serialize(RequestFrom(0, "POST", "/v1/cluster/restore", R"({"nodes": [0, 1, 2, 3, 4]})", 503)),
      HasSubstr("other cells still accept"));

  cluster_.SetDirectoryKilled(false);
  world_.RunFor(10s);
  CompleteCatalog();
  EXPECT_EQ(JoinWithToken(token, kUsNode), "unauthenticated");
  EXPECT_EQ(JoinWithToken(CreateToken(call_id), kUsNode), "");
}

// The directory can have been restored together with the cells, which then cannot detect its loss.
TEST_F(CellCredentialsTest, RestoreSuspendsShortPinsInEveryCell) {
  const std::string pin = IssuePin("board");
  RestoreBackup(TakeBackup());
  EXPECT_FALSE(DialPin(pin, "board", 1));
  EXPECT_FALSE(DialPin(pin, "board", kUsNode));
  EXPECT_TRUE(DialPin(IssuePin("later"), "later", 1));
  RequestFrom(0, "POST", fmt::format("/v1/sip/pins/{}/confirm", pin), R"({"call_id": "board"})");
  cluster_.KillCell(0);
  cluster_.RestartCell(0);
  world_.RunFor(15s);
  EXPECT_TRUE(DialPin(pin, "board", kUsNode));
}

TEST_F(CellCredentialsTest, NodeWithoutTheCellSettingJoinsItsCell) {
  const std::string pin = IssuePin("board");
  cluster_.KillNode(2);
  cluster_.RemoveCellSetting(2);
  ASSERT_TRUE(cluster_.RestartNode(2, EventDisk::kKept));
  ASSERT_TRUE(cluster_.WaitUntilReady());
  EXPECT_EQ(RequestFrom(2, "GET", "/v1/node").at("cell"), "eu-0");
  RequestFrom(2, "DELETE", "/v1/sip/pins/" + pin);
  EXPECT_FALSE(DialPin(pin, "board", kUsNode));
  for (int index = 0; index < 30; ++index) CreateCall(0, fmt::format("call-{}", index));
}

TEST_F(CellCredentialsTest, RetiresNoCellThatHasObjectsToDelete) {
  ScriptedParticipant& participant = Join("first", kUsNode);
  const std::string recording_id = RequestFrom(0, "POST", "/v1/recordings", R"({"call_id": "call"})")
                                       .at("recording_id")
                                       .as_string()
                                       .c_str();
  RequestFrom(0, "POST", "/v1/cells/us-0/drain");
  participant.SendMessage(R"({"type": "leave"})");
  ASSERT_TRUE(world_.RunUntil([&] { return ListHomes("call").empty(); }, 3 * kHeadRetention));
  const auto set_upload = [&](const std::optional<UploadState>& upload) {
    const auto update = cluster_.FindIncarnation(kUsNode)->GetRecordingService().GetCatalog().UpdateRecording(
        recording_id, [upload](RecordingRecord& record) -> Result<RecordingCatalog::Change> {
          record.upload = upload;
          return RecordingCatalog::Change::kWrite;
        });
    world_.RunFor(1s);
  };
  set_upload(UploadState{.attempt_count = 1});
  RequestFrom(0, "DELETE", "/v1/recordings/" + recording_id);
  EXPECT_THAT(json::serialize(RequestFrom(0, "POST", "/v1/cells/us-0/retire", "", 409)),
              HasSubstr("has yet to delete the objects of recording_id=" + recording_id));
  set_upload(std::nullopt);
  RequestFrom(0, "POST", "/v1/cells/us-0/retire");
}

}  // namespace
}  // namespace ronde::tools
