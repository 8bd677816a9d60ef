#include "call/state/breakout_commands.h"

#include "call/protocol/pin_identity.h"
#include "call/state/call_state_test_support.h"

namespace ronde {
namespace {

using enum SettingsAction;

const CallId kMain = "call";
const CallId kBreakout = "call.breakout-1";
const Permissions kModeratorPermission{Permission::kModerator};

// Commits each command at once. The tests deliver the updates, in any order.
class BreakoutCommandsTest : public testing::Test {
 protected:
  Result<CommandResult> ExecuteCommand(const CallId& call_id, const CallCommand& command) {
    CallRecord& record = calls_[call_id];
    if (record.head.sequence == 0) ApplyCommand(record, {ClaimCall()}, now_)->ApplyTo(record);
    Result<CallChanges> changes = ApplyCommand(record, command, now_);
    if (!changes) return changes.GetError();
    changes->ApplyTo(record);
    return changes->result;
  }
  Result<CommandResult> ApplyChange(const CallId& call_id, ChangeSettings change) {
    change.ttl = 24h;
    change.call_id = call_id;
    return ExecuteCommand(call_id, {std::move(change)});
  }
  Result<CommandResult> MoveToBreakout(const std::string& identity) {
    return ApplyChange(kMain, {.action = kMove,
                               .destinations = {{identity, kBreakout}},
                               .destination_sequences = {{kBreakout, calls_[kBreakout].head.sequence}}});
  }
  // Joins with a token of the main call, which lasts for a week.
  void JoinMeeting(const std::string& identity) {
    JoinCall join = CreateJoin(++join_count_, identity);
    join.credentials.expiry_time = now_ + 168h;
    const std::optional<Forwarding> forwarding = ExecuteCommand(kMain, {join})->forwarding;
    if (!forwarding) return;
    join.participant.move_number = forwarding->move_number;
    join.participant.permissions = forwarding->permissions;
    ASSERT_FALSE(ExecuteCommand(kBreakout, {join})->eviction);
  }
  std::vector<BreakoutUpdate> SetModerator(const std::string& identity, bool is_moderator) {
    ChangeSettings change{.action = kUpdateParticipant, .identity = identity};
    change.access.permissions.SetPermissions(kModeratorPermission, is_moderator);
    EXPECT_TRUE(ApplyChange(kMain, change));
    return ListPendingUpdates(kMain, calls_[kMain]);
  }
  void DeliverUpdates(const std::vector<BreakoutUpdate>& updates) {
    ASSERT_TRUE(ApplyChange(kBreakout, {.action = kUpdateBreakout, .breakout_updates = updates}));
    ASSERT_TRUE(ApplyChange(kMain, {.action = kConfirmMoves, .breakout_updates = updates}));
  }
  bool IsModeratorInBreakout(const std::string& identity) {
    const CallRecord& record = calls_[kBreakout];
    return record.settings.GetAccess(record.FindSession(identity)->ToParticipant())
        .Allows(Permission::kModerator);
  }

