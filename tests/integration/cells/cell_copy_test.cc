// What a cell copies to its partner, and when. See docs/develop/cell-takeover.md.

#include "testing/known_issue.h"
#include "tests/integration/cells/cell_takeover_test_support.h"

namespace ronde::tools {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

class CellCopyTest : public CellTakeoverTest {
 protected:
  ScriptedParticipant& StartJoin(const std::string& identity, int node_index) {
    ScriptedParticipant& participant =
        participants_.emplace_back(client_host_, cluster_.GetEndpoints(), call_id_, identity);
    participant.Connect(node_index);
    return participant;
  }
  // Returns the keys of the partner's copy, with the copy's head.
  CallRecord ReadCopy() {
    const simulation::SimulatedMetadataService& service = cluster_.GetMetadataService(partner_);
    CallRecord copy;
    copy.head = DecodeCallCopy(service.ReadRange({GetCallKey(kCallCopyPrefix, call_id_)}))->head;
    for (const MetadataEntry& entry : service.ReadRange({GetSessionPrefix(call_id_), true}))
      EXPECT_TRUE(DecodeSessionEntry(entry, copy));
    return copy;
  }
  uint32_t GetTerm() {
    const std::vector<CellRecord> cells =
        DecodeCellTable(cluster_.FindDirectoryService()->ReadRange({std::string(kDirectoryTableKey)}))->cells;
    return std::ranges::find(cells, GetCellName(home_), &CellRecord::name)->protection.term;
  }
  void RestartController() {
    const int controller = FindController(call_id_);
    cluster_.KillNode(controller);
    world_.RunFor(3s);
    ASSERT_TRUE(cluster_.RestartNode(controller, EventDisk::kKept));
    world_.RunFor(3s);
  }
};

TEST_F(CellCopyTest, ConfirmsNoJoinThatATakeoverUndoes) {
  StartCall();
  SetCellCutOff(home_, true);
  const ScriptedParticipant& participant = StartJoin("uncopied", 5 * home_);
  ASSERT_TRUE(world_.RunUntil([&] { return participant.IsInCall() || !participant.is_open; }, 2s));
  EXPECT_TRUE(participant.FindLastMessage("joined").is_null());
  EXPECT_FALSE(participant.FindLastMessage("error").is_null());
}

TEST_F(CellCopyTest, EdgeRepeatsALeaveThatATakeoverUndoes) {
  StartCall();
  ScriptedParticipant& remote = JoinCall("remote", kUsNode);
  world_.RunFor(1s);
  // The home still reaches the participant's edge.
  SetCellCutOff(home_, true);
  for (const int index : cluster_.GetLayout().GetCell(home_).node_indexes)
    world_.GetNetwork().SetPartitioned(cluster_.GetNodeHost(index), cluster_.GetNodeHost(kUsNode), false);
  remote.SendMessage(R"({"type": "leave"})");
  WaitForTakeover(home_);
  world_.RunFor(kParticipantTimeout + 5s);
  EXPECT_THAT(ListEventTypes("participant.left"), ElementsAre("participant.left remote left"));
}

TEST_F(CellCopyTest, CopyHasOnlyWholeCommits) {
  StartCall();
  cluster_.GetMetadataService(partner_).SetLatency(40ms);
  constexpr size_t kParticipantCount = 240;
  for (size_t index = 0; index < kParticipantCount; ++index)
    StartJoin(fmt::format("p{}", index), 5 * home_ + static_cast<int>(index % 5));
  const uint32_t term = GetTerm();
  size_t max_session_count = 0;
  for (const Timestamp end_time = world_.GetNow() + 1s; world_.GetNow() < end_time; world_.RunFor(10ms)) {
    const CallRecord copy = ReadCopy();
    max_session_count = std::max(max_session_count, copy.GetSessions().size());
    for (const auto& [participant_id, session] : copy.GetSessions())
      ASSERT_LE(session.number, copy.head.sequence);
    for (const auto& [sequence, value] : copy.event_entries) ASSERT_LE(sequence, copy.head.sequence);
  }
  EXPECT_GT(max_session_count, MetadataTransaction::kMaxOperationCount);
  EXPECT_EQ(GetTerm(), term);
}

TEST_F(CellCopyTest, CallOfThousandsOfSessionsKeepsItsCellProtected) {
  StartCall();
  JoinCall("first", kUsNode);
  cluster_.GetMetadataService(partner_).SetAvailable(false);
  ASSERT_TRUE(world_.RunUntil([&] { return GetProtection(home_) == ProtectionState::kNone; }, 5s));
  constexpr uint64_t kSessionCount = 6000;
  for (uint64_t index = 1; index <= kSessionCount; ++index) {
    const SessionRecord session{.id = ParticipantId{index},
                                .number = index,
                                .identity = fmt::format("p{}", index),
                                .timeout = SessionTimeout{index, client_host_.GetWallTime()}};
    ASSERT_TRUE(cluster_.GetMetadataService(home_).ApplyTransaction(
        {.writes = {
             {fmt::format("{}{:x}", GetSessionPrefix(call_id_), index), SessionFormat::Encode(session)}}}));
  }
  RestartController();
  const uint32_t term = GetTerm() + 1;
  cluster_.GetMetadataService(partner_).SetLatency(20ms);
  cluster_.GetMetadataService(partner_).SetAvailable(true);
  ASSERT_TRUE(WaitForProtection());
  EXPECT_EQ(ReadCopy().GetSessions().size(), kSessionCount + 1);

  cluster_.KillNode(FindController());
  world_.RunFor(500ms);
  Post("participants/first/remove");
  world_.RunFor(2s);
  EXPECT_EQ(GetProtection(home_), ProtectionState::kProtected);
  EXPECT_EQ(GetTerm(), term);
  EXPECT_EQ(ReadCopy().FindSession("first"), nullptr);
}

TEST_F(CellCopyTest, PendingDialOfARestoredCellEndsWithItsTrueReason) {
  RestoreBackup(cluster_.GetMetadataService(0).TakeSnapshot());
  ASSERT_TRUE(WaitForProtection());
  ScriptedRoom room(world_, cluster_, CreateSdp());
  for (int index = 0; index < 10; ++index)
    cluster_.GetRoomNetwork(index).dial_policy.destinations = {*DialPattern::Parse("room@0.0.0.0/0")};
  for (int index = 0; index == 0 || home_ != 0; ++index) StartCall(fmt::format("call-{}", index));
  Post("sip/dial", fmt::format(R"({{"uri": "sip:room@{}"}})", room.host.GetAddress(0).FormatIp()));
  ASSERT_TRUE(world_.RunUntil([&] { return room.CountRequests("INVITE") > 0; }, 1s));
  cluster_.KillCell(home_);
  WaitForTakeover(home_);
  world_.RunFor(2s);
  ASSERT_EQ(events_.back().at("type"), "dial.updated");
  EXPECT_THAT(std::string(events_.back().at_pointer("/dial/reason").as_string()),
              testing::HasSubstr("stopped while it was dialling"));
}

// The home commits a request that its partner never learns of, and is lost.
class UndoneCommitTest : public CellCopyTest {
 protected:
  UndoneCommitTest() {
    StartCall();
    api_node_index_ = 5 * home_;
    JoinCall("first", 5 * partner_);
  }
  // Returns the call's recordings in the lost cell, after its return.
  boost::json::array UndoRequest(const std::string& target, const std::string& body) {
    world_.RunFor(3s);
    GetCall();
    SetCellCutOff(home_, true);
    RequestJson("POST", target, body, 503);
    WaitForTakeover(home_);
    SetCellCutOff(home_, false);
    EXPECT_TRUE(WaitForProtection());
    boost::json::array recordings;
    const boost::json::value page = RequestJson("GET", "/v1/recordings?call_id=call");
    for (const boost::json::value& recording : page.at("recordings").as_array()) {
      if (recording.at("cell").as_string() == GetCellName(home_)) recordings.push_back(recording);
    }
    return recordings;
  }
};

TEST_F(UndoneCommitTest, StartKeepsItsRecording) {
  const boost::json::array recordings = UndoRequest("/v1/recordings", R"({"call_id": "call"})");
  ASSERT_EQ(recordings.size(), 1);
  EXPECT_EQ(recordings[0].at("stop_reason"), "cell_lost");
  ExpectKnownIssue("PARTNER-4b", ListEventTypes("recording.stopped").size() == 1);
  const auto has_no_takeover = [&] {
    return cluster_.GetMetadataService(partner_).ReadRange({"/ronde/calls/takeovers/", true}).empty();
  };
  EXPECT_TRUE(world_.RunUntil(has_no_takeover, 65s));
}

TEST_F(UndoneCommitTest, StopHasTheReasonOfItsEvent) {
  const boost::json::value recording = RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  const boost::json::array recordings = UndoRequest(
      fmt::format("/v1/recordings/{}/stop", recording.at("recording_id").as_string().c_str()), "");
  ASSERT_EQ(recordings.size(), 1);
  EXPECT_EQ(recordings[0].at("stop_reason"), "cell_lost");
  EXPECT_THAT(ListEventTypes("recording.stopped"), ElementsAre("recording.stopped cell_lost"));
}

TEST_F(UndoneCommitTest, ConfirmedStartWhoseEventIsHeldKeepsItsRecording) {
  const std::string head_key = GetCallKey(kCallHeadPrefix, call_id_);
  simulation::SimulatedMetadataService& service = cluster_.GetMetadataService(home_);
  // The cell is lost between the start's copy and the commit that moves its event to the outbox.
  service.SetLatency(20ms);
  client_host_.SendHttpRequest(
      cluster_.GetEndpoints().http_addresses.at(api_node_index_),
      {"POST", "/v1/recordings", "Bearer " + cluster_.GetEndpoints().keys.api_key, R"({"call_id": "call"})"},
      5s, [](const Result<HttpResponse>&) {});
  const Timestamp deadline = world_.GetNow() + 3s;
  while (!ReadCopy().head.recording && world_.GetNow() < deadline) world_.RunFor(500us);
  cluster_.KillCell(home_);
  WaitForTakeover(home_);
  const Result<CallHead> head = CallHeadFormat::Decode(service.ReadRange({head_key}).at(0).value, head_key);
  ASSERT_NE(head->first_held_sequence, 0);
  cluster_.RestartCell(home_);
  ASSERT_TRUE(WaitForProtection());
  EXPECT_EQ(RequestJson("GET", "/v1/recordings/" + head->recording.value().id).at("stop_reason"),
            "cell_lost");
}

// The receiver fails at first.
class CellEventOrderTest : public CellCopyTest {
 protected:
  static constexpr int kBacklogCount = 70;

