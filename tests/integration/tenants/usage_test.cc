#include <boost/json/parse.hpp>

#include "cluster/cells/directory_keys.h"
#include "testing/simulated_io/seed_count_test_support.h"
#include "tests/integration/cells/cell_test_support.h"
#include "tests/integration/tenants/tenant_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using testing::HasSubstr;

// Of the conversion to minutes.
constexpr double kRoundingSeconds = 1e-5;

class UsageTest : public TenantFixture<ApiTest> {
 protected:
  explicit UsageTest(uint64_t seed = 1) : TenantFixture(seed) {}
};

TEST_F(UsageTest, CountsParticipantsEncodersAndRecordingsOfEachTenant) {
  ScriptedParticipant& other = Join("alice", 0, "beta~standup");
  Join("alice", 0, "standup");
  Join("alice", 1, "acme~standup");
  world_.RunFor(10s);
  Leave(other);
  const std::string recording_id = StartRecording("acme~standup");
  Join("bob", 2, "acme~standup");
  world_.RunFor(20s);
  RequestJson("POST", "/v1/recordings/" + recording_id + "/stop");
  world_.RunFor(10s);
  const json::value open_usage = GetUsage();
  EXPECT_EQ(open_usage.at("open_call_count"), 1);
  EXPECT_NEAR(GetSeconds(open_usage, "participant"), 70, 2);

  RequestJson("POST", "/v1/calls/acme~standup/end");
  world_.RunFor(8s);
  const json::value usage = GetUsage();
  EXPECT_EQ(usage.at("open_call_count"), 0);
  EXPECT_NEAR(GetSeconds(usage, "participant"), SumReportedSeconds(), kRoundingSeconds);
  EXPECT_NEAR(GetSeconds(usage, "recording"), 20, 0.3);
  // The composite outlives its last consumer by a second.
  EXPECT_NEAR(GetSeconds(usage, "encoder"), 21, 0.3);
  EXPECT_EQ(usage.at("days").at(GetDate()).at("encoder_minutes"), usage.at("encoder_minutes"));
  EXPECT_NEAR(GetSeconds(GetUsage("beta"), "participant"), SumReportedSeconds("beta"), kRoundingSeconds);
  EXPECT_EQ(GetSeconds(GetUsage("beta"), "encoder"), 0);
  EXPECT_EQ(GetSeconds(GetUsage("acme-2"), "participant"), 0);

  world_.RunFor(15s);
  EXPECT_EQ(CountKeys(GetMeterPrefix("")), 0U);
  EXPECT_EQ(CountKeys("/ronde/usage/"), 2U);
  EXPECT_EQ(GetUsage(), usage);
}

TEST_F(UsageTest, CountsAnEncoderAndARecordingOnceThroughTheLossOfTheirNodes) {
  ScriptedParticipant& alice = Join("alice", 0, "acme~call");
  const std::string path = "/v1/recordings/" + StartRecording("acme~call");
  const Timestamp start_time = world_.GetNow();
  for (const bool is_controller : {true, false}) {
    world_.RunFor(8s);
    const int node_index = is_controller ? FindController("acme~call")
                                         : RequestJson("GET", path).at("writer_node").to_number<int>();
    cluster_.KillNode(node_index);
    api_node_index_ = (node_index + 1) % kNodeCount;
    if (alice.node_index == node_index) alice.Connect(api_node_index_);
    world_.RunFor(8s);
    ASSERT_TRUE(cluster_.RestartNode(node_index, EventDisk::kKept));
  }
  world_.RunFor(8s);
  const double duration_s = ToSeconds(world_.GetNow() - start_time);
  RequestJson("POST", "/v1/calls/acme~call/end");
  world_.RunFor(10s);
  const json::value usage = GetUsage();
  EXPECT_NEAR(GetSeconds(usage, "recording"), duration_s, 0.1);
  EXPECT_NEAR(GetSeconds(usage, "encoder"), duration_s, 1.5);
  EXPECT_NEAR(GetSeconds(usage, "participant"), SumReportedSeconds(), kRoundingSeconds);
}

