#include "tools/checker/hosting_check.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace ronde::tools {
namespace {

using enum HostAction;
using testing::HasSubstr;

class HostingCheckTest : public testing::Test {
 protected:
  HostingCheckTest() {
    history_.plan.workload = {.duration = 200s, .host_scripts = {{.call_id = "call"}}};
    script_.listed_identities[0] = {};
  }

  HostChangeRecord& AddChange(RunTime time, HostAction action, const std::string& identity = {}) {
    HostStep step{time, action};
    if (!identity.empty()) step.subjects = {{identity, 0}};
    return script_.changes.emplace_back(HostChangeRecord{step, time + 50ms});
  }
  void AddEvent(RunTime time, std::string_view type, std::string_view fields) {
    history_.webhooks.push_back(
        {time + 100ms,
         fmt::format(R"({{"events":[{{"id":"{}","call_id":"call","time_us":{},"type":"{}",{}}}]}})",
                     history_.webhooks.size(), time / 1us, type, fields)});
  }
  void SetPolicy(RunTime time, HostAction action) {
    AddChange(time, action);
    AddEvent(time, "call.updated",
             fmt::format(R"("has_waiting_room":false,"is_locked":{},"max_participants":{})", action == kLock,
                         action == kLimit ? 1 : 0));
  }
  void StartMeeting(RunTime time) { AddEvent(time, "call.started", R"("is_resumed":false)"); }
  void AddJoin(RunTime time, const std::string& identity) {
    const ParticipantId id{script_.clients.size() + 1};
    script_.clients.push_back({identity});
    script_.clients.back().history.call_messages.emplace();
    script_.clients.back().history.connections.push_back(
        {.attempt_time = time, .joined_time = time + 50ms, .participant_id = id});
    AddEvent(
        time, "participant.joined",
        fmt::format(R"("is_resumed":false,"identity":"{}","participant_id":{})", identity, ToInteger(id)));
  }
  void AddLeave(RunTime time, std::string_view identity, std::string_view reason = "left") {
    AddEvent(time, "participant.left", fmt::format(R"("identity":"{}","reason":"{}")", identity, reason));
  }
  void AddRefusedConnection(RunTime time, const std::string& identity, const std::string& reason,
                            bool is_resume) {
    script_.clients.push_back({identity});
    script_.clients.back().history.connections.push_back({.attempt_time = time, .is_resume = is_resume});
    script_.clients.back().history.call_messages = {{{time + 50ms, 0, "error", reason}}};
  }
  // Bob takes the only slot after Alice has left at 3 s.
  void FillCall(std::string_view leave_reason) {
    SetPolicy(1s, kLimit);
    StartMeeting(2s);
    AddJoin(2s, "alice");
    AddLeave(3s, "alice", leave_reason);
    AddJoin(4s, "bob");
  }
  std::string ListViolations() const {
    RunFindings findings;
    CheckHostScripts(history_, findings);
    std::string text;
    for (const auto& [severity, description] : findings.hosting.first_violations.GetCases())
      text += description + "\n";
    return text;
  }

