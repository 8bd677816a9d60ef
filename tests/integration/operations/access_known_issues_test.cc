// Known issues in which a removal, a deletion or a restriction does not hold.

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "cluster/cells/directory_keys.h"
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

TEST_F(RestoredPortQuarantineTest, RestartedNodeReusesNoPort) {
  EXPECT_EQ(CountReusedPorts(/*restarts_node=*/true), 0);
}

using RestoredRemovalTest = AccessKnownIssueTest;

TEST_F(RestoredRemovalTest, IsUnconfirmedWhileANodeOfTheEarlierGenerationMayRun) {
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
  const std::string path = "/v1/calls/call/participants/mallory/remove";
  EXPECT_THAT(json::serialize(RequestJson("POST", path, "", 503)),
              testing::HasSubstr("node_ids=[1, 2, 3, 4]"));
  EXPECT_TRUE(mallory.IsInCall());
  for (int node_index = 1; node_index < kNodeCount; ++node_index) cluster_.KillNode(node_index);
  CompleteCatalog("[1, 2, 3, 4]");
  RequestJson("POST", path);
}

TEST_F(AccessKnownIssueTest, KnownIssueCallsOfOneKeyShareAWriteBudget) {
  // Each call stays below its own burst. Together they write 64 MB in a few seconds.
  const std::string body = fmt::format(R"({{"metadata": "{}"}})", std::string(1000, 'x'));
  bool is_limited = false;
  for (int call_index = 0; call_index < 64 && !is_limited; ++call_index) {
    for (int index = 0; index < 45; ++index) {
      is_limited |= SendRequest({"PATCH", fmt::format("/v1/calls/call-{}/participants/{}", call_index, index),
                                 "Bearer " + cluster_.GetEndpoints().keys.api_key, body})
                        .status == 429;
    }
  }
  ExpectKnownIssue("BUDGET-1", is_limited);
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
  SipMessage relayed_challenge{.status = 401};
  relayed_challenge.digests = {{{"realm", "trunk"}, {"nonce", "1"}}};
  ExpectKnownIssue("OPEN-26", !policy.SelectChallenge(relayed_challenge, proxy.address));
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
  // The sweep that finds the expired state comes at any time within its interval.
  world_.RunUntil([&] { return cluster_.FindDirectoryService()->ReadRange({GetClaimKey("call")}).empty(); },
                  15min);
  Join("first", kUsNode);
  world_.RunFor(1s);
  ExpectKnownIssue("OPEN-24", RequestFrom(0, "GET", "/v1/calls/call").at("region") == "eu");
}

}  // namespace
}  // namespace ronde::tools
