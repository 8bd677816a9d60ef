// PINs and digest credentials after a restore of the metadata store.

#include <boost/json/serialize.hpp>

#include "rtc/sip/sip_credentials.h"
#include "tests/integration/api/api_test_support.h"
#include "tests/integration/sip/sip_room_test_support.h"

namespace ronde::tools {
namespace {

class SipRestoreTest : public ApiTest {
 protected:
  void SaveBackup() {
    world_.RunFor(1s);
    backup_ = world_.GetMetadataService().TakeSnapshot();
  }
  void RestoreBackup() { ApiTest::RestoreBackup(backup_); }
  void RestartAllNodes(EventDisk disk = EventDisk::kKept) {
    for (int index = 0; index < kNodeCount; ++index) cluster_.KillNode(index);
    for (int index = 0; index < kNodeCount; ++index) ASSERT_TRUE(cluster_.RestartNode(index, disk));
    world_.RunFor(6s);
  }
  void ReplaceDisk(int node_index) {
    cluster_.KillNode(node_index);
    ASSERT_TRUE(cluster_.RestartNode(node_index, EventDisk::kEmpty));
    world_.RunFor(4s);
  }
  std::string IssuePin(const CallId& call_id) {
    return std::string(RequestJson("POST", "/v1/sip/pins", fmt::format(R"({{"call_id": "{}"}})", call_id))
                           .at("pin")
                           .as_string());
  }
  void ConfirmPin(const std::string& pin, const CallId& call_id, int expected_status = 200) {
    RequestJson("POST", fmt::format("/v1/sip/pins/{}/confirm", pin),
                fmt::format(R"({{"call_id": "{}"}})", call_id), expected_status);
  }
  void ExpectAdmission(const std::string& pin, const CallId& call_id, bool is_admitted) {
    rooms_.emplace_back(world_, cluster_, CreateSdp()).Dial(1, call_id, [&](SipMessage& invite) {
      invite.request_uri.text = fmt::format("sip:*{}@node", pin);
    });
    world_.RunFor(1s);
    RequestJson("GET", "/v1/calls/" + call_id, "", is_admitted ? 200 : 404);
  }