  RunHistory history_;
  HostScriptHistory& script_ = history_.host_scripts.emplace_back();
};

TEST_F(HostingCheckTest, AcceptsAReloadBeyondTheLimitFor30Seconds) {
  FillCall("timeout");
  AddJoin(33s, "alice");
  EXPECT_EQ(ListViolations(), "");
}

TEST_F(HostingCheckTest, RejectsALaterJoinBeyondTheLimit) {
  FillCall("left");
  AddJoin(33'001ms, "alice");
  EXPECT_THAT(ListViolations(), HasSubstr("alice has joined beyond max_participants"));
}

TEST_F(HostingCheckTest, RejectsAJoinBeyondTheLimitAfterARemoval) {
  FillCall("removed");
  AddJoin(5s, "alice");
  EXPECT_THAT(ListViolations(), HasSubstr("alice has joined beyond max_participants"));
}

TEST_F(HostingCheckTest, RejectsAJoinOfAnIdentityThatLeftBeforeTheLock) {
  StartMeeting(1s);
  AddJoin(1s, "alice");
  AddLeave(2s, "alice");
  SetPolicy(3s, kLock);
  AddJoin(4s, "alice");
  EXPECT_THAT(ListViolations(), HasSubstr("alice has joined during a lock"));
}

TEST_F(HostingCheckTest, ChecksALockThatFollowsAnEnd) {
  StartMeeting(1s);
  SetPolicy(2s, kLock);
  AddChange(3s, kEnd);
  AddEvent(3s, "call.ended", R"("reason":"call_ended")");
  AddChange(4s, kReopen);
  StartMeeting(5s);
  AddJoin(5s, "alice");
  EXPECT_EQ(ListViolations(), "");
  SetPolicy(6s, kLock);
  AddJoin(7s, "bob");
  EXPECT_THAT(ListViolations(), HasSubstr("bob has joined during a lock"));
}

TEST_F(HostingCheckTest, AcceptsThatAnEndWithoutAMeetingClearsTheLock) {
  SetPolicy(1s, kLock);
  AddChange(2s, kEnd);
  AddChange(3s, kReopen);
  StartMeeting(4s);
  AddJoin(4s, "alice");
  EXPECT_EQ(ListViolations(), "");
}

TEST_F(HostingCheckTest, ChecksALockThatFollowsAnEndWithoutAMeeting) {
  AddChange(1s, kEnd);
  AddChange(2s, kReopen);
  SetPolicy(3s, kLock);
  StartMeeting(4s);
  AddJoin(4s, "alice");
  EXPECT_THAT(ListViolations(), HasSubstr("alice has joined during a lock"));
}

TEST_F(HostingCheckTest, AcceptsOnlyTheConflictThatAConcurrentRemovalCauses) {
  HostChangeRecord& move = AddChange(1s, kMove, "alice");
  move.confirm_time.reset();
  move.refusal_time = 2s;
  HostChangeRecord& removal = AddChange(1500ms, kRemove, "alice");
  const auto refuse_move = [&](std::string_view code, std::string_view message) {
    move.refusal = fmt::format(R"({{"error":{{"code":"{}","message":{:?}}}}})", code, message);
    return ListViolations();
  };
  const std::string_view message = R"(identity="alice" was removed from the call)";
  EXPECT_EQ(refuse_move("conflict", message), "");
  EXPECT_THAT(refuse_move("permission_denied", message), HasSubstr("move was refused"));
  EXPECT_THAT(refuse_move("conflict", R"(identity="bob" was removed from the call)"),
              HasSubstr("move was refused"));
  removal.step.action = kRecall;
  EXPECT_THAT(refuse_move("conflict", message), HasSubstr("move was refused"));
  EXPECT_EQ(refuse_move("conflict", R"(identity="alice" was moved to call_id=call: move it from there)"), "");
  removal.step.time = 3s;
  EXPECT_THAT(ListViolations(), HasSubstr("move was refused"));
}

TEST_F(HostingCheckTest, ARemovalOrAnEndThatWasUndoneRefusesOnlyEarlierSessions) {
  AddJoin(1s, "alice");
  AddChange(2s, kRemove, "alice");
  AddChange(3s, kReadmit, "alice");
  AddChange(4s, kEnd);
  AddChange(5s, kReopen);
  for (const char* reason : {"removed", "call_ended"}) AddRefusedConnection(6s, "alice", reason, true);
  EXPECT_EQ(ListViolations(), "");
  for (const char* reason : {"removed", "call_ended"}) {
    AddRefusedConnection(7s, "alice", reason, false);
    EXPECT_THAT(ListViolations(), HasSubstr(fmt::format("without a cause as {}", reason)));
  }
}

}  // namespace
}  // namespace ronde::tools
