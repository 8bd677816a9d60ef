// Live streams to an RTMP server.

#include <boost/json/serialize.hpp>

#include "base/failover_budget.h"
#include "pipeline/audio/audio_codec.h"
#include "server/node/node_incarnation.h"
#include "tests/integration/calls/host_controls_test_support.h"
#include "tests/integration/calls/rtmp_server_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;
using Packet = SimulatedRtmpServer::Packet;

constexpr const char* kKey = "secret-key";

class LiveStreamTest : public HostControlsFixture<ApiTest> {
 protected:
  using HostControlsFixture::HostControlsFixture;

  json::value PostStream(const std::string& key = kKey, json::object fields = {}, int expected_status = 200) {
    fields.emplace("url", "rtmp://stream.test/live");
    fields["stream_key"] = key;
    return RequestJson("POST", "/v1/calls/call/streams", json::serialize(fields), expected_status);
  }
  static std::string GetPath(const json::value& stream) {
    return "/v1/calls/call/streams/" + json::serialize(stream.at("stream_id"));
  }
  json::value WaitForState(const char* state, TimeDelta timeout = 5s) {
    const Timestamp deadline = world_.GetNow() + timeout;
    json::value stream;
    do {
      world_.RunFor(100ms);
      stream = RequestJson("GET", path_);
    } while (stream.at("state") != state && world_.GetNow() < deadline);
    EXPECT_EQ(stream.at("state"), state) << stream;
    return stream;
  }
  // Returns the writer's node.
  int StartStream() {
    path_ = GetPath(PostStream());
    return WaitForState("live").at("node_id").to_number<int>();
  }
  // Returns "state" or "state:reason" for each event.
  std::vector<std::string> ListStreamEvents() {
    world_.RunFor(3s);
    std::vector<std::string> names;
    for (const json::value& event : events_) {
      EXPECT_THAT(json::serialize(event), Not(HasSubstr(kKey)));
      if (event.at("type") != "stream.updated") continue;
      const json::value& stream = event.at("stream");
      names.emplace_back(stream.at("state").as_string());
      if (const json::string* reason = stream.at("reason").if_string())
        names.back() += ":" + std::string(*reason);
    }
    return names;
  }
  // Returns the node of each slot in use.
  std::vector<int> ListEncoderNodes() {
    std::vector<int> node_indexes;
    for (int index = 0; index < kNodeCount; ++index) {
      if (const NodeIncarnation* node = cluster_.FindIncarnation(index))
        node_indexes.insert(node_indexes.end(), node->GetRenditionHost().GetUsedSlotCount(), index);
    }
    return node_indexes;
  }
  // Moves the API client and `participant` away from a node that is about to fail.
  void AvoidNode(int node_index, ScriptedParticipant& participant) {
    api_node_index_ = (node_index + 1) % kNodeCount;
    if (participant.node_index != node_index) return;
    participant.Connect(api_node_index_);
    ASSERT_TRUE(world_.RunUntil([&] { return participant.IsInCall(); }, 2s));
  }
  // Checks that connections never overlap, that each track's time increases, and that video resumes with a
  // keyframe. Returns the longest interval without video until now.
  TimeDelta CheckPackets(const SimulatedRtmpServer::Channel& channel) {
    std::array<const Packet*, 2> previous_by_track{};
    int connection_index = 0;
    TimeDelta max_gap{};
    for (const Packet& packet : channel.packets) {
      EXPECT_GE(packet.connection_index, std::exchange(connection_index, packet.connection_index));
      const Packet* previous = std::exchange(previous_by_track[packet.is_video ? 1 : 0], &packet);
      if (previous != nullptr) {
        EXPECT_GT(packet.time, previous->time);
      }
      if (!packet.is_video) continue;
      EXPECT_TRUE(packet.is_keyframe || (previous != nullptr && packet.time - previous->time < 100ms));
      if (previous != nullptr) max_gap = std::max(max_gap, packet.time - previous->time);
    }
    return previous_by_track[1] == nullptr
               ? TimeDelta::max()
               : std::max(max_gap, world_.GetNow() - previous_by_track[1]->arrival_time);
  }

