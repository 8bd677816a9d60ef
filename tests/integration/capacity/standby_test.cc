// Standby connections: what they may do before a switch, and what a switch costs in simulated runs.

#include <fmt/format.h>

#include "tests/integration/api/api_test_support.h"
#include "tools/checker/run_report.h"
#include "tools/simulator/simulation_run.h"
#include "tools/workload/workload_parser.h"

namespace ronde::tools {
namespace {

class StandbyTest : public ApiTest {
 protected:
  // The guest's node controls the call, and the host is on the next one.
  StandbyTest() {
    world_.RunFor(6s);
    Join("probe", 0);
    controller_index_ = FindController();
    api_node_index_ = (controller_index_ + 1) % kNodeCount;
    Join("host", api_node_index_);
    guest_ = &Join("guest", controller_index_);
    standby_ = &participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "unused");
    standby_->CopyResumeToken(*guest_, 2);
    standby_->is_standby = true;
    standby_->Connect((controller_index_ + 2) % kNodeCount);
    world_.RunFor(1s);
  }

  void SendSwitch(const ScriptedParticipant& token_holder) {
    standby_->SendMessage(FormatSwitchMessage({token_holder.GetResumeToken()}));
    world_.RunFor(20ms);
  }

  void ExpectClosedStandby(std::string_view expected_code) {
    ASSERT_TRUE(world_.RunUntil([&] { return !standby_->is_open; }, 20ms));
    EXPECT_EQ(standby_->FindLastMessage("error").at("code").as_string(), expected_code);
    EXPECT_EQ(standby_->FindLastMessage("call"), nullptr);
  }

  int controller_index_ = 0;
  ScriptedParticipant* guest_ = nullptr;
  ScriptedParticipant* standby_ = nullptr;
};

TEST_F(StandbyTest, StaysOpenAndGetsNothingOfTheCall) {
  participants_.front().SendMessage(R"({"type":"data","payload":"text"})");
  world_.RunFor(20s);
  EXPECT_TRUE(standby_->is_open);
  EXPECT_TRUE(guest_->IsInCall());
  for (const char* type : {"call", "participants", "data", "slots"})
    EXPECT_EQ(standby_->FindLastMessage(type), nullptr) << type;
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call").at("participant_count"), 3);
}

TEST_F(StandbyTest, SwitchReplacesAConnectionWhoseNodeIsAlive) {
  SendSwitch(*guest_);
  EXPECT_TRUE(standby_->IsInCall());
  EXPECT_TRUE(world_.RunUntil([&] { return !guest_->is_open; }, 1s));
  world_.RunFor(10s);
  EXPECT_TRUE(standby_->IsInCall());
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call").at("participant_count"), 3);
}

TEST_F(StandbyTest, HandoverToTheParticipantsOwnNodeReplacesItsConnection) {
  ScriptedParticipant& handover =
      participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "unused");
  handover.CopyResumeToken(*guest_, 3);
  handover.is_handover = true;
  world_.RunFor(10s);
  handover.Connect(guest_->node_index);
  world_.RunFor(1s);
  EXPECT_FALSE(guest_->is_open);
  ASSERT_TRUE(handover.IsInCall());
  handover.SendMessage(FormatCommitMessage({}));
  world_.RunFor(10s);
  EXPECT_TRUE(handover.IsInCall());
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call").at("participant_count"), 3);
}

TEST_F(StandbyTest, SwitchNeedsNoControllerAndKeepsAMute) {
  RequestJson("POST", "/v1/calls/call/participants/guest/mute", R"({"kind":"microphone"})");
  cluster_.GetNodeHost(controller_index_).Pause();
  SendSwitch(*guest_);
  EXPECT_TRUE(standby_->IsInCall());
  EXPECT_EQ(standby_->FindLastMessage("muted").at("kinds"), boost::json::array{"microphone"});
}

TEST_F(StandbyTest, EndsBeforeARemovalIsConfirmed) {
  RequestJson("POST", "/v1/calls/call/participants/guest/remove");
  ExpectClosedStandby("unavailable");
}

// A client that has switched meanwhile would take `conflict` for its replacement, and would not resume.
TEST_F(StandbyTest, EndsWithAMoveThatAResumeFollows) {
  const std::string resume_token = guest_->GetResumeToken();
  RequestJson("POST", "/v1/calls/call/participants/guest/move", R"({"call_id":"call.breakout-1"})");
  ExpectClosedStandby("unavailable");
  cluster_.KillNode(guest_->node_index);
  world_.RunFor(2s);
  standby_->is_standby = false;
  standby_->SetResumeToken(resume_token);
  standby_->Connect(standby_->node_index);
  ASSERT_TRUE(world_.RunUntil([&] { return standby_->IsInCall(); }, 3s));
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call.breakout-1").at("participant_count"), 1);
}

