// What one call may cost the metadata store.

#include "call/state/call_store_test_support.h"

namespace ronde {
namespace {

class WriteBudgetTest : public CallStoreTest {
 protected:
  CallCommand CreateCommand(ChangeSettings change) {
    change.ttl = 24h;
    return {.action = std::move(change), .id = ++command_id_, .request_time = first_.node.host.GetWallTime()};
  }
  CallCommand CreateAdmission(int index) {
    return CreateCommand({.action = SettingsAction::kUpdateParticipant,
                          .identity = fmt::format("guest-{:019}", index),
                          .access = {.is_waiting = false}});
  }
  CallCommand CreateMetadataChange(int index) {
    return CreateCommand({.action = SettingsAction::kUpdateParticipant,
                          .identity = std::to_string(index % 240),
                          .access = {.metadata = fmt::format("{:1000}", index)}});
  }
  CallSettings ReadSettings() {
    return DecodeCallReads(*metadata_.ApplyTransaction({.reads = CreateCallReads("call")}))->settings;
  }
  // Returns the first refusal of changes that are sent 50 at a time.
  Error ExhaustBudget() {
    for (int index = 0; index < 100'000;) {
      std::shared_ptr<Outcome> outcome;
      for (int count = 0; count < 50; ++count) outcome = first_.Request(CreateMetadataChange(index++));
      EXPECT_TRUE(world_.RunUntil([&] { return outcome->has_value(); }, 1s));
      if (!outcome->value()) return outcome->value().GetError();
    }
    return {};
  }

