#include "gateway/webhook/webhook_service.h"

#include <gmock/gmock.h>

#include <boost/json/parse.hpp>

#include "cluster/membership/rendezvous_hash.h"
#include "testing/fake_cluster/fake_cluster.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

class WebhookServiceTest : public testing::Test, public WebhookTransport {
 public:
  void PostJson(std::string body, std::string /*signature*/, std::function<void(Status)> callback) override {
    const boost::json::value batch = boost::json::parse(is_receiver_available_ ? body : R"({"events": []})");
    for (const boost::json::value& event : batch.at("events").as_array()) {
      event_ids_by_type_[std::string(event.at("type").as_string())].emplace(event.at("id").as_string());
      if (event.at("type") == "participant.left") leave_reasons_.emplace_back(event.at("reason").as_string());
    }
    Scheduler& scheduler = cluster_.GetNode(0).host;
    scheduler.ScheduleTask(
        scheduler.GetNow(),
        std::bind_front(std::move(callback),
                        is_receiver_available_ ? Status(kOk) : Error{ErrorCode::kUnavailable, "status=503"}));
  }

 protected:
  static constexpr size_t kNodeCount = 5;

  WebhookServiceTest() {
    for (size_t index = 0; index < kNodeCount; ++index) {
      simulation::FakeNode& node = cluster_.GetNode(index);
      services_.emplace_back(ControllerContext{node.host, *node.messenger, *node.membership, node.counters},
                             recording_services_.emplace_back(RecordingEnvironment{
                                 node.host, node.host.GetMetadataStore(), node.host.GetDisk(),
                                 *node.messenger, *node.membership, node.counters}),
                             *this, "secret");
    }
    for (const NodeRecord* node :
         RankNodesByHash(cluster_.GetNode(0).membership->GetSchedulableNodes(), "call"))
      ranked_ids_.push_back(node->identity.id);
  }

  static Participant CreateParticipant(uint64_t id) {
    return {.id = ParticipantId{id},
            .generation = 1,
            .identity = std::string(256, '\1'),
            .name = std::string(256, '\1'),
            .meeting = Meeting()};
  }
  void Report(size_t rank, const EdgeReport& report) {
    services_[ToInteger(ranked_ids_[rank])].HandleReport(report, {});
  }
  void DrainNode(size_t rank) {
    for (size_t index = 0; index < kNodeCount; ++index)
      cluster_.GetNode(index).membership->SetDrainState(ranked_ids_[rank], DrainState::kDraining);
  }

  simulation::SimulatedWorld world_;
  simulation::FakeCluster cluster_{world_, kNodeCount};
  std::deque<RecordingService> recording_services_;
  std::deque<WebhookService> services_;
  std::vector<NodeId> ranked_ids_;
  bool is_receiver_available_ = true;
  std::map<std::string, std::set<std::string>> event_ids_by_type_;
  std::vector<std::string> leave_reasons_;
};

TEST_F(WebhookServiceTest, BacklogLargerThanOneMessageSurvivesATakeover) {
  is_receiver_available_ = false;
  for (uint64_t id = 1; id <= 1500; ++id)
    Report(0, {.call_id = "call", .departures = {{CreateParticipant(id), DepartureReason::kLeft}}});
  world_.RunFor(10s);
  // The fourth node has no copy, and must fetch one.
  for (size_t rank = 0; rank < 3; ++rank) DrainNode(rank);
  is_receiver_available_ = true;
  world_.RunFor(30s);
  EXPECT_EQ(event_ids_by_type_["participant.joined"].size(), 1500);
  EXPECT_EQ(event_ids_by_type_["participant.left"].size(), 1500);
}

TEST_F(WebhookServiceTest, DepartureSurvivesAnOwnerThatNeverFinishedItsFetch) {
  Report(0, {.call_id = "call", .participants = {CreateParticipant(1)}});
  world_.RunFor(1s);
  DrainNode(0);
  Report(1, {.call_id = "call", .departures = {{CreateParticipant(1), DepartureReason::kLeft}}});
  DrainNode(1);
  world_.RunFor(2s);
  EXPECT_EQ(event_ids_by_type_["participant.left"].size(), 1);
}