TEST_F(StandbyTest, EndsWithALeave) {
  guest_->SendMessage(R"({"type":"leave"})");
  ExpectClosedStandby("unavailable");
}

TEST_F(StandbyTest, EndsWhenItsIdentityJoinsAgain) {
  Join("guest", api_node_index_);
  ExpectClosedStandby("unavailable");
}

// The new controller has never listed the guest, whose edge has failed.
TEST_F(StandbyTest, EndsWhenItsIdentityJoinsAgainUnderANewController) {
  cluster_.GetNodeHost(controller_index_).Pause();
  world_.RunFor(1s);
  ASSERT_TRUE(standby_->is_open);
  Join("guest", api_node_index_);
  world_.RunFor(100ms);
  ExpectClosedStandby("unavailable");
}

TEST_F(StandbyTest, RefusesTheTokenOfAnotherParticipant) {
  SendSwitch(participants_.front());
  ExpectClosedStandby("invalid_argument");
}

TEST_F(StandbyTest, RefusesRequestsBeforeTheSwitch) {
  standby_->SendMessage(R"({"type":"leave"})");
  ExpectClosedStandby("invalid_argument");
  world_.RunFor(1s);
  EXPECT_TRUE(guest_->IsInCall());
}

TEST_F(StandbyTest, CutOffNodeAnswersNoPing) {
  ASSERT_TRUE(cluster_.SetNodePartition(standby_->node_index, true, true));
  world_.RunFor(1s);
  standby_->SendMessage(R"({"type":"ping"})");
  ExpectClosedStandby("unavailable");
  EXPECT_EQ(standby_->FindLastMessage("pong"), nullptr);
}

RunHistory SimulateCalls(std::string_view placement, std::string_view event) {
  const std::string text = fmt::format(R"(
    duration_s = 14
    warmup_s = 4
    cluster = {{ nodes = 5, placement = "{}" }}
    calls = [{{ name = "team", count = 3, members = {{ browser = 4, phone = 1 }}, senders = {{ browser = 3 }}, join_spread_s = 1 }}]
    events = [{{ at_s = 5, {} }}])",
                                       placement, event);
  return *RunSimulation(*CreateRunPlan(*ParseWorkload(text, "test.toml")));
}

// The monitors revoke the node, and its calls get a controller, only after 600 ms.
TEST(SwitchTest, VideoResumesBeforeASilentControllerIsRevoked) {
  for (const std::string_view placement : {"together", "random"}) {
    const RunReport report =
        CreateRunReport(SimulateCalls(placement, R"(action = "pause_node", target = "most_participants")"));
    EXPECT_TRUE(report.is_successful) << report.summary;
    const boost::json::value metrics = report.metrics;
    EXPECT_LE(metrics.at_pointer("/resume_ms_by_kind/browser/max").to_number<double>(), 500) << placement;
    EXPECT_LE(metrics.at_pointer("/resume_ms/max").to_number<double>(), 800) << placement;
    EXPECT_LE(metrics.at_pointer("/keyframe_requests/max_per_sender_per_s").to_number<double>(), 2);
  }
}

TEST(SwitchTest, PromisesHoldWhenTheNodeAnswersAgain) {
  for (const double pause_s : {0.12, 0.16, 0.2, 0.3, 0.5}) {
    const RunReport report = CreateRunReport(SimulateCalls(
        "random",
        fmt::format(R"(for_s = {}, action = "pause_node", target = "most_participants")", pause_s)));
    EXPECT_TRUE(report.is_successful) << "pause_s=" << pause_s << report.summary;
    EXPECT_EQ(report.metrics.at("dropped_clients"), 0);
  }
}

TEST(SwitchTest, ClientsStayWhileTheirOwnLinksAreImpaired) {
  for (
      const std::string_view event :
      {R"(for_s = 6, action = "impair_link", share = 1, direction = "both", loss_percent = 10, jitter_ms = 400)",
       R"(for_s = 6, action = "limit_link", share = 1, downlink_kbps = 100)",
       R"(for_s = 0.4, action = "drop_link", share = 1)"}) {
    for (const ClientHistory& client : SimulateCalls("together", event).clients)
      EXPECT_NE(client.connections.front().end_reason, "switched") << event;
  }
}

}  // namespace
}  // namespace ronde::tools