TEST_F(UsageTest, CountsALongCallThroughAFailoverAndNotALongOutageOfAllNodes) {
  ScriptedParticipant& alice = Join("alice", 0, "acme~call");
  world_.RunFor(8min);
  const int controller_index = FindController("acme~call");
  cluster_.KillNode(controller_index);
  api_node_index_ = (controller_index + 1) % kNodeCount;
  alice.Connect(api_node_index_);
  world_.RunFor(10s);
  EXPECT_NEAR(GetSeconds(GetUsage(), "participant"), 490, 1);

  for (int index = 0; index < kNodeCount; ++index) cluster_.KillNode(index);
  world_.RunFor(5min);
  RestartAllNodes(EventDisk::kKept);
  world_.RunFor(40s);
  const json::value usage = GetUsage();
  EXPECT_EQ(usage.at("open_call_count"), 0);
  // Until the last heartbeat, and from the restart until the timeout.
  EXPECT_GE(GetSeconds(usage, "participant"), 490 - 5 + 20 - 1);
  EXPECT_LE(GetSeconds(usage, "participant"), 490 + 20 + 1);
}

TEST_F(UsageTest, DoesNotCountAShortOutageOfAllNodes) {
  Join("alice", 0, "acme~call");
  StartRecording("acme~call");
  world_.RunFor(42s);
  for (int index = 0; index < kNodeCount; ++index) cluster_.KillNode(index);
  world_.RunFor(60s);
  RestartAllNodes(EventDisk::kKept);
  world_.RunFor(25s);
  // The recording would wait longer for participants.
  RequestJson("POST", "/v1/calls/acme~call/end");
  world_.RunFor(20s);
  const json::value usage = GetUsage();
  EXPECT_EQ(usage.at("open_call_count"), 0);
  // Until the last heartbeat, and from the restart until the timeout.
  EXPECT_GE(GetSeconds(usage, "participant"), 42 - 5 + 20 - 1);
  EXPECT_LE(GetSeconds(usage, "participant"), 42 + 20 + 1);
  for (const char* resource : {"encoder", "recording"}) {
    EXPECT_GE(GetSeconds(usage, resource), 42 - 5 - 1) << resource;
    EXPECT_LE(GetSeconds(usage, resource), 42 + 25 + 2) << resource;
  }
}

TEST_F(UsageTest, DoesNotCountAPauseOfAllNodes) {
  ScriptedParticipant& alice = Join("alice", 0, "acme~call");
  StartRecording("acme~call");
  world_.RunFor(30s);
  for (const bool is_paused : {true, false}) {
    for (int index = 0; index < kNodeCount; ++index) cluster_.SetNodePaused(index, is_paused);
    world_.RunFor(is_paused ? 60s : 3s);
  }
  alice.Connect(0);
  world_.RunFor(27s);
  ASSERT_TRUE(alice.IsInCall());
  RequestJson("POST", "/v1/calls/acme~call/end");
  world_.RunFor(20s);
  const json::value usage = GetUsage();
  for (const char* resource : {"participant", "encoder", "recording"}) {
    EXPECT_GE(GetSeconds(usage, resource), 60 - 8) << resource;
    EXPECT_LE(GetSeconds(usage, resource), 60 + 2) << resource;
  }
}

TEST_F(UsageTest, CountsAnOutageOfEtcdInWhichOnlyTheControllerFails) {
  ScriptedParticipant& bob = Join("bob", 0, "acme~call");
  const int controller_index = FindController("acme~call");
  Leave(bob);
  api_node_index_ = (controller_index + 1) % kNodeCount;
  ScriptedParticipant& alice = Join("alice", api_node_index_, "acme~call");
  world_.RunFor(20s);
  world_.GetMetadataService().SetAvailable(false);
  cluster_.KillNode(controller_index);
  world_.RunFor(60s);
  world_.GetMetadataService().SetAvailable(true);
  ASSERT_TRUE(cluster_.RestartNode(controller_index, EventDisk::kKept));
  world_.RunFor(20s);
  Leave(alice);
  world_.RunFor(10s);
  EXPECT_GE(SumReportedSeconds(), 100);
  EXPECT_NEAR(GetSeconds(GetUsage(), "participant"), SumReportedSeconds(), kRoundingSeconds);
}

