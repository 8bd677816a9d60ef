#include "call/state/call_store.h"

#include "call/state/call_keys.h"
#include "call/state/call_store_test_support.h"
#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

TEST_F(CallStoreTest, OutdatedStoreNeitherAdmitsNorRefusesFromItsCopy) {
  ASSERT_TRUE(Execute(first_, {ChangeSettings{SettingsAction::kRemove, "alice", 24h}}));
  ASSERT_TRUE(Execute(second_, {ChangeSettings{SettingsAction::kReadmit, "alice", 24h}}));
  EXPECT_FALSE(Execute(first_, {CreateJoin(1, "alice")})->eviction);
  ASSERT_TRUE(Execute(second_, {ChangeSettings{SettingsAction::kRemove, "bob", 24h}}));
  EXPECT_EQ(Execute(first_, {CreateJoin(2, "bob")})->eviction, DepartureReason::kRemoved);
}

TEST_F(CallStoreTest, ClaimKeepsADialogWithoutWritingItAgain) {
  const NodeIdentity claimant = second_.node.membership->GetSelf().identity;
  constexpr uint64_t kRoomCount = 600;  // Their keys fill more than a page.
  for (uint64_t id = 1; id <= kRoomCount; ++id) {
    auto join = CreateJoin(id, std::to_string(id));
    join.dialog = StoredDialog{.owner = first_.node.membership->GetSelf().identity,
                               .ciphertext = fmt::format("dialog {}", id)};
    first_.Request({join});
  }
  world_.RunFor(5s);
  const std::string key = GetSessionPrefix("call") + "1/dialog";
  const Revision revision = metadata_.ReadRange({key}).at(0).revision;
  ASSERT_TRUE(Execute(second_, {ClaimDialog{ParticipantId{1}, 0, claimant, 7}}));
  EXPECT_EQ(metadata_.ReadRange({key}).at(0).revision, revision);
  EXPECT_EQ(second_.store.FindRecord()->FindSession(ParticipantId{1})->dialog->owner, claimant);
  for (uint64_t id = 1; id <= kRoomCount; ++id) {
    EXPECT_EQ(second_.store.FindRecord()->FindSession(ParticipantId{id})->dialog->ciphertext,
              fmt::format("dialog {}", id));
  }
  ASSERT_TRUE(Execute(second_, {ChangeSettings{.action = SettingsAction::kEnd, .ttl = 24h}}));
  world_.RunFor(5s);
  EXPECT_EQ(CountSessions(), 0);
}

TEST_F(CallStoreTest, RevokedNodeCommitsNothing) {
  ASSERT_TRUE(Execute(first_, {CreateJoin(1, "alice")}));
  ASSERT_TRUE(metadata_.ApplyTransaction({.writes = {{GetNodeKey(NodeId{0})}}}));
  EXPECT_FALSE(Execute(first_, {CreateJoin(2, "bob")}));
  EXPECT_EQ(CountSessions(), 1);
}

TEST_F(CallStoreTest, RefusesAtTheDeadlineWithoutEtcdAndCommitsNothingLater) {
  metadata_.SetAvailable(false);
  const Error error = Execute(first_, {CreateJoin(1, "alice")}).GetError();
  EXPECT_EQ(error.cause, "control_plane_unavailable");
  EXPECT_GT(error.retry_after, 0s);
  metadata_.SetAvailable(true);
  world_.RunFor(5s);
  EXPECT_EQ(CountSessions(), 0);
}

TEST_F(CallStoreTest, LearnsOfACommitWhoseResponseWasLost) {
  ASSERT_TRUE(Execute(first_, {CreateJoin(1, "alice")}));
  metadata_.SetResponsesLost(true);
  const std::shared_ptr<Outcome> outcome = first_.Request({CreateJoin(2, "bob")}, 100ms);
  world_.RunFor(2s);
  ASSERT_FALSE(outcome->value());
  metadata_.SetResponsesLost(false);
  world_.RunFor(3s);
  EXPECT_NE(first_.store.FindRecord()->FindSession("bob"), nullptr);
}