  uint64_t command_id_ = 0;
};

TEST_F(WriteBudgetTest, SustainedChangesOfLargeSettingsStayWithinTheRate) {
  constexpr int kDurationS = 200;
  int accepted_count = 0;
  std::vector<std::shared_ptr<Outcome>> outcomes;
  for (int index = 0; index < 45 * kDurationS; ++index) {
    outcomes.push_back(first_.Request(CreateMetadataChange(index)));
    world_.RunFor(TimeDelta(1s) / 45);
  }
  world_.RunFor(1s);
  for (const std::shared_ptr<Outcome>& outcome : outcomes) {
    const Result<CommandResult>& result = outcome->value();
    accepted_count += result ? 1 : 0;
    EXPECT_TRUE(result || result.GetError().code == ErrorCode::kResourceExhausted);
  }
  EXPECT_LE(first_.metadata_store.written_size, WriteBudget::kMaxExcess + WriteBudget::kRate * kDurationS);
  EXPECT_GT(accepted_count, 5 * kDurationS);
  EXPECT_EQ(ReadSettings(), first_.store.FindRecord()->settings);
}

TEST_F(WriteBudgetTest, ExhaustedBudgetRefusesChangesAndNoRestrictionOrJoin) {
  const Error error = ExhaustBudget();
  EXPECT_EQ(error.code, ErrorCode::kResourceExhausted);
  EXPECT_GT(first_.metadata_store.written_size, WriteBudget::kMaxChangeExcess);
  world_.RunFor(error.retry_after);
  EXPECT_TRUE(Execute(first_, CreateMetadataChange(0)));
  ExhaustBudget();
  const Timestamp start_time = first_.node.host.GetNow();
  EXPECT_TRUE(Execute(first_, {CreateJoin(1, "alice")}));
  EXPECT_TRUE(Execute(first_, CreateCommand({SettingsAction::kMute, "alice"})));
  EXPECT_TRUE(Execute(first_, CreateCommand({SettingsAction::kRemove, "alice"})));
  EXPECT_TRUE(Execute(
      first_, CreateCommand({.action = SettingsAction::kUpdateCall, .entry_policy = {.is_locked = true}})));
  EXPECT_LT(first_.node.host.GetNow() - start_time, 500ms);
  ExhaustBudget();
  EXPECT_TRUE(Execute(first_, CreateCommand({SettingsAction::kEnd})));
}

TEST_F(WriteBudgetTest, RefusesEachKindFromItsExcessOn) {
  const Timestamp now = first_.node.host.GetNow();
  const auto check = [&](size_t excess, const CallCommand& command) {
    WriteBudget budget;
    budget.AddWrites({{"", std::string(excess, 'x')}}, now);
    return budget.CheckCommand({}, command, now).IsOk();
  };
  EXPECT_TRUE(check(WriteBudget::kMaxChangeExcess - 1, CreateAdmission(0)));
  EXPECT_FALSE(check(WriteBudget::kMaxChangeExcess, CreateAdmission(0)));
  EXPECT_TRUE(check(WriteBudget::kMaxExcess - 1, {CreateJoin(1, "alice")}));
  EXPECT_FALSE(check(WriteBudget::kMaxExcess, {CreateJoin(1, "alice")}));
  EXPECT_TRUE(check(2 * WriteBudget::kMaxExcess, {EndRecording()}));
  EXPECT_TRUE(check(2 * WriteBudget::kMaxExcess, {LeaveCall()}));
}

TEST_F(WriteBudgetTest, AdmitsAllRoomsOfALargeEventTwiceAndStillRefusesAFlood) {
  constexpr int kRoomCount = 4000;
  constexpr size_t kDialogSize = 3000;
  for (int index = 0; index < 2 * kRoomCount;) {
    std::vector<std::shared_ptr<Outcome>> outcomes;
    for (int count = 0; count < 100; ++count, ++index) {
      JoinCall join = CreateJoin(index + 1, fmt::format("room-{}", index % kRoomCount));
      join.dialog = StoredDialog{.ciphertext = std::string(kDialogSize, 'x')};
      outcomes.push_back(first_.Request({join}));
    }
    ASSERT_TRUE(world_.RunUntil([&] { return outcomes.back()->has_value(); }, 1s));
    for (const std::shared_ptr<Outcome>& outcome : outcomes)
      ASSERT_TRUE(outcome->value()) << "index=" << index;
  }
  EXPECT_GT(first_.metadata_store.written_size, WriteBudget::kMaxExcess);
  EXPECT_TRUE(Execute(first_, CreateAdmission(0)));

  const Timestamp now = first_.node.host.GetNow();
  WriteBudget budget;
  const size_t allowance =
      WriteBudget::kSessionWriteCount * kRoomCount * (WriteBudget::kSessionSize + kDialogSize);
  const std::vector<MetadataWrite> writes = {{"", std::string(1 << 20, 'x')}};
  while (budget.GetExcess(now) < WriteBudget::kMaxExcess + allowance) budget.AddWrites(writes, now);
  EXPECT_FALSE(budget.CheckCommand(*first_.store.FindRecord(), {CreateJoin(1'000'000, "alice")}, now));
}

TEST_F(WriteBudgetTest, AdmitsFiveThousandAtOnceAndThenRemoves) {
  std::vector<std::shared_ptr<Outcome>> outcomes;
  outcomes.reserve(5000);
  for (int index = 0; index < 5000; ++index) outcomes.push_back(first_.Request(CreateAdmission(index)));
  EXPECT_TRUE(Execute(first_, CreateCommand({SettingsAction::kRemove, "intruder"})));
  for (const std::shared_ptr<Outcome>& outcome : outcomes) ASSERT_TRUE(outcome->value());
  EXPECT_LT(first_.metadata_store.written_size, 5000 * 600);
  EXPECT_EQ(ReadSettings().overrides.size(), 5000);
}

TEST_F(WriteBudgetTest, RefusedChangeLeavesTheOthersOfItsTransactionIntact) {
  // The last ones exceed the size of the host controls.
  for (int index = 0; index < 290; ++index) {
    first_.Request(CreateCommand({.action = SettingsAction::kUpdateParticipant,
                                  .identity = std::to_string(index),
                                  .access = {.metadata = std::string(1000, 'x')}}));
  }
  const std::shared_ptr<Outcome> removal = first_.Request(CreateCommand({SettingsAction::kRemove, "rex"}));
  EXPECT_FALSE(Execute(first_, CreateCommand({.action = SettingsAction::kUpdateParticipant,
                                              .identity = "last",
                                              .access = {.metadata = std::string(1000, 'x')}})));
  EXPECT_TRUE(removal->value());
  EXPECT_EQ(ReadSettings().overrides.size(), 255);
  EXPECT_TRUE(ReadSettings().removals.contains("rex"));
}

TEST_F(WriteBudgetTest, AdmitsTwoThousandOneByOne) {
  for (int index = 0; index < 2000; ++index) ASSERT_TRUE(Execute(first_, CreateAdmission(index)));
  EXPECT_LT(first_.metadata_store.written_size, 2000 * 5000);
}

TEST_F(WriteBudgetTest, EveryReaderSeesEachChangeThroughUnknownOutcomes) {
  metadata_.SetUnknownOutcomeProbability(0.02);
  constexpr std::array kActions = {SettingsAction::kRemove, SettingsAction::kMute, SettingsAction::kReadmit};
  int patch_count = 0;
  for (int index = 0; index < 900; ++index) {
    ASSERT_TRUE(Execute(first_, index % 2 == 0
                                    ? CreateMetadataChange(index)
                                    : CreateCommand({kActions.at(index % 3), std::to_string(index % 5)})));
    ASSERT_EQ(ReadSettings(), first_.store.FindRecord()->settings) << "index=" << index;
    patch_count += first_.store.FindRecord()->head.settings_patch ? 1 : 0;
  }
  EXPECT_GT(patch_count, 500);
  const CallSettings settings = ReadSettings();
  ASSERT_TRUE(Execute(second_, {CreateJoin(1, "alice")}));
  EXPECT_EQ(second_.store.FindRecord()->settings, settings);
  // The successor has written little, so the key is complete again.
  const MetadataEntry entry = metadata_.ReadRange({GetCallKey(kCallSettingsPrefix, "call")}).at(0);
  EXPECT_EQ(*CallSettingsFormat::Decode(entry.value, entry.key), settings);
}

TEST_F(WriteBudgetTest, RepeatUndoesNoLaterCommandAfterItsResultHasLeftTheHead) {
  const CallCommand readmission = CreateCommand({SettingsAction::kReadmit, "rex"});
  ASSERT_TRUE(Execute(first_, readmission));
  ASSERT_TRUE(Execute(first_, CreateCommand({SettingsAction::kRemove, "rex"})));
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(Execute(first_, CreateAdmission(index)));
  EXPECT_EQ(first_.store.FindRecord()->head.recent_results.size(), RecentResults::kMaxStoredCount);
  EXPECT_TRUE(Execute(first_, readmission));
  EXPECT_EQ(Execute(second_, readmission).GetError().cause, "control_plane_unavailable");
  EXPECT_TRUE(Execute(second_, CreateAdmission(100)));
  EXPECT_TRUE(ReadSettings().removals.contains("rex"));
}

TEST_F(WriteBudgetTest, HostControlsAboveTheirLimitRefuseOnlyGrowth) {
  CallRecord record;
  for (int index = 0; index < 300; ++index)
    record.settings.overrides[std::to_string(index)].metadata = std::string(1000, 'x');
  const auto apply = [&](const CallCommand& command) { return ApplyCommand(record, command, {}).IsOk(); };
  EXPECT_FALSE(apply(CreateAdmission(0)));
  EXPECT_TRUE(apply(CreateMetadataChange(0)));
  EXPECT_TRUE(apply(CreateCommand({SettingsAction::kMute, "alice"})));
  EXPECT_TRUE(apply(CreateCommand({SettingsAction::kRemove, "alice"})));
  EXPECT_TRUE(
      apply(CreateCommand({.action = SettingsAction::kUpdateCall, .entry_policy = {.is_locked = true}})));
}

TEST_F(WriteBudgetTest, CountOfRestrictedIdentitiesProtectsNoParticipant) {
  for (const SettingsAction action : {SettingsAction::kMute, SettingsAction::kRemove}) {
    for (size_t index = 0; index < kMaxRestrictedIdentityCount; ++index)
      first_.Request(CreateCommand({action, std::to_string(index)}));
    EXPECT_EQ(Execute(first_, CreateCommand({action, "absent"})).GetError().code,
              ErrorCode::kResourceExhausted);
  }
  ASSERT_TRUE(Execute(first_, {CreateJoin(1, "alice")}));
  EXPECT_TRUE(Execute(first_, CreateCommand({SettingsAction::kMute, "alice"})));
  EXPECT_TRUE(Execute(first_, CreateCommand({SettingsAction::kRemove, "alice"})));
  EXPECT_TRUE(Execute(first_, CreateCommand({SettingsAction::kEnd})));
}

}  // namespace
}  // namespace ronde