  CellEventOrderTest() { SetReceiverStatus(500); }

  void SetReceiverStatus(int status) {
    get_receiver_status_ = [status] { return status; };
  }
  // The copy keeps only the end of it.
  void CreateLongBacklog() {
    StartCall();
    for (int index = 0; index < kBacklogCount; ++index)
      JoinCall(fmt::format("p{}", index), 5 * home_ + index % 5);
  }
};

TEST_F(CellEventOrderTest, PartnerDeliversTheRecoveryThatTheLostCellHadNot) {
  StartCall();
  JoinCall("first", kUsNode);
  const int controller = FindController();
  cluster_.KillNode(controller);
  world_.RunFor(4s);
  ASSERT_TRUE(cluster_.RestartNode(controller, EventDisk::kKept));
  world_.RunFor(3s);
  cluster_.KillCell(home_);
  SetReceiverStatus(200);
  WaitForTakeover(home_);
  Post("end");
  world_.RunFor(1s);
  cluster_.RestartCell(home_);
  ASSERT_TRUE(WaitForProtection());
  EXPECT_THAT(ListEventTypes("call."),
              ElementsAre("call.started", "call.recovered", "call.recovered", "call.ended call_ended"));
}

TEST_F(CellEventOrderTest, LongBacklogKeepsItsOrder) {
  CreateLongBacklog();
  cluster_.KillCell(home_);
  SetReceiverStatus(200);
  WaitForTakeover(home_);
  world_.RunFor(2s);
  EXPECT_THAT(events_, IsEmpty());
  cluster_.RestartCell(home_);
  ASSERT_TRUE(world_.RunUntil([&] { return ListEventTypes("call.").size() == 2; }, 15s));
  std::vector<std::string> expected_events{"call.started"};
  for (int index = 0; index < kBacklogCount; ++index)
    expected_events.push_back(fmt::format("participant.joined p{}", index));
  expected_events.emplace_back("call.recovered");
  std::vector<std::string> events = ListEventTypes("");
  events.resize(expected_events.size());
  EXPECT_EQ(events, expected_events);
}

TEST_F(CellEventOrderTest, PartnerDoesNotWaitForARetiredCell) {
  CreateLongBacklog();
  cluster_.KillCell(home_);
  SetReceiverStatus(200);
  WaitForTakeover(home_);
  RequestJson("POST", fmt::format("/v1/cells/{}/retire-lost", GetCellName(home_)));
  world_.RunFor(10s);
  EXPECT_THAT(ListEventTypes("call."), Contains("call.recovered"));
}

TEST_F(CellEventOrderTest, PartnerDoesNotWaitForABacklogThatWasDelivered) {
  CreateLongBacklog();
  SetReceiverStatus(200);
  ASSERT_TRUE(world_.RunUntil([&] { return events_.size() == kBacklogCount + 1; }, 30s));
  world_.RunFor(6s);
  cluster_.KillCell(home_);
  WaitForTakeover(home_);
  world_.RunFor(1s);
  EXPECT_THAT(ListEventTypes("call."), ElementsAre("call.started", "call.recovered"));
}

TEST_F(CellEventOrderTest, RegionalIdKeepsItsHomeWhileItsEventsAreInAPage) {
  token_lifetime_ = 1h;
  call_id_ = "region-eu.call";
  JoinCall("first", 0).SendMessage(R"({"type": "leave"})");
  home_ = ListHomes(call_id_).at(0);
  world_.RunFor(kEmptyMeetingTimeout + 1s);

  // Another call of the same shard and cell fills a page.
  const std::string outbox_prefix = GetOutboxPrefix(call_id_);
  const std::string shard_prefix = outbox_prefix.substr(0, GetOutboxShardPrefix(0).size());
  const OutboxEntry filler{
      .events = {{.time = client_host_.GetWallTime(), .name = std::string(256 << 10, 'x')}}};
  simulation::SimulatedMetadataService& service = cluster_.GetMetadataService(home_);
  ASSERT_TRUE(service.ApplyTransaction(
      {.writes = {{shard_prefix + "zzz/0000000000000001", OutboxFormat::Encode(filler)}}}));
  ASSERT_TRUE(world_.RunUntil([&] { return service.ReadRange({outbox_prefix, true}).empty(); }, 5s));
  world_.RunFor(kHeadRetention + 10s);
  EXPECT_THAT(ListHomes(call_id_), ElementsAre(home_));

  SetReceiverStatus(200);
  EXPECT_TRUE(world_.RunUntil([&] { return ListHomes(call_id_).empty(); }, 3 * kHeadRetention));
  EXPECT_THAT(ListEventTypes("call.ended"), ElementsAre("call.ended empty"));
}

}  // namespace
}  // namespace ronde::tools
