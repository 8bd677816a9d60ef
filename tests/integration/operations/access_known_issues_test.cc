// Known issues in which a removal, a deletion or a restriction does not hold.

#include <boost/json/parse.hpp>

#include "rtc/sip/dial_policy.h"
#include "rtc/sip/sip_sdp.h"
#include "testing/known_issue.h"
#include "tests/integration/cells/cell_test_support.h"
#include "tests/integration/sip/sip_room_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

class AccessKnownIssueTest : public ApiTest {
 protected:
  auto TakeBackup() { return world_.GetMetadataService().TakeSnapshot(); }

  std::deque<ScriptedRoom> rooms_;
};

class RestoredPortQuarantineTest : public AccessKnownIssueTest {
 protected:
  size_t CountReusedPorts(bool restarts_node);
};

// A random choice among the 5,000 pairs reuses about 8 of the 100 ports.
size_t RestoredPortQuarantineTest::CountReusedPorts(bool restarts_node) {
  const auto dial = [](ScriptedRoom& room, const CallId& call_id) {
    return ParseSipDescription(room.Dial(0, call_id).body)->streams[MediaKind::kAudio]->rtp_address.port;
  };
  const std::string sdp = "v=0\nc=IN IP4 192.168.0.2\nm=audio {audio} RTP/AVP 0\n";
  const auto backup = TakeBackup();
  std::set<uint16_t> ports;
  for (int index = 0; index < 100; ++index) {
    ports.insert(dial(rooms_.emplace_back(world_, cluster_, sdp), "first"));
    rooms_.back().admitted_node = SocketAddress();
  }
  if (restarts_node) cluster_.KillNode(0);
  RestoreBackup(backup);
  if (restarts_node) RestartAllNodes(EventDisk::kKept);
  ClusterKeys keys = cluster_.GetEndpoints().keys;
  keys.token_key = std::string(32, 'n');
  cluster_.ReplaceKeys(keys);
  ScriptedRoom& room = rooms_.emplace_back(world_, cluster_, sdp);
  size_t reused_count = 0;
  for (int index = 0; index < 400; ++index) {
    reused_count += ports.count(dial(room, "second"));
    room.SendRequest(room.CreateRequest("BYE"));
  }
  return reused_count;
}

TEST_F(RestoredPortQuarantineTest, RunningNodeReusesNoPort) {
  EXPECT_EQ(CountReusedPorts(/*restarts_node=*/false), 0);
}

TEST_F(RestoredPortQuarantineTest, KnownIssueRestartedNodeReusesNoPort) {
  ExpectKnownIssue("OPEN-17", CountReusedPorts(/*restarts_node=*/true) == 0);
}

TEST_F(AccessKnownIssueTest, RemovalAfterARestoreReachesNodesOfTheEarlierGeneration) {
  const ScriptedParticipant& mallory = Join("mallory", 1);
  Join("alice", 1);
  const auto backup = TakeBackup();
  for (int node_index = 1; node_index < kNodeCount; ++node_index) {
    simulation::SimulatedHost& node = cluster_.GetNodeHost(node_index);
    for (const int host_index : cluster_.GetLayout().GetCell(0).control_host_indexes) {
      world_.GetNetwork().SetBlocked(node, cluster_.GetControlHost(host_index), true);
      world_.GetNetwork().SetBlocked(cluster_.GetControlHost(host_index), node, true);
    }
    world_.GetNetwork().SetBlocked(node, cluster_.GetNodeHost(0), true);
    world_.GetNetwork().SetBlocked(cluster_.GetNodeHost(0), node, true);
    ASSERT_TRUE(cluster_.SetNodeMetadataPartition(node_index, true));
  }
  RestoreBackup(backup);
  RequestJson("POST", "/v1/calls/call/participants/mallory/remove");
  world_.RunFor(1s);
  api_node_index_ = 1;
  ExpectKnownIssue("OPEN-18", !mallory.IsInCall() || RequestJson("GET", "/v1/node").at("has_lease") == false);
}

TEST_F(AccessKnownIssueTest, RemovalOfAScopedKeyRevokesItsPins) {
  const ClusterKeys keys_without_scoped_key = cluster_.GetEndpoints().keys;
  ClusterKeys keys = keys_without_scoped_key;
  const std::string secret(32, 's');
  ASSERT_TRUE(AddScopedKey(keys, {"app", secret, "", {Scope::kSip}}));
  cluster_.ReplaceKeys(keys);
  const HttpResponse response =
      SendRequest({"POST", "/v1/sip/pins", "Bearer " + secret, R"({"call_id": "call"})"});
  const std::string pin(json::parse(response.body).at("pin").as_string());
  cluster_.ReplaceKeys(keys_without_scoped_key);
  rooms_.emplace_back(world_, cluster_, CreateSdp()).Dial(1, "call", [&](SipMessage& invite) {
    invite.request_uri.text = fmt::format("sip:*{}@node", pin);
  });
  world_.RunFor(1s);
  ExpectKnownIssue("OPEN-21", RequestJson("GET", "/v1/calls").at("calls").as_array().empty());
}

TEST_F(AccessKnownIssueTest, DeletedRecordingStaysDeletedAfterARestoreWithoutItsDisks) {
  Join("alice", 0);
  const std::string path =
      "/v1/recordings/" +
      std::string(
          RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})").at("recording_id").as_string());
  world_.RunFor(5s);
  RequestJson("POST", path + "/stop");
  const auto backup = TakeBackup();
  RequestJson("DELETE", path);
  for (int index = 0; index < kNodeCount; ++index) cluster_.KillNode(index);
  RestoreBackup(backup);
  RestartAllNodes(EventDisk::kEmpty);
  world_.RunFor(5s);
  CompleteCatalog();
  ExpectKnownIssue("OPEN-23", RequestJson("GET", "/v1/recordings").at("recordings").as_array().empty());
}

TEST(DialPolicyKnownIssueTest, CalleeBehindTheProxyGetsNoDigest) {
  const SipPeer proxy{SipProtocol::kUdp, SocketAddress::FromIpv4(1, 5060)};
  const DialPolicy policy{.proxy = proxy, .realm = "trunk", .credentials = {"ronde", "secret"}};
  SipMessage invite{.method = "INVITE", .request_uri = {"sip:room@callee.example.com"}};
  SipMessage relayed_challenge{.status = 401};
  relayed_challenge.digests = {{{"realm", "trunk"}, {"nonce", "1"}}};
  ExpectKnownIssue("OPEN-26", !policy.AuthorizeRequest(invite, relayed_challenge, proxy.address));
}

using CellKnownIssueTest = CellTest;

TEST_F(CellKnownIssueTest, HomeRegionOutlastsTheCallsState) {
  RequestFrom(0, "POST", "/v1/calls", R"({"call_id": "call", "home_region": "eu", "ttl_s": 10800})");
  for (int cell_index = 0; cell_index < kCellCount; ++cell_index) {
    for (const int host_index : cluster_.GetLayout().GetCell(cell_index).control_host_indexes)
      cluster_.GetControlHost(host_index).StepWallClock(4h);
  }
  for (int index = 0; index < 5 * kCellCount; ++index) cluster_.GetNodeHost(index).StepWallClock(4h);
  client_host_.StepWallClock(4h);
  world_.RunFor(5min);
  Join("first", kUsNode);
  ExpectKnownIssue("OPEN-24", RequestFrom(0, "GET", "/v1/calls/call").at("region") == "eu");
}

}  // namespace
}  // namespace ronde::tools