  std::map<CallId, CallRecord> calls_;
  WallTime now_{1000h};
  uint64_t join_count_ = 0;
};

TEST_F(BreakoutCommandsTest, DelayedGrantNeitherUndoesNorConfirmsALaterWithdrawal) {
  ASSERT_TRUE(MoveToBreakout("gus"));
  JoinMeeting("gus");
  const std::vector<BreakoutUpdate> grant = SetModerator("gus", true);
  const std::vector<BreakoutUpdate> withdrawal = SetModerator("gus", false);
  DeliverUpdates(grant);
  EXPECT_TRUE(calls_[kMain].head.has_pending_moves);
  DeliverUpdates(withdrawal);
  DeliverUpdates(grant);
  EXPECT_FALSE(IsModeratorInBreakout("gus"));
  EXPECT_FALSE(calls_[kMain].head.has_pending_moves);
}

TEST_F(BreakoutCommandsTest, GrantOfAVisitThatNobodyClosedEndsWithTheNextVisit) {
  ASSERT_TRUE(MoveToBreakout("gus"));
  JoinMeeting("gus");
  DeliverUpdates(SetModerator("gus", true));
  ASSERT_TRUE(IsModeratorInBreakout("gus"));
  now_ += 25h;
  EXPECT_THAT(SetModerator("gus", false), testing::IsEmpty());
  ASSERT_TRUE(MoveToBreakout("gus"));
  JoinMeeting("gus");
  EXPECT_FALSE(IsModeratorInBreakout("gus"));
}

TEST_F(BreakoutCommandsTest, RemovalReachesAnIdentityAfterItsForwardingHasExpired) {
  ASSERT_TRUE(MoveToBreakout("gus"));
  JoinMeeting("gus");
  const WallTime token_expiry_time = now_ + 168h;
  now_ += 8h;
  ASSERT_TRUE(ApplyChange(kMain, {.action = kAdmitAll}));
  ASSERT_TRUE(ApplyChange(kMain, {.action = kRemove, .identity = "gus"}));
  DeliverUpdates(ListPendingUpdates(kMain, calls_[kMain]));
  EXPECT_EQ(calls_[kBreakout].GetOpenSessionCount(), 0);
  // The main call has only forwarded the token.
  EXPECT_EQ(calls_[kMain].settings.removals.at("gus").credentials.expiry_time, token_expiry_time);
}

TEST_F(BreakoutCommandsTest, MainCallIgnoresARelayedGrantOfAModeratorThatItHasDemoted) {
  ASSERT_TRUE(MoveToBreakout("mallory"));
  const ChangeSettings grant{.action = kUpdateParticipant,
                             .identity = "mallory",
                             .access = {{.added = kModeratorPermission}},
                             .is_relayed = true,
                             .moderator_identity = "mallory"};
  EXPECT_TRUE(ApplyChange(kMain, grant));
  SetModerator("mallory", false);
  EXPECT_TRUE(ApplyChange(kMain, grant));
  EXPECT_FALSE(calls_[kMain].settings.GetAccess({.identity = "mallory"}).Allows(Permission::kModerator));
}

TEST_F(BreakoutCommandsTest, RemovalOfAMovedRoomRefusesOnlyItsOwnPin) {
  const auto join_with_pin = [&](uint64_t id, uint64_t pin_hash) {
    JoinCall join = CreateJoin(id, FormatPinIdentity(ParticipantId{id}));
    join.credentials.pin_hashes = {pin_hash};
    return ExecuteCommand(kMain, {join})->eviction;
  };
  ASSERT_FALSE(join_with_pin(1, 100));
  ASSERT_FALSE(join_with_pin(2, 200));
  const std::string identity = FormatPinIdentity(ParticipantId{1});
  ASSERT_TRUE(MoveToBreakout(identity));
  ASSERT_TRUE(ApplyChange(kMain, {.action = kRemove, .identity = identity}));
  EXPECT_EQ(join_with_pin(3, 100), DepartureReason::kRemoved);
  EXPECT_FALSE(join_with_pin(4, 200));
}

TEST_F(BreakoutCommandsTest, RecalledIdentityIsMovedAgainOnlyAfterTheConfirmation) {
  ASSERT_TRUE(MoveToBreakout("gus"));
  ASSERT_TRUE(ApplyChange(kMain, {.action = kMove, .destinations = {{"gus", ""}}}));
  EXPECT_EQ(MoveToBreakout("gus").GetError().code, ErrorCode::kUnavailable);
  DeliverUpdates(ListPendingUpdates(kMain, calls_[kMain]));
  EXPECT_TRUE(MoveToBreakout("gus"));
}

TEST_F(BreakoutCommandsTest, RestrictionOfAModeratorRefusesItsEarlierMoveInABreakout) {
  JoinCall join = CreateJoin(7, "mallory");
  join.participant.permissions = kModeratorPermission;
  ASSERT_TRUE(ExecuteCommand(kMain, {join}));
  const ChangeSettings link{
      .action = kUpdateCall, .moderator_id = ParticipantId{7}, .linked_breakout_id = kBreakout};
  const auto create_move = [&](const std::string& identity) {
    const CommandResult result = *ApplyChange(kMain, link);
    ChangeSettings move{
        .action = kMove, .destinations = {{identity, kMain}}, .destination_sequences = {{kMain, 1}}};
    move.moderator_identity = result.moderator_identity;
    move.link_sequence = result.link_sequence;
    return move;
  };
  const auto set_waiting = [&](bool is_waiting) {
    const ChangeSettings change{
        .action = kUpdateParticipant, .identity = "mallory", .access = {.is_waiting = is_waiting}};
    ASSERT_TRUE(ApplyChange(kMain, change));
    DeliverUpdates(ListNextUpdates(kMain, calls_[kMain], change));
  };
  const ChangeSettings move = create_move("gus");
  set_waiting(true);
  EXPECT_EQ(ApplyChange(kBreakout, move).GetError().code, ErrorCode::kPermissionDenied);
  EXPECT_EQ(ApplyChange(kMain, link).GetError().code, ErrorCode::kPermissionDenied);
  set_waiting(false);
  EXPECT_TRUE(ApplyChange(kBreakout, create_move("gus")));
}

TEST_F(BreakoutCommandsTest, DelayedRemovalThroughALinkDoesNotUndoItsReadmission) {
  ASSERT_TRUE(
      ApplyChange(kMain, {.action = kUpdateCall, .identity = "eve", .linked_breakout_id = kBreakout}));
  const auto apply_in_main_call = [&](SettingsAction action) {
    const ChangeSettings change{.action = action, .identity = "eve"};
    EXPECT_TRUE(ApplyChange(kMain, change));
    return ListNextUpdates(kMain, calls_[kMain], change);
  };
  const std::vector<BreakoutUpdate> removal = apply_in_main_call(kRemove);
  DeliverUpdates(removal);
  EXPECT_TRUE(calls_[kBreakout].settings.removals.contains("eve"));
  DeliverUpdates(apply_in_main_call(kReadmit));
  DeliverUpdates(removal);
  EXPECT_FALSE(calls_[kBreakout].settings.removals.contains("eve"));
}

TEST_F(BreakoutCommandsTest, RemovalOfACallerBeyondTheLimitOfALinkRefusesTheUsedPinsOfTheBreakout) {
  const auto join_with_pin = [&](uint64_t id) {
    JoinCall join = CreateJoin(id, FormatPinIdentity(ParticipantId{id}));
    join.credentials.pin_hashes = {100};
    join.credentials.pin_expiry_time = now_ + 168h;
    EXPECT_TRUE(ApplyChange(kMain, {.action = kUpdateCall,
                                    .identity = join.participant.identity,
                                    .linked_breakout_id = kBreakout,
                                    .has_breakout_pin = true}));
    return ExecuteCommand(kBreakout, {join})->eviction;
  };
  const auto get_link = [&] { return calls_[kMain].settings.breakout_links.at(kBreakout); };
  for (uint64_t id = 1; id <= 300; ++id) ASSERT_FALSE(join_with_pin(id));
  EXPECT_EQ(get_link().pin_callers.size(), 256);
  ASSERT_TRUE(ExecuteCommand(kBreakout, {LeaveCall{ParticipantId{300}, now_}}));
  const ChangeSettings removal{.action = kRemove, .identity = FormatPinIdentity(ParticipantId{300})};
  ASSERT_TRUE(ApplyChange(kMain, removal));
  DeliverUpdates(ListNextUpdates(kMain, calls_[kMain], removal));
  EXPECT_EQ(join_with_pin(301), DepartureReason::kRemoved);

  // Later callers renew the link, and replace the expired entries.
  now_ += 20h;
  join_with_pin(302);
  now_ += 20h;
  join_with_pin(303);
  EXPECT_EQ(get_link().pin_callers.size(), 1);
}

TEST_F(BreakoutCommandsTest, OnlyAPromptReloadKeepsTheOriginOfTheSessionThatHasLeft) {
  const WallTime first_time = now_;
  const auto reload = [&](bool is_prompt) {
    JoinCall join = CreateJoin(++join_count_, "gus");
    join.participant.move_number = 1;
    join.participant.join_time = now_;
    EXPECT_TRUE(ExecuteCommand(kBreakout, {.action = join, .verdict = {.is_prompt_rejoin = is_prompt}}));
    now_ += 1min;
    EXPECT_TRUE(ExecuteCommand(kBreakout, {LeaveCall{join.participant.id, now_}}));
    return calls_[kBreakout].FindSession("gus")->origin_time;
  };
  EXPECT_EQ(reload(false), first_time);
  EXPECT_EQ(reload(true), first_time);
  EXPECT_EQ(reload(false), first_time + 2min);
}

}  // namespace
}  // namespace ronde