TEST_F(UsageTest, ControllerThatStartsDuringAnOutageCountsEachLeaveWithItsOwnTime) {
  ScriptedParticipant& probe = Join("probe", 0, "acme~call");
  const int controller_index = FindController("acme~call");
  Leave(probe);
  api_node_index_ = (controller_index + 1) % kNodeCount;
  std::map<std::string, WallTime> leave_times;
  // The edges repeat their leaves in the same order in each round.
  for (int late_index = 1; late_index < kNodeCount; ++late_index) {
    std::map<std::string, ScriptedParticipant*> participants;
    for (int index = 1; index < kNodeCount; ++index) {
      const std::string identity =
          fmt::format("{}-{}-{}", index == late_index ? "late" : "early", late_index, index);
      participants[identity] = &Join(identity, (controller_index + index) % kNodeCount, "acme~call");
    }
    world_.GetMetadataService().SetAvailable(false);
    for (const auto& [identity, participant] : participants) {
      world_.RunFor(10s);
      leave_times[identity] = client_host_.GetWallTime();
      Leave(*participant);
    }
    cluster_.KillNode(controller_index);
    world_.RunFor(2s);
    world_.GetMetadataService().SetAvailable(true);
    ASSERT_TRUE(cluster_.RestartNode(controller_index, EventDisk::kKept));
    world_.RunFor(30s);
  }
  for (const json::value& event : events_) {
    if (event.at("type") != "participant.left" || event.at("identity") == "probe") continue;
    const WallTime time(TimeDelta(event.at("time_us").as_int64()));
    EXPECT_LT(std::chrono::abs(time - leave_times.at(event.at("identity").as_string().c_str())), 1s) << event;
  }
  EXPECT_NEAR(GetSeconds(GetUsage(), "participant"), SumReportedSeconds(), kRoundingSeconds);
}

TEST_F(UsageTest, NamesEachRestore) {
  RestoreBackup(world_.GetMetadataService().TakeSnapshot());
  const json::value first_time = GetUsage().at("restore_times_us").at(0);
  RestoreBackup(world_.GetMetadataService().TakeSnapshot());
  EXPECT_THAT(GetUsage().at("restore_times_us").as_array(),
              testing::ElementsAre(first_time, testing::Ne(first_time)));
}

TEST_F(UsageTest, ReadsMoreMetersThanAPageWhileTheyAreAddedToTheTotals) {
  constexpr int kMeterCount = 2500;
  // They fill the first page, so the others are deleted from a page that a query has yet to read.
  constexpr size_t kOpenMeterCount = 1200;
  UsageMeter meter{.days = {{GetDayNumber(client_host_.GetWallTime()), {1min}}}};
  for (int index = 0; index < kMeterCount; ++index) {
    meter.is_closed = std::cmp_greater_equal(index, kOpenMeterCount);
    ASSERT_TRUE(world_.GetMetadataService().ApplyTransaction(
        {.writes = {{GetMeterKey(fmt::format("acme~call-{:03}", index / 7), index),
                     UsageMeterFormat::Encode(meter)}}}));
  }
  Leave(Join("alice", 0, "acme~last"));
  world_.RunFor(14s);
  const double expected_seconds = 60 * kMeterCount + SumReportedSeconds();
  ASSERT_EQ(CountKeys(GetMeterPrefix("acme")), kMeterCount + 1U);
  const HttpRequest request{"GET", fmt::format("/v1/usage?tenant=acme&from={0}&to={0}", GetDate()),
                            "Bearer " + cluster_.GetEndpoints().keys.api_key};
  for (int count = 0; count < 1000 && CountKeys(GetMeterPrefix("acme")) > kOpenMeterCount; ++count) {
    const HttpResponse response = SendRequest(request);
    if (response.status == 503) continue;
    ASSERT_NEAR(GetSeconds(json::parse(response.body), "participant"), expected_seconds, kRoundingSeconds);
    if (CountKeys(GetMeterPrefix("acme")) > kMeterCount) world_.RunFor(20ms);
  }
  EXPECT_EQ(CountKeys(GetMeterPrefix("acme")), kOpenMeterCount);
  EXPECT_NEAR(GetSeconds(GetUsage(), "participant"), expected_seconds, kRoundingSeconds);
}

