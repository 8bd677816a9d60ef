#include <gmock/gmock.h>

#include "tools/checker/example_history_test_support.h"
#include "tools/checker/run_analysis.h"
#include "tools/workload/deployment_layout.h"

namespace ronde::tools {
namespace {

using enum ScriptAction;
using testing::HasSubstr;

constexpr ParticipantId kAlice{1};
constexpr ParticipantId kBob{2};
constexpr std::string_view kRemovedError =
    R"({"type":"error","code":"permission_denied","reason":"removed"})";
constexpr std::string_view kOutageError =
    R"({"type":"error","code":"unavailable","message":"control_plane_unavailable","retry_after_ms":500})";

// Alice is in a recorded call from 1 to 10 s. Bob joins at 2 s, and is removed at 5 s.
class CallLogCheckTest : public testing::Test {
 protected:
  CallLogCheckTest() {
    history_.plan.workload = {.duration = 40s,
                              .cluster = {.node_count = 5},
                              .scripts = {{"call"}},
                              .webhook_receiver = WebhookReceiverConfig{}};
    AddRequest(kStartRecording, "", 500ms, R"({"recording_id":"r"})");
    AddEvent(600ms, "recording.started", R"("recording_id":"r")");
    AddConnection("alice", kAlice, 1s, 10s).leave_time = 10s;
    AddEvent(1200ms, "call.started", R"("is_resumed":false)");
    AddJoinedEvent(1200ms, "alice", kAlice);
    SetError(AddConnection("bob", kBob, 2s, 5010ms), kRemovedError);
    AddJoinedEvent(2200ms, "bob", kBob);
    AddRequest(kRemove, "bob", 5s);
    AddLeftEvent(5100ms, "bob", kBob, "removed");
    AddLeftEvent(10'100ms, "alice", kAlice, "left");
    AddEvent(15'100ms, "call.ended", R"("reason":"empty")");
    AddEvent(20'100ms, "recording.stopped", R"("recording_id":"r","reason":"participants_left")");
    script_.recordings = {{"r", "participants_left", false, {{kAlice, {2s, 9s}}, {kBob, {3s}}}}};
    for (RunTime time{}; time <= 40s; time += 1s) {
      for (uint32_t index = 0; index < 5; ++index)
        history_.node_samples.push_back({time, {NodeId{index}}, true, {}, 24});
    }
  }

  ConnectionRecord& AddConnection(const std::string& identity, ParticipantId id, RunTime start, RunTime end,
                                  bool is_resume = false) {
    script_.clients.push_back({identity, is_resume ? std::optional(id) : std::nullopt});
    const RunTime time = start + 50ms;
    return script_.clients.back().history.connections.emplace_back(
        ConnectionRecord{start, time, time, end, NodeId{0}, id, "left", false, start, is_resume, time});
  }
  void AddRefusedJoin(RunTime time, std::string_view error) {
    ConnectionRecord& record = AddConnection("carol", {}, time, time + 50ms);
    record.joined_time = record.connected_time = record.admitted_time = std::nullopt;
    SetError(record, error);
  }
  static void SetError(ConnectionRecord& record, std::string_view error) {
    record.error_time = record.end_time;
    record.error_message = error;
  }
  void AddRequest(ScriptAction action, const std::string& subject, RunTime time,
                  const std::string& body = "{}", int status = 200) {
    script_.requests.push_back({action, subject, NodeId{0}, time, time + 20ms, status, body});
  }
  void AddEvent(RunTime time, std::string_view type, std::string_view fields) {
    history_.webhooks.push_back(
        {time, fmt::format(R"({{"events":[{{"id":"{}","call_id":"call","type":"{}",{}}}]}})",
                           history_.webhooks.size(), type, fields)});
  }
  void AddJoinedEvent(RunTime time, std::string_view identity, ParticipantId id) {
    AddEvent(
        time, "participant.joined",
        fmt::format(R"("identity":"{}","participant_id":{},"is_resumed":false)", identity, ToInteger(id)));
  }
  void AddLeftEvent(RunTime time, std::string_view identity, ParticipantId id, std::string_view reason) {
    AddEvent(
        time, "participant.left",
        fmt::format(R"("identity":"{}","participant_id":{},"reason":"{}")", identity, ToInteger(id), reason));
  }
  void EraseEvent(RunTime time) {
    std::erase_if(history_.webhooks,
                  [&](const WebhookRequestRecord& request) { return request.time == time; });
  }
  void AddOutage(RunTime start, RunTime end) {
    AddNodeEvent(history_, EventAction::kStopMetadata, {.apply_time = start, .undo_time = end});
  }

  std::string ListViolations() {
    std::ranges::stable_sort(history_.webhooks, {}, &WebhookRequestRecord::time);
    const RunAnalysis analysis = AnalyzeRun(history_);
    std::string text;
    for (const auto& [key, member] : kPromiseKeys) {
      for (const auto& [severity, description] : (analysis.findings.*member).first_violations.GetCases())
        text += fmt::format("{}: {}\n", key, description);
    }
    return text;
  }

  RunHistory history_;
  ScriptHistory& script_ = history_.scripts.emplace_back();
};

TEST_F(CallLogCheckTest, AcceptsCorrectCallWithRepeatedEvents) {
  history_.webhooks.push_back({30s, history_.webhooks.at(2).body});
  EXPECT_EQ(ListViolations(), "");
  const RunFindings findings = AnalyzeRun(history_).findings;
  for (const PromiseFindings* promise : {&findings.admission, &findings.api, &findings.webhooks})
    EXPECT_GT(promise->checked_count, 0);
}

TEST_F(CallLogCheckTest, RejectsLossOfAnyEvent) {
  const std::vector<WebhookRequestRecord> requests = history_.webhooks;
  for (size_t index = 0; index < requests.size(); ++index) {
    history_.webhooks = requests;
    history_.webhooks.erase(history_.webhooks.begin() + static_cast<ptrdiff_t>(index));
    EXPECT_THAT(ListViolations(), HasSubstr("webhooks: ")) << requests[index].body;
  }
}

TEST_F(CallLogCheckTest, RejectsAnyEventThatIsRepeatedUnderAnotherId) {
  const std::vector<WebhookRequestRecord> requests = history_.webhooks;
  for (WebhookRequestRecord request : requests) {
    history_.webhooks = requests;
    request.body.insert(std::string_view(R"({"events":[{"id":")").size(), "copy");
    history_.webhooks.push_back(request);
    EXPECT_THAT(ListViolations(), HasSubstr("webhooks: ")) << request.body;
  }
}

TEST_F(CallLogCheckTest, AcceptsCellLostOnlyAfterTheLossOfTheHome) {
  history_.plan.workload.cluster = CreateRegionalCluster({{"eu", 2, 10}}, 2ms);
  history_.regions.call_controls = {{"call", NodeId{0}, 500ms, 20s}};
  EraseEvent(20'100ms);
  AddEvent(20'100ms, "recording.stopped", R"("recording_id":"r","reason":"cell_lost")");
  const auto kill_nodes = [&](uint32_t first_index, uint32_t count) {
    NodeEventRecord record{.apply_time = 14s, .undo_time = 19s};
    for (uint32_t index = 0; index < count; ++index) record.node_ids.push_back(NodeId{first_index + index});
    AddNodeEvent(history_, EventAction::kKillNode, record);
  };
  kill_nodes(5, 5);
  kill_nodes(0, 2);
  EXPECT_THAT(ListViolations(), HasSubstr("its cell was not lost"));
  kill_nodes(2, 3);
  EXPECT_THAT(ListViolations(), Not(HasSubstr("its cell was not lost")));
}

// Alice joins the main call at 1 s, is moved at 5 s, and leaves at 10 s.
class HostedCallLogCheckTest : public CallLogCheckTest {
 protected:
  HostedCallLogCheckTest() {
    const HostScript script{"hosted", 1};
    history_.plan.workload.host_scripts = {script};
    HostScriptHistory& hosted = history_.host_scripts.emplace_back();
    ClientHistory& client = hosted.clients.emplace_back(ScriptClientRecord{"alice"}).history;
    client.connections = script_.clients.front().history.connections;
    client.call_messages = {{1100ms, 0, "joined", script.GetCallId(0)},
                            {5100ms, 0, "moved", script.GetCallId(1)}};
    hosted.changes.push_back({{5s, HostAction::kMove, {{"alice", 1}}}, 5100ms});
    hosted.listed_identities = {{0, {}}, {1, {}}};
    first_index_ = history_.webhooks.size();
    AddMeeting(script.GetCallId(0), 1200ms, 5100ms, "moved");
    AddMeeting(script.GetCallId(1), 5200ms, 10'200ms, "left");
  }

  void AddMeeting(const CallId& call_id, RunTime start, RunTime end, std::string_view reason) {
    const size_t first_index = history_.webhooks.size();
    AddEvent(start, "call.started", R"("is_resumed":false)");
    AddJoinedEvent(start, "alice", kAlice);
    AddLeftEvent(end, "alice", kAlice, reason);
    AddEvent(end + 5s, "call.ended", R"("reason":"empty")");
    for (size_t index = first_index; index < history_.webhooks.size(); ++index)
      Replace(index, R"("call_id":"call")",
              fmt::format(R"("call_id":"{}","time_us":{})", call_id, history_.webhooks[index].time / 1us));
  }
  void Replace(size_t request_index, std::string_view text, const std::string& replacement) {
    std::string& body = history_.webhooks.at(request_index).body;
    body.replace(body.find(text), text.size(), replacement);
  }

  size_t first_index_ = 0;  // Of the script's events, until `ListViolations` sorts them.
};

TEST_F(HostedCallLogCheckTest, RejectsLossOfAnyEventOrOfAWholeMeeting) {
  const std::vector<WebhookRequestRecord> requests = history_.webhooks;
  EXPECT_EQ(ListViolations(), "");
  for (size_t index = first_index_; index < requests.size(); ++index) {
    history_.webhooks = requests;
    history_.webhooks.erase(history_.webhooks.begin() + static_cast<ptrdiff_t>(index));
    EXPECT_THAT(ListViolations(), HasSubstr("webhooks: ")) << requests[index].body;
  }
  history_.webhooks.assign(requests.begin(), requests.end() - 4);
  EXPECT_THAT(ListViolations(), HasSubstr("alice: participant.joined never arrived"));
}

TEST_F(HostedCallLogCheckTest, RejectsEachWrongReasonOfLeave) {
  const std::vector<WebhookRequestRecord> requests = history_.webhooks;
  for (const char* reason : {"left", "removed", "replaced", "call_ended", "timeout"}) {
    history_.webhooks = requests;
    history_.webhooks[first_index_ + 2].time = 4s;
    Replace(first_index_ + 2, "moved", reason);
    EXPECT_THAT(ListViolations(), HasSubstr("webhooks: ")) << reason;
  }
}

TEST_F(HostedCallLogCheckTest, RejectsAMoveThatTheHostDidNotRequest) {
  history_.host_scripts.front().changes.clear();
  EXPECT_THAT(ListViolations(), HasSubstr("no move was requested"));
  EXPECT_THAT(ListViolations(), HasSubstr("is for no join or move"));
}

TEST_F(CallLogCheckTest, RejectsEachWrongReasonOfLeave) {
  for (const std::string_view reason : {"removed", "replaced", "call_ended", "timeout"}) {
    EraseEvent(10'100ms);
    AddLeftEvent(10'100ms, "alice", kAlice, reason);
    EXPECT_THAT(ListViolations(), HasSubstr(fmt::format("reason={}: ", reason)));
  }
}

TEST_F(CallLogCheckTest, RejectsEventsOfJoinThatWasRefusedInOutage) {
  AddOutage(3s, 4900ms);
  AddRefusedJoin(3500ms, kOutageError);
  EXPECT_EQ(ListViolations(), "");
  AddJoinedEvent(6s, "carol", ParticipantId{3});
  AddLeftEvent(7s, "carol", ParticipantId{3}, "left");
  EXPECT_EQ(ListViolations(), "") << "the commit can have waited for etcd's return";
  history_.node_events.front().undo_time = 9s;
  EXPECT_THAT(ListViolations(), HasSubstr("is for no join, or for a refused one"));
}

TEST_F(CallLogCheckTest, RejectsAdmissionAndChangeWithoutEtcd) {
  AddOutage(1500ms, 6s);
  EXPECT_THAT(ListViolations(),
              testing::AllOf(HasSubstr("was admitted without etcd"), HasSubstr("succeeded without etcd")));
}

TEST_F(CallLogCheckTest, RejectsRefusalsWithoutCause) {
  AddRefusedJoin(7s, kOutageError);
  AddRefusedJoin(8s, kRemovedError);
  AddRequest(kMute, "carol", 9s, "", 503);
  EXPECT_THAT(ListViolations(), testing::AllOf(HasSubstr("control plane without a fault"),
                                               HasSubstr("a removal that was not in effect"),
                                               HasSubstr("failed without a fault")));
}

TEST_F(CallLogCheckTest, RejectsResumeAfterLeave) {
  AddConnection("alice", kAlice, 12s, 13s, /*is_resume=*/true);
  EXPECT_THAT(ListViolations(), HasSubstr("continued a session after its leave"));
}

TEST_F(CallLogCheckTest, LetsNoFullDiskExcuseAResumeAfterALeave) {
  AddConnection("alice", kAlice, 12s, 13s, /*is_resume=*/true);
  AddNodeEvent(history_, EventAction::kFillDisk,
               {.apply_time = 9s, .undo_time = 15s, .node_ids = {NodeId{3}}});
  EXPECT_THAT(ListViolations(), HasSubstr("continued a session after its leave"));
}

TEST_F(CallLogCheckTest, RejectsResumeOfReplacedSessionUnlessItsNodeIsCutOff) {
  AddConnection("alice", ParticipantId{3}, 7s, 9s);
  AddConnection("alice", kAlice, 8s, 9s, /*is_resume=*/true);
  AddNodeEvent(history_, EventAction::kPartitionNode,
               {.apply_time = 6s, .undo_time = 9s, .node_ids = {NodeId{3}}});
  EXPECT_THAT(ListViolations(), HasSubstr("that a later join had replaced"));
  history_.node_events.front().node_ids = {NodeId{0}};
  EXPECT_THAT(ListViolations(), testing::Not(HasSubstr("that a later join had replaced")));
}

TEST_F(CallLogCheckTest, RejectsResumeOfRemovedSessionAfterReadmission) {
  AddRequest(kReadmit, "bob", 6s);
  AddConnection("bob", kBob, 7s, 8s, /*is_resume=*/true);
  EXPECT_THAT(ListViolations(), HasSubstr("that a removal or an end had closed"));
}

TEST_F(CallLogCheckTest, ReadMayShowEitherOutcomeOfUnansweredChangeOnly) {
  AddRequest(kGetCall, "", 8s, R"({"state":"active","removed_identities":[]})");
  EXPECT_THAT(ListViolations(), HasSubstr("contradicts a removal"));
  AddOutage(6s, 7s);
  AddRequest(kReadmit, "bob", 5990ms, "", 503);
  AddRequest(kGetCall, "", 7500ms, R"({"state":"active","removed_identities":["bob"]})");
  EXPECT_EQ(ListViolations(), "");
}

TEST_F(CallLogCheckTest, RejectsListWithoutConnectedParticipant) {
  AddRequest(kListParticipants, "", 7s, R"({"participants":[]})");
  EXPECT_THAT(ListViolations(), HasSubstr("omits the connected alice"));
}

TEST_F(CallLogCheckTest, RejectsRecordedFramesThatAreForbidden) {
  AddRequest(kMute, "alice", 8s);
  script_.recordings.front().tile_times[kBob].insert(6s);
  EXPECT_THAT(ListViolations(), testing::AllOf(HasSubstr("during a mute"), HasSubstr("after a removal")));
}

TEST_F(CallLogCheckTest, RejectsRecordingWithoutCameraOfItsMeeting) {
  script_.recordings.front().tile_times.erase(kAlice);
  EXPECT_THAT(ListViolations(), HasSubstr("lacks the camera of alice"));
}

TEST_F(CallLogCheckTest, RejectsRecordingOfNextMeeting) {
  AddConnection("carol", ParticipantId{3}, 25s, 30s);
  script_.recordings.front().tile_times[ParticipantId{3}] = {26s};
  EXPECT_THAT(ListViolations(), HasSubstr("covers two meetings"));
}

}  // namespace
}  // namespace ronde::tools