  SimulatedRtmpServer server_{cluster_, static_cast<int>(cluster_.GetEndpoints().http_addresses.size()),
                              client_host_};
  SimulatedRtmpServer::Channel& channel_ = server_.channels[kKey];
  std::string path_;
};

TEST_F(LiveStreamTest, WaitsForAMeetingTellsItsParticipantsAndEndsWithIt) {
  const json::value stream = PostStream();
  EXPECT_EQ(stream.at("url"), "rtmp://stream.test/live");
  path_ = GetPath(stream);
  world_.RunFor(70s);
  WaitForState("waiting");
  EXPECT_THAT(ListEncoderNodes(), ElementsAre());
  ScriptedParticipant& alice = Join("alice", 0);
  ASSERT_TRUE(world_.RunUntil([&] { return channel_.publisher_count > 0; }, 2s));
  EXPECT_EQ(alice.FindLastMessage("call").at("streaming"), true);
  WaitForState("live");
  world_.RunFor(10s);
  EXPECT_LT(CheckPackets(channel_), 300ms);
  EXPECT_GE(std::ranges::count_if(channel_.packets, &Packet::is_keyframe), 5);

  alice.SendMessage(R"({"type": "leave"})");
  WaitForState("stopped", 7s);
  EXPECT_EQ(channel_.publisher_count, 0);
  EXPECT_FALSE(Join("bob", 1).FindLastMessage("call").as_object().contains("streaming"));
  EXPECT_THAT(ListStreamEvents(), ElementsAre("waiting", "connecting", "live", "stopped:meeting_ended"));
  EXPECT_THAT(ListEncoderNodes(), ElementsAre());
}

TEST_F(LiveStreamTest, GuestsWhoWaitNeitherStartAStreamNorKeepItGoing) {
  RequestJson("POST", "/v1/calls", R"({"call_id": "call", "has_waiting_room": true})");
  ScriptedParticipant& early_guest = JoinAs(Role::kGuest, "early", 0);
  ASSERT_TRUE(IsWaiting(early_guest));
  path_ = GetPath(PostStream());
  world_.RunFor(3s);
  EXPECT_THAT(ListEncoderNodes(), ElementsAre());
  early_guest.SendMessage(R"({"type": "leave"})");
  world_.RunFor(10s);
  WaitForState("waiting");

  ScriptedParticipant& host = JoinAs(Role::kModerator, "host", 1);
  WaitForState("live");
  host.SendMessage(R"({"type": "leave"})");
  for (int index = 0; index < 6; ++index) JoinAs(Role::kGuest, fmt::format("guest-{}", index), 2);
  EXPECT_EQ(channel_.publisher_count, 0);
  EXPECT_FALSE(
      JoinAs(Role::kModerator, "next-host", 1).FindLastMessage("call").as_object().contains("streaming"));
  EXPECT_THAT(ListStreamEvents(), ElementsAre("waiting", "connecting", "live", "stopped:meeting_ended"));
}

TEST_F(LiveStreamTest, SurvivesAReloadAndALostConnectionOfItsOnlyParticipant) {
  ScriptedParticipant& bob = Join("bob", 0);
  StartStream();
  bob.SendMessage(R"({"type": "leave"})");
  world_.RunFor(3s);
  ScriptedParticipant& reloaded = Join("bob", 1);
  world_.RunFor(3s);
  reloaded.CloseConnection();
  world_.RunFor(18s);
  Reconnect(reloaded, 2);
  world_.RunFor(2s);
  WaitForState("live");
  CheckPackets(channel_);
  EXPECT_LT(world_.GetNow() - channel_.packets.back().arrival_time, 300ms);
}