TEST_F(WebhookServiceTest, LeaveThatIsReportedAfterTheRejoinKeepsItsReasonThroughADrain) {
  Report(0, {.call_id = "call", .participants = {CreateParticipant(1)}});
  world_.RunFor(1s);
  Report(0, {.call_id = "call", .participants = {CreateParticipant(2)}});
  world_.RunFor(300ms);
  DrainNode(0);
  Report(1, {.call_id = "call", .departures = {{CreateParticipant(1), DepartureReason::kLeft}}});
  world_.RunFor(1s);
  EXPECT_THAT(leave_reasons_, testing::ElementsAre("left"));
}

TEST_F(WebhookServiceTest, ReplacementIsDeliveredIfItsEdgeNeverReports) {
  Report(0, {.call_id = "call", .participants = {CreateParticipant(1)}});
  world_.RunFor(1s);
  Report(0, {.call_id = "call", .participants = {CreateParticipant(2)}});
  world_.RunFor(1200ms);
  EXPECT_THAT(leave_reasons_, testing::ElementsAre("replaced"));
}

// An edge's first report of a participant names no meeting.
TEST_F(WebhookServiceTest, ReplacementInTimelyFirstReportIsNotDeferred) {
  for (const uint64_t id : {1, 2}) {
    Participant participant = CreateParticipant(id);
    participant.meeting.reset();
    participant.join_time = cluster_.GetNode(0).host.GetWallTime();
    Report(0, {.call_id = "call", .participants = {participant}});
    world_.RunFor(1200ms);
    EXPECT_EQ(event_ids_by_type_["participant.joined"].size(), id);
  }
  EXPECT_THAT(leave_reasons_, testing::ElementsAre("replaced"));
}