TEST_F(UsageTest, IsAnErrorWithoutEtcdAndNamesARestore) {
  Join("alice", 0, "acme~call");
  const simulation::SimulatedMetadataService::Snapshot backup = world_.GetMetadataService().TakeSnapshot();
  world_.GetMetadataService().SetAvailable(false);
  EXPECT_EQ(GetUsage("acme", 503).at_pointer("/error/cause"), "control_plane_unavailable");
  world_.GetMetadataService().SetAvailable(true);
  world_.RunFor(10s);
  EXPECT_EQ(GetUsage().at("restore_times_us"), json::array());

  RestoreBackup(backup);
  const json::value usage = GetUsage();
  EXPECT_EQ(usage.at("restore_times_us").as_array().size(), 1U);
  EXPECT_EQ(usage.at("open_call_count"), 0);
  // The backup does not show that the meeting has continued.
  EXPECT_LT(GetSeconds(usage, "participant"), 1);
}

TEST_F(UsageTest, NamesTheCauseOfAnInvalidQuery) {
  for (const auto& [query, cause] :
       std::map<std::string, std::string>{{"from=2100-01-01&to=2100-01-01", "needs the query parameter"},
                                          {"tenant=Acme&from=2100-01-01&to=2100-01-01", "Acme"},
                                          {"tenant=acme&to=2100-01-01", "from="},
                                          {"tenant=acme&from=2100-02-30&to=2100-03-01", "YYYY-MM-DD"},
                                          {"tenant=acme&from=2100-01-01&to=2100-1-2", "YYYY-MM-DD"},
                                          {"tenant=acme&from=2100-01-02&to=2100-01-01", "1 to 366 days"},
                                          {"tenant=acme&from=2100-01-01&to=2101-01-02", "1 to 366 days"},
                                          {"tenant=acme&from=1960-01-01&to=1960-01-01", "too early"},
                                          {"tenant=acme&month=1", "month"}})
    EXPECT_THAT(json::serialize(RequestJson("GET", "/v1/usage?" + query, "", 400)), HasSubstr(cause));
}