  std::deque<ScriptedRoom> rooms_;
  simulation::SimulatedMetadataService::Snapshot backup_ = world_.GetMetadataService().TakeSnapshot();
};

TEST_F(SipRestoreTest, SuspendsEachPinOfTheBackupUntilItIsConfirmed) {
  const std::string revoked_pin = IssuePin("revoked");
  const std::string kept_pin = IssuePin("kept");
  SaveBackup();
  const std::string later_pin = IssuePin("later");
  RequestJson("DELETE", "/v1/sip/pins/" + revoked_pin);
  for (int index = 0; index < kNodeCount; ++index) ReplaceDisk(index);
  RestoreBackup();
  CompleteCatalog();
  ConfirmPin(kept_pin, "other", 409);
  ConfirmPin(later_pin, "later", 404);
  ExpectAdmission(kept_pin, "kept", false);
  for (int count = 0; count < 2; ++count) ConfirmPin(kept_pin, "kept");
  RestartAllNodes();
  ExpectAdmission(kept_pin, "kept", true);
  ExpectAdmission(revoked_pin, "revoked", false);
  ExpectAdmission(later_pin, "later", false);
}

TEST_F(SipRestoreTest, ConfirmationOfAllPinsKeepsRevocationsAndLastsUntilTheNextRestore) {
  const std::array pins = {IssuePin("call-0"), IssuePin("call-1"), IssuePin("call-2"), IssuePin("call-3")};
  RequestJson("DELETE", "/v1/sip/pins/" + pins[0]);
  SaveBackup();
  RestoreBackup();
  world_.GetMetadataService().SetFull(true);
  RequestJson("DELETE", "/v1/sip/pins/" + pins[1]);
  world_.GetMetadataService().SetFull(false);
  RequestJson("POST", "/v1/sip/confirm-pins");
  ConfirmPin(pins[1], "call-1", 404);
  RestartAllNodes();
  ExpectAdmission(pins[0], "call-0", false);
  ExpectAdmission(pins[1], "call-1", false);
  ExpectAdmission(pins[2], "call-2", true);
  SaveBackup();
  RestoreBackup();
  ExpectAdmission(pins[3], "call-3", false);
}

TEST_F(SipRestoreTest, RevokesLongPinsUntilTheKeyIsRotated) {
  const auto dial = [&](std::string_view token_key) {
    ScriptedRoom& room = rooms_.emplace_back(world_, cluster_, CreateSdp());
    return room.Dial(1, "call", [&](SipMessage& invite) {
      invite.request_uri.text =
          fmt::format("sip:call*{}@node", CreateSipPin("call", room.host.GetWallTime() + 24h, token_key));
    });
  };
  ClusterKeys keys = cluster_.GetEndpoints().keys;
  const std::string old_key = keys.token_key;
  ASSERT_EQ(dial(old_key).status, 200);
  RestoreBackup();
  EXPECT_THAT(dial(old_key).warning, testing::HasSubstr("rotate token_key"));
  keys.overlapping_keys["previous_token_key"] = std::exchange(keys.token_key, std::string(32, 'n'));
  cluster_.ReplaceKeys(keys);
  EXPECT_EQ(dial(old_key).status, 403);
  EXPECT_EQ(dial(keys.token_key).status, 200);
}

TEST_F(SipRestoreTest, ConfirmationKeepsAShortPinAcrossAKeyRotation) {
  const std::array pins = {IssuePin("kept"), IssuePin("revoked"), IssuePin("unconfirmed")};
  ClusterKeys keys = cluster_.GetEndpoints().keys;
  keys.overlapping_keys["previous_token_key"] = std::exchange(keys.token_key, std::string(32, 'n'));
  cluster_.ReplaceKeys(keys);
  ConfirmPin(pins[0], "kept");
  ConfirmPin(pins[1], "revoked");
  RequestJson("DELETE", "/v1/sip/pins/" + pins[1]);
  ExpectAdmission(pins[1], "revoked", false);
  keys.overlapping_keys.clear();
  cluster_.ReplaceKeys(keys);
  ExpectAdmission(pins[0], "kept", true);
  ExpectAdmission(pins[1], "revoked", false);
  ExpectAdmission(pins[2], "unconfirmed", false);
}

TEST_F(SipRestoreTest, RevokesEarlierDigestCredentials) {
  const auto issue_credentials = [&] {
    const boost::json::value response =
        RequestJson("POST", "/v1/sip/credentials", R"({"call_id": "call", "identity": "boardroom"})");
    return SipCredentials{response.at("username").as_string().c_str(),
                          response.at("password").as_string().c_str()};
  };
  const auto dial = [&](const SipCredentials& credentials) {
    ScriptedRoom& room = rooms_.emplace_back(world_, cluster_, CreateSdp());
    SipMessage invite = room.CreateInvite(1, "call");
    invite.request_uri.text = "sip:call@node";
    const SipMessage challenge = room.SendRequest(invite);
    invite.sequence_number = ++room.dialog.local_sequence_number;
    invite.AddHeader("Authorization", CreateDigestResponse(invite, challenge.digests.at(0), credentials));
    return room.SendRequest(invite).status;
  };
  const SipCredentials old_credentials = issue_credentials();
  ASSERT_EQ(dial(old_credentials), 200);
  RequestJson("POST", "/v1/calls/call/participants/boardroom/remove");
  RestoreBackup();
  EXPECT_EQ(dial(old_credentials), 403);
  EXPECT_EQ(dial(issue_credentials()), 200);
}

TEST_F(SipRestoreTest, RepeatedRequestDoesNotReturnSuspendedPin) {
  const std::string request = R"({"call_id": "call", "idempotency_key": "request-1"})";
  const boost::json::value expected_response = RequestJson("POST", "/v1/sip/pins", request);
  SaveBackup();
  RestoreBackup();
  EXPECT_THAT(boost::json::serialize(RequestJson("POST", "/v1/sip/pins", request, 409)),
              testing::HasSubstr("suspended"));
  ConfirmPin(std::string(expected_response.at("pin").as_string()), "call");
  EXPECT_EQ(RequestJson("POST", "/v1/sip/pins", request), expected_response);
}

TEST_F(SipRestoreTest, IssuesAndAcceptsPinsWhileOneDiskIsStalled) {
  const std::string pin = IssuePin("confirmed");
  SaveBackup();
  cluster_.GetNodeHost(4).GetDisk().SetLatency(10min);
  RestoreBackup();
  world_.RunFor(30s);
  ConfirmPin(pin, "confirmed");
  ExpectAdmission(pin, "confirmed", true);
  ExpectAdmission(IssuePin("issued"), "issued", true);
}

}  // namespace
}  // namespace ronde::tools
