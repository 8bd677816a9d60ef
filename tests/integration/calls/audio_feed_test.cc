// Each speaker sends numbered packets. A reader must get each of them once, or a gap that covers it.

#include <fmt/format.h>

#include <random>

#include "base/auth/base64.h"
#include "pipeline/audio/audio_codec.h"
#include "server/node/node_incarnation.h"
#include "testing/known_issue.h"
#include "tests/integration/calls/host_controls_test_support.h"
#include "tests/integration/cells/cell_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr uint8_t kSpeechLevel = 20;

std::string GetString(const json::value& object, std::string_view name) {
  return std::string(object.at(name).as_string());
}

WallTime GetTime(const json::value& object, std::string_view name) {
  return WallTime(TimeDelta(object.at(name).to_number<int64_t>()));
}

// A client of the feed's WebSocket.
class FeedClient {
 public:
  FeedClient(simulation::SimulatedHost& host, const ClusterEndpoints& endpoints)
      : start_fields{{"type", "start"}, {"key", endpoints.keys.api_key}},
        host_(host),
        endpoints_(endpoints) {}

  // Resumes if it has a position.
  void Connect(int index) {
    Close();
    node_index = index;
    is_open = true;
    message_time = host_.GetNow();
    host_.ConnectWebSocket(endpoints_.http_addresses.at(index), target, 500ms,
                           guard_.Bind([this](Result<std::unique_ptr<WebSocket>> web_socket) {
                             is_open = web_socket.IsOk();
                             if (!is_open) return;
                             web_socket_ = *std::move(web_socket);
                             web_socket_->SetCallbacks({std::bind_front(&FeedClient::HandleMessage, this),
                                                        [this] { is_open = false; }});
                             web_socket_->SendMessage(json::serialize(start_fields));
                           }));
  }
  void Close() {
    guard_.CancelCallbacks();
    web_socket_.reset();
    is_open = false;
  }
  std::vector<std::string> ListGapReasons() const {
    std::vector<std::string> reasons;
    reasons.reserve(gaps.size());
    for (const json::value& gap : gaps) reasons.push_back(GetString(gap, "reason"));
    return reasons;
  }
  bool IsInGap(WallTime time) const {
    return std::ranges::any_of(gaps, [time](const json::value& gap) {
      return GetTime(gap, "start_time_us") <= time && time <= GetTime(gap, "end_time_us");
    });
  }

  std::string target = "/v1/calls/call/audio";
  json::object start_fields;
  int node_index = 0;
  bool is_open = false;
  Timestamp message_time;
  std::optional<WallTime> start_time;
  std::vector<json::value> frames;
  std::vector<json::value> gaps;
  json::value heartbeat;
  json::value error;
  std::function<void(const json::value& frame)> on_frame = [](const json::value&) {};

  void HandleMessage(std::string_view text) {
    const json::value message = json::parse(text);
    message_time = host_.GetNow();
    if (message.at("type") == "error") return void(error = message);
    start_fields["position"] = message.at("position");
    if (message.at("type") == "started") start_time = GetTime(message, "start_time_us");
    if (message.at("type") == "gap") gaps.push_back(message);
    if (message.at("type") == "heartbeat") heartbeat = message;
    if (message.at("type") != "audio") return;
    for (const json::value& frame : message.at("frames").as_array()) on_frame(frames.emplace_back(frame));
  }

 private:
  simulation::SimulatedHost& host_;
  const ClusterEndpoints& endpoints_;
  std::unique_ptr<WebSocket> web_socket_;
  CallbackGuard guard_;
};

// Passes messages on, and reports a queue that a test sets.
class ThrottledWebSocket : public WebSocket {
 public:
  ThrottledWebSocket(FeedClient& client, const size_t& queued_size)
      : client_(client), queued_size_(queued_size) {}

  void SetCallbacks(Callbacks new_callbacks) override { callbacks = std::move(new_callbacks); }
  void SendMessage(std::string message) override { client_.HandleMessage(message); }
  size_t GetQueuedSize() const override { return queued_size_; }

  Callbacks callbacks;

 private:
  FeedClient& client_;
  const size_t& queued_size_;
};

struct SentPacket {
  std::string identity;
  WallTime time;
};

template <typename Base>
class AudioFeedFixture : public HostControlsFixture<Base> {
 protected:
  explicit AudioFeedFixture(uint64_t seed = 1) : HostControlsFixture<Base>(seed) {}

  ScriptedParticipant& AddSpeaker(const std::string& identity, int node_index,
                                  const CallId& call_id = "call") {
    return *(speakers_[identity] = &this->JoinAs(Role::kGuest, identity, node_index, call_id));
  }

  FeedClient& AddReader() { return readers_.emplace_back(this->client_host_, this->cluster_.GetEndpoints()); }

  // Returns at the feed's start time.
  FeedClient& StartReader(int node_index) {
    FeedClient& reader = AddReader();
    reader.Connect(node_index);
    EXPECT_TRUE(this->world_.RunUntil(
        [&] { return reader.start_time && this->client_host_.GetWallTime() > *reader.start_time; }, 5s))
        << reader.error;
    return reader;
  }