TEST_F(CallStoreTest, CommitsEachJoinOnceThroughUnknownOutcomesAndACompetingStore) {
  metadata_.SetUnknownOutcomeProbability(0.3);
  std::vector<std::shared_ptr<Outcome>> outcomes;
  for (uint64_t id = 1; id <= 200; ++id) {
    outcomes.push_back((id % 2 == 0 ? first_ : second_).Request({CreateJoin(id, std::to_string(id))}, 60s));
    world_.RunFor(100ms);
  }
  world_.RunFor(60s);
  for (const std::shared_ptr<Outcome>& outcome : outcomes) EXPECT_TRUE(outcome->value());
  EXPECT_EQ(CountSessions(), 200);
  EXPECT_EQ(std::ranges::count(ReadOutbox(), CallEventType::kParticipantJoined, &CallEvent::type), 200);
}

TEST_F(CallStoreTest, SuccessorReadsAndEndsALargeCallInBoundedTransactions) {
  constexpr uint64_t kSessionCount = 2500;
  for (uint64_t id = 1; id <= kSessionCount; ++id) first_.Request({CreateJoin(id, std::to_string(id))});
  world_.RunFor(5s);
  ASSERT_EQ(CountSessions(), kSessionCount);
  EXPECT_LT(first_.node.counters.GetCounter("call_transactions"), kSessionCount / 40);
  ASSERT_TRUE(Execute(second_, {ChangeSettings{.action = SettingsAction::kEnd, .ttl = 24h}}));
  ASSERT_TRUE(Execute(second_, {ChangeSettings{.action = SettingsAction::kCreate, .ttl = 24h}}));
  EXPECT_EQ(CountSessions(), 0);
  const std::vector<CallEvent> events = ReadOutbox();
  EXPECT_EQ(std::ranges::count(events, CallEventType::kParticipantLeft, &CallEvent::type), kSessionCount);
  EXPECT_EQ(events.back().type, CallEventType::kCallEnded);
}

TEST_F(CallStoreTest, NumbersIncreaseAcrossTheDeletionOfAnIdleCall) {
  const uint64_t session_number = Execute(first_, {CreateJoin(1, "alice")})->session_number;
  ASSERT_TRUE(Execute(first_, {LeaveCall{ParticipantId{1}}}));
  ASSERT_TRUE(Execute(first_, {CloseMeeting()}));
  world_.RunFor(kHeadRetention + 1s);
  first_.store.ScheduleCommit();
  world_.RunFor(1s);
  ASSERT_THAT(metadata_.ReadRange({GetCallKey(kCallHeadPrefix, "call")}), testing::IsEmpty());
  EXPECT_GT(Execute(first_, {CreateJoin(2, "alice")})->session_number, session_number);
}

TEST_F(CallStoreTest, SettingsWithAnUnknownEnumValueAdmitNobody) {
  ASSERT_TRUE(Execute(first_, {ChangeSettings{SettingsAction::kRemove, "bob", 24h}}));
  CallSettings settings = first_.store.FindRecord()->settings;
  settings.muted_kinds_by_identity["alice"] = {static_cast<SourceKind>(7)};
  ASSERT_TRUE(metadata_.ApplyTransaction(
      {.writes = {{GetCallKey(kCallSettingsPrefix, "call"), CallSettingsFormat::Encode(settings)}}}));
  EXPECT_EQ(Execute(second_, {CreateJoin(1, "alice")}).GetError().code, ErrorCode::kDataCorrupted);
  EXPECT_EQ(CountSessions(), 0);
}

TEST_F(CallStoreTest, UnreadableSessionIsAnErrorAndNoEmptyCall) {
  ASSERT_TRUE(Execute(first_, {CreateJoin(1, "alice")}));
  ASSERT_TRUE(metadata_.ApplyTransaction({.writes = {{GetSessionPrefix("call") + "1", "\x7f"}}}));
  EXPECT_EQ(Execute(second_, {CreateJoin(2, "bob")}).GetError().code, ErrorCode::kDataCorrupted);
}

}  // namespace
}  // namespace ronde