class RandomUsageTest : public UsageTest, public testing::WithParamInterface<uint64_t> {
 protected:
  RandomUsageTest() : UsageTest(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomUsageTest,
                         testing::Range<uint64_t>(1, 1 + simulation::GetSeedCount(3)));

TEST_P(RandomUsageTest, EqualsTheWebhooksThroughCrashesMovesAndUnknownOutcomes) {
  SetTenant({"acme", {.max_participant_count = 12}});
  world_.GetMetadataService().SetUnknownOutcomeProbability(0.05);
  const auto draw = [&](size_t count) { return static_cast<int>(client_host_.GenerateRandom() % count); };
  const auto draw_call = [&] { return fmt::format("acme~call-{}", draw(4)); };
  const std::string authorization = "Bearer " + cluster_.GetEndpoints().keys.api_key;
  const auto post = [&](const std::string& target, const std::string& body) {
    client_host_.SendHttpRequest(cluster_.GetEndpoints().http_addresses.at(draw(kNodeCount)),
                                 {"POST", target, authorization, body}, 10s, [](const auto&) {});
  };
  for (int step = 0; step < 120; ++step) {
    const int action = participants_.empty() ? 0 : draw(20);
    if (action < 9) {
      StartJoin(std::to_string(draw(8)), draw(kNodeCount), draw_call());
    } else if (action < 14) {
      ScriptedParticipant& participant = *std::next(participants_.begin(), draw(participants_.size()));
      if (participant.IsInCall()) action < 12 ? Leave(participant) : participant.CloseConnection();
    } else if (action < 17) {
      post(fmt::format("/v1/calls/{}/participants/{}/move", draw_call(), draw(8)),
           fmt::format(R"({{"call_id": "{}"}})", draw_call()));
    } else if (action < 18) {
      post(fmt::format("/v1/calls/{}/participants/{}/remove", draw_call(), draw(8)), "");
    } else {
      const int node_index = draw(kNodeCount);
      cluster_.KillNode(node_index);
      world_.RunFor(1500ms);
      ASSERT_TRUE(cluster_.RestartNode(node_index, EventDisk::kKept));
      for (ScriptedParticipant& participant : participants_) {
        if (participant.node_index == node_index && draw(2) == 0) participant.Connect(draw(kNodeCount));
      }
    }
    world_.RunFor(1ms * draw(1000));
  }
  world_.GetMetadataService().SetUnknownOutcomeProbability(0);
  for (ScriptedParticipant& participant : participants_) participant.CloseConnection();
  world_.RunFor(70s);
  const json::value usage = GetUsage();
  EXPECT_EQ(usage.at("open_call_count"), 0);
  EXPECT_GT(SumReportedSeconds(), 100);
  EXPECT_NEAR(GetSeconds(usage, "participant"), SumReportedSeconds(), kRoundingSeconds);
  // No reservation has leaked.
  for (int index = 0; index < 12; ++index)
    EXPECT_EQ(TryJoin(std::to_string(index), 0, "acme~last"), "joined");
  EXPECT_EQ(TryJoin("excess", 0, "acme~last"), "tenant_participant_limit");
}

class CellUsageTest : public TenantFixture<CellTest> {
 protected:
  bool WaitForProtection(int cell_index, ProtectionState state) {
    const auto has_state = [&] {
      const std::vector<CellRecord> cells =
          DecodeCellTable(cluster_.FindDirectoryService()->ReadRange({std::string(kDirectoryTableKey)}))
              ->cells;
      return std::ranges::find(cells, GetCellName(cell_index), &CellRecord::name)->protection.state == state;
    };
    return world_.RunUntil(has_state, 15s);
  }
  void RunMeeting(int node_index, const CallId& call_id) {
    ScriptedParticipant& participant = Join("alice", node_index, call_id);
    world_.RunFor(3s);
    Leave(participant);
  }
};

TEST_F(CellUsageTest, KeepsAllUsageOfARetiredCell) {
  token_lifetime_ = 1h;
  RunMeeting(kUsNode, "acme~call");
  ASSERT_TRUE(world_.RunUntil([&] { return ListHomes("acme~call").empty(); }, 2 * kHeadRetention));
  // As if the node that has added the call to the totals had failed before it copied them.
  const std::vector<MetadataEntry> copies =
      cluster_.FindDirectoryService()->ReadRange({"/ronde/directory/usage/", true});
  ASSERT_EQ(copies.size(), 1U);
  ASSERT_TRUE(cluster_.FindDirectoryService()->ApplyTransaction({.writes = {{copies[0].key}}}));
  RequestFrom(0, "POST", "/v1/cells/us-0/drain");
  WaitForState("draining", {2});
  RequestFrom(0, "POST", "/v1/cells/us-0/retire");
  // The cells learn of the retirement at different times.
  for (int count = 0; count < 12; ++count) {
    api_node_index_ = 5 * (count % kCellCount);
    const json::value usage = GetUsage();
    if (usage.at("is_complete") == true) {
      EXPECT_NEAR(GetSeconds(usage, "participant"), SumReportedSeconds(), kRoundingSeconds) << count;
    }
  }
  WaitForState("retired", {2});
  cluster_.KillCell(2);
  api_node_index_ = 0;
  const json::value usage = GetUsage();
  EXPECT_NEAR(GetSeconds(usage, "participant"), SumReportedSeconds(), kRoundingSeconds);
  EXPECT_EQ(usage.at("is_complete"), true);
  EXPECT_EQ(usage.at("lost_cells"), json::array());

  cluster_.SetDirectoryKilled(true);
  EXPECT_EQ(GetUsage().at("unreachable_cells"), json::parse(R"(["us-0"])"));
}

TEST_F(CellUsageTest, NamesTheRestoreOfARetiredCell) {
  RestoreBackup(cluster_.GetMetadataService(0).TakeSnapshot());
  world_.RunFor(20s);
  api_node_index_ = 0;
  CompleteCatalog();
  const json::value restore_times = GetUsage().at("restore_times_us");
  ASSERT_EQ(restore_times.as_array().size(), 1U);
  RequestFrom(kUsNode, "POST", fmt::format("/v1/cells/{}/drain", GetCellName(0)));
  WaitForState("draining", {0});
  RequestFrom(kUsNode, "POST", fmt::format("/v1/cells/{}/retire", GetCellName(0)));
  WaitForState("retired", {0});
  cluster_.KillCell(0);
  api_node_index_ = kUsNode;
  EXPECT_EQ(GetUsage().at("restore_times_us"), restore_times);
}

TEST_F(CellUsageTest, KeepsTheEndedCallsOfACellThatNeverReturnsAndNamesIt) {
  for (const int cell_index : {0, 1}) ASSERT_TRUE(WaitForProtection(cell_index, ProtectionState::kProtected));
  RunMeeting(0, "acme~call");
  const int home = ListHomes("acme~call").at(0);
  world_.RunFor(30s);
  cluster_.KillCell(home);
  ASSERT_TRUE(WaitForProtection(home, ProtectionState::kMoved));
  RequestFrom(kUsNode, "POST", fmt::format("/v1/cells/{}/retire-lost", GetCellName(home)));
  world_.RunFor(3s);
  const json::value usage = GetUsage();
  EXPECT_NEAR(GetSeconds(usage, "participant"), SumReportedSeconds(), kRoundingSeconds);
  EXPECT_EQ(usage.at("is_complete"), true);
  EXPECT_THAT(usage.at("lost_cells").as_array(), testing::ElementsAre(json::value(GetCellName(home))));
}

TEST_F(CellUsageTest, NamesALostCellWhoseRetirementWasOnceRefused) {
  for (const int cell_index : {0, 1}) ASSERT_TRUE(WaitForProtection(cell_index, ProtectionState::kProtected));
  RequestFrom(kUsNode, "POST", "/v1/cells/eu-0/retire", "", 409);
  cluster_.KillCell(0);
  ASSERT_TRUE(WaitForProtection(0, ProtectionState::kMoved));
  RequestJson("POST", "/v1/cells/eu-0/retire-lost");
  cluster_.RestartCell(0);
  ASSERT_TRUE(WaitForProtection(0, ProtectionState::kNone));
  world_.RunFor(3s);
  EXPECT_THAT(GetUsage().at("lost_cells").as_array(), testing::ElementsAre(json::value("eu-0")));
}

TEST_F(CellUsageTest, CountsACallOfARestoredBackupNoLongerThanItLasted) {
  for (const int cell_index : {0, 1}) ASSERT_TRUE(WaitForProtection(cell_index, ProtectionState::kProtected));
  world_.RunFor(2s);
  CallId call_id;
  for (int index = 0; index == 0 || ListHomes(call_id).at(0) != 0; ++index) {
    call_id = fmt::format("acme~call-{}", index);
    CreateCall(0, call_id);
  }
  ScriptedParticipant& alice = Join("alice", 0, call_id);
  api_node_index_ = kUsNode;
  world_.RunFor(2s);
  const auto backup = cluster_.GetMetadataService(0).TakeSnapshot();
  Leave(alice);
  world_.RunFor(30s);
  cluster_.KillCell(0);
  ASSERT_TRUE(WaitForProtection(0, ProtectionState::kMoved));
  cluster_.RestoreBackup(backup);
  cluster_.RestartCell(0);
  world_.RunFor(20s);
  const json::value usage = GetUsage();
  EXPECT_THAT(usage.at("unreachable_cells").as_array(), testing::IsEmpty());
  EXPECT_EQ(usage.at("open_call_count"), 0);
  EXPECT_LE(GetSeconds(usage, "participant"), SumReportedSeconds() + kRoundingSeconds);
}

TEST_F(CellUsageTest, DoesNotCountAnOutageThatATakeoverEnds) {
  for (const int cell_index : {0, 1}) ASSERT_TRUE(WaitForProtection(cell_index, ProtectionState::kProtected));
  world_.RunFor(2s);
  CreateCall(0, "acme~call");
  const int home = ListHomes("acme~call").at(0);
  Join("alice", 5 * home, "acme~call");
  api_node_index_ = kUsNode;
  StartRecording("acme~call");
  world_.RunFor(30s);
  for (const int cell_index : {0, 1}) cluster_.KillCell(cell_index);
  world_.RunFor(2min);
  cluster_.RestartCell(1 - home);
  ASSERT_TRUE(WaitForProtection(home, ProtectionState::kMoved));
  world_.RunFor(5s);
  RequestJson("POST", "/v1/calls/acme~call/end");
  cluster_.RestartCell(home);
  world_.RunFor(30s);
  const json::value usage = GetUsage();
  EXPECT_EQ(usage.at("is_complete"), true);
  // Until the last heartbeat, and from the takeover until the end.
  for (const char* resource : {"participant", "encoder", "recording"}) {
    EXPECT_GE(GetSeconds(usage, resource), 30 - 5 - 1) << resource;
    EXPECT_LE(GetSeconds(usage, resource), 30 + 5 + 2) << resource;
  }
}

TEST_F(CellUsageTest, FlagsALostCellAndCountsItsCallOnceAfterItsReturn) {
  for (const int cell_index : {0, 1}) ASSERT_TRUE(WaitForProtection(cell_index, ProtectionState::kProtected));
  world_.RunFor(2s);
  ScriptedParticipant& remote = Join("remote", kAsiaNode, "acme~asia");
  CreateCall(0, "acme~call");
  const int home = ListHomes("acme~call").at(0);
  ScriptedParticipant& alice = Join("alice", 5 * home, "acme~call");
  api_node_index_ = kUsNode;
  StartRecording("acme~call");
  world_.RunFor(10s);
  // This commit leaves minutes in the meter that the partner's copy has too.
  Leave(Join("bob", 5 * home, "acme~call"));
  Leave(remote);
  world_.RunFor(1s);

  cluster_.KillCell(home);
  ASSERT_TRUE(WaitForProtection(home, ProtectionState::kMoved));
  alice.Connect(5 * (1 - home));
  ASSERT_EQ(WaitForOutcome(alice), "joined");
  world_.RunFor(10s);
  const json::value partial_usage = GetUsage();
  EXPECT_EQ(partial_usage.at("is_complete"), false);
  EXPECT_THAT(partial_usage.at("unreachable_cells").as_array(),
              testing::ElementsAre(json::value(GetCellName(home))));
  RequestJson("POST", "/v1/calls/acme~call/end");
  world_.RunFor(10s);

  cluster_.RestartCell(home);
  for (int count = 0; count < 200; ++count) {
    const json::value usage = GetUsage();
    // No complete answer counts the call in both cells.
    if (usage.at("is_complete") == true) {
      ASSERT_NEAR(GetSeconds(usage, "participant"), SumReportedSeconds(), kRoundingSeconds) << count;
    }
    world_.RunFor(100ms);
  }
  const json::value usage = GetUsage();
  EXPECT_EQ(usage.at("is_complete"), true);
  EXPECT_EQ(usage.at("open_call_count"), 0);
  std::vector<int64_t> recording_times_us;
  for (const json::value& event : events_) {
    if (event.at("type") == "recording.started" || event.at("type") == "recording.stopped")
      recording_times_us.push_back(event.at("time_us").as_int64());
  }
  EXPECT_NEAR(GetSeconds(usage, "recording"),
              static_cast<double>(recording_times_us.back() - recording_times_us.front()) / 1e6, 0.01);
}

class LostCellUsageTest : public CellUsageTest {
 protected:
  LostCellUsageTest() {
    for (const int cell_index : {0, 1})
      EXPECT_TRUE(WaitForProtection(cell_index, ProtectionState::kProtected));
    RunMeeting(0, "acme~call");
    home_ = ListHomes("acme~call").at(0);
  }

