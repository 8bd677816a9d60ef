// The calls of a lost cell move to its partner. See docs/develop/cell-takeover.md.

#include "call/home/claim_sweeper.h"
#include "call/state/call_copy.h"
#include "cluster/cells/cell_lease_protocol.h"
#include "server/node/node_incarnation.h"
#include "testing/known_issue.h"
#include "testing/simulated_io/seed_count_test_support.h"
#include "tests/integration/calls/rtmp_server_test_support.h"
#include "tests/integration/cells/cell_takeover_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class CallIdTakeoverTest : public CellTakeoverTest, public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(CallIds, CallIdTakeoverTest, testing::Values("call", "region-eu.call"));

TEST_P(CallIdTakeoverTest, ResumesTheSessionsAndKeepsTheModeration) {
  StartCall(GetParam());
  ScriptedParticipant& muted = JoinCall("muted", 5 * home_);
  ScriptedParticipant& removed = JoinCall("removed", 5 * home_ + 1);
  ScriptedParticipant& departed = JoinCall("departed", 5 * home_ + 2);
  ScriptedParticipant& remote = JoinCall("remote", kAsiaNode);
  const std::string last_standby(
      muted.FindLastMessage("joined").at("standbys").as_array().back().as_string());
  EXPECT_TRUE(std::ranges::any_of(cluster_.GetLayout().GetCell(partner_).node_indexes, [&](int index) {
    return last_standby.find(cluster_.GetEndpoints().http_addresses[index].ToString()) != std::string::npos;
  })) << last_standby;
  departed.SendMessage(R"({"type": "leave"})");
  Post("participants/muted/mute", R"({"kind": "microphone"})");
  Post("participants/removed/remove");
  cluster_.KillCell(home_);

  EXPECT_TRUE(Resume(muted, 5 * partner_));
  EXPECT_EQ(muted.FindLastMessage("muted").at("kinds"), json::array{"microphone"});
  EXPECT_TRUE(world_.RunUntil([&] { return !remote.FindLastMessage("restored").is_null(); }, 1s));
  EXPECT_FALSE(Resume(removed, 5 * partner_ + 1));
  EXPECT_EQ(WaitForEviction(removed), "removed");
  removed.Connect(kUsNode, /*uses_join_token=*/true);
  EXPECT_EQ(WaitForEviction(removed), "removed");
  EXPECT_FALSE(Resume(departed, 5 * partner_ + 2));
  JoinCall("new", kUsNode);
  EXPECT_EQ(GetCall().at("cell").as_string(), GetCellName(partner_));
  EXPECT_EQ(GetCall().at("participant_count"), 3);
  EXPECT_THAT(ListEventTypes("call."), ElementsAre("call.started", "call.recovered"));
}

TEST_P(CallIdTakeoverTest, DiscardsItsCallsOnReturnAndThenTakesThemBack) {
  StartCall(GetParam());
  ScriptedParticipant& late = JoinCall("late", 5 * home_);
  ScriptedParticipant& removed = JoinCall("removed", 5 * home_);
  cluster_.KillCell(home_);
  WaitForTakeover(home_);
  Post("participants/removed/remove");
  cluster_.RestartCell(home_);
  ASSERT_TRUE(WaitForProtection());
  EXPECT_THAT(ListHomes(call_id_), ElementsAre(partner_));
  // Both tokens name the former home.
  EXPECT_TRUE(Resume(late, 5 * home_ + 1, 2s));
  EXPECT_FALSE(Resume(removed, 5 * home_ + 2));

  cluster_.KillCell(partner_);
  WaitForTakeover(partner_);
  EXPECT_EQ(GetCall().at("cell").as_string(), GetCellName(home_));
  EXPECT_EQ(GetCall().at("removed_identities"), json::array{"removed"});
  EXPECT_TRUE(world_.RunUntil([&] { return GetCall().at("participant_count") == 1; }, 2s));
}