TEST_F(LiveStreamTest, EndsWithAMeetingThatAnOutageHasEnded) {
  Join("alice", 0);
  StartStream();
  for (int index = 0; index < kNodeCount; ++index) cluster_.KillNode(index);
  world_.RunFor(3min);
  RestartAllNodes(EventDisk::kKept);
  const size_t packet_count = channel_.packets.size();
  // The new controller refuses joins while Alice may still resume.
  ScriptedParticipant& bob = JoinAs(Role::kGuest, "bob", 1);
  for (int attempt = 0; attempt < 10 && !bob.IsInCall(); ++attempt) Reconnect(bob, 1);
  ASSERT_TRUE(bob.IsInCall());
  world_.RunFor(5s);
  EXPECT_EQ(channel_.packets.size(), packet_count);
  EXPECT_EQ(WaitForState("stopped").at("reason"), "meeting_ended");
}

TEST_F(LiveStreamTest, SharesTheRecordingsCompositeAndStopsOnRequest) {
  ScriptedParticipant& alice = Join("alice", 0);
  RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  StartStream();
  const std::string second_path = GetPath(PostStream("second"));
  world_.RunFor(10s);
  EXPECT_EQ(ListEncoderNodes().size(), 1);
  EXPECT_LE(std::ranges::count_if(channel_.packets, &Packet::is_keyframe), 8);

  EXPECT_EQ(RequestJson("DELETE", path_).at("reason"), "requested");
  EXPECT_EQ(RequestJson("DELETE", path_).at("state"), "stopped");
  world_.RunFor(100ms);
  EXPECT_EQ(channel_.publisher_count, 0);
  EXPECT_LT(CheckPackets(server_.channels["second"]), 300ms);
  EXPECT_EQ(alice.FindLastMessage("call").at("streaming"), true);
  RequestJson("DELETE", second_path);
  world_.RunFor(100ms);
  EXPECT_FALSE(alice.FindLastMessage("call").as_object().contains("streaming"));
}

