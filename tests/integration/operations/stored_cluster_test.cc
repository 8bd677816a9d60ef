// Starts a cluster on the etcd keys and disks that a simulated cluster of release 0.3.0 has left, in the
// middle of two meetings and while its webhook receiver failed. expected.json has that release's answers at
// that time.

#include "base/hash.h"
#include "base/serialization.h"
#include "platform/files.h"
#include "testing/command_output.h"
#include "tests/integration/calls/host_controls_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

const std::string kFixtureDirectory = RONDE_SOURCE_DIRECTORY "/tests/upgrade/0.3.0/";

// An object in `actual` may have further fields.
void ExpectFields(const json::value& actual, const json::value& expected, const std::string& path) {
  if (expected.is_object() && actual.is_object()) {
    for (const auto& [name, value] : expected.get_object()) {
      ASSERT_TRUE(actual.get_object().contains(name)) << path << " lacks " << name;
      ExpectFields(actual.at(name), value, path + "." + std::string(name));
    }
  } else if (expected.is_array() && actual.is_array()) {
    ASSERT_EQ(actual.get_array().size(), expected.get_array().size()) << path << ": " << actual;
    for (size_t index = 0; index < expected.get_array().size(); ++index)
      ExpectFields(actual.at(index), expected.at(index), fmt::format("{}[{}]", path, index));
  } else if (expected.is_number() && actual.is_double()) {
    EXPECT_DOUBLE_EQ(actual.get_double(), expected.to_number<double>()) << path;
  } else {
    EXPECT_EQ(actual, expected) << path;
  }
}

class StoredClusterTest : public HostControlsFixture<ApiTest> {
 protected:
  void SetUp() override {
    using Snapshot =
        std::tuple<WallTime, std::vector<MetadataEntry>, std::vector<simulation::SimulatedDisk::Snapshot>>;
    const auto [stop_time, entries, disks] = *Deserialize<Snapshot>(
        AsBytes(RunCommand(fmt::format("xz --decompress --stdout '{}cluster.bin.xz'", kFixtureDirectory))));
    for (int index = 0; index < kNodeCount; ++index) cluster_.KillNode(index);
    world_.RunFor(stop_time - client_host_.GetWallTime());
    // This cluster has the same nodes and monitors. Its revision must pass the stored epochs.
    simulation::SimulatedMetadataService& store = world_.GetMetadataService();
    for (const MetadataEntry& entry : entries) {
      if (entry.key.starts_with("/ronde/membership/")) continue;
      do {
        ASSERT_TRUE(store.ApplyTransaction({.writes = {{entry.key, entry.value}}}));
      } while (store.GetEntries().at(entry.key).revision < entry.revision);
    }
    for (int index = 0; index < kNodeCount; ++index) {
      cluster_.GetNodeHost(index).GetDisk().RestoreSnapshot(disks[index]);
      ASSERT_TRUE(cluster_.RestartNode(index, EventDisk::kKept));
    }
    ASSERT_TRUE(cluster_.WaitUntilReady());
    world_.RunFor(2s);
  }

  ScriptedParticipant& Resume(const std::string& identity, int node_index, const CallId& call_id) {
    ScriptedParticipant& participant =
        participants_.emplace_back(client_host_, cluster_.GetEndpoints(), call_id, identity);
    participant.SetResumeToken(expected_.at("resume_tokens").at(identity).as_string().c_str());
    Reconnect(participant, node_index);
    return participant;
  }

  const json::value expected_ = json::parse(*ReadWholeFile(kFixtureDirectory + "expected.json"));
};

TEST_F(StoredClusterTest, ReadsRecordingsDialsStreamsAndUsage) {
  for (const auto& [target, answer] : expected_.at("answers").as_object())
    ExpectFields(RequestJson("GET", target), answer, target);
  for (const auto& [target, hash] : expected_.at("file_hashes").as_object()) {
    const HttpResponse response =
        SendRequest({"GET", target, "Bearer " + cluster_.GetEndpoints().keys.api_key});
    EXPECT_EQ(fmt::format("{:016x}", ComputeHash(AsBytes(response.body))), hash.as_string().c_str())
        << target;
  }
}

TEST_F(StoredClusterTest, ResumesAHostedMeetingWithItsSettings) {
  Resume("host", 1, "hosted");
  Resume("mia", 3, "hosted");
  Resume("vic", 4, "hosted");
  EXPECT_TRUE(IsWaiting(Resume("wendy", 2, "hosted")));
  EXPECT_EQ(WaitForEviction(Resume("mallory", 2, "hosted")), "removed");
  EXPECT_TRUE(Resume("mo", 0, "hosted.breakout-1").IsInCall());
  EXPECT_THAT(ListIdentities("hosted.breakout-1"), testing::ElementsAre("mo"));
  ExpectFields(RequestJson("GET", "/v1/calls/hosted"), expected_.at("hosted_call"), "call");
  ExpectFields(RequestJson("GET", "/v1/calls/hosted/participants"), expected_.at("hosted_participants"),
               "participants");
}

TEST_F(StoredClusterTest, ContinuesARunningRecordingAndDeliversItsWaitingEvents) {
  EXPECT_TRUE(Resume("rae", 2, "running").IsInCall());
  world_.RunFor(5s);
  const json::value& stored = expected_.at("running_recording");
  const json::value recording =
      RequestJson("GET", "/v1/recordings/" + std::string(stored.at("recording_id").as_string()));
  EXPECT_EQ(recording.at("state"), "recording");
  const json::array& stored_segments = stored.at("segments").as_array();
  ASSERT_GT(recording.at("segments").as_array().size(), stored_segments.size());
  for (size_t index = 0; index < stored_segments.size(); ++index)
    ExpectFields(recording.at("segments").at(index), stored_segments[index], "segment");

  json::array events;
  const json::array& waiting_events = expected_.at("waiting_events").as_array();
  for (const json::value& event : events_) {
    if (event.at("call_id") == "running" && events.size() < waiting_events.size()) events.push_back(event);
  }
  ExpectFields(events, waiting_events, "events");
}

TEST_F(StoredClusterTest, AdmitsARoomWithAShortPin) {
  ScriptedRoom room(world_, cluster_, CreateSdp());
  const std::string uri = fmt::format("sip:*{}@node", expected_.at("short_pin").as_string().c_str());
  EXPECT_EQ(room.Dial(0, "pin", [&](SipMessage& invite) { invite.request_uri.text = uri; }).status, 200);
  world_.RunFor(1s);
  EXPECT_EQ(ListIdentities("pin").size(), 1);
}

}  // namespace
}  // namespace ronde::tools
