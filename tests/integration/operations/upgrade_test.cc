// Starts a cluster on the etcd keys and disks that a simulated cluster of release 0.2.1 has left. Its
// receiver had been down for 10 s, and etcd for 4 s. Node 4 had failed long before, during a meeting that has
// ended since. The expected events and stop times are those of release 0.2.1 after a restart on the same
// data, except that the newest copy of a meeting note decides, where 0.2.1 took the first.

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <sstream>

#include "base/auth/tokens.h"
#include "base/serialization.h"
#include "platform/files.h"
#include "testing/simulated_io/seed_count_test_support.h"
#include "tests/integration/api/api_test_support.h"
#include "tests/integration/sip/sip_room_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr const char* kNotedRecording = "/v1/recordings/noted-3-1a3186bb6698715f";
constexpr const char* kWaitingRecording = "/v1/recordings/waiting-1a3186bb662c056f";

std::string ReadFixture(const std::string& name) {
  return *ReadWholeFile(RONDE_SOURCE_DIRECTORY "/tests/upgrade/" + name, 2 << 20);
}

class UpgradeTest : public ApiTest {
 protected:
  explicit UpgradeTest(uint64_t seed = 1) : ApiTest(seed) {
    using Snapshot =
        std::tuple<WallTime, std::vector<MetadataEntry>, std::vector<simulation::SimulatedDisk::Snapshot>>;
    const auto [stop_time, entries, disks] =
        *Deserialize<Snapshot>(AsBytes(ReadFixture("0.2.1/cluster.bin")));
    for (int index = 0; index < kNodeCount; ++index) cluster_.KillNode(index);
    world_.RunFor(stop_time - client_host_.GetWallTime());
    stop_time_ = stop_time;
    disks_ = disks;
    // This cluster has the same nodes and monitors, with their own revisions.
    for (const MetadataEntry& entry : entries) {
      if (!entry.key.starts_with("/ronde/membership/")) WriteKey(entry.key, entry.value);
    }
  }

  void WriteKey(const std::string& key, const std::optional<std::string>& value) {
    EXPECT_TRUE(world_.GetMetadataService().ApplyTransaction({.writes = {{key, value}}}));
  }
  void StartNodes(std::initializer_list<int> node_indexes) {
    for (const int index : node_indexes) {
      cluster_.GetNodeHost(index).GetDisk().RestoreSnapshot(disks_[index]);
      ASSERT_TRUE(cluster_.RestartNode(index, EventDisk::kKept));
    }
  }
  // Leaves these files only to node 1.
  void RemoveOtherCopies(std::string_view extension) {
    for (const int index : {0, 2, 3, 4})
      std::erase_if(disks_[index],
                    [&](const auto& file) { return file.first.find(extension) != std::string::npos; });
  }