TEST_F(LiveStreamTest, CarriesSpeechAtItsTimeAndObeysAMute) {
  constexpr size_t kMaxSilentPacketSize = 30;
  ScriptedParticipant& alice = Join("alice", 0);
  StartStream();
  const auto encoder = CreateAudioEncoder(Codec::kOpus, 48'000);
  const auto send_speech = [&] {
    for (int index = 0; index < 50; ++index) {
      alice.SendAudioPacket(encoder->EncodePacket(GenerateTone(450, 20, 48'000)), 20,
                            world_.GetNow().time_since_epoch());
      world_.RunFor(20ms);
    }
    world_.RunFor(1s);
  };
  const auto is_speech = [](const Packet& packet) {
    return !packet.is_video && packet.size > kMaxSilentPacketSize;
  };
  world_.RunFor(1s);
  channel_.packets.clear();
  send_speech();
  EXPECT_NEAR(std::ranges::count_if(channel_.packets, is_speech), 48, 4);
  channel_.packets.clear();
  RequestJson("POST", "/v1/calls/call/participants/alice/mute", R"({"kind": "microphone"})");
  send_speech();
  EXPECT_EQ(std::ranges::count_if(channel_.packets, is_speech), 0);
  EXPECT_GT(std::ranges::count(channel_.packets, false, &Packet::is_video), 90);
}

TEST_F(LiveStreamTest, ValidatesRequestsAndRepeatsThemIdempotently) {
  const auto get_refusal = [&](json::object fields, int expected_status, const std::string& key = kKey) {
    std::string text = json::serialize(PostStream(key, std::move(fields), expected_status));
    EXPECT_THAT(text, Not(HasSubstr(kKey)));
    return text;
  };
  EXPECT_THAT(get_refusal({{"url", "rtmp://other.test/live"}}, 403), HasSubstr("stream_destinations"));
  EXPECT_THAT(get_refusal({{"url", kKey}}, 400), HasSubstr("must start with rtmp://"));
  EXPECT_THAT(get_refusal({{"url", 1}}, 400), HasSubstr("must be a string"));
  EXPECT_THAT(get_refusal({{"key", kKey}}, 400), HasSubstr("unknown field"));
  const json::value stream = PostStream(kKey, {{"idempotency_key", "a"}});
  api_node_index_ = 1;
  EXPECT_EQ(PostStream(kKey, {{"idempotency_key", "a"}}), stream);
  EXPECT_THAT(get_refusal({{"idempotency_key", "a"}}, 409, "other"), HasSubstr("another destination"));
  EXPECT_THAT(get_refusal({}, 409), HasSubstr("already has this url"));
  for (const char* key : {"second", "third", "fourth"}) PostStream(key);
  EXPECT_THAT(get_refusal({}, 429, "fifth"), HasSubstr("4 active streams"));
  RequestJson("GET", "/v1/calls/call/streams/7", "", 404);
  RequestJson("DELETE", "/v1/calls/call/streams/7", "", 404);

  RequestJson("POST", "/v1/calls/call/end");
  get_refusal({}, 409);
  EXPECT_EQ(PostStream(kKey, {{"idempotency_key", "a"}}).at("reason"), "call_ended");
  const json::value streams = RequestJson("GET", "/v1/calls/call/streams").at("streams");
  EXPECT_EQ(streams.as_array().size(), 4);
  EXPECT_THAT(json::serialize(streams), Not(AnyOf(HasSubstr(kKey), HasSubstr("waiting"))));
}

TEST_F(LiveStreamTest, SlowDestinationLosesVideoAndDelaysNoOtherStream) {
  Join("alice", 0);
  StartStream();
  PostStream("second");
  channel_.max_rate = DataRate::FromKbps(600);
  world_.RunFor(40s);
  EXPECT_EQ(WaitForState("live").at("reason"), "destination_slow");
  EXPECT_EQ(channel_.packets.back().connection_index, channel_.packets.front().connection_index);

  channel_.max_rate = DataRate();
  EXPECT_THAT(json::serialize(WaitForState("reconnecting", 12s)), HasSubstr("has taken no data for 10 s"));
  channel_.max_rate.reset();
  world_.RunFor(25s);
  EXPECT_TRUE(WaitForState("live").at("reason").is_null());
  CheckPackets(channel_);
  EXPECT_LT(channel_.max_queued_size, 1 << 20);
  EXPECT_LT(CheckPackets(server_.channels["second"]), 300ms);
}

TEST_F(LiveStreamTest, FailsIfTheDestinationNeverAcceptsItsKey) {
  ScriptedParticipant& alice = Join("alice", 0);
  channel_.is_refused = true;
  path_ = GetPath(PostStream());
  EXPECT_EQ(WaitForState("failed", 40s).at("detail"),
            "the destination has refused the stream with NetStream.Publish.BadName");
  EXPECT_THAT(ListStreamEvents(),
              ElementsAre("connecting", "connecting:destination_error", "failed:destination_error"));
  EXPECT_FALSE(alice.FindLastMessage("call").as_object().contains("streaming"));
  EXPECT_THAT(ListEncoderNodes(), ElementsAre());
}

TEST_F(LiveStreamTest, WritersNodeChecksTheDestinationAgain) {
  path_ = GetPath(PostStream());
  for (int index = 0; index < kNodeCount; ++index)
    cluster_.GetLiveStreamNetwork(index).allowed_servers.clear();
  Join("alice", 0);
  EXPECT_EQ(WaitForState("failed").at("reason"), "configuration_error");
  EXPECT_TRUE(channel_.packets.empty());
}

TEST_F(LiveStreamTest, FailsOverAfterARotationOfTheTokenKey) {
  ScriptedParticipant& alice = Join("alice", 0);
  const int writer = StartStream();
  AvoidNode(writer, alice);
  ClusterKeys keys = cluster_.GetEndpoints().keys;
  keys.token_key = std::string(32, 'n');
  cluster_.ReplaceKeys(keys);
  world_.RunFor(2s);
  cluster_.KillNode(writer);
  world_.RunFor(5s);
  EXPECT_LT(CheckPackets(channel_), 3s);
}

TEST_F(LiveStreamTest, ContinuesWithoutEtcdAndEndsAtARestore) {
  Join("alice", 0);
  StartStream();
  const auto backup = world_.GetMetadataService().TakeSnapshot();
  for (int index = 0; index < 5; ++index) cluster_.KillControlHost(index);
  world_.RunFor(30s);
  for (int index = 0; index < 5; ++index) ASSERT_TRUE(cluster_.RestartControlHost(index));
  world_.RunFor(10s);
  EXPECT_LT(CheckPackets(channel_), 300ms);

  RestoreBackup(backup);
  EXPECT_EQ(WaitForState("stopped", 70s).at("reason"), "call_ended");
  EXPECT_EQ(channel_.publisher_count, 0);
}

class LiveStreamBudgetTest : public LiveStreamTest {
 protected:
  LiveStreamBudgetTest() : LiveStreamTest(1, /*encoder_slots=*/0) {}
};

TEST_F(LiveStreamBudgetTest, ReportsARefusedComposite) {
  Join("alice", 0);
  path_ = GetPath(PostStream());
  world_.RunFor(40s);
  EXPECT_EQ(WaitForState("connecting").at("detail"), "encoder_budget_exhausted");
  EXPECT_EQ(channel_.publisher_count, 0);
}

enum class NodeRole : uint8_t { kWriter, kEncoder, kController };
enum class Fault : uint8_t { kCrash, kPause, kPartition, kDrain };

class LiveStreamFaultTest : public LiveStreamTest,
                            public testing::WithParamInterface<std::tuple<NodeRole, Fault, int>> {
 protected:
  LiveStreamFaultTest() : LiveStreamTest(std::get<2>(GetParam())) {}
};

TEST_P(LiveStreamFaultTest, HasOneWriterAndResumesWithinTheDeadline) {
  const auto [role, fault, seed] = GetParam();
  ScriptedParticipant& alice = Join("alice", 0);
  const int writer = StartStream();
  const int node_index = std::array{writer, ListEncoderNodes().at(0), FindController()}[ToInteger(role)];
  AvoidNode(node_index, alice);
  world_.RunFor(1s + seed * 370ms);
  const auto set_fault = [&, fault = fault](bool is_active) {
    if (fault == Fault::kPause) cluster_.SetNodePaused(node_index, is_active);
    if (fault == Fault::kPartition) {
      ASSERT_TRUE(cluster_.SetNodePartition(node_index, is_active, is_active));
    }
  };
  if (fault == Fault::kCrash) cluster_.KillNode(node_index);
  if (fault == Fault::kDrain) cluster_.DrainNode(node_index);
  set_fault(true);
  world_.RunFor(4s);
  set_fault(false);
  world_.RunFor(4s);

  const TimeDelta gap = CheckPackets(channel_);
  RecordProperty("gap_ms", static_cast<int>(gap / 1ms));
  EXPECT_LT(gap, fault == Fault::kDrain ? 1500ms : kFailoverDeadline);
  EXPECT_EQ(channel_.publisher_count, 1);
  EXPECT_EQ(ListEncoderNodes().size(), 1);
  if (node_index != writer) {
    EXPECT_THAT(ListStreamEvents(), ElementsAre("connecting", "live"));
  } else {
    EXPECT_THAT(ListStreamEvents(),
                ElementsAre("connecting", "live",
                            fault == Fault::kDrain ? "reconnecting:node_drained" : "reconnecting:node_failed",
                            "live"));
  }
}

INSTANTIATE_TEST_SUITE_P(
    Faults, LiveStreamFaultTest,
    testing::Combine(testing::Values(NodeRole::kWriter, NodeRole::kEncoder, NodeRole::kController),
                     testing::Values(Fault::kCrash, Fault::kPause, Fault::kPartition, Fault::kDrain),
                     testing::Range(1, 4)));

}  // namespace
}  // namespace ronde::tools
