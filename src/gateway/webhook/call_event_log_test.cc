#include "gateway/webhook/call_event_log.h"

#include <gmock/gmock.h>

#include <boost/json/parse.hpp>

#include "base/serialization.h"
#include "testing/simulated_io/simulated_world.h"

namespace ronde {
namespace {

using ::testing::ElementsAre;

class CallEventLogTest : public testing::Test {
 protected:
  static Participant CreateParticipant(uint64_t id, uint32_t generation = 1) {
    return {.id = ParticipantId{id}, .generation = generation, .identity = std::to_string(id)};
  }
  std::vector<std::string> ListPendingTypes() const {
    std::vector<std::string> types;
    for (const WebhookEvent& event : log_.GetState().pending_events)
      types.emplace_back(boost::json::parse(event.text).at("type").as_string());
    return types;
  }

  simulation::SimulatedWorld world_;
  Counters counters_;
  CallEventLog log_{"call", {}, world_.AddHost(), counters_, [] { return 3; }};
};

TEST_F(CallEventLogTest, FullQueueReportsHowManyEventsItLost) {
  for (uint64_t id = 1; id <= 6; ++id) log_.ApplyReport({{CreateParticipant(id)}}, {});
  EXPECT_THAT(ListPendingTypes(), ElementsAre("call.started", "participant.joined", "participant.joined"));
  log_.AcknowledgeEvents(2);
  log_.ApplyReport({{CreateParticipant(7)}}, {});
  ASSERT_THAT(ListPendingTypes(), ElementsAre("participant.joined", "events.lost", "participant.joined"));
  EXPECT_EQ(boost::json::parse(log_.GetState().pending_events[1].text).at("lost_count"), 4);
  EXPECT_EQ(counters_.GetCounter("webhook_events_lost"), 4);
}

TEST_F(CallEventLogTest, ReplacedConnectionIsNoLeaveIfParticipantResumes) {
  log_.ApplyReport({{CreateParticipant(1)}}, {{{CreateParticipant(1), DepartureReason::kReplaced}}});
  world_.RunFor(1s);
  log_.ApplyReport({{CreateParticipant(1, 2)}}, {});
  world_.RunFor(10s);
  log_.ExpireParticipants();
  EXPECT_THAT(ListPendingTypes(), ElementsAre("call.started", "participant.joined"));
}

TEST_F(CallEventLogTest, StaleReportDoesNotJoinParticipantWhoHasLeft) {
  log_.ApplyReport({}, {{{CreateParticipant(1, 2), DepartureReason::kLeft}}});
  log_.AcknowledgeEvents(3);
  log_.ApplyReport({{CreateParticipant(1)}}, {{{CreateParticipant(1, 2), DepartureReason::kLeft}}});
  EXPECT_THAT(ListPendingTypes(), testing::IsEmpty());
}

TEST_F(CallEventLogTest, SuccessorReportsPendingReplacement) {
  log_.ApplyReport({{CreateParticipant(1)}}, {});
  log_.AcknowledgeEvents(2);
  const auto version = log_.GetState().version;
  log_.ApplyReport({}, {{{CreateParticipant(1), DepartureReason::kReplaced}}});
  EXPECT_GT(log_.GetState().version, version);
  CallEventLog successor("call", *Deserialize<CallEventState>(Serialize(log_.GetState())), world_.AddHost(),
                         counters_, [] { return 3; });
  world_.RunFor(4s);
  successor.ExpireParticipants();
  ASSERT_EQ(successor.GetState().pending_events.size(), 1);
  EXPECT_EQ(boost::json::parse(successor.GetState().pending_events[0].text).at("reason"), "replaced");
}

TEST_F(CallEventLogTest, LeaveKeepsItsReasonIfSameReportHasRejoin) {
  log_.ApplyReport({{CreateParticipant(1)}}, {});
  log_.AcknowledgeEvents(2);
  Participant successor = CreateParticipant(1);
  successor.id = ParticipantId{2};
  log_.ApplyReport({{successor}}, {{{CreateParticipant(1), DepartureReason::kLeft}}});
  ASSERT_THAT(ListPendingTypes(), ElementsAre("participant.left", "participant.joined"));
  EXPECT_EQ(boost::json::parse(log_.GetState().pending_events[0].text).at("reason"), "left");
}

TEST_F(CallEventLogTest, ShortStayPrecedesTheNextSessionOfItsIdentity) {
  log_.ApplyReport({{CreateParticipant(9)}}, {});
  log_.AcknowledgeEvents(2);
  Participant second = CreateParticipant(2);
  second.identity = "1";
  log_.ApplyReport({{second}}, {{{CreateParticipant(1), DepartureReason::kLeft}}});
  EXPECT_THAT(ListPendingTypes(),
              ElementsAre("participant.joined", "participant.left", "participant.joined"));
}

TEST_F(CallEventLogTest, LeaveKeepsItsReasonIfAnotherEdgeReportsTheRejoinFirst) {
  log_.ApplyReport({{CreateParticipant(1)}}, {});
  log_.AcknowledgeEvents(2);
  Participant second = CreateParticipant(2);
  second.identity = "1";
  log_.ApplyReport({{second}}, {});
  EXPECT_EQ(log_.GetState().GetFinalSequence(), 2);
  log_.ApplyReport({}, {{{CreateParticipant(1), DepartureReason::kLeft}}});
  ASSERT_THAT(ListPendingTypes(), ElementsAre("participant.left", "participant.joined"));
  EXPECT_EQ(log_.GetState().GetFinalSequence(), 4);
  EXPECT_EQ(boost::json::parse(log_.ListEvents(4).at(0).text).at("reason"), "left");
}

TEST_F(CallEventLogTest, LateJoinThatItsClientAbandonedDoesNotOutlastTheNextJoin) {
  const auto create_join = [](uint32_t number, WallTime join_time) {
    Participant participant = CreateParticipant(number);
    participant.identity = "alice";
    participant.join_time = join_time;
    participant.join_sequence = JoinSequence{5, number};
    return participant;
  };
  log_.ApplyReport({{create_join(2, WallTime(2s))}}, {});
  log_.AcknowledgeEvents(2);
  log_.ApplyReport({{create_join(3, WallTime(1s))}}, {});
  log_.ApplyReport({{create_join(1, WallTime(3s))}}, {});
  log_.ApplyReport({}, {{{create_join(1, WallTime(3s)), DepartureReason::kLeft}}});
  EXPECT_THAT(ListPendingTypes(), ElementsAre("participant.left", "participant.joined"));
}

TEST_F(CallEventLogTest, DiscardedQueueOfAnEndedCallIsAnnouncedWithItsTotalCount) {
  log_.ApplyReport({{CreateParticipant(1)}}, {});
  log_.AcknowledgeEvents(1);
  log_.ApplyReport({}, {{{CreateParticipant(1), DepartureReason::kCallEnded}}});
  for (int day_index = 0; day_index < 2; ++day_index) log_.DiscardEvents(/*must_announce=*/true);
  ASSERT_THAT(ListPendingTypes(), ElementsAre("events.lost"));
  EXPECT_EQ(boost::json::parse(log_.GetState().pending_events[0].text).at("lost_count"), 3);
  EXPECT_EQ(counters_.GetCounter("webhook_events_lost"), 3);
}

}  // namespace
}  // namespace ronde