TEST_F(CellTakeoverTest, LiveStreamContinuesFromThePartner) {
  SimulatedRtmpServer server(cluster_, 5 * kCellCount, client_host_);
  StartCall();
  ScriptedParticipant& alice = JoinCall("alice", 5 * home_);
  RequestJson("POST", "/v1/calls/call/streams", R"({"url": "rtmp://stream.test/live/key"})");
  world_.RunFor(3s);
  const SimulatedRtmpServer::Channel& channel = server.channels["key"];
  ASSERT_FALSE(channel.packets.empty());
  cluster_.KillCell(home_);
  WaitForTakeover(home_);
  ASSERT_TRUE(Resume(alice, 5 * partner_));
  world_.RunFor(3s);

  const json::value stream = RequestJson("GET", "/v1/calls/call/streams").at("streams").at(0);
  EXPECT_EQ(stream.at("state"), "live");
  EXPECT_EQ(stream.at("node_id").to_number<int>() / 5, partner_);
  EXPECT_EQ(channel.publisher_count, 1);
  EXPECT_LT(world_.GetNow() - channel.packets.back().arrival_time, 500ms);
  EXPECT_EQ(alice.FindLastMessage("call").at("streaming"), true);
}

TEST_F(CellTakeoverTest, PartnerHasTheChangesThatWereStoredAsAPatch) {
  StartCall();
  api_node_index_ = 5 * home_;
  for (int index = 0; index < 100; ++index) {
    RequestJson("PATCH", fmt::format("/v1/calls/call/participants/{}", index),
                fmt::format(R"({{"metadata": "{:1000}"}})", index));
  }
  Post("participants/rex/remove");
  const MetadataResponse stored =
      *cluster_.GetMetadataService(home_).ApplyTransaction({.reads = CreateCallReads("call")});
  ASSERT_THAT(DecodeCallReads(stored)->head.settings_patch.value().identities, Contains("rex"));
  cluster_.KillCell(home_);
  WaitForTakeover(home_);
  api_node_index_ = 5 * partner_;
  EXPECT_EQ(GetCall().at("removed_identities"), json::array{"rex"});
  EXPECT_EQ(Post("participants/99/mute").at("overrides").at("metadata"),
            json::value(fmt::format("{:1000}", 99)));
}

TEST_F(CellTakeoverTest, RewritesATableCopyThatDiffersAtTheSameVersion) {
  StartCall();
  const std::string key(kCellTableCopyKey);
  const auto read_copy = [&] { return *DecodeCellTable(cluster_.GetMetadataService(0).ReadRange({key})); };
  const StoredCellTable expected = read_copy();
  StoredCellTable changed = expected;
  ++changed.cells[1].published_generation;
  ASSERT_TRUE(
      cluster_.GetMetadataService(0).ApplyTransaction({.writes = {{key, CellTableFormat::Encode(changed)}}}));
  world_.RunFor(30s);
  EXPECT_EQ(read_copy().version, expected.version);
  EXPECT_TRUE(read_copy().cells == expected.cells);
}

TEST_F(CellTakeoverTest, StartsRegionalIdsOnceTheLostCellIsFenced) {
  cluster_.KillCell(0);
  CreateCall(5, "region-eu.new", 503);
  WaitForTakeover(0);
  cluster_.SetDirectoryKilled(true);
  EXPECT_EQ(CreateCall(5, "region-eu.new").at("cell"), "eu-1");
  cluster_.SetDirectoryKilled(false);
  cluster_.RestartCell(0);
  ASSERT_TRUE(WaitForProtection());
  EXPECT_EQ(CreateCall(0, "region-eu.new").at("cell"), "eu-1");
}

TEST_F(CellTakeoverTest, StopsACellThatIsCutOffBeforeItsPartnerServesTheCall) {
  StartCall();
  ScriptedParticipant& participant = JoinCall("first", 5 * home_);
  SetCellCutOff(home_, true);
  api_node_index_ = 5 * home_;
  Post("participants/first/mute", R"({"kind": "microphone"})", 503);
  ASSERT_TRUE(world_.RunUntil([&] { return GetProtection(home_) == ProtectionState::kLost; }, 5s));
  for (int offset = 0; offset < 5; ++offset) EXPECT_FALSE(HasLease(5 * home_ + offset));
  EXPECT_EQ(participant.FindLastMessage("reconnect").at("reason"), "node_cut_off");
  RequestFrom(5 * home_, "GET", "/v1/calls/call", "", 503);
  EXPECT_TRUE(Resume(participant, 5 * partner_, 2s));

  SetCellCutOff(home_, false);
  ASSERT_TRUE(WaitForProtection());
  EXPECT_THAT(ListHomes("call"), ElementsAre(partner_));
  EXPECT_EQ(RequestFrom(5 * home_, "GET", "/v1/calls/call").at("participant_count"), 1);
}

TEST_F(CellTakeoverTest, ConfirmsARemovalOnlyOnceTheLostCellsRemoteLeasesHaveEnded) {
  StartCall();
  JoinCall("remote", kAsiaNode);
  cluster_.KillCell(home_);
  WaitForTakeover(home_);
  const Timestamp start_time = world_.GetNow();
  Post("participants/remote/remove");
  EXPECT_GT(world_.GetNow() - start_time, 2s);
}

TEST_F(CellTakeoverTest, AdmitsAndModeratesWhileThePartnerFails) {
  StartCall();
  ScriptedParticipant& first = JoinCall("first", 5 * home_);
  cluster_.KillCell(partner_);
  const Timestamp start_time = world_.GetNow();
  JoinCall("second", 5 * home_ + 1);
  // The join waits for the end of the term: 0.4 s and two commits of the directory.
  EXPECT_LT(world_.GetNow() - start_time, 500ms);
  api_node_index_ = 5 * home_;
  Post("participants/second/remove");
  EXPECT_LT(world_.GetNow() - start_time, 2s);
  EXPECT_TRUE(KeepsLease(5 * home_, 8s));
  EXPECT_TRUE(first.IsInCall());
}

TEST_F(CellTakeoverTest, RefusesTheCallsOfACellThatWasLostWithoutAPartner) {
  StartCall();
  JoinCall("first", 5 * home_);
  cluster_.GetMetadataService(partner_).SetAvailable(false);
  Post("participants/first/remove");
  cluster_.KillCell(home_);
  cluster_.GetMetadataService(partner_).SetAvailable(true);
  world_.RunFor(10s);
  EXPECT_EQ(GetCause(RequestFrom(5 * partner_, "GET", "/v1/calls/call", "", 503)), "cell_unavailable");
  EXPECT_THAT(ListHomes("call"), ElementsAre(home_));

  // The next term copies the removal, although the call has no further change.
  cluster_.RestartCell(home_);
  ASSERT_TRUE(WaitForProtection());
  cluster_.KillCell(home_);
  WaitForTakeover(home_);
  EXPECT_EQ(GetCall().at("removed_identities"), json::array{"first"});
}

TEST_F(CellTakeoverTest, KeepsItsCallsWithoutItsControlHosts) {
  for (const int index : cluster_.GetLayout().GetCell(0).control_host_indexes)
    cluster_.KillControlHost(index);
  EXPECT_TRUE(KeepsLease(0, 8s));
  EXPECT_TRUE(KeepsLease(5, 1s));
  EXPECT_EQ(GetProtection(0), ProtectionState::kProtected);
}

TEST_F(CellTakeoverTest, SurvivesItsPartnerInAnOutageOfTheDirectory) {
  StartCall();
  JoinCall("first", 5 * home_);
  cluster_.SetDirectoryKilled(true);
  EXPECT_TRUE(KeepsLease(5 * home_, 7s));
  cluster_.KillCell(partner_);
  EXPECT_TRUE(KeepsLease(5 * home_, 6s));
  api_node_index_ = 5 * home_;
  Post("participants/first/remove");
}

TEST_F(CellTakeoverTest, ContinuesARecordingThatItsFirstIdStops) {
  StartCall();
  ScriptedParticipant& participant = JoinCall("first", 5 * home_);
  const json::value first = RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  const std::string path = fmt::format("/v1/recordings/{}", first.at("recording_id").as_string().c_str());
  world_.RunFor(5s);
  const json::value first_epoch = RequestJson("GET", path).at_pointer("/segments/0/epoch");
  cluster_.KillCell(home_);
  ASSERT_TRUE(Resume(participant, 5 * partner_));
  world_.RunFor(5s);
  RequestJson("GET", path, "", 503);

  const json::value second = RequestJson("POST", path + "/stop");
  EXPECT_EQ(second.at("continues"), first.at("recording_id"));
  EXPECT_EQ(second.at("stop_reason"), "requested");
  const json::value timeline =
      RequestJson("GET", fmt::format("/v1/recordings/{}", second.at("recording_id").as_string().c_str()));
  EXPECT_EQ(timeline.at_pointer("/gaps/0/reason"), "cell_lost");
  EXPECT_EQ(timeline.at_pointer("/gaps/0/end_us"), timeline.at_pointer("/segments/0/start_us"));
  EXPECT_GT(timeline.at_pointer("/segments/0/epoch").to_number<uint64_t>(),
            first_epoch.to_number<uint64_t>());
  EXPECT_THAT(ListEventTypes("recording.st"),
              ElementsAre("recording.started", "recording.stopped cell_lost", "recording.started",
                          "recording.stopped requested"));

  cluster_.RestartCell(home_);
  ASSERT_TRUE(WaitForProtection());
  const json::value earlier = RequestJson("GET", path);
  EXPECT_EQ(earlier.at("state"), "stopped");
  EXPECT_EQ(earlier.at("stop_reason"), "cell_lost");
  EXPECT_EQ(earlier.at_pointer("/segments/0/epoch"), first_epoch);
}

TEST_F(CellTakeoverTest, LateTakeoverRecordsNoLaterMeeting) {
  StartCall();
  JoinCall("first", 5 * home_);
  RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  world_.RunFor(5s);
  cluster_.KillCell(home_);
  cluster_.SetDirectoryKilled(true);
  world_.RunFor(40s);
  cluster_.SetDirectoryKilled(false);
  const ScriptedParticipant& stranger = JoinUntilAdmitted("stranger", 5 * partner_);
  world_.RunFor(5s);
  EXPECT_EQ(stranger.FindLastMessage("call").at("recording"), false);
}

TEST_F(CellTakeoverTest, RecordsAReloadWhoseFirstJoinPrecedesTheTakeover) {
  StartCall();
  JoinCall("first", 5 * home_);
  RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  world_.RunFor(15s);
  cluster_.KillCell(home_);
  const ScriptedParticipant& reloaded = JoinUntilAdmitted("first", 5 * partner_);
  world_.RunFor(5s);
  EXPECT_EQ(reloaded.FindLastMessage("call").at("recording"), true);
}

TEST_F(CellTakeoverTest, RecordingHasAGapWhileItsOnlyCameraIsCutOffBeforeItsFirstFrame) {
  StartCall();
  api_node_index_ = 5 * home_;
  const json::value summary = RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  const std::string path = fmt::format("/v1/recordings/{}", summary.at("recording_id").as_string().c_str());
  JoinCall("remote", kUsNode);
  world_.RunFor(1s);
  SetCellCutOff(2, true);
  world_.RunFor(2s);
  SetCellCutOff(2, false);
  world_.RunFor(4s);
  RequestJson("POST", path + "/stop");
  const json::value timeline = RequestJson("GET", path);
  ASSERT_EQ(timeline.at("gaps").as_array().size(), 1) << timeline;
  const json::value& gap = timeline.at("gaps").at(0);
  EXPECT_EQ(gap.at("reason"), "no_video");
  EXPECT_NEAR(gap.at("end_us").as_int64() - gap.at("start_us").as_int64(), 2'000'000, 500'000);
  EXPECT_GT(timeline.at("segments").as_array().back().at("start_us").as_int64(),
            gap.at("start_us").as_int64());
}

TEST_F(CellTakeoverTest, KnownIssueARegionalIdStartsRightAfterTheLossOfACell) {
  cluster_.KillCell(0);
  api_node_index_ = 5;
  const HttpResponse response =
      SendRequest({"POST", "/v1/calls", "Bearer " + cluster_.GetEndpoints().keys.api_key,
                   R"({"call_id": "region-eu.new"})"});
  ExpectKnownIssue("CELL-3", response.status == 200);
}

TEST_F(CellTakeoverTest, KnownIssueACellOutlastsItsPartnerAndTheDirectoryAtOnce) {
  cluster_.SetDirectoryKilled(true);
  cluster_.KillCell(1);
  ExpectKnownIssue("CELL-20", KeepsLease(0, 8s));
  cluster_.SetDirectoryKilled(false);
  EXPECT_TRUE(world_.RunUntil([&] { return HasLease(0); }, 5s));
}

TEST_F(CellTakeoverTest, PartnerDeliversTheEventsThatTheLostCellHadNot) {
  StartCall();
  get_receiver_status_ = [] { return 500; };
  JoinCall("first", 5 * home_).SendMessage(R"({"type": "leave"})");
  JoinCall("second", 5 * home_);
  world_.RunFor(100ms);
  cluster_.KillCell(home_);
  get_receiver_status_ = [] { return 200; };
  WaitForTakeover(home_);
  world_.RunFor(1s);
  const auto has_expected_events =
      ElementsAre("call.started", "participant.joined first", "participant.left first left",
                  "participant.joined second", "call.recovered");
  EXPECT_THAT(ListEventTypes(""), has_expected_events);
  cluster_.RestartCell(home_);
  ASSERT_TRUE(WaitForProtection());
  EXPECT_THAT(ListEventTypes(""), has_expected_events);
}

TEST_F(CellTakeoverTest, PartnerDeliversTheEventsOfACallWhoseHeadHasExpired) {
  // A call that the API has created keeps its head for hours.
  call_id_ = "call";
  ScriptedParticipant& first = JoinCall("first", 0);
  home_ = ListHomes(call_id_).at(0);
  partner_ = 1 - home_;
  api_node_index_ = kUsNode;
  world_.RunFor(1s);
  get_receiver_status_ = [] { return 500; };
  first.SendMessage(R"({"type": "leave"})");
  world_.RunFor(kHeadRetention + 20s);
  cluster_.KillCell(home_);
  get_receiver_status_ = [] { return 200; };
  WaitForTakeover(home_);
  world_.RunFor(5s);
  EXPECT_THAT(ListEventTypes("participant.left"), SizeIs(1));
}

TEST_F(CellTakeoverTest, PartnerRepeatsOnlyTheLastOfTheDeliveredEvents) {
  StartCall();
  for (int index = 0; index < 10; ++index) {
    JoinCall(fmt::format("p{}", index), 5 * home_);
    world_.RunFor(200ms);
  }
  cluster_.KillCell(home_);
  WaitForTakeover(home_);
  world_.RunFor(1s);
  EXPECT_THAT(ListEventTypes("participant.joined"), SizeIs(10));
  EXPECT_LE(repeated_event_count_, 2);
}

TEST_F(CellTakeoverTest, ReportsNoChangeThatATakeoverUndoes) {
  StartCall();
  ScriptedParticipant& first = JoinCall("first", 5 * home_);
  world_.RunFor(100ms);
  SetCellCutOff(home_, true);
  first.SendMessage(R"({"type": "leave"})");
  participants_.emplace_back(client_host_, cluster_.GetEndpoints(), call_id_, "uncopied").Connect(5 * home_);
  WaitForTakeover(home_);
  // Otherwise this edge repeats the leave in the partner.
  cluster_.KillNode(5 * home_);
  SetCellCutOff(home_, false);
  ASSERT_TRUE(WaitForProtection());
  world_.RunFor(kParticipantTimeout + kEmptyMeetingTimeout);
  EXPECT_THAT(ListEventTypes("participant."),
              ElementsAre("participant.joined first", "participant.left first timeout"));
  EXPECT_THAT(ListEventTypes("call."), ElementsAre("call.started", "call.recovered", "call.ended empty"));
}

TEST_F(CellTakeoverTest, ConfirmsNoStopOrDialThatATakeoverUndoes) {
  ScriptedRoom room(world_, cluster_, CreateSdp());
  for (int index = 0; index < 10; ++index)
    cluster_.GetRoomNetwork(index).dial_policy.destinations = {*DialPattern::Parse("room@0.0.0.0/0")};
  StartCall();
  JoinCall("first", 5 * partner_);
  const json::value recording = RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  const std::string path =
      fmt::format("/v1/recordings/{}/stop", recording.at("recording_id").as_string().c_str());
  api_node_index_ = 5 * home_;
  world_.RunFor(3s);
  GetCall();
  SetCellCutOff(home_, true);
  const std::string dial = fmt::format(R"({{"uri": "sip:room@{}"}})", room.host.GetAddress(0).FormatIp());
  std::vector<int> statuses;
  const auto start_request = [&](const std::string& target, const std::string& body) {
    client_host_.SendHttpRequest(
        cluster_.GetEndpoints().http_addresses.at(api_node_index_),
        {"POST", target, "Bearer " + cluster_.GetEndpoints().keys.api_key, body}, 30s,
        [&](const Result<HttpResponse>& response) { statuses.push_back(response->status); });
    world_.RunFor(200ms);
  };
  start_request("/v1/calls/call/sip/dial", dial);
  start_request(path, "");
  start_request(path, "");
  world_.RunFor(20s);
  EXPECT_THAT(statuses, ElementsAre(503, 503, 503));
  EXPECT_EQ(room.CountRequests("INVITE"), 0);
}

TEST_F(CellTakeoverTest, CopiesAJoinWhoseControllerHasFailedBeforeItsCopy) {
  // Webhook events would be copied with the join.
  cluster_.RemoveWebhook();
  for (int index = 0; index < 10; ++index) {
    cluster_.KillNode(index);
    ASSERT_TRUE(cluster_.RestartNode(index, EventDisk::kKept));
    world_.RunFor(5s);
  }
  ASSERT_TRUE(WaitForProtection());
  StartCall();
  JoinCall("first", kUsNode);
  const int controller = FindController();
  const int node_index = 5 * home_ + (controller + 1) % 5;
  ScriptedParticipant& early = JoinCall("early", node_index);
  world_.RunFor(2s);
  for (const int index : cluster_.GetLayout().GetCell(partner_).node_indexes)
    world_.GetNetwork().SetPartitioned(cluster_.GetNodeHost(controller), cluster_.GetNodeHost(index), true);
  for (const int index : cluster_.GetLayout().GetCell(partner_).control_host_indexes)
    world_.GetNetwork().SetPartitioned(cluster_.GetNodeHost(controller), cluster_.GetControlHost(index),
                                       true);
  ScriptedParticipant& late = JoinCall("late", node_index);
  cluster_.KillNode(controller);
  world_.RunFor(10s);
  ASSERT_EQ(GetProtection(home_), ProtectionState::kProtected);
  cluster_.KillCell(home_);
  EXPECT_TRUE(Resume(early, 5 * partner_));
  EXPECT_TRUE(Resume(late, 5 * partner_));
}

// The parameter is the lifetime of the first join token in hours. Over 3 hours, the finished call keeps its
// home.
class TokenLifetimeTakeoverTest : public CellTakeoverTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Hours, TokenLifetimeTakeoverTest, testing::Values(1, 100));

TEST_P(TokenLifetimeTakeoverTest, MeetingAfterOneThatWasTakenOverHasAComposite) {
  token_lifetime_ = GetParam() * 1h;
  // A call that was not created expires with its meeting.
  ScriptedParticipant& first = Join("0", 0, call_id_ = "call");
  home_ = ListHomes(call_id_).at(0);
  partner_ = 1 - home_;
  first.SendMessage(R"({"type": "leave"})");
  const auto record_meeting = [&](bool is_cell_lost) {
    ScriptedParticipant& participant =
        participants_.emplace_back(client_host_, cluster_.GetEndpoints(), call_id_, "second");
    participant.join_token = CreateJoinToken({.call_id = call_id_,
                                              .identity = "second",
                                              .encoder_node = NodeId(5 * partner_),
                                              .expiry_time = client_host_.GetWallTime() + 1h},
                                             cluster_.GetEndpoints().keys.token_key);
    ASSERT_TRUE(Resume(participant, 5 * partner_));
    api_node_index_ = 5 * partner_;
    RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
    if (is_cell_lost) cluster_.KillCell(home_);
    world_.RunFor(kTakeoverDeadline + 3s);
    const json::value recording =
        RequestJson("GET", "/v1/recordings/" + std::string(GetCall().at("recording_id").as_string()));
    EXPECT_EQ(recording.at("writer_node"), 5 * partner_);
    // The composite still runs, at 25 frames/s or more.
    const json::array& segments = recording.at("segments").as_array();
    ASSERT_THAT(segments, testing::Not(IsEmpty()));
    const auto get_time = [&](const char* name) {
      return WallTime(TimeDelta(segments.back().at(name).to_number<int64_t>()));
    };
    EXPECT_GE(get_time("end_us"), client_host_.GetWallTime() - 2500ms);
    EXPECT_GE(segments.back().at("frame_count").to_number<int>(),
              std::max<int64_t>(25, (get_time("end_us") - get_time("start_us")) / 40ms));
    EXPECT_EQ(Counters(cluster_.GetNodeCounters(5 * partner_)).GetCounter("relay_stale_frames"), 0);
    participant.SendMessage(R"({"type": "leave"})");
  };
  record_meeting(true);
  const bool is_released =
      world_.RunUntil([&] { return std::ranges::count(ListHomes("call"), partner_) == 0; }, 100s);
  ASSERT_EQ(is_released, *token_lifetime_ < 3h);
  record_meeting(false);
}

TEST_F(CellTakeoverTest, ControllersOfTwoCellsHaveDifferentSequencersOfDataMessages) {
  std::map<std::string, int> controllers_by_sequencer;
  std::set<Incarnation> incarnations;
  for (int index = 0; index < 20; ++index) {
    const CallId call_id = fmt::format("call-{}", index);
    const ScriptedParticipant& participant = Join("first", index, call_id);
    RequestFrom(index, "POST", "/v1/calls/" + call_id + "/data", R"({"payload": "text"})");
    world_.RunFor(300ms);
    const int controller = FindController(call_id);
    const std::string sequencer(
        participant.FindLastMessage("data").at_pointer("/sequence/sequencer").as_string());
    EXPECT_EQ(controllers_by_sequencer.emplace(sequencer, controller).first->second, controller);
    incarnations.insert(cluster_.FindIncarnation(controller)
                            ->GetEdge()
                            .GetContext()
                            .membership.GetSelf()
                            .identity.incarnation);
  }
  EXPECT_LT(incarnations.size(), controllers_by_sequencer.size());
}

TEST_F(CellTakeoverTest, DeliversItsEventsWhileThePartnerFails) {
  StartCall();
  cluster_.KillCell(partner_);
  JoinCall("first", 5 * home_).SendMessage(R"({"type": "leave"})");
  world_.RunFor(2500ms);
  EXPECT_THAT(ListEventTypes(""),
              ElementsAre("call.started", "participant.joined first", "participant.left first left"));
}

TEST_F(CellTakeoverTest, IsNotFencedForTheOutageOfItsPartnersEtcd) {
  StartCall();
  cluster_.SetDirectoryKilled(true);
  cluster_.GetMetadataService(partner_).SetAvailable(false);
  world_.RunFor(6s);
  // Its partner's monitors reach the directory first.
  for (const int index : cluster_.GetLayout().GetCell(home_).control_host_indexes)
    cluster_.FindDirectoryService()->SetReachable(cluster_.GetControlHost(index), false);
  cluster_.SetDirectoryKilled(false);
  world_.RunFor(4s);
  cluster_.GetMetadataService(partner_).SetAvailable(true);
  EXPECT_FALSE(world_.RunUntil([&] { return GetProtection(home_) == ProtectionState::kLost; }, 5s));
  EXPECT_TRUE(HasLease(5 * home_));
}

TEST_F(CellTakeoverTest, ReturnsWithoutTheDirectoryIfThatFailsBeforeTheFence) {
  world_.RunFor(kLongLeaseFenceTimeout);
  cluster_.KillCell(0);
  world_.RunFor(kCellFenceTimeout - 800ms);
  cluster_.SetDirectoryKilled(true);
  world_.RunFor(5s);
  cluster_.RestartCell(0);
  EXPECT_TRUE(world_.RunUntil([&] { return HasLease(0); }, 5s));
}

// The backup of the cell 0 has a call, which then moves to the cell 1.
class CellRestoreTest : public CallIdTakeoverTest {
 protected:
  CellRestoreTest() {
    for (int index = 0; index == 0 || home_ != 0; ++index) StartCall(fmt::format("{}-{}", GetParam(), index));
    JoinCall("first", 0);
    backup_ = cluster_.GetMetadataService(0).TakeSnapshot();
  }
  void MoveCall() {
    cluster_.KillCell(0);
    WaitForTakeover(0);
    Post("participants/first/remove");
    cluster_.RestartCell(0);
    ASSERT_TRUE(WaitForProtection());
  }

  simulation::SimulatedMetadataService::Snapshot backup_;
};
INSTANTIATE_TEST_SUITE_P(CallIds, CellRestoreTest, testing::Values("call", "region-eu.call"));

TEST_P(CellRestoreTest, DiscardsACallThatHasAnotherHome) {
  MoveCall();
  const ScriptedParticipant& second = JoinCall("second", 5);
  RestoreBackup(backup_);
  EXPECT_THAT(ListHomes(call_id_), ElementsAre(1));
  EXPECT_THAT(ListEventTypes("call.ended call_ended"), IsEmpty());
  const json::value call = RequestFrom(0, "GET", "/v1/calls/" + call_id_);
  EXPECT_EQ(call.at("cell"), "eu-1");
  EXPECT_EQ(call.at("removed_identities"), json::array{"first"});
  EXPECT_TRUE(second.IsInCall());
  EXPECT_TRUE(WaitForProtection());
}

TEST_P(CellRestoreTest, ServesNoCallOfTheBackupWhileItsHomeIsUnknown) {
  MoveCall();
  // With an ordinary ID only the directory knows the home, and with a regional one only the other cell.
  cluster_.SetDirectoryKilled(true);
  world_.RunFor(6s);
  cluster_.KillCell(1);
  RestoreBackup(backup_);
  RequestFrom(0, "GET", "/v1/calls/" + call_id_, "", 503);
  ScriptedParticipant& removed =
      participants_.emplace_back(client_host_, cluster_.GetEndpoints(), call_id_, "first");
  EXPECT_FALSE(Resume(removed, 0));

  cluster_.SetDirectoryKilled(false);
  cluster_.RestartCell(1);
  EXPECT_TRUE(world_.RunUntil([&] { return ListHomes(call_id_) == std::vector{1}; }, 20s));
}

TEST_P(CellRestoreTest, KeepsACallThatHasNoOtherHomeAlsoWhileItDrains) {
  Post("participants/first/remove");
  backup_ = cluster_.GetMetadataService(0).TakeSnapshot();
  RequestJson("POST", "/v1/cells/eu-0/drain");
  RestoreBackup(backup_);
  EXPECT_THAT(ListHomes(call_id_), ElementsAre(0));
  EXPECT_EQ(GetCall().at("removed_identities"), json::array{"first"});
}

TEST_F(CellTakeoverTest, GivesNothingToWhoeverWaitedOrWasDemoted) {
  StartCall();
  ScriptedParticipant& demoted = JoinAs(Role::kModerator, "demoted", 5 * home_);
  RequestJson("PATCH", "/v1/calls/call", R"({"has_waiting_room": true})");
  ScriptedParticipant& guest = JoinAs(Role::kGuest, "guest", 5 * home_);
  RequestJson("PATCH", "/v1/calls/call", R"({"is_locked": true})");
  RequestJson("PATCH", "/v1/calls/call/participants/demoted",
              R"({"is_moderator": false, "can_publish_data": false})");
  cluster_.KillCell(home_);
  guest.Connect(5 * partner_);
  ASSERT_TRUE(Resume(demoted, 5 * partner_));
  world_.RunFor(1s);
  EXPECT_TRUE(IsWaiting(guest));
  EXPECT_TRUE(guest.FindLastMessage("call").is_null());
  EXPECT_EQ(SendAndWait(demoted, {{"type", "data"}, {"payload", "text"}}), "permission_denied");
  EXPECT_EQ(SendAndWait(
                demoted,
                {{"type", "moderate"}, {"action", "admit"}, {"identity", "guest"}, {"body", json::object()}}),
            "permission_denied");
  EXPECT_FALSE(JoinAs(Role::kMember, "late", 5 * partner_).is_open);
}

TEST_F(CellTakeoverTest, RetiresALostCellOnlyOnceItsCallsHaveMoved) {
  StartCall();
  const std::string path = fmt::format("/v1/cells/{}/retire-lost", GetCellName(home_));
  cluster_.KillCell(home_);
  RequestJson("POST", path, "", 409);
  WaitForTakeover(home_);
  EXPECT_EQ(RequestJson("GET", "/v1/calls").at("is_complete"), false);
  EXPECT_EQ(RequestJson("POST", path).at("state"), "retired");
  world_.RunFor(1s);
  EXPECT_EQ(RequestJson("GET", "/v1/calls").at("is_complete"), true);
  cluster_.RestartCell(home_);
  EXPECT_FALSE(world_.RunUntil([&] { return HasLease(5 * home_); }, 5s));
  EXPECT_EQ(GetCall().at("cell").as_string(), GetCellName(partner_));
}

TEST_F(CellTakeoverTest, CountsTheNodesOfALostCellAsRevoked) {
  const auto get_membership = [&](int node_index) -> Membership& {
    return cluster_.FindIncarnation(node_index)->GetEdge().GetContext().membership;
  };
  const NodeIdentity earlier = get_membership(0).GetSelf().identity;
  ASSERT_TRUE(world_.RunUntil([&] { return get_membership(kUsNode).IsLive(earlier); }, 1s));
  SetCellCutOff(0, true);
  WaitForTakeover(0);
  ASSERT_TRUE(world_.RunUntil([&] { return get_membership(kUsNode).IsRevoked(earlier); }, 1s));
  SetCellCutOff(0, false);
  EXPECT_FALSE(world_.RunUntil([&] { return !get_membership(kUsNode).IsRevoked(earlier); }, 3s));
  ASSERT_TRUE(WaitForProtection());
  const NodeIdentity later = get_membership(0).GetSelf().identity;
  EXPECT_TRUE(world_.RunUntil([&] { return get_membership(kUsNode).IsLive(later); }, 1s));
}

TEST_F(CellTakeoverTest, CopiesACallThatTakesSeveralTransactions) {
  StartCall();
  cluster_.GetMetadataService(partner_).SetAvailable(false);
  world_.RunFor(2s);
  constexpr int kParticipantCount = 70;
  for (int index = 0; index < kParticipantCount; ++index)
    JoinCall(fmt::format("p{}", index), 5 * home_ + index % 5);
  cluster_.GetMetadataService(partner_).SetAvailable(true);
  ASSERT_TRUE(WaitForProtection());
  CallRecord copy;
  for (const MetadataEntry& entry :
       cluster_.GetMetadataService(partner_).ReadRange({GetSessionPrefix("call"), true}))
    ASSERT_TRUE(DecodeSessionEntry(entry, copy));
  EXPECT_THAT(copy.GetSessions(), SizeIs(kParticipantCount));
}

TEST_F(CellTakeoverTest, DeletesTheCopyWithTheCall) {
  token_lifetime_ = 1h;
  Join("first", 0).SendMessage(R"({"type": "leave"})");
  const int partner = 1 - ListHomes("call").at(0);
  const auto list_keys = [&] {
    return cluster_.GetMetadataService(partner).ReadRange({"/ronde/calls/", true});
  };
  EXPECT_THAT(list_keys(),
              Contains(testing::Field(&MetadataEntry::key, GetCallKey(kCallCopyPrefix, "call"))));
  ASSERT_TRUE(world_.RunUntil([&] { return ListHomes("call").empty(); }, 10s + kHeadRetention));
  EXPECT_THAT(list_keys(), IsEmpty());
}

TEST_F(CellTakeoverTest, RemovalAfterTheTakeoverOfAFinishedCallOutlastsALongToken) {
  token_lifetime_ = 100h;
  ScriptedParticipant& first = Join("first", 0, call_id_ = "call");
  first.SendMessage(R"({"type": "leave"})");
  home_ = ListHomes(call_id_).at(0);
  partner_ = 1 - home_;
  world_.RunFor(10s + kHeadRetention + ClaimSweeper::kInterval);
  cluster_.KillCell(home_);
  WaitForTakeover(home_);
  api_node_index_ = 5 * partner_;
  Post("participants/first/remove");
  // The removal lasts beyond its ttl_s only if the partner knows when the token expires.
  const std::vector<MetadataEntry> entries =
      cluster_.GetMetadataService(partner_).ReadRange({GetCallKey(kCallSettingsPrefix, call_id_)});
  ASSERT_THAT(entries, SizeIs(1));
  EXPECT_GT(CallSettingsFormat::Decode(entries[0].value, entries[0].key)
                ->removals.at("first")
                .credentials.expiry_time,
            client_host_.GetWallTime() + 99h);
  first.Connect(5 * partner_, /*uses_join_token=*/true);
  EXPECT_EQ(WaitForEviction(first), "removed");
}

TEST_F(CellTakeoverTest, DeletesTheCopyOfACallWithALongTokenWhenItsCellDrains) {
  token_lifetime_ = 100h;
  Join("first", 0).SendMessage(R"({"type": "leave"})");
  const int home = ListHomes("call").at(0);
  const auto list_keys = [&] {
    return cluster_.GetMetadataService(1 - home).ReadRange({"/ronde/calls/", true});
  };
  world_.RunFor(10s + kHeadRetention + ClaimSweeper::kInterval);
  EXPECT_THAT(list_keys(),
              Contains(testing::Field(&MetadataEntry::key, GetCallKey(kCallCopyPrefix, "call"))));
  RequestFrom(kUsNode, "POST", fmt::format("/v1/cells/{}/drain", GetCellName(home)));
  ASSERT_TRUE(world_.RunUntil([&] { return ListHomes("call").empty(); }, 11min));
  EXPECT_THAT(list_keys(), IsEmpty());
}

class RandomTakeoverTest : public CellTakeoverTest, public testing::WithParamInterface<int> {
 protected:
  RandomTakeoverTest() : CellTakeoverTest(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomTakeoverTest,
                         testing::Range(1, 1 + static_cast<int>(simulation::GetSeedCount(2))));

// Removals go to any node while the two cells, their etcd and the directory fail and return.
TEST_P(RandomTakeoverTest, NeverServesACallInTwoCellsOrLosesARemoval) {
  const auto draw = [&](size_t count) { return static_cast<int>(client_host_.GenerateRandom() % count); };
  const std::vector<CallId> call_ids = {"a", "b", "c", "region-eu.d", "region-eu.e", "region-eu.f"};
  for (const CallId& call_id : call_ids) CreateCall(0, call_id);
  std::map<CallId, std::set<std::string>> confirmed;
  int removal_count = 0;
  const auto run_for = [&](TimeDelta duration) {
    for (const Timestamp end_time = world_.GetNow() + duration; world_.GetNow() < end_time;
         world_.RunFor(100ms)) {
      const CallId& call_id = call_ids[draw(call_ids.size())];
      const std::string identity = fmt::format("p{}", removal_count++);
      client_host_.SendHttpRequest(
          cluster_.GetEndpoints().http_addresses.at(draw(15)),
          {"POST", fmt::format("/v1/calls/{}/participants/{}/remove", call_id, identity),
           "Bearer " + cluster_.GetEndpoints().keys.api_key},
          10s, [&confirmed, call_id, identity](const Result<HttpResponse>& response) {
            if (response && response->status == 200) confirmed[call_id].insert(identity);
          });
      for (const CallId& id : call_ids) {
        std::vector<int> homes = ListHomes(id);
        std::erase_if(homes, [&](int cell_index) {
          return std::ranges::none_of(cluster_.GetLayout().GetCell(cell_index).node_indexes,
                                      [&](int node_index) { return HasLease(node_index); });
        });
        EXPECT_THAT(homes, SizeIs(testing::Le(1))) << id;
      }
    }
  };
  const auto set_fault = [&](int kind, int cell_index, bool is_active) {
    if (kind <= 1) is_active ? cluster_.KillCell(cell_index) : cluster_.RestartCell(cell_index);
    if (kind == 2 || kind == 3) SetCellCutOff(cell_index, is_active);
    if (kind == 4) cluster_.GetMetadataService(cell_index).SetAvailable(!is_active);
    if (kind == 5) cluster_.SetDirectoryKilled(is_active);
    for (int offset = 0; kind == 6 && offset < 5; ++offset)
      cluster_.SetNodePaused(5 * cell_index + offset, is_active);
  };
  for (int round = 0; round < 5; ++round) {
    const int cell_index = draw(2);
    const int kind = draw(7);
    // The second fault is of the other cell, or of the directory.
    const int second_kind = kind == 5 ? draw(5) : draw(14);
    set_fault(kind, cell_index, true);
    run_for(100ms * draw(80));
    set_fault(second_kind, 1 - cell_index, true);
    run_for(100ms * draw(40));
    set_fault(kind, cell_index, false);
    run_for(100ms * draw(20));
    set_fault(second_kind, 1 - cell_index, false);
    run_for(100ms * draw(60));
  }
  world_.RunFor(11s);
  ASSERT_TRUE(WaitForProtection());
  ASSERT_FALSE(confirmed.empty());
  for (const auto& [call_id, identities] : confirmed) {
    EXPECT_THAT(ListHomes(call_id), SizeIs(1)) << call_id;
    const json::value call = RequestFrom(kAsiaNode, "GET", "/v1/calls/" + call_id);
    for (const std::string& identity : identities)
      EXPECT_THAT(call.at("removed_identities").as_array(), Contains(json::value(identity))) << call_id;
  }
}

}  // namespace
}  // namespace ronde::tools