  // Runs the world while each connected speaker sends a packet every 20 ms.
  void SendSpeech(TimeDelta duration) {
    for (TimeDelta time{}; time < duration; time += kAudioPacketDuration) {
      for (const auto& [identity, speaker] : speakers_) {
        Bytes payload = {0xf8};
        AppendBytes(payload, AsBytes(fmt::format("{:08}", sent_packets_.size())));
        if (speaker->IsInCall() &&
            speaker->SendAudioPacket(std::move(payload), kSpeechLevel,
                                     this->client_host_.GetNow().time_since_epoch() - rtp_clock_lag_))
          sent_packets_.push_back({identity, this->client_host_.GetWallTime()});
      }
      this->world_.RunFor(kAudioPacketDuration);
    }
  }

  // Checks the identity, the capture time and the order of each frame. Returns the packets that it lacks.
  std::vector<SentPacket> ListMissingPackets(const FeedClient& reader) {
    this->world_.RunFor(2s);
    std::set<size_t> indexes;
    std::map<std::string, WallTime> times_by_stream;
    for (const json::value& frame : reader.frames) {
      const std::string payload = *DecodeBase64(GetString(frame, "data"));
      if (IsLossPacket(AsBytes(payload))) continue;
      const size_t index = std::stoul(payload.substr(1));
      EXPECT_TRUE(indexes.insert(index).second) << "duplicate: " << frame;
      EXPECT_EQ(GetString(frame, "identity"), sent_packets_.at(index).identity);
      const WallTime time = GetTime(frame, "capture_time_us");
      EXPECT_LT(std::exchange(times_by_stream[GetString(frame, "stream_id")], time), time);
      if (checks_capture_times_) {
        EXPECT_LT(std::chrono::abs(time - sent_packets_.at(index).time), 100ms);
      }
    }
    std::vector<SentPacket> missing;
    for (size_t index = 0; index < sent_packets_.size(); ++index) {
      if (!indexes.contains(index) && sent_packets_[index].time >= *reader.start_time)
        missing.push_back(sent_packets_[index]);
    }
    return missing;
  }

  void ExpectCompleteAudio(const FeedClient& reader) {
    EXPECT_EQ(ListMissingPackets(reader).size(), 0);
    EXPECT_THAT(reader.gaps, IsEmpty());
    EXPECT_GT(reader.frames.size(), 40);
  }

  // Returns the count of the missing packets.
  size_t ExpectGapsCoverLosses(const FeedClient& reader) {
    const std::vector<SentPacket> missing = ListMissingPackets(reader);
    for (const SentPacket& packet : missing) {
      if (reader.IsInGap(packet.time)) continue;
      ADD_FAILURE() << "no gap covers the packet of " << packet.identity << " at "
                    << packet.time.time_since_epoch().count() << ": " << testing::PrintToString(reader.gaps);
      break;
    }
    return missing.size();
  }

  static bool HasNotice(const ScriptedParticipant& participant) {
    const json::value call = participant.FindLastMessage("call");
    return call.is_object() && call.as_object().contains("audio_feed");
  }

  std::map<std::string, ScriptedParticipant*> speakers_;
  std::list<FeedClient> readers_;
  std::vector<SentPacket> sent_packets_;
  bool checks_capture_times_ = true;
  TimeDelta rtp_clock_lag_{};
};

class AudioFeedTest : public AudioFeedFixture<ApiTest> {
 protected:
  using AudioFeedFixture::AudioFeedFixture;

  // Returns the controller's node, on which nobody stays.
  int StartCall() {
    ScriptedParticipant& first = Join("first", 0);
    const int controller = FindController();
    first.SendMessage(R"({"type": "leave"})");
    api_node_index_ = (controller + 4) % kNodeCount;
    return controller;
  }

  std::string AddKey(const std::string& tenant, std::set<Scope> scopes) {
    ClusterKeys keys = cluster_.GetEndpoints().keys;
    const std::string name = fmt::format("key-{}", key_count_++);
    std::string secret = fmt::format("{:_<32}", name);
    EXPECT_TRUE(AddScopedKey(keys, {name, secret, tenant, std::move(scopes)}));
    cluster_.ReplaceKeys(keys);
    return secret;
  }

  // Returns the code and the message of the error that ends the connection.
  std::string ReadRefusal(const json::object& fields, const std::string& target = "/v1/calls/call/audio") {
    FeedClient& reader = AddReader();
    reader.target = target;
    for (const auto& [name, value] : fields) reader.start_fields[name] = value;
    reader.Connect(0);
    if (!world_.RunUntil([&] { return !reader.is_open; }, 1s)) return "open";
    return fmt::format("{}: {}", GetString(reader.error, "code"), GetString(reader.error, "message"));
  }

  int key_count_ = 0;
};

TEST_F(AudioFeedTest, KeepsTheCaptureTimesOfASpeakerWhoseRtpClockPausesInAMute) {
  ScriptedParticipant& speaker = AddSpeaker("a", 0);
  const FeedClient& reader = StartReader(1);
  SendSpeech(1s);
  speaker.SendMessage(R"({"type": "source", "kind": "microphone", "enabled": false})");
  world_.RunFor(3s);
  speaker.SendMessage(R"({"type": "source", "kind": "microphone", "enabled": true})");
  world_.RunFor(100ms);
  rtp_clock_lag_ = 3100ms;
  SendSpeech(1s);
  ExpectCompleteAudio(reader);
}