  void RetireHomeAndExpectUsage() {
    world_.RunFor(30s);
    ASSERT_TRUE(WaitForProtection(home_, ProtectionState::kProtected));
    cluster_.KillCell(home_);
    ASSERT_TRUE(WaitForProtection(home_, ProtectionState::kMoved));
    RequestFrom(kUsNode, "POST", fmt::format("/v1/cells/{}/retire-lost", GetCellName(home_)));
    world_.RunFor(3s);
    api_node_index_ = kUsNode;
    EXPECT_GT(SumReportedSeconds(), 2);
    EXPECT_NEAR(GetSeconds(GetUsage(), "participant"), SumReportedSeconds(), kRoundingSeconds);
  }

  int home_ = 0;
};

TEST_F(LostCellUsageTest, SurvivesRestartsBeforeItsMeterIsAdded) {
  world_.RunFor(6s);
  for (int index = 5 * home_; index < 5 * home_ + 5; ++index) {
    cluster_.KillNode(index);
    ASSERT_TRUE(cluster_.RestartNode(index, EventDisk::kKept));
    world_.RunFor(500ms);
  }
  RetireHomeAndExpectUsage();
}

TEST_F(LostCellUsageTest, SurvivesARebuildOfTheDirectory) {
  simulation::SimulatedMetadataService& directory = *cluster_.FindDirectoryService();
  const auto backup = directory.TakeSnapshot();
  world_.RunFor(40s);
  directory.SetAvailable(false);
  directory.RestoreSnapshot(backup);
  directory.SetAvailable(true);
  ASSERT_THAT(directory.ReadRange({"/ronde/directory/usage/", true}), testing::IsEmpty());
  world_.RunFor(5s);
  RequestFrom(0, "POST", "/v1/cells/rebuild-directory");
  RetireHomeAndExpectUsage();
}

}  // namespace
}  // namespace ronde::tools