  // The events that the restart causes have its time, and a recording's stop has no order with the others.
  std::map<std::string, std::vector<json::value>> GroupEvents(std::vector<json::value> events) const {
    std::map<std::string, std::vector<json::value>> groups;
    for (json::value& event : events) {
      if (WallTime(TimeDelta(event.at("time_us").as_int64())) > stop_time_) event.at("time_us") = nullptr;
      groups[std::string(event.at(event.at("type") == "recording.stopped" ? "id" : "call_id").as_string())]
          .push_back(event);
    }
    return groups;
  }
  void ExpectEventsOfRestart() {
    std::vector<json::value> expected_events;
    std::istringstream lines(ReadFixture("0.2.1/events_after_restart.jsonl"));
    for (std::string line; std::getline(lines, line);) expected_events.push_back(json::parse(line));
    auto actual_groups = GroupEvents(events_);
    for (const auto& [name, expected] : GroupEvents(expected_events))
      EXPECT_EQ(actual_groups[name], expected);
    EXPECT_EQ(events_.size(), expected_events.size());
  }
  ptrdiff_t CountStopEvents(std::string_view target) const {
    return std::ranges::count_if(events_, [&](const json::value& event) {
      return event.at("type") == "recording.stopped" &&
             target.ends_with(event.at("recording_id").as_string());
    });
  }
  std::string DescribeRecording(const std::string& target) {
    const json::value recording = RequestJson("GET", target);
    std::ostringstream text;
    for (const char* name : {"state", "health", "stop_reason", "stopped_at_us"})
      text << recording.at(name) << ' ';
    text << recording.at("segments").as_array().size();
    return text.str();
  }
  void ExpectRecordingsOfRestart() {
    EXPECT_EQ(DescribeRecording("/v1/recordings/leaving-1a3186bb678373fe"),
              R"("stopped" "ok" "participants_left" 1800001027802000 10)");
    EXPECT_EQ(DescribeRecording("/v1/recordings/running-1a3186bb67058780"),
              R"("stopped" "incomplete" "participants_lost" 1800001033507350 12)");
    EXPECT_EQ(DescribeRecording("/v1/recordings/stopped-1a3186bae682ae48"),
              R"("stopped" "ok" "requested" 1800001009226500 1)");
    EXPECT_EQ(DescribeRecording("/v1/recordings/stopping-1a3186bb681206f8"),
              R"("stopped" "incomplete" "requested" 1800001035010000 12)");
    EXPECT_EQ(DescribeRecording(kNotedRecording),
              R"("stopped" "empty" "participants_lost" 1800001033105000 0)");
    EXPECT_EQ(DescribeRecording(kWaitingRecording), R"("recording" "ok" null null 0)");
  }
  std::string GetRefusal(const CallId& call_id, const std::string& identity) {
    ScriptedParticipant participant(client_host_, cluster_.GetEndpoints(), call_id, identity);
    participant.Connect(0);
    return WaitForEviction(participant);
  }
  void ExpectSettings() {
    EXPECT_EQ(GetRefusal("moderated", "mallory"), "removed");
    EXPECT_EQ(GetRefusal("ended", "eve"), "call_ended");
    Join("eve", 0, "reopened");
    Join("rita", 0, "moderated");
    Join("mia", 0, "moderated");
    const json::value participants =
        RequestJson("GET", "/v1/calls/moderated/participants").at("participants");
    EXPECT_EQ(participants.as_array().size(), 2);
    for (const json::value& participant : participants.as_array())
      EXPECT_EQ(json::serialize(participant.at("muted")),
                participant.at("identity") == "mia" ? R"(["microphone"])" : "[]");
    EXPECT_EQ(RequestJson("GET", "/v1/calls/moderated").at("layout"), "speaker");
  }
  std::vector<std::string> ListOldKeysAndFiles() {
    std::vector<std::string> names;
    for (const char* prefix : {"call-settings/", "created-calls/", "active-recordings/", "recording-fences/",
                               "/ronde/upgrade/nodes/"}) {
      for (const MetadataEntry& entry : world_.GetMetadataService().ReadRange({prefix, true}))
        names.push_back(entry.key);
    }
    for (int index = 0; index < kNodeCount; ++index) {
      for (const auto& [name, data] : cluster_.GetNodeHost(index).GetDisk().TakeSnapshot()) {
        for (const char* extension :
             {".events", ".meeting", ".meetings", ".pins", ".sessions", ".settings"}) {
          if (name.ends_with(extension)) names.push_back(name);
        }
      }
    }
    return names;
  }

  WallTime stop_time_;
  std::vector<simulation::SimulatedDisk::Snapshot> disks_;
};

TEST_F(UpgradeTest, MigratesEverythingInOneStart) {
  StartNodes({0, 1, 2, 3, 4});
  ASSERT_TRUE(cluster_.WaitUntilReady());
  EXPECT_LT(client_host_.GetWallTime() - stop_time_, 5s);
  world_.RunFor(15s);
  ExpectEventsOfRestart();
  EXPECT_EQ(repeated_event_count_, 0);
  ExpectRecordingsOfRestart();
  EXPECT_THAT(ListOldKeysAndFiles(), IsEmpty());
  EXPECT_EQ(world_.GetMetadataService().ReadRange({"/ronde/upgrade/", true}).size(), 1);
  EXPECT_THAT(json::serialize(RequestJson("GET", "/v1/calls")),
              testing::AllOf(HasSubstr("moderated"), HasSubstr("reopened")));
  EXPECT_THAT(json::serialize(RequestJson("GET", "/v1/calls/moderated/explain")), HasSubstr("mallory"));
  ExpectSettings();

  ScriptedRoom room(world_, cluster_, CreateSdp());
  EXPECT_EQ(
      room.Dial(0, "moderated", [](SipMessage& invite) { invite.request_uri.text = "sip:*513556914@node"; })
          .status,
      200);
  Join("wanda", 0, "waiting");
  world_.RunFor(5s);
  EXPECT_FALSE(RequestJson("GET", kWaitingRecording).at("segments").as_array().empty());
}

TEST_F(UpgradeTest, RefusesTheResumeTokensOfEarlierReleases) {
  StartNodes({0, 1, 2, 3, 4});
  ASSERT_TRUE(cluster_.WaitUntilReady());
  for (const char* name :
       {"0.1.0/resume_token.bin", "0.1.0/viewer_resume_token.bin", "0.2.0/resume_token.bin"}) {
    ScriptedParticipant ada(client_host_, cluster_.GetEndpoints(), "standup", "ada");
    ada.SetResumeToken(CreateResumeToken(AsBytes(ReadFixture(name)), stop_time_ + 1h,
                                         cluster_.GetEndpoints().keys.token_key));
    ada.Connect(0);
    EXPECT_THAT(WaitForEviction(ada), HasSubstr("join again")) << name;
  }
}