TEST_F(AudioFeedTest, GivesEverySpeakerToEachReader) {
  // A listener gets only three of one edge's speakers.
  for (const char* identity : {"a", "b", "c", "d", "e"}) AddSpeaker(identity, 0);
  AddSpeaker("f", 1);
  const FeedClient& first = StartReader(2);
  SendSpeech(1s);
  const FeedClient& second = StartReader(0);
  SendSpeech(1s);
  AddSpeaker("late", 3);
  SendSpeech(1s);
  ExpectCompleteAudio(first);
  ExpectCompleteAudio(second);
  EXPECT_EQ(first.frames.size(), sent_packets_.size());
  EXPECT_EQ(second.frames.size(), sent_packets_.size() - 6 * 50);
  EXPECT_EQ(first.heartbeat.at("participant_count"), 7);
}

TEST_F(AudioFeedTest, StartsWithTheFirstPacketOfACallThatBeginsLater) {
  const FeedClient& reader = StartReader(2);
  world_.RunFor(20s);
  EXPECT_EQ(reader.heartbeat.at("participant_count"), 0);
  speakers_["alice"] = &participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "alice");
  speakers_["alice"]->Connect(1);
  SendSpeech(2s);
  ExpectCompleteAudio(reader);
}

TEST_F(AudioFeedTest, DecodesToPcmOfEachSampleRate) {
  ScriptedParticipant& alice = Join("alice", 0);
  StartReader(1);
  for (const int sample_rate : {8'000, 12'000, 16'000, 24'000, 48'000}) {
    FeedClient& reader = AddReader();
    reader.start_fields["format"] = "pcm";
    reader.start_fields["sample_rate"] = sample_rate;
    reader.Connect(2);
    world_.RunFor(200ms);
    const std::unique_ptr<AudioEncoder> encoder = CreateAudioEncoder(Codec::kOpus, 48'000);
    for (int count = 0; count < 25; ++count) {
      alice.SendAudioPacket(encoder->EncodePacket(GenerateTone(1000, kSpeechLevel, 48'000)), kSpeechLevel,
                            client_host_.GetNow().time_since_epoch());
      world_.RunFor(kAudioPacketDuration);
    }
    world_.RunFor(500ms);
    ASSERT_EQ(reader.frames.size(), 25);
    const std::string bytes = *DecodeBase64(GetString(reader.frames.back(), "data"));
    Samples samples(sample_rate / 50);
    ASSERT_EQ(bytes.size(), 2 * samples.size());
    std::memcpy(samples.data(), bytes.data(), bytes.size());
    EXPECT_NEAR(ComputeAudioLevel(samples), kSpeechLevel, 2);
    int crossing_count = 0;
    for (size_t index = 1; index < samples.size(); ++index)
      crossing_count += static_cast<int>((samples[index - 1] < 0) != (samples[index] < 0));
    EXPECT_NEAR(crossing_count, 40, 1) << sample_rate;
  }
}

TEST_F(AudioFeedTest, TellsParticipantsBeforeTheirAudioIsDeliveredAndAfterTheEnd) {
  const ScriptedParticipant& alice = AddSpeaker("alice", 0);
  EXPECT_FALSE(HasNotice(alice));
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call/audio").at("is_running"), false);
  SendSpeech(1s);
  FeedClient& reader = AddReader();
  reader.on_frame = [&](const json::value& frame) {
    EXPECT_TRUE(HasNotice(*speakers_.at(GetString(frame, "identity"))));
  };
  reader.Connect(1);
  ASSERT_TRUE(world_.RunUntil([&] { return HasNotice(alice); }, 1s));
  const WallTime notice_time = client_host_.GetWallTime();
  speakers_["bob"] = &participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "bob");
  speakers_["bob"]->Connect(2);
  SendSpeech(3s);
  ExpectCompleteAudio(reader);
  EXPECT_GT(GetTime(reader.frames.front(), "capture_time_us"), notice_time + 900ms);
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call/audio").at("is_running"), true);

  reader.Close();
  world_.RunFor(14s);
  EXPECT_TRUE(HasNotice(alice));
  world_.RunFor(2s);
  EXPECT_FALSE(HasNotice(alice));
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call/audio").at("is_running"), false);

  // Nothing of the time without a notice is delivered later.
  SendSpeech(1s);
  const size_t frame_count = reader.frames.size();
  reader.Connect(3);
  EXPECT_EQ(ExpectGapsCoverLosses(reader), 2 * 50);
  EXPECT_EQ(reader.frames.size(), frame_count);
  EXPECT_THAT(reader.ListGapReasons(), Contains("feed_restarted"));
}

TEST_F(AudioFeedTest, OmitsWhoeverIsMutedRemovedWaitingOrWithoutPermission) {
  for (const char* identity : {"alice", "muted", "removed", "demoted"}) AddSpeaker(identity, 1);
  RequestJson("PATCH", "/v1/calls/call", R"({"has_waiting_room": true})");
  ScriptedParticipant& waiting = JoinAs(Role::kGuest, "waiting", 2);
  ASSERT_TRUE(IsWaiting(waiting));
  FeedClient& reader = StartReader(3);
  const auto list_speakers = [&] {
    world_.RunFor(1s);
    reader.frames.clear();
    for (int count = 0; count < 25; ++count) {
      for (ScriptedParticipant& participant : participants_)
        participant.SendAudioPacket({0xf8, 1, 2}, kSpeechLevel, client_host_.GetNow().time_since_epoch());
      world_.RunFor(kAudioPacketDuration);
    }
    world_.RunFor(1s);
    std::set<std::string> identities;
    for (const json::value& frame : reader.frames) identities.insert(GetString(frame, "identity"));
    return identities;
  };
  EXPECT_THAT(list_speakers(), ElementsAre("alice", "demoted", "muted", "removed"));
  RequestJson("POST", "/v1/calls/call/participants/muted/mute");
  RequestJson("POST", "/v1/calls/call/participants/removed/remove");
  RequestJson("PATCH", "/v1/calls/call/participants/demoted", R"({"can_publish": false})");
  EXPECT_THAT(list_speakers(), ElementsAre("alice"));
  RequestJson("POST", "/v1/calls/call/participants/waiting/admit");
  EXPECT_THAT(list_speakers(), ElementsAre("alice", "waiting"));
  EXPECT_TRUE(HasNotice(waiting));
  EXPECT_THAT(reader.gaps, IsEmpty());
}

TEST_F(AudioFeedTest, ResumesWithoutLossAfterItsNodeAndTheControllerFail) {
  const int controller = StartCall();
  AddSpeaker("alice", (controller + 1) % 5);
  AddSpeaker("bob", (controller + 2) % 5);
  FeedClient& reader = StartReader(controller);
  SendSpeech(1010ms);
  cluster_.KillNode(controller);
  SendSpeech(5s);
  reader.Connect((controller + 3) % 5);
  SendSpeech(2s);
  ExpectCompleteAudio(reader);
}

TEST_F(AudioFeedTest, ResumesWithTheSpeechOfAnEdgeThatCameAndWent) {
  AddSpeaker("alice", 0);
  FeedClient& reader = StartReader(1);
  reader.Close();
  ScriptedParticipant& visitor = AddSpeaker("visitor", 2);
  SendSpeech(1s);
  visitor.SendMessage(R"({"type": "leave"})");
  speakers_.erase("visitor");
  SendSpeech(5s);
  reader.Connect(3);
  ExpectCompleteAudio(reader);
}

TEST_F(AudioFeedTest, ReportsWhatHasExpiredWhileTheReaderWasAway) {
  AddSpeaker("alice", 0);
  const FeedClient& other = StartReader(2);
  FeedClient& reader = StartReader(1);
  SendSpeech(1s);
  reader.Close();
  ScriptedParticipant& visitor = AddSpeaker("visitor", 3);
  SendSpeech(1s);
  visitor.SendMessage(R"({"type": "leave"})");
  speakers_.erase("visitor");
  SendSpeech(20s);
  reader.Connect(1);
  SendSpeech(1s);
  // The last 14 s of the absence are there.
  EXPECT_NEAR(static_cast<double>(ExpectGapsCoverLosses(reader)), 8 * 50, 20);
  EXPECT_THAT(reader.ListGapReasons(), ElementsAre("expired", "expired"));
  ExpectCompleteAudio(other);
}

TEST_F(AudioFeedTest, QueuesNothingForASlowReaderAndDelaysNoOther) {
  AddSpeaker("alice", 0);
  FeedClient& other = StartReader(1);
  other.on_frame = [this](const json::value& frame) {
    EXPECT_LT(client_host_.GetWallTime() - GetTime(frame, "capture_time_us"), 150ms);
  };
  FeedClient& reader = AddReader();
  size_t queued_size = 0;
  auto web_socket = std::make_unique<ThrottledWebSocket>(reader, queued_size);
  const WebSocket::Callbacks& callbacks = web_socket->callbacks;
  cluster_.FindIncarnation(1)->GetAudioFeeds().AcceptReader(reader.target, std::move(web_socket));
  callbacks.on_message(json::serialize(reader.start_fields));
  SendSpeech(1s);
  const auto stall_reader = [&](TimeDelta duration) {
    queued_size = 1 << 20;
    const Timestamp message_time = reader.message_time;
    SendSpeech(duration);
    EXPECT_EQ(reader.message_time, message_time);
    queued_size = 0;
    SendSpeech(1s);
  };
  stall_reader(10s);
  ExpectCompleteAudio(reader);
  stall_reader(20s);
  EXPECT_NEAR(static_cast<double>(ExpectGapsCoverLosses(reader)), 6 * 50, 20);
  EXPECT_THAT(reader.ListGapReasons(), ElementsAre("expired"));
  ExpectCompleteAudio(other);
}

TEST_F(AudioFeedTest, ReportsTheFailureOfASpeakersNodeOnce) {
  const int controller = StartCall();
  const int edge = (controller + 1) % 5;
  ScriptedParticipant& alice = AddSpeaker("alice", edge);
  AddSpeaker("bob", (controller + 2) % 5);
  FeedClient& reader = StartReader((controller + 3) % 5);
  SendSpeech(1s);
  cluster_.SetNodePaused(edge, true);
  SendSpeech(500ms);
  cluster_.KillNode(edge);
  alice.Connect(controller);
  SendSpeech(2s);
  reader.Connect(controller);
  SendSpeech(20s);
  EXPECT_GE(ExpectGapsCoverLosses(reader), 25);
  for (const SentPacket& packet : ListMissingPackets(reader)) EXPECT_EQ(packet.identity, "alice");
  ASSERT_THAT(reader.ListGapReasons(), ElementsAre("node_failed"));
  EXPECT_EQ(reader.gaps[0].at("edge_node"), edge);
  EXPECT_LT(GetTime(reader.gaps[0], "end_time_us") - GetTime(reader.gaps[0], "start_time_us"), 6s);
}

TEST_F(AudioFeedTest, ReportsAGapWhenOneNodeHadEverything) {
  const int controller = StartCall();
  ScriptedParticipant& alice = AddSpeaker("alice", controller);
  FeedClient& reader = StartReader(controller);
  SendSpeech(1050ms);
  cluster_.KillNode(controller);
  SendSpeech(1s);
  alice.Connect((controller + 1) % 5);
  SendSpeech(1s);
  reader.Connect((controller + 2) % 5);
  SendSpeech(6s);
  EXPECT_GT(ExpectGapsCoverLosses(reader), 0);
  EXPECT_THAT(reader.ListGapReasons(), Contains("feed_restarted"));
  EXPECT_GT(GetTime(reader.frames.back(), "capture_time_us"), sent_packets_.back().time - 100ms);
  EXPECT_TRUE(HasNotice(alice));
}

TEST_F(AudioFeedTest, HasNoGapWhenANodeFailsAfterItsSpeakerHasMoved) {
  const int controller = StartCall();
  const int edge = (controller + 1) % 5;
  ScriptedParticipant& alice = AddSpeaker("alice", edge);
  const FeedClient& reader = StartReader((controller + 3) % 5);
  SendSpeech(1s);
  world_.RunFor(100ms);
  Reconnect(alice, controller);
  SendSpeech(3s);
  cluster_.KillNode(edge);
  SendSpeech(3s);
  ExpectCompleteAudio(reader);
}

TEST_F(AudioFeedTest, LosesNothingWhenTheNodeWithEverythingDrains) {
  const int controller = StartCall();
  ScriptedParticipant& alice = AddSpeaker("alice", controller);
  FeedClient& reader = StartReader(controller);
  SendSpeech(1s);
  world_.RunFor(20ms);
  cluster_.DrainNode(controller);
  alice.Connect((controller + 1) % 5);
  for (int count = 0; count < 100 && reader.is_open; ++count) SendSpeech(100ms);
  ASSERT_FALSE(reader.is_open);
  reader.Connect((controller + 2) % 5);
  SendSpeech(2s);
  ExpectCompleteAudio(reader);
}

TEST_F(AudioFeedTest, ContinuesWithoutControlHosts) {
  AddSpeaker("alice", 0);
  FeedClient& reader = StartReader(1);
  for (int index = 0; index < 5; ++index) cluster_.KillControlHost(index);
  SendSpeech(10s);
  reader.Connect(2);
  SendSpeech(20s);
  ExpectCompleteAudio(reader);
}

TEST_F(AudioFeedTest, ClosesOnANodeThatIsCutOff) {
  const int controller = StartCall();
  AddSpeaker("alice", controller);
  FeedClient& reader = StartReader((controller + 1) % 5);
  ASSERT_TRUE(cluster_.SetNodePartition(reader.node_index, true, true));
  SendSpeech(3s);
  ASSERT_FALSE(reader.is_open);
  EXPECT_EQ(reader.error.at("code"), "unavailable");
  reader.Connect((controller + 2) % 5);
  ExpectCompleteAudio(reader);
}

TEST_F(AudioFeedTest, NeedsTheScopeAndStaysWithinTheTenant) {
  AddSpeaker("alice", 0, "acme~call");
  EXPECT_THAT(ReadRefusal({{"key", "wrong"}}), HasSubstr("unauthenticated"));
  EXPECT_THAT(ReadRefusal({{"key", AddKey("acme", {Scope::kCallsRead, Scope::kDataWrite})}}),
              HasSubstr("scope=audio:read"));
  const std::string other_key = AddKey("beta", {Scope::kAudioRead});
  EXPECT_THAT(ReadRefusal({{"key", other_key}}, "/v1/calls/acme~call/audio"), HasSubstr("permission_denied"));
  EXPECT_FALSE(HasNotice(*speakers_["alice"]));

  const ClusterKeys keys_before = cluster_.GetEndpoints().keys;
  FeedClient& reader = AddReader();
  reader.start_fields["key"] = AddKey("acme", {Scope::kAudioRead});
  reader.Connect(1);
  FeedClient& other = AddReader();
  other.start_fields["key"] = other_key;
  other.Connect(1);
  SendSpeech(3s);
  ExpectCompleteAudio(reader);
  EXPECT_THAT(other.frames, IsEmpty());
  EXPECT_THAT(ReadRefusal({{"key", other_key}, {"position", reader.start_fields.at("position")}}),
              HasSubstr("position is not from a feed of call_id=beta~call"));

  cluster_.ReplaceKeys(keys_before);
  ASSERT_TRUE(world_.RunUntil([&] { return !reader.is_open; }, 1100ms));
  EXPECT_EQ(reader.error.at("code"), "unauthenticated");
}

TEST_F(AudioFeedTest, NamesTheCauseOfEachRefusal) {
  EXPECT_THAT(ReadRefusal({{"format", "mp3"}}), HasSubstr(R"(message.format must be "opus" or "pcm")"));
  EXPECT_THAT(ReadRefusal({{"format", "pcm"}, {"sample_rate", 44'100}}), HasSubstr("one of 8000, 12000"));
  EXPECT_THAT(ReadRefusal({{"sample_rate", 16'000}}), HasSubstr("message.sample_rate must be absent"));
  EXPECT_THAT(ReadRefusal({{"type", "join"}}), HasSubstr("message.type"));
  EXPECT_THAT(ReadRefusal({{"cursor", "x"}}), HasSubstr(R"(unknown field "cursor")"));
  for (const char* position : {"", "!", "AAAA"})
    EXPECT_THAT(ReadRefusal({{"position", position}}), HasSubstr("position is not from a feed"));
  EXPECT_THAT(ReadRefusal({}, "/v1/calls/a%20b/audio"), HasSubstr("invalid_argument"));
  EXPECT_THAT(ReadRefusal({}, "/v1/calls/call/audio?format=pcm"), HasSubstr("takes no query"));
  EXPECT_THAT(ReadRefusal({}, "/v1/calls/call/video"), HasSubstr("not_found"));
  for (int count = 0; count < 8; ++count) EXPECT_EQ(ReadRefusal({}), "open");
  EXPECT_THAT(ReadRefusal({}), HasSubstr("resource_exhausted: this node already serves 8 readers"));
  std::ranges::find(readers_, true, &FeedClient::is_open)->Close();
  EXPECT_EQ(ReadRefusal({}), "open");
}

class AudioFeedFaultTest : public AudioFeedTest, public testing::WithParamInterface<uint64_t> {
 protected:
  AudioFeedFaultTest() : AudioFeedTest(GetParam()) {}

  int SelectOtherNode(int excluded_index) {
    return (excluded_index + 1 + static_cast<int>(random_() % 4)) % 5;
  }

  // Speakers leave `faulty_index` after 500 ms, and the reader leaves a silent node after 3 s.
  void RunClients(FeedClient& reader, int faulty_index, TimeDelta duration) {
    for (TimeDelta time{}; time < duration; time += 500ms) {
      SendSpeech(500ms);
      for (const auto& [identity, speaker] : speakers_) {
        if (speaker->node_index == faulty_index || !speaker->is_open)
          speaker->Connect(SelectOtherNode(faulty_index));
      }
      if (!reader.is_open || reader.message_time < client_host_.GetNow() - 3s)
        reader.Connect(SelectOtherNode(reader.node_index));
    }
  }

  std::mt19937_64 random_{GetParam()};
};

TEST_P(AudioFeedFaultTest, DeliversEachPacketOnceOrReportsAGap) {
  // A packet that waits in a paused node can start a capture timeline.
  checks_capture_times_ = false;
  for (const char* identity : {"alice", "bob", "carol"})
    AddSpeaker(identity, static_cast<int>(random_() % 3));
  FeedClient& reader = StartReader(static_cast<int>(random_() % 5));
  for (int round = 0; round < 4; ++round) {
    SendSpeech(20ms * (random_() % 50));
    const int index = static_cast<int>(random_() % 5);
    const uint64_t fault = random_() % 3;
    if (fault == 0) cluster_.KillNode(index);
    if (fault == 1) cluster_.SetNodePaused(index, true);
    if (fault == 2) std::ignore = cluster_.SetNodePartition(index, true, true);
    if (random_() % 3 == 0) reader.Close();
    RunClients(reader, index, 2s + 1s * (random_() % 3));
    if (fault == 0) std::ignore = cluster_.RestartNode(index, EventDisk::kEmpty);
    if (fault == 1) cluster_.SetNodePaused(index, false);
    if (fault == 2) std::ignore = cluster_.SetNodePartition(index, false, false);
    RunClients(reader, index, 5s);
  }
  EXPECT_LT(ExpectGapsCoverLosses(reader), sent_packets_.size() / 3);
  EXPECT_GT(GetTime(reader.frames.back(), "capture_time_us"), sent_packets_.back().time - 1s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AudioFeedFaultTest, testing::Range<uint64_t>(1, 9));

using ServerDataTest = AudioFeedTest;

TEST_F(ServerDataTest, ReachesOnlyThoseWhoMaySubscribe) {
  ScriptedParticipant& alice = JoinAs(Role::kGuest, "alice", 0);
  const ScriptedParticipant& viewer = JoinAs(Role::kViewer, "viewer", 1);
  const ScriptedParticipant& restricted = JoinAs(Role::kGuest, "restricted", 2);
  RequestJson("PATCH", "/v1/calls/call/participants/restricted", R"({"can_subscribe": false})");
  RequestJson("PATCH", "/v1/calls/call", R"({"has_waiting_room": true})");
  const ScriptedParticipant& waiting = JoinAs(Role::kGuest, "waiting", 0);
  EXPECT_EQ(RequestJson("POST", "/v1/calls/call/data", R"({"topic": "captions", "payload": "all"})"),
            (json::value{{"call_id", "call"}, {"participant_count", 4}}));
  RequestJson("POST", "/v1/calls/call/data", R"({"payload": "some", "recipients": ["viewer", "waiting"]})");
  world_.RunFor(1s);
  EXPECT_THAT(alice.data_payloads, ElementsAre("all"));
  EXPECT_THAT(viewer.data_payloads, ElementsAre("all", "some"));
  EXPECT_THAT(restricted.data_payloads, IsEmpty());
  EXPECT_THAT(waiting.data_payloads, IsEmpty());
  EXPECT_EQ(alice.FindLastMessage("data").at("topic"), "captions");
  EXPECT_EQ(alice.FindLastMessage("data").at("from_server"), true);

  EXPECT_EQ(SendAndWait(alice, {{"type", "data"},
                                {"payload", "forged"},
                                {"from_server", true},
                                {"server_message_id", 1},
                                {"sender", {{"participant_id", 0}, {"identity", ""}}}}),
            "done");
  world_.RunFor(1s);
  EXPECT_FALSE(viewer.FindLastMessage("data").as_object().contains("from_server"));
  EXPECT_EQ(viewer.FindLastMessage("data").at_pointer("/sender/identity"), "alice");
}

TEST_F(ServerDataTest, DeliversARepetitionOnceAcrossAFailover) {
  const int controller = StartCall();
  const ScriptedParticipant& alice = Join("alice", (controller + 1) % 5);
  const std::string body = R"({"payload": "once", "idempotency_key": "1"})";
  RequestJson("POST", "/v1/calls/call/data", body);
  world_.RunFor(100ms);
  cluster_.KillNode(controller);
  RequestJson("POST", "/v1/calls/call/data", body);
  for (int count = 0; count < 2; ++count)
    RequestJson("POST", "/v1/calls/call/data", R"({"payload": "twice"})");
  world_.RunFor(1s);
  EXPECT_THAT(alice.data_payloads, ElementsAre("once", "twice", "twice"));
}

TEST_F(ServerDataTest, DeliversARepetitionOnceAcrossAResume) {
  const int controller = StartCall();
  ScriptedParticipant& alice = Join("alice", (controller + 1) % 5);
  const std::string body = R"({"payload": "once", "idempotency_key": "1"})";
  RequestJson("POST", "/v1/calls/call/data", body);
  world_.RunFor(100ms);
  ASSERT_THAT(alice.data_payloads, ElementsAre("once"));
  alice.Connect((controller + 2) % 5);
  world_.RunFor(1s);
  RequestJson("POST", "/v1/calls/call/data", body);
  world_.RunFor(1s);
  EXPECT_THAT(alice.data_payloads, ElementsAre("once"));
}

// Neither the new controller nor the new edge knows the key, so only the client can drop the repetition.
TEST_F(ServerDataTest, RepetitionAfterAFailoverHasTheSameMessageId) {
  const int controller = StartCall();
  ScriptedParticipant& alice = Join("alice", controller);
  api_node_index_ = (controller + 1) % 5;
  const auto send_message = [&](const std::string& key) {
    RequestJson("POST", "/v1/calls/call/data",
                fmt::format(R"({{"payload": "", "idempotency_key": "{}"}})", key));
    world_.RunFor(1s);
    return alice.FindLastMessage("data").at("message_id");
  };
  const json::value first_id = send_message("1");
  EXPECT_NE(send_message("2"), first_id);
  cluster_.KillNode(controller);
  alice.Connect((controller + 2) % 5);
  world_.RunFor(10s);
  EXPECT_EQ(send_message("1"), first_id);
}

TEST_F(ServerDataTest, DeliversAMessageThatIsInFlightAtTheCommitOfAHandover) {
  const int controller = StartCall();
  ScriptedParticipant& alice = Join("alice", (controller + 1) % 5);
  ScriptedParticipant& next =
      participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "unused");
  next.CopyResumeToken(alice, 2);
  next.is_handover = true;
  next.Connect((controller + 2) % 5);
  world_.RunFor(2s);
  alice.CloseConnection();
  RequestJson("POST", "/v1/calls/call/data", R"({"payload": "first"})");
  world_.RunFor(100ms);
  next.SendMessage(FormatCommitMessage({}));
  world_.RunFor(100ms);
  RequestJson("POST", "/v1/calls/call/data", R"({"payload": "second"})");
  world_.RunFor(1s);
  EXPECT_THAT(next.data_payloads, ElementsAre("first", "second"));
}

TEST_F(ServerDataTest, RefusesBadInputAndExcess) {
  world_.RunFor(1s);
  EXPECT_EQ(RequestJson("POST", "/v1/calls/call/data", R"({"payload": ""})").at("participant_count"), 0);
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"{}", "\"payload\" is required"},
      {R"({"payload": {}})", "payload must be a string"},
      {fmt::format(R"({{"payload": "{:4097}"}})", ""), "0 to 4096 bytes"},
      {R"({"payload": "", "recipients": []})", "1 to 16 identities"},
      {R"({"payload": "", "recipients": [""]})", "each of recipients"},
      {R"({"payload": "", "sender": "alice"})", "unknown field \"sender\""}};
  for (const auto& [body, cause] : cases)
    EXPECT_THAT(GetString(RequestJson("POST", "/v1/calls/call/data", body, 400).at("error"), "message"),
                HasSubstr(cause));

  ScriptedParticipant& alice = Join("alice", 0);
  const HttpRequest request{"POST", "/v1/calls/call/data", "Bearer " + cluster_.GetEndpoints().keys.api_key,
                            fmt::format(R"({{"payload": "{:4096}"}})", "")};
  size_t accepted_count = 0;
  while (accepted_count < 1000 && SendRequest(request).status == 200) ++accepted_count;
  EXPECT_LT(accepted_count, 1000);
  EXPECT_EQ(SendAndWait(alice, {{"type", "data"}, {"payload", "chat"}}), "done");
  world_.RunFor(1s);
  EXPECT_EQ(alice.data_payloads.size(), accepted_count);
}

using CellAudioFeedTest = AudioFeedFixture<CellTest>;

TEST_F(CellAudioFeedTest, ReadsAndCaptionsACallOfTwoOtherRegions) {
  const ScriptedParticipant& alice = AddSpeaker("alice", 0);
  const ScriptedParticipant& bob = AddSpeaker("bob", kUsNode);
  FeedClient& reader = StartReader(kAsiaNode);
  SendSpeech(2s);
  cluster_.KillNode(kAsiaNode);
  SendSpeech(1s);
  reader.Connect(kUsNode + 1);
  SendSpeech(2s);
  ExpectCompleteAudio(reader);
  RequestFrom(kAsiaNode + 1, "POST", "/v1/calls/call/data", R"({"payload": "text"})");
  world_.RunFor(1s);
  for (const ScriptedParticipant* participant : {&alice, &bob}) {
    EXPECT_TRUE(HasNotice(*participant));
    EXPECT_THAT(participant->data_payloads, ElementsAre("text"));
  }
}

// The parameter is the index of the reader's node.
class SkewedCellAudioFeedTest : public CellAudioFeedTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(ReaderNodes, SkewedCellAudioFeedTest, testing::Values(1, 10));

TEST_P(SkewedCellAudioFeedTest, StartsAtTheHomesTimeInCellsWithOtherClocks) {
  checks_capture_times_ = false;
  const DeploymentLayout& layout = cluster_.GetLayout();
  for (const auto& [node_index, offset] : {std::pair(kUsNode, -8s), {kAsiaNode, 8s}}) {
    for (const int host_index : layout.GetCell(layout.GetCellOfNode(node_index)).control_host_indexes) {
      cluster_.KillControlHost(host_index);
      cluster_.GetControlHost(host_index).StepWallClock(offset);
      ASSERT_TRUE(cluster_.RestartControlHost(host_index));
      world_.RunFor(1s);
    }
  }
  world_.RunFor(5s);
  AddSpeaker("alice", 0);
  AddSpeaker("bob", kUsNode);
  AddSpeaker("carol", kAsiaNode);
  FeedClient& reader = AddReader();
  SendSpeech(1s);
  reader.Connect(GetParam());
  SendSpeech(4s);
  ExpectCompleteAudio(reader);
  for (const json::value& frame : reader.frames) {
    const size_t index = std::stoul(DecodeBase64(GetString(frame, "data"))->substr(1));
    ASSERT_GE(sent_packets_.at(index).time, *reader.start_time - 200ms);
  }
}

TEST_F(CellAudioFeedTest, KnownIssueAGapCoversSpeechAfterAnUnmuteDuringAPartition) {
  CreateCall(0, "call");
  AddSpeaker("bob", kUsNode);
  const FeedClient& reader = StartReader(0);
  SendSpeech(1s);
  ASSERT_FALSE(reader.frames.empty());
  RequestJson("POST", "/v1/calls/call/participants/bob/mute");
  SendSpeech(1s);
  const auto set_partitioned = [&](bool is_partitioned) {
    for (int eu_index = 0; eu_index < kUsNode; ++eu_index) {
      for (int us_index = kUsNode; us_index < kAsiaNode; ++us_index)
        world_.GetNetwork().SetPartitioned(cluster_.GetNodeHost(eu_index), cluster_.GetNodeHost(us_index),
                                           is_partitioned);
    }
  };
  set_partitioned(true);
  SendSpeech(4s);
  RequestJson("POST", "/v1/calls/call/participants/bob/mute", R"({"muted": false})");
  const WallTime unmute_time = client_host_.GetWallTime();
  SendSpeech(4s);
  set_partitioned(false);
  SendSpeech(4s);
  ASSERT_GT(sent_packets_.back().time, unmute_time + 1s);
  ExpectKnownIssue("PARTNER-2",
                   std::ranges::all_of(ListMissingPackets(reader), [&](const SentPacket& packet) {
                     return packet.time < unmute_time + 500ms || reader.IsInGap(packet.time);
                   }));
}

TEST_F(CellAudioFeedTest, WaitsForACallWithoutGivingItAHome) {
  const FeedClient& reader = StartReader(kAsiaNode);
  world_.RunFor(10s);
  AddSpeaker("alice", kUsNode);
  SendSpeech(5s);
  EXPECT_THAT(ListHomes("call"), ElementsAre(2));
  EXPECT_LE(ExpectGapsCoverLosses(reader), 3 * 50);
}

TEST_F(CellAudioFeedTest, FollowsTheCallOfALostCell) {
  ScriptedParticipant& alice = AddSpeaker("alice", 0);
  const int home = ListHomes("call").at(0);
  Reconnect(alice, 5 * home);
  FeedClient& reader = StartReader(kUsNode);
  SendSpeech(5s);
  cluster_.KillCell(home);
  for (int count = 0; count < 30; ++count) {
    SendSpeech(1s);
    if (alice.node_index == 5 * home || !alice.is_open) alice.Connect(5 * (1 - home));
    if (!reader.is_open) reader.Connect(kUsNode + 1);
  }
  EXPECT_GT(ExpectGapsCoverLosses(reader), 0);
  EXPECT_GT(GetTime(reader.frames.back(), "capture_time_us"), client_host_.GetWallTime() - 3s);
  EXPECT_TRUE(HasNotice(alice));
}

TEST_F(CellAudioFeedTest, ReportsWhatAPartitionOfASpeakersRegionCosts) {
  AddSpeaker("alice", 0);
  AddSpeaker("bob", kUsNode);
  const FeedClient& reader = StartReader(1);
  SendSpeech(1s);
  cluster_.SetRegionPartitioned(kUs, true);
  SendSpeech(6s);
  cluster_.SetRegionPartitioned(kUs, false);
  SendSpeech(6s);
  EXPECT_GT(ExpectGapsCoverLosses(reader), 0);
  for (const SentPacket& packet : ListMissingPackets(reader)) EXPECT_EQ(packet.identity, "bob");
}

}  // namespace
}  // namespace ronde::tools
