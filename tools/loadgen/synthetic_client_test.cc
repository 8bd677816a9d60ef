// Joins against scripted nodes. Media and failover against real nodes are tested in tools/simulator.

#include "tools/loadgen/synthetic_client.h"

#include <gmock/gmock.h>

#include <list>

#include "testing/simulated_io/simulated_world.h"

namespace ronde::tools {
namespace {

using testing::HasSubstr;

// Answers each message with `answer`, unless that is empty.
class ScriptedNode : public HttpService {
 public:
  ScriptedNode(simulation::SimulatedHost& host, std::string answer)
      : answer_(std::move(answer)), registration_(host.ServeHttp(7000, *this)) {}

  void HandleRequest(HttpRequest, HttpResponder responder) override { responder({404}); }
  void AcceptWebSocket(std::string_view, std::unique_ptr<WebSocket> web_socket) override {
    WebSocket& connection = *connections_.emplace_back(std::move(web_socket));
    connection.SetCallbacks({[this, &connection](std::string_view) {
                               ++message_count;
                               if (!answer_.empty()) connection.SendMessage(answer_);
                             },
                             [] {}});
  }

  int message_count = 0;

 private:
  const std::string answer_;
  std::vector<std::unique_ptr<WebSocket>> connections_;
  Registration registration_;
};

class SyntheticClientTest : public testing::Test {
 protected:
  void RunClient(const std::string& answer, TimeDelta duration,
                 std::vector<const WorkloadEvent*> events = {}) {
    ClusterEndpoints endpoints{.keys = GenerateClusterKeys()};
    for (int count = 0; count < 4; ++count) {
      simulation::SimulatedHost& host = world_.AddHost();
      nodes_.emplace_back(host, answer);
      endpoints.http_addresses.push_back(host.GetAddress(7000));
    }
    const RunPlan plan{.workload = {.groups = {CallGroup()}},
                       .calls = {{.call_id = "standup"}},
                       .clients = {{.has_camera = true}}};
    simulation::SimulatedHost& host = world_.AddHost();
    const RunClock clock(host, host.GetNow());
    const DtlsContext dtls_context;
    Counters counters;
    const SyntheticClient client({host, host, clock, dtls_context, counters, endpoints, plan}, 0,
                                 std::move(events), history_);
    world_.RunFor(duration);
  }

  simulation::SimulatedWorld world_;
  std::list<ScriptedNode> nodes_;
  ClientHistory history_;
};

TEST_F(SyntheticClientTest, TriesAnotherNodeWhenJoinIsUnansweredForOneSecond) {
  RunClient("", 1500ms);
  ASSERT_EQ(history_.connections.size(), 2);
  EXPECT_EQ(history_.connections[0].end_reason, "no answer to join");
  EXPECT_NEAR(ToMilliseconds(history_.connections[1].attempt_time), 1060, 5);  // Two round trips to connect.
  EXPECT_EQ(std::ranges::count(nodes_, 1, &ScriptedNode::message_count), 2);
}

TEST_F(SyntheticClientTest, TriesAllNodesWithoutDelayWhileTheyAreUnavailable) {
  RunClient(R"({"type":"error","code":"unavailable","message":"not registered"})", 1s);
  EXPECT_EQ(history_.connections.at(1).attempt_time, history_.connections[0].end_time);
  for (const ScriptedNode& node : nodes_) EXPECT_GT(node.message_count, 0);
}

TEST_F(SyntheticClientTest, BacksOffWhileAllNodesAreUnavailable) {
  RunClient(R"({"type":"error","code":"unavailable","message":"not registered"})", 10s);
  EXPECT_LT(history_.connections.size(), 40);
  for (size_t index = 1; index < history_.connections.size(); ++index)
    EXPECT_LE(history_.connections[index].attempt_time - *history_.connections[index - 1].end_time, 400ms);
}

TEST_F(SyntheticClientTest, BacksOffWhileJoinsAreUnanswered) {
  RunClient("", 60s);
  ASSERT_GT(history_.connections.size(), 4);
  EXPECT_LT(history_.connections.size(), 13);
  EXPECT_GE(*history_.connections[3].end_time - history_.connections[3].attempt_time, 4s);
}

TEST_F(SyntheticClientTest, DelaysRetryOfRejectedJoin) {
  RunClient(R"({"type":"error","code":"invalid_argument","message":"bad offer"})", 1s);
  ASSERT_EQ(history_.connections.size(), 2);
  EXPECT_THAT(history_.connections[0].end_reason, HasSubstr("bad offer"));
  EXPECT_EQ(history_.connections[1].attempt_time, *history_.connections[0].end_time + 500ms);
}

TEST_F(SyntheticClientTest, RecordsMalformedAnswerAsEndReason) {
  RunClient(R"({"type":"joined","node_id":"three"})", 200ms);
  EXPECT_THAT(history_.connections.at(0).end_reason, HasSubstr("unexpected JSON"));
  EXPECT_FALSE(history_.connections[0].joined_time);
}

class NodeConnectorTest : public testing::Test {
 protected:
  // Connects to two standbys at a time. All but the last are paused.
  void StartConnecting(int paused_count) {
    for (int index = 0; index <= paused_count; ++index) {
      simulation::SimulatedHost& node_host = world.AddHost();
      nodes.emplace_back(node_host, "");
      addresses.push_back(node_host.GetAddress(7000));
      if (index < paused_count) node_host.Pause();
    }
    connector.SetStandbys(addresses);
    connector.StartConnecting(2);
  }

  simulation::SimulatedWorld world;
  std::list<ScriptedNode> nodes;
  std::vector<SocketAddress> addresses;
  simulation::SimulatedHost& host = world.AddHost();
  const AccessLink link{{host, {}}, {host, {}}};
  bool is_open = false;
  ReconnectBackoff backoff{host};
  NodeConnector connector{host,      host,    link,
                          addresses, backoff, [this](std::unique_ptr<EmulatedWebSocket>) { is_open = true; }};
};

TEST_F(NodeConnectorTest, TriesFurtherStandbysBeforeFirstTwoTimeOut) {
  StartConnecting(2);
  world.RunFor(250ms);
  EXPECT_FALSE(is_open);
  world.RunFor(150ms);
  EXPECT_TRUE(is_open);
}

TEST_F(NodeConnectorTest, TriesFurtherStandbysAfterTimeoutToo) {
  StartConnecting(6);
  world.RunFor(1400ms);
  EXPECT_TRUE(is_open);
}

TEST_F(NodeConnectorTest, DoublesHandshakeTimeoutAsSdkDoes) {
  StartConnecting(8);
  world.RunFor(2950ms);
  EXPECT_FALSE(is_open) << "the first two pairs share a timeout of 1 s, and the next two have 2 s";
  world.RunFor(200ms);
  EXPECT_TRUE(is_open);
}

TEST_F(SyntheticClientTest, ReachesNoNodeWhileLinkIsDown) {
  const WorkloadEvent event{.action = EventAction::kDropLink};
  RunClient("", 5s, {&event});
  for (const ScriptedNode& node : nodes_) EXPECT_EQ(node.message_count, 0);
}

}  // namespace
}  // namespace ronde::tools