TEST_F(UpgradeTest, ServesNothingUntilTheOtherDisksAreMigrated) {
  RemoveOtherCopies(".meeting");
  StartNodes({0, 2, 3, 4});
  world_.RunFor(20s);
  EXPECT_THAT(json::serialize(RequestJson("GET", "/v1/calls/moderated", "", 503)), HasSubstr("migrating"));
  EXPECT_THAT(GetRefusal("noted-3", "stranger"), HasSubstr("unavailable"));
  EXPECT_THAT(events_, IsEmpty());
  cluster_.DrainNode(4);
  world_.RunFor(1s);
  EXPECT_THAT(world_.GetMetadataService().ReadRange({"/ronde/membership/nodes/4"}), IsEmpty());
  StartNodes({1});
  world_.RunFor(15s);
  ExpectEventsOfRestart();
  ExpectRecordingsOfRestart();
}

TEST_F(UpgradeTest, LateNodeRepeatsNoEventAndEndsNoMeetingThatHasEnded) {
  StartNodes({0, 1, 2});
  world_.RunFor(40s);
  ExpectEventsOfRestart();
  StartNodes({3, 4});
  world_.RunFor(40s);
  ExpectEventsOfRestart();
  EXPECT_EQ(repeated_event_count_, 0);
  EXPECT_THAT(ListOldKeysAndFiles(), IsEmpty());
}

TEST_F(UpgradeTest, LateNodeStopsTheRecordingOfAMeetingThatOnlyItKnows) {
  RemoveOtherCopies(".meeting");
  StartNodes({0, 2, 3, 4});
  world_.RunFor(40s);
  ASSERT_EQ(RequestJson("GET", kNotedRecording).at("state"), "recording");
  StartNodes({1});
  world_.RunFor(10s);
  ExpectRecordingsOfRestart();
  ExpectEventsOfRestart();
  const ScriptedParticipant& stranger = Join("stranger", 0, "noted-3");
  world_.RunFor(3s);
  EXPECT_EQ(stranger.FindLastMessage("call").at("recording"), false);
}

TEST_F(UpgradeTest, LateReplicasMoveTheStopToTheLastSavedActivity) {
  const std::string target = "/v1/recordings/running-1a3186bb67058780";
  const auto has_segments = [&](int index) {
    return std::ranges::any_of(disks_[index],
                               [](const auto& file) { return file.first.starts_with("running-"); });
  };
  for (int index = 0; index < kNodeCount; ++index) {
    if (!has_segments(index)) StartNodes({index});
  }
  world_.RunFor(60s);
  ASSERT_THAT(world_.GetMetadataService().ReadRange({"active-recordings/", true}), IsEmpty());
  for (int index = 0; index < kNodeCount; ++index) {
    if (has_segments(index)) StartNodes({index});
  }
  world_.RunFor(20s);
  EXPECT_EQ(DescribeRecording(target), R"("stopped" "incomplete" "participants_lost" 1800001033507350 12)");
  EXPECT_THAT(world_.GetMetadataService().ReadRange({"/ronde/upgrade/stops/", true}), IsEmpty());
}

TEST_F(UpgradeTest, EventsOfALateNodeFollowTheMeetingInProgress) {
  RemoveOtherCopies(".events");
  StartNodes({0, 2, 3, 4});
  world_.RunFor(40s);
  ScriptedParticipant& alice = Join("alice", 0, "queued");
  StartNodes({1});
  world_.RunFor(10s);
  alice.SendMessage(R"({"type": "leave"})");
  world_.RunFor(10s);
  const std::vector<json::value> events = GroupEvents(events_)["queued"];
  ASSERT_EQ(events.size(), 4 + 122);
  EXPECT_EQ(events[3].at("type"), "call.ended");
  EXPECT_EQ(events[5].at("identity"), "guest0");
}

TEST_F(UpgradeTest, MigratesTheSettingsOfEarlierReleasesAndRefusesUnreadableOnes) {
  // The fixtures have expired, so they must leave no trace.
  WriteKey("call-settings/first", ReadFixture("0.1.0/call_settings.bin"));
  WriteKey("call-settings/second", ReadFixture("0.2.0/call_settings.bin"));
  WriteKey("call-settings/damaged", "\x02\xff");
  StartNodes({0, 1, 2, 3, 4});
  ASSERT_TRUE(cluster_.WaitUntilReady());
  Join("ada", 0, "first");
  Join("ada", 0, "second");
  EXPECT_THAT(GetRefusal("damaged", "ada"), HasSubstr("error"));
}