TEST_F(WebhookServiceTest, WaitingReportsLargerThanOneMessageSurviveTwoTakeovers) {
  // The last node answers no fetch until the fourth one is the owner.
  for (size_t rank = 0; rank < 3; ++rank)
    cluster_.GetNode(ranked_ids_[4]).membership->SetDrainState(ranked_ids_[rank], DrainState::kDraining);
  for (uint64_t id = 1; id <= 100; ++id) {
    Participant participant = CreateParticipant(id);
    participant.name.resize(100'000, 'a');
    Report(id <= 90 ? 0 : 1, {.call_id = "call", .departures = {{participant, DepartureReason::kLeft}}});
    world_.RunFor(100ms);
    if (id == 90) DrainNode(0);
  }
  DrainNode(1);
  DrainNode(2);
  world_.RunFor(30s);
  EXPECT_EQ(event_ids_by_type_["participant.joined"].size(), 100);
  EXPECT_EQ(leave_reasons_, std::vector<std::string>(100, "left"));
}

TEST_F(WebhookServiceTest, LostStayThatIsReportedLongAfterItsSuccessorIsReplaced) {
  const auto create_join = [this](uint64_t id) {
    return Participant{
        .id = ParticipantId{id}, .generation = 1, .join_time = cluster_.GetNode(0).host.GetWallTime()};
  };
  const Participant lost = create_join(1);
  world_.RunFor(1s);
  Report(0, {.call_id = "call", .departures = {{create_join(2), DepartureReason::kLeft}}});
  world_.RunFor(4s);
  Report(0, {.call_id = "call", .unreported_losses = {{lost, DepartureReason::kTimeout}}});
  world_.RunFor(3s);
  ASSERT_THAT(leave_reasons_, testing::UnorderedElementsAre("replaced", "left"));
  ExpectKnownIssue("FIX-96", leave_reasons_.front() == "replaced");
}

// The owner has a disk, and its peers are mocks without a copy.
class WebhookUpgradeTest : public WebhookServiceTest {
 protected:
  WebhookUpgradeTest() {
    RestartOwner();
    for (size_t rank = 1; rank < kNodeCount; ++rank) {
      Messenger& messenger = *cluster_.GetNode(ranked_ids_[rank]).messenger;
      registrations_.push_back(messenger.RegisterRequestHandler<FetchEventsRequest>(
          [this](const auto&, const auto&, const auto& responder) {
            const CallEventState empty_page{.is_uncommitted = true, .is_recovered = true};
            responder(are_peers_upgraded_ ? std::optional(empty_page) : std::nullopt);
          }));
      registrations_.push_back(messenger.RegisterRequestHandler<StoreEventsRequest>(
          [](const auto&, const auto&, const auto& responder) { responder(kOk); }));
    }
  }

  void RestartOwner() {
    simulation::FakeNode& node = cluster_.GetNode(ranked_ids_[0]);
    ControllerContext context{node.host, *node.messenger, *node.membership, node.counters};
    context.disk = &node.host.GetDisk();
    services_.clear();
    services_.emplace_back(context, recording_services_[ToInteger(ranked_ids_[0])], *this, "secret");
    world_.RunFor(10s);
  }
  void StartStay() {
    services_.front().HandleReport({.call_id = "call", .participants = {CreateParticipant(1)}}, {});
    world_.RunFor(3s);
    ASSERT_EQ(event_ids_by_type_["participant.joined"].size(), 1);
  }

  bool are_peers_upgraded_ = false;
  std::vector<Registration> registrations_;
};

TEST_F(WebhookUpgradeTest, RestartedNodeEndsNoStayThatThePreviousReleaseMayHaveContinued) {
  StartStay();
  RestartOwner();
  EXPECT_THAT(leave_reasons_, testing::IsEmpty());
}

TEST_F(WebhookUpgradeTest, NewPeerOfThePreviousReleaseMakesTheStoredLogObsolete) {
  are_peers_upgraded_ = true;
  DrainNode(4);
  StartStay();
  are_peers_upgraded_ = false;
  cluster_.GetNode(ranked_ids_[0]).membership->SetDrainState(ranked_ids_[4], DrainState{});
  world_.RunFor(2s);
  are_peers_upgraded_ = true;
  RestartOwner();
  EXPECT_THAT(leave_reasons_, testing::IsEmpty());
}

TEST_F(WebhookUpgradeTest, SuccessorOfThePreviousReleaseMakesTheStoredLogObsolete) {
  are_peers_upgraded_ = true;
  StartStay();
  DrainNode(0);
  cluster_.GetNode(ranked_ids_[1])
      .messenger->Call(
          ranked_ids_[0], FetchEventsRequest{"call"}, 1s,
          [](const Result<std::optional<CallEventState>>& state) { EXPECT_TRUE(state && *state); });
  world_.RunFor(2s);
  cluster_.GetNode(ranked_ids_[0]).membership->SetDrainState(ranked_ids_[0], DrainState{});
  RestartOwner();
  EXPECT_THAT(leave_reasons_, testing::IsEmpty());
}

TEST_F(WebhookUpgradeTest, RestartedNodeEndsNoStayThatALaterPeerOfThePreviousReleaseMayHaveContinued) {
  are_peers_upgraded_ = true;
  StartStay();
  are_peers_upgraded_ = false;
  RestartOwner();
  ExpectKnownIssue("FIX-45", leave_reasons_.empty());
}

TEST_F(WebhookUpgradeTest, OverdueJoinIsCopiedWithoutDeferralBesideThePreviousRelease) {
  // The first report precedes the fetch, which detects the peers' release.
  for (const uint64_t id : {1, 2}) {
    Participant participant = CreateParticipant(id);
    participant.meeting.reset();
    services_.front().HandleReport({.call_id = "call", .departures = {{participant, DepartureReason::kLeft}}},
                                   {});
    world_.RunFor(500ms);
    // An event is delivered only after both backups have acknowledged it.
    EXPECT_EQ(leave_reasons_.size(), id);
    world_.RunFor(3s);
  }
}

TEST_F(WebhookUpgradeTest, WaitingStayOutlastsRestartBesideThePreviousRelease) {
  // The last peer answers no request.
  registrations_.resize(registrations_.size() - 2);
  services_.front().HandleReport(
      {.call_id = "call", .departures = {{CreateParticipant(1), DepartureReason::kLeft}}}, {});
  world_.RunFor(5s);
  ASSERT_THAT(leave_reasons_, testing::IsEmpty());
  RestartOwner();
  DrainNode(kNodeCount - 1);
  world_.RunFor(5s);
  ExpectKnownIssue("FIX-94", !leave_reasons_.empty());
}

TEST_F(WebhookServiceTest, NodeRefusesACopyForItsEarlierIncarnation) {
  std::optional<Status> status;
  cluster_.GetNode(ranked_ids_[0])
      .messenger->Call(
          ranked_ids_[1],
          StoreEventsRequest{"call", CallEventState(), NodeIdentity{ranked_ids_[1], Incarnation{}}}, 1s,
          [&](const Status& result) { status = result; });
  world_.RunFor(1s);
  ASSERT_FALSE(status.value());
  EXPECT_EQ(status->GetError().code, ErrorCode::kStaleEpoch);
}

}  // namespace
}  // namespace ronde