TEST_F(UpgradeTest, WaitsForNoNodeThatHasNothingToMigrate) {
  for (const char* prefix : {"call-settings/", "active-recordings/", "recording-fences/"}) {
    for (const MetadataEntry& entry : world_.GetMetadataService().ReadRange({prefix, true}))
      WriteKey(entry.key, {});
  }
  RemoveOtherCopies(".events");
  RemoveOtherCopies(".meeting");
  StartNodes({0, 2, 3, 4});
  world_.RunFor(5s);
  StartNodes({1});
  world_.RunFor(3s);
  EXPECT_EQ(GroupEvents(events_)["queued"].size(), 122);
}

TEST_F(UpgradeTest, MigratesARestoredBackup) {
  cluster_.RestoreBackup(world_.GetMetadataService().TakeSnapshot());
  StartNodes({0, 1, 2, 3, 4});
  world_.RunFor(5s);
  CompleteCatalog();
  world_.RunFor(10s);
  EXPECT_EQ(GetRefusal("moderated", "mallory"), "removed");
  EXPECT_EQ(RequestJson("GET", kWaitingRecording).at("stop_reason"), "catalog_restored");
  EXPECT_EQ(CountStopEvents(kWaitingRecording), 1);
  EXPECT_EQ(GroupEvents(events_)["queued"].size(), 122);
  EXPECT_THAT(ListOldKeysAndFiles(), IsEmpty());
}

TEST_F(UpgradeTest, KeepsTheFilesOfAnUnreadableDisk) {
  RemoveOtherCopies(".meeting");
  StartNodes({0, 1, 2, 3, 4});
  cluster_.GetNodeHost(1).GetDisk().SetUnreadable(true);
  world_.RunFor(20s);
  cluster_.GetNodeHost(1).GetDisk().SetUnreadable(false);
  world_.RunFor(20s);
  ExpectRecordingsOfRestart();
  ExpectEventsOfRestart();
}

class InterruptedUpgradeTest : public UpgradeTest, public testing::WithParamInterface<int> {
 protected:
  InterruptedUpgradeTest() : UpgradeTest(GetParam()) {}

  int Draw(int count) { return static_cast<int>(client_host_.GenerateRandom() % count); }
};

TEST_P(InterruptedUpgradeTest, HasTheSameResult) {
  get_receiver_status_ = [] { return 503; };
  world_.GetMetadataService().SetLatency(5ms, 10ms);
  world_.GetMetadataService().SetUnknownOutcomeProbability(0.03);
  StartNodes({0, 1, 2, 3, 4});
  for (int round = 0; round < 12; ++round) {
    world_.RunFor(Draw(700) * 1ms);
    for (int index = 0; index < kNodeCount; ++index) {
      if (Draw(3) == 0) std::ignore = cluster_.RestartNode(index, EventDisk::kKept);
    }
  }
  world_.GetMetadataService().SetUnknownOutcomeProbability(0);
  world_.RunFor(40s);
  get_receiver_status_ = [] { return 200; };
  world_.RunFor(61s);
  ExpectEventsOfRestart();
  EXPECT_EQ(repeated_event_count_, 0);
  ExpectRecordingsOfRestart();
  ExpectSettings();
  EXPECT_THAT(ListOldKeysAndFiles(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, InterruptedUpgradeTest, testing::Range(1, simulation::GetSeedCount(6) + 1));

TEST_F(UpgradeTest, MigratesRestoredBackupOfTheEarlierReleaseOnceTheCatalogIsComplete) {
  RestoreBackup(world_.GetMetadataService().TakeSnapshot());
  StartNodes({0, 1, 2, 3, 4});
  world_.RunFor(60s);
  EXPECT_THAT(json::serialize(RequestJson("GET", "/v1/recordings", "", 503)),
              HasSubstr("ronde cluster restore"));
  CompleteCatalog();
  world_.RunFor(20s);
  EXPECT_EQ(DescribeRecording("/v1/recordings/stopped-1a3186bae682ae48"),
            R"("stopped" "ok" "requested" 1800001009226500 1)");
  const json::value interrupted = RequestJson("GET", "/v1/recordings/running-1a3186bb67058780");
  EXPECT_EQ(interrupted.at("stop_reason"), "catalog_restored");
  EXPECT_EQ(interrupted.at("segments").as_array().size(), 12);
  EXPECT_EQ(RequestJson("GET", kWaitingRecording).at("stop_reason"), "catalog_restored");
  EXPECT_EQ(CountStopEvents(kWaitingRecording), 1);
  ExpectSettings();
  EXPECT_THAT(ListOldKeysAndFiles(), IsEmpty());
}

}  // namespace
}  // namespace ronde::tools
