// The entry screen, and the routes that admit rooms and set their layout.

#include <boost/json/serialize.hpp>
#include <numbers>

#include "call/protocol/pin_identity.h"
#include "media/stamp/frame_stamp.h"
#include "rtc/rtp/rtp_packet.h"
#include "rtc/sip/sip_credentials.h"
#include "tests/integration/api/api_test_support.h"
#include "tests/integration/calls/rtmp_server_test_support.h"
#include "tests/integration/sip/sip_room_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using ::testing::HasSubstr;

class SipEntryTest : public ApiTest {
 protected:
  std::string IssuePin(std::string_view fields = "") {
    return std::string(RequestJson("POST", "/v1/sip/pins", fmt::format(R"({{"call_id": "call"{}}})", fields))
                           .at("pin")
                           .as_string());
  }

  ScriptedRoom& AddRoom() {
    return rooms_.emplace_back(
        world_, cluster_,
        "v=0\nc=IN IP4 {ip}\nm=audio {audio} RTP/AVP 0 101\na=rtpmap:101 telephone-event/8000\n"
        "m=video {video} RTP/AVP 97\na=rtpmap:97 H264/90000\na=rtcp-fb:* nack pli\n");
  }
  SipMessage DialEntry(ScriptedRoom& room, const std::string& uri = "sip:node") {
    SipMessage response = room.Dial(1, "call", [&](SipMessage& invite) { invite.request_uri.text = uri; });
    if (response.IsSuccess())
      audio_address_ = ParseSipDescription(response.body)->streams[MediaKind::kAudio]->rtp_address;
    world_.RunFor(10ms);
    return response;
  }

  void SendAudioPacket(ScriptedRoom& room, uint8_t payload_type, const Bytes& payload) {
    Bytes packet;
    AppendRtpHeader(packet,
                    {.payload_type = payload_type,
                     .sequence_number = ++sequence_number_,
                     .timestamp = rtp_timestamp_,
                     .ssrc = 5},
                    {});
    AppendBytes(packet, payload);
    room.sockets[MediaKind::kAudio].rtp->SendDatagram(audio_address_, packet);
    world_.RunFor(20ms);
  }
  void SendKeyEvents(ScriptedRoom& room, std::string_view keys) {
    for (const char key : keys) {
      rtp_timestamp_ += 800;
      for (const uint8_t flags : {0x0a, 0x8a, 0x8a})
        SendAudioPacket(room, 101,
                        {static_cast<uint8_t>(std::string_view("0123456789*#").find(key)), flags, 1, 0});
    }
    world_.RunFor(100ms);
  }
  static void SendKeyRequests(ScriptedRoom& room, std::string_view keys) {
    for (const char key : keys) {
      SipMessage info = room.CreateRequest("INFO");
      info.SetBody("application/dtmf-relay", fmt::format("Signal= {}\r\nDuration=160\r\n", key));
      ASSERT_EQ(room.SendRequest(info).status, 200);
    }
  }
  // 80 ms of each key's two frequencies (ITU-T Q.23), and 80 ms of silence.
  void SendKeyTones(ScriptedRoom& room, std::string_view keys) {
    for (const char key : keys) {
      const size_t key_index = std::string_view("123456789*0#").find(key);
      const std::array frequencies = {std::array{697, 770, 852, 941}.at(key_index / 3),
                                      std::array{1209, 1336, 1477}.at(key_index % 3)};
      for (int packet_index = 0; packet_index < 8; ++packet_index) {
        Samples samples(160);
        for (int16_t& sample : samples) {
          const double phase = 2 * std::numbers::pi * rtp_timestamp_++ / 8000;
          if (packet_index < 4)
            sample = static_cast<int16_t>(
                5000 * (std::sin(phase * frequencies[0]) + std::sin(phase * frequencies[1])));
        }
        SendAudioPacket(room, 0, CreateAudioEncoder(Codec::kPcmu, 8000)->EncodePacket(samples));
      }
    }
  }

  void DialWrongPin(ScriptedRoom& room, int node_index) {
    room.Dial(node_index, "call", [](SipMessage& invite) { invite.request_uri.text = "sip:*1234567@node"; });
  }
  // Dials 25 wrong PINs from each of 5 new addresses.
  void DialWrongPins(int node_index) {
    for (int address_index = 0; address_index < 5; ++address_index) {
      ScriptedRoom& room = AddRoom();
      for (int attempt_index = 0; attempt_index < 25; ++attempt_index) {
        DialWrongPin(room, node_index);
        world_.RunFor(20ms);
      }
    }
  }
  int64_t CountCheckedWrongPins() {
    int64_t count = 0;
    for (int index = 0; index < kNodeCount; ++index)
      count += Counters(cluster_.GetNodeCounters(index)).GetCounter("sip_authentication_failures");
    return count;
  }

  // Runs until the room has received all of `prompt`, and forgets what it has received.
  bool WaitForPrompt(ScriptedRoom& room, VoicePrompt prompt) {
    const SampleView samples = VoicePrompts::GetDefaults()->GetSamples(prompt, 8000);
    Bytes expected_audio;
    for (size_t offset = 0; offset < samples.size(); offset += 160)
      AppendBytes(expected_audio,
                  CreateAudioEncoder(Codec::kPcmu, 8000)->EncodePacket(samples.subspan(offset, 160)));
    world_.RunFor(samples.size() * 125us + 300ms);
    Bytes audio;
    std::optional<uint32_t> timestamp;
    for (const ReceivedFrame& received : std::exchange(room.frames, {})) {
      if (!IsAudioCodec(received.frame->codec)) continue;
      if (timestamp) {
        EXPECT_GT(static_cast<int32_t>(received.rtp_timestamp - *timestamp), 0);
      }
      timestamp = received.rtp_timestamp;
      AppendBytes(audio, received.frame->payload);
    }
    return !std::ranges::search(audio, expected_audio).empty();
  }

  bool WaitForHeight(const ScriptedRoom& room, int height) {
    return world_.RunUntil([&] { return !room.frames.empty() && room.frames.back().frame->height == height; },
                           2s);
  }

  std::deque<ScriptedRoom> rooms_;
  SocketAddress audio_address_;
  uint16_t sequence_number_ = 0;
  uint32_t rtp_timestamp_ = 0;
};

TEST_F(SipEntryTest, AdmitsARoomAfterAWrongPinAndKeepsItThroughAFailure) {
  const std::string pin = IssuePin();
  EXPECT_THAT(pin, testing::MatchesRegex("[0-9]{9}"));
  ScriptedRoom& room = AddRoom();
  ASSERT_EQ(DialEntry(room).status, 200);
  room.StartCamera();
  EXPECT_TRUE(WaitForHeight(room, 360));
  EXPECT_GT(room.CountAudiblePackets(), 0);
  SendKeyEvents(room, pin + "0#");
  world_.RunFor(1s);
  RequestJson("GET", "/v1/calls/call", "", 404);
  SendKeyEvents(room, "12*" + pin + "#");
  ASSERT_TRUE(WaitForHeight(room, 720));
  world_.RunFor(1s);
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call").at("participant_count"), 1);
  std::erase_if(room.frames,
                [](const ReceivedFrame& received) { return IsAudioCodec(received.frame->codec); });
  for (size_t index = 1; index < room.frames.size(); ++index)
    ASSERT_LT(room.frames[index].rtp_timestamp - room.frames[index - 1].rtp_timestamp - 1, 90'000) << index;
  EXPECT_EQ(ReadFrameStamp(Codec::kH264, room.frames.back().frame->payload)->tiles.size(), 1);
  cluster_.KillNode(1);
  world_.RunFor(1500ms);
  room.frames.clear();
  EXPECT_TRUE(WaitForHeight(room, 720));
}

TEST_F(SipEntryTest, SpeaksEachPromptUntilAKeyIsPressed) {
  ScriptedRoom& room = AddRoom();
  DialEntry(room);
  EXPECT_TRUE(WaitForPrompt(room, VoicePrompt::kEnterPin));
  world_.RunFor(8s);
  EXPECT_TRUE(WaitForPrompt(room, VoicePrompt::kEnterPin));
  SendKeyEvents(room, "1#");
  EXPECT_TRUE(WaitForPrompt(room, VoicePrompt::kWrongPin));
  SendKeyEvents(room, "1#");
  SendKeyEvents(room, "1");
  EXPECT_FALSE(WaitForPrompt(room, VoicePrompt::kWrongPin));
  SendKeyEvents(room, "#");
  EXPECT_TRUE(WaitForPrompt(room, VoicePrompt::kTooManyAttempts));
}

TEST_F(SipEntryTest, KeyMutesThroughAFailureAndDoesNotUndoTheMuteOfAModerator) {
  ScriptedRoom& listener = AddRoom();
  ASSERT_EQ(listener.Dial(2, "call").status, 200);
  listener.StartMicrophone();
  ScriptedRoom& phone = AddRoom();
  const SipMessage answer = phone.Dial(1, "call");
  phone.StartMicrophone();
  const auto is_phone_audible = [&] {
    world_.RunFor(500ms);
    listener.frames.clear();
    world_.RunFor(500ms);
    return listener.CountAudiblePackets() > 0;
  };
  SendKeyRequests(phone, "6*56");
  ASSERT_TRUE(is_phone_audible());
  SendKeyRequests(phone, "*6");
  EXPECT_TRUE(WaitForPrompt(phone, VoicePrompt::kMuted));
  EXPECT_FALSE(is_phone_audible());
  cluster_.KillNode(1);
  world_.RunFor(3s);
  EXPECT_FALSE(is_phone_audible());
  phone.frames.clear();
  SendKeyRequests(phone, "*6");
  EXPECT_TRUE(WaitForPrompt(phone, VoicePrompt::kUnmuted));
  EXPECT_TRUE(is_phone_audible());

  RequestJson("POST", fmt::format("/v1/calls/call/participants/sip-{}/mute",
                                  answer.FindHeader(kParticipantIdHeader)));
  for (int index = 0; index < 2; ++index) {
    SendKeyRequests(phone, "*6");
    EXPECT_TRUE(WaitForPrompt(phone, VoicePrompt::kMutedByHost));
    EXPECT_FALSE(is_phone_audible());
  }
}

TEST_F(SipEntryTest, AnAnnouncedMuteSurvivesAPartition) {
  ScriptedRoom& phone = AddRoom();
  ASSERT_EQ(DialEntry(phone, fmt::format("sip:*{}@node", IssuePin())).status, 200);
  world_.RunFor(3s);
  for (int index = 0; index < kNodeCount; ++index) {
    world_.GetNetwork().SetPartitioned(cluster_.GetNodeHost(1), cluster_.GetControlHost(index), true);
    if (index != 1)
      world_.GetNetwork().SetPartitioned(cluster_.GetNodeHost(1), cluster_.GetNodeHost(index), true);
  }
  phone.frames.clear();
  SendKeyEvents(phone, "*6");
  world_.RunFor(200ms);
  const bool is_announced = phone.CountAudiblePackets() > 0;
  world_.RunFor(4s);
  const json::value sources =
      RequestJson("GET", "/v1/calls/call/participants").at_pointer("/participants/0/sources");
  EXPECT_TRUE(!is_announced || std::ranges::count(sources.as_array(), "microphone") == 0);
}

TEST_F(SipEntryTest, ReadsKeysOnAnotherPathAfterATransfer) {
  ScriptedRoom& phone = AddRoom();
  ASSERT_EQ(DialEntry(phone).status, 200);
  SendKeyEvents(phone, IssuePin() + "#");
  world_.RunFor(5s);
  SendKeyRequests(phone, "*6");
  EXPECT_TRUE(WaitForPrompt(phone, VoicePrompt::kMuted));
  ASSERT_EQ(phone.SendOffer(CreateSdp()).status, 200);
  phone.frames.clear();
  SendKeyTones(phone, "*6");
  EXPECT_TRUE(WaitForPrompt(phone, VoicePrompt::kUnmuted));
}

TEST_F(SipEntryTest, AnnouncesAMuteWhileEtcdIsDown) {
  ScriptedRoom& phone = AddRoom();
  ASSERT_EQ(DialEntry(phone, fmt::format("sip:*{}@node", IssuePin())).status, 200);
  world_.RunFor(3s);
  for (int index = 0; index < kNodeCount; ++index)
    ASSERT_TRUE(cluster_.SetNodeMetadataPartition(index, true));
  SendKeyEvents(phone, "*6");
  EXPECT_TRUE(WaitForPrompt(phone, VoicePrompt::kMuted));
}

// The parameter is the number of keys of "*6" that precede the drain.
class SipDrainKeysTest : public SipEntryTest, public testing::WithParamInterface<size_t> {};

TEST_P(SipDrainKeysTest, KeysDuringTheReinviteMuteTheCaller) {
  ScriptedRoom& phone = AddRoom();
  ASSERT_EQ(DialEntry(phone, fmt::format("sip:*{}@node", IssuePin())).status, 200);
  world_.RunFor(3s);
  const std::string_view keys = "*6";
  SendKeyEvents(phone, keys.substr(0, GetParam()));
  phone.reinvite_status = 491;
  cluster_.DrainNode(1);
  ASSERT_TRUE(world_.RunUntil([&] { return phone.CountRequests("INVITE") == 1; }, 2s));
  SendKeyEvents(phone, keys.substr(GetParam()));
  const size_t invite_count = phone.CountRequests("INVITE");
  phone.reinvite_status = 200;
  ASSERT_TRUE(world_.RunUntil([&] { return phone.CountRequests("INVITE") > invite_count; }, 2s));
  phone.frames.clear();
  EXPECT_TRUE(WaitForPrompt(phone, VoicePrompt::kMuted));
  EXPECT_THAT(
      RequestJson("GET", "/v1/calls/call/participants").at_pointer("/participants/0/sources").as_array(),
      testing::Not(testing::Contains("microphone")));
}

INSTANTIATE_TEST_SUITE_P(, SipDrainKeysTest, testing::Values(0, 1));

TEST_F(SipEntryTest, AnnouncesAnAudioFeedAndAStreamOnceToEachCallerWhoIsInside) {
  const std::string uri = fmt::format("sip:*{}@node", IssuePin());
  const auto dial_room = [&]() -> ScriptedRoom& {
    ScriptedRoom& room = AddRoom();
    EXPECT_EQ(DialEntry(room, uri).status, 200);
    return room;
  };
  ScriptedRoom& early = dial_room();
  EXPECT_FALSE(WaitForPrompt(early, VoicePrompt::kAudioFeed));
  std::unique_ptr<WebSocket> reader;
  client_host_.ConnectWebSocket(cluster_.GetEndpoints().http_addresses.at(1), "/v1/calls/call/audio", 1s,
                                [&](Result<std::unique_ptr<WebSocket>> web_socket) {
                                  reader = *std::move(web_socket);
                                  reader->SetCallbacks({[](std::string_view) {}, [] {}});
                                  reader->SendMessage(fmt::format(R"({{"type": "start", "key": "{}"}})",
                                                                  cluster_.GetEndpoints().keys.api_key));
                                });
  EXPECT_TRUE(WaitForPrompt(early, VoicePrompt::kAudioFeed));
  EXPECT_TRUE(WaitForPrompt(dial_room(), VoicePrompt::kAudioFeed));
  EXPECT_FALSE(WaitForPrompt(early, VoicePrompt::kAudioFeed));
  RequestJson("PATCH", "/v1/calls/call", R"({"has_waiting_room": true})");
  ScriptedRoom& waiting = dial_room();
  EXPECT_FALSE(WaitForPrompt(waiting, VoicePrompt::kAudioFeed));
  RequestJson("POST", "/v1/calls/call/admit");
  EXPECT_TRUE(WaitForPrompt(waiting, VoicePrompt::kAudioFeed));

  // A caller hears both announcements in full.
  const SimulatedRtmpServer server(cluster_, kNodeCount, client_host_);
  RequestJson("POST", "/v1/calls/call/streams", R"({"url": "rtmp://stream.test/live/key"})");
  EXPECT_TRUE(WaitForPrompt(early, VoicePrompt::kLiveStream));
  RequestJson("PATCH", "/v1/calls/call", R"({"has_waiting_room": false})");
  ScriptedRoom& late = dial_room();
  world_.RunFor(6s);
  const std::vector<ReceivedFrame> frames = late.frames;
  EXPECT_TRUE(WaitForPrompt(late, VoicePrompt::kAudioFeed));
  late.frames = frames;
  EXPECT_TRUE(WaitForPrompt(late, VoicePrompt::kLiveStream));
}

TEST_F(SipEntryTest, RepeatsAnAnnouncementThatAKeyOrAHoldHasInterrupted) {
  const SimulatedRtmpServer server(cluster_, kNodeCount, client_host_);
  const std::string sdp = "v=0\nc=IN IP4 {ip}\nm=audio {audio} RTP/AVP 0\n";
  ScriptedRoom& muting = rooms_.emplace_back(world_, cluster_, sdp);
  ScriptedRoom& holding = rooms_.emplace_back(world_, cluster_, sdp);
  ASSERT_EQ(muting.Dial(1, "call").status, 200);
  ASSERT_EQ(holding.Dial(2, "call").status, 200);
  RequestJson("POST", "/v1/calls/call/streams", R"({"url": "rtmp://stream.test/live/key"})");
  world_.RunFor(500ms);
  SendKeyRequests(muting, "*6");
  ASSERT_EQ(holding.SendOffer(sdp + "a=sendonly\n").status, 200);
  world_.RunFor(5s);
  EXPECT_TRUE(WaitForPrompt(muting, VoicePrompt::kLiveStream));
  holding.frames.clear();
  ASSERT_EQ(holding.SendOffer(sdp).status, 200);
  EXPECT_TRUE(WaitForPrompt(holding, VoicePrompt::kLiveStream));
}

TEST_F(SipEntryTest, AllowedSourcesStayOffUntilTheCallerPressesAKey) {
  ScriptedRoom& room = AddRoom();
  ASSERT_EQ(DialEntry(room, fmt::format("sip:*{}@node", IssuePin(R"(, "role": "viewer")"))).status, 200);
  room.StartCamera();
  room.StartMicrophone();
  const auto get_participant = [&] {
    world_.RunFor(1s);
    return RequestJson("GET", "/v1/calls/call/participants").at("participants").at(0);
  };
  const std::string path =
      "/v1/calls/call/participants/" + std::string(get_participant().at("identity").as_string());
  RequestJson("PATCH", path, R"({"can_publish": true})");
  EXPECT_TRUE(WaitForPrompt(room, VoicePrompt::kMuted));
  EXPECT_EQ(json::serialize(get_participant().at("sources")), "[]");
  cluster_.KillNode(1);
  world_.RunFor(3s);
  EXPECT_EQ(json::serialize(get_participant().at("sources")), "[]");
  SendKeyRequests(room, "*6");
  EXPECT_EQ(json::serialize(get_participant().at("sources")), R"(["microphone","camera"])");

  RequestJson("PATCH", path, R"({"can_publish_camera": false})");
  RequestJson("PATCH", path, R"({"can_publish_camera": true})");
  SendKeyRequests(room, "*6");
  EXPECT_EQ(json::serialize(get_participant().at("sources")), "[]");
  SendKeyRequests(room, "*6");
  EXPECT_EQ(json::serialize(get_participant().at("sources")), R"(["microphone","camera"])");

  RequestJson("POST", path + "/mute");
  room.frames.clear();
  RequestJson("POST", path + "/mute", R"({"muted": false})");
  EXPECT_TRUE(WaitForPrompt(room, VoicePrompt::kUnmuted));
}

TEST_F(SipEntryTest, RemovalOfACallerWhoHasHungUpRefusesEachUsedPinAndNoNewOne) {
  const auto is_admitted = [&](const std::string& pin) {
    ScriptedRoom& room = AddRoom();
    DialEntry(room, fmt::format("sip:*{}@node", pin));
    world_.RunFor(300ms);
    return room.CountRequests("BYE") == 0;
  };
  std::vector<std::string> pins;
  std::string identity;
  for (int index = 0; index < 24; ++index) {
    ASSERT_TRUE(is_admitted(pins.emplace_back(IssuePin())));
    identity =
        RequestJson("GET", "/v1/calls/call/participants").at("participants").at(0).at("identity").as_string();
    rooms_.back().SendRequest(rooms_.back().CreateRequest("BYE"));
    world_.RunFor(300ms);
  }
  world_.RunFor(2 * kHeadRetention);
  RequestJson("POST", "/v1/calls/call/participants/" + identity + "/remove");
  for (const std::string& pin : pins) EXPECT_FALSE(is_admitted(pin));
  EXPECT_TRUE(is_admitted(IssuePin()));
}

TEST_F(SipEntryTest, IdOfACallerHasAKeyedHashAndIsFinalAtTheEntryScreen) {
  ScriptedRoom& gateway = AddRoom();
  cluster_.GetRoomNetwork(1).trunks = {{gateway.host.GetAddress(0)}};
  const auto get_caller_hash = [&] {
    const std::string uri = fmt::format("sip:*{}@node", IssuePin());
    const SipMessage answer = gateway.Dial(1, "call", [&](SipMessage& invite) {
      invite.request_uri.text = uri;
      invite.AddHeader("P-Asserted-Identity", "<tel:+15550100>");
    });
    world_.RunFor(1s);
    const std::string identity = fmt::format("sip-{}", answer.FindHeader(kParticipantIdHeader));
    EXPECT_THAT(json::serialize(RequestJson("GET", "/v1/calls/call/participants")), HasSubstr(identity));
    gateway.SendRequest(gateway.CreateRequest("BYE"));
    return ReadCallerHash(identity).value();
  };
  const uint32_t hash = get_caller_hash();
  EXPECT_EQ(get_caller_hash(), hash);
  ClusterKeys keys = cluster_.GetEndpoints().keys;
  keys.token_key.assign(keys.token_key.size(), 'k');
  cluster_.ReplaceKeys(keys);
  EXPECT_NE(get_caller_hash(), hash);
}

TEST_F(SipEntryTest, RoleOfAPinDecidesWhoWaitsAndWhoSpeaks) {
  RequestJson("POST", "/v1/calls", R"({"call_id": "call", "has_waiting_room": true})");
  RequestJson("POST", "/v1/sip/pins", R"({"call_id": "call", "role": "host"})", 400);
  const auto dial_as = [&](const char* role) -> ScriptedRoom& {
    const std::string pin = IssuePin(fmt::format(R"(, "idempotency_key": "key", "role": "{}")", role));
    ScriptedRoom& room = AddRoom();
    EXPECT_EQ(DialEntry(room, fmt::format("sip:*{}@node", pin)).status, 200);
    return room;
  };
  ScriptedRoom& moderator = dial_as("moderator");
  EXPECT_FALSE(WaitForPrompt(moderator, VoicePrompt::kWaiting));
  EXPECT_FALSE(WaitForPrompt(dial_as("member"), VoicePrompt::kWaiting));
  ScriptedRoom& viewer = dial_as("viewer");
  viewer.StartMicrophone();
  EXPECT_TRUE(WaitForPrompt(viewer, VoicePrompt::kWaiting));
  ScriptedRoom& guest = dial_as("guest");
  EXPECT_TRUE(WaitForPrompt(guest, VoicePrompt::kWaiting));
  world_.RunFor(19900ms);
  EXPECT_TRUE(WaitForPrompt(guest, VoicePrompt::kWaiting));
  RequestJson("POST", "/v1/calls/call/admit");
  world_.RunFor(30s);
  EXPECT_EQ(guest.CountAudiblePackets() + moderator.CountAudiblePackets(), 0);
  guest.StartMicrophone();
  world_.RunFor(1s);
  EXPECT_GT(moderator.CountAudiblePackets(), 0);
}

TEST_F(SipEntryTest, WrongPinsCountPerCallerOnlyBehindAListedTrunk) {
  const std::string pin = IssuePin();
  const auto dial_as = [&](ScriptedRoom& gateway, const std::string& digits, const char* caller) {
    const SipMessage response = gateway.Dial(1, "call", [&](SipMessage& invite) {
      invite.request_uri.text = fmt::format("sip:*{}@node", digits);
      invite.AddHeader("p-asserted-identity", caller);
    });
    world_.RunFor(100ms);
    return response.status;
  };
  for (const bool is_listed : {true, false}) {
    ScriptedRoom& gateway = AddRoom();
    if (is_listed) cluster_.GetRoomNetwork(1).trunks = {{gateway.host.GetAddress(0)}};
    for (int index = 0; index < 30; ++index) ASSERT_EQ(dial_as(gateway, "1234567", "<tel:+1-555-0100>"), 200);
    EXPECT_EQ(dial_as(gateway, pin, R"("A <b>" <sip:+15550100;cpc=x@gw.example;user=phone>, tel:+15550100)"),
              486);
    EXPECT_EQ(dial_as(gateway, pin, "tel:+15550199"), is_listed ? 200 : 486);
  }
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call").at("participant_count"), 1);
}

TEST_F(SipEntryTest, ReadsThePinFromTonesInfoRequestsOrTheAddress) {
  const std::string pin = IssuePin(R"(, "digit_count": 6)");
  ASSERT_EQ(DialEntry(AddRoom(), "sip:+15551234567@node;user=phone").status, 200);
  SendKeyTones(rooms_.back(), pin + "#");
  ASSERT_EQ(DialEntry(AddRoom()).status, 200);
  SendKeyRequests(rooms_.back(), pin + "#");
  ASSERT_EQ(DialEntry(AddRoom(), fmt::format("sip:*{}@node", pin)).status, 200);
  for (const ScriptedRoom& room : rooms_) EXPECT_TRUE(WaitForHeight(room, 720));
}

TEST_F(SipEntryTest, CountsAKeyOnceIfItArrivesOnSeveralPaths) {
  const std::string pin = IssuePin();
  // In each order: events, INFO requests and tones.
  for (const std::string_view paths : {"ei", "ie", "te", "ti", "et", "tie"}) {
    ScriptedRoom& room = AddRoom();
    ASSERT_EQ(DialEntry(room).status, 200);
    for (const char key : pin + "#") {
      for (const char path : paths) {
        if (path == 'e') SendKeyEvents(room, {&key, 1});
        if (path == 'i') SendKeyRequests(room, {&key, 1});
        if (path == 't') SendKeyTones(room, {&key, 1});
      }
    }
    EXPECT_TRUE(WaitForHeight(room, 720)) << paths;
  }
}

TEST_F(SipEntryTest, RepeatedRequestWithIdempotencyKeyIssuesOnePin) {
  const std::string body = R"({"call_id": "call", "lifetime_s": 60, "idempotency_key": "a"})";
  simulation::SimulatedMetadataService& store = world_.GetMetadataService();
  const auto count_keys = [&] { return store.ReadRange({"/ronde/sip-pins/", true}).size(); };
  store.SetResponsesLost(true);
  EXPECT_GE(
      SendRequest({"POST", "/v1/sip/pins", "Bearer " + cluster_.GetEndpoints().keys.api_key, body}).status,
      503);
  store.SetResponsesLost(false);
  world_.RunFor(5s);
  // The PIN and the request.
  ASSERT_EQ(count_keys(), 2);

  const boost::json::value answer = RequestJson("POST", "/v1/sip/pins", body);
  const std::string pin(answer.at("pin").as_string());
  EXPECT_EQ(count_keys(), 2);
  ASSERT_EQ(DialEntry(AddRoom(), fmt::format("sip:*{}@node", pin)).status, 200);
  EXPECT_TRUE(WaitForHeight(rooms_.back(), 720));

  // A repetition on another node does not undo a revocation.
  RequestJson("DELETE", "/v1/sip/pins/" + pin);
  api_node_index_ = (api_node_index_ + 1) % kNodeCount;
  EXPECT_EQ(RequestJson("POST", "/v1/sip/pins", body), answer);
  EXPECT_EQ(count_keys(), 1);

  EXPECT_NE(IssuePin(R"(, "lifetime_s": 60, "idempotency_key": "b")"), pin);
  EXPECT_NE(IssuePin(), IssuePin());
  world_.RunFor(60s);
  EXPECT_GT(RequestJson("POST", "/v1/sip/pins", body).at("expires_at_us").as_int64(),
            answer.at("expires_at_us").as_int64());
}

TEST_F(SipEntryTest, HangsUpAfterThreePinsThatAreWrongRevokedOrExpired) {
  const std::string expired_pin = IssuePin(R"(, "lifetime_s": 1)");
  const std::string revoked_pin = IssuePin();
  const std::string pin = IssuePin();
  RequestJson("DELETE", "/v1/sip/pins/" + revoked_pin);
  world_.RunFor(2s);
  ScriptedRoom& room = AddRoom();
  ASSERT_EQ(DialEntry(room).status, 200);
  for (const std::string& attempt : {expired_pin, revoked_pin, std::string("1"), pin})
    SendKeyEvents(room, attempt + "#");
  ASSERT_TRUE(world_.RunUntil([&] { return room.CountRequests("BYE") == 1; }, 4s));
  RequestJson("GET", "/v1/calls/call", "", 404);

  ASSERT_EQ(DialEntry(room).status, 200);
  EXPECT_TRUE(world_.RunUntil([&] { return room.CountRequests("BYE") == 2; }, 61s));
}

TEST_F(SipEntryTest, LimitsTheGuessesOfAnAddressAcrossCalls) {
  const std::string pin = IssuePin();
  ScriptedRoom& guesser = AddRoom();
  int guess_count = 0;
  for (; guess_count < 50 && DialEntry(guesser, fmt::format("sip:*{}@node", guess_count)).IsSuccess();
       ++guess_count)
    world_.RunFor(50ms);
  EXPECT_EQ(guess_count, 30);
  EXPECT_THAT(DialEntry(guesser, fmt::format("sip:*{}@node", pin)).warning, HasSubstr("too many wrong PINs"));
  ASSERT_EQ(DialEntry(AddRoom(), fmt::format("sip:*{}@node", pin)).status, 200);
  EXPECT_TRUE(WaitForHeight(rooms_.back(), 720));
}

TEST_F(SipEntryTest, WrongPinsOfOtherAddressesDoNotBlockARoom) {
  const std::string pin = IssuePin();
  DialWrongPins(1);
  // They take each guess that the limit allows.
  for (int round = 0; round < 30; ++round) {
    world_.RunFor(2s);
    for (ScriptedRoom& guesser : rooms_) DialWrongPin(guesser, 1);
  }
  ScriptedRoom& room = AddRoom();
  ASSERT_EQ(DialEntry(room).status, 200);
  SendKeyEvents(room, pin + "0#");
  SendKeyEvents(room, pin + "#");
  EXPECT_TRUE(WaitForHeight(room, 720));
}

TEST_F(SipEntryTest, LimitOfWrongPinsDoesNotGrowWithTheNodeCount) {
  const std::string pin = IssuePin();
  DialWrongPins(0);
  const int64_t first_node_count = CountCheckedWrongPins();
  ASSERT_GT(first_node_count, 0);
  ASSERT_LT(first_node_count, 125);
  for (int index = 1; index < kNodeCount; ++index) DialWrongPins(index);
  EXPECT_LT(CountCheckedWrongPins(), 2 * first_node_count);
  // Beyond the limit, a guesser does not learn that a PIN is right.
  DialEntry(rooms_.front(), fmt::format("sip:*{}@node", pin));
  EXPECT_FALSE(WaitForHeight(rooms_.front(), 720));
}

TEST_F(SipEntryTest, ConcurrentGuessesOfManyAddressesStayWithinTheLimit) {
  const Timestamp start_time = world_.GetNow();
  for (int index = 0; index < 600; ++index) {
    ScriptedRoom& room =
        rooms_.emplace_back(world_, cluster_, "v=0\nc=IN IP4 {ip}\nm=audio {audio} RTP/AVP 0\n");
    SipMessage invite = room.CreateInvite(index % kNodeCount, "call");
    invite.request_uri.text = "sip:*1234567@node";
    room.endpoint.SendRequest(std::move(invite), room.dialog.next_hop, [](const SipMessage&) {});
    if (index % kNodeCount == 0) world_.RunFor(200ms);
  }
  world_.RunFor(1s);
  EXPECT_GT(CountCheckedWrongPins(), 400);
  EXPECT_LE(CountCheckedWrongPins(), 500 + (world_.GetNow() - start_time) / 5s);
}

TEST_F(SipEntryTest, DeletesExpiredPinsAsItIssuesNewOnes) {
  for (int index = 0; index < 200; ++index) {
    IssuePin(R"(, "lifetime_s": 1)");
    if (index % 20 == 0) world_.RunFor(2s);
  }
  std::optional<Result<MetadataResponse>> response;
  client_host_.GetMetadataStore().ExecuteTransaction({.reads = {{"/ronde/sip-pins/", true}}},
                                                     [&](auto result) { response = std::move(result); });
  ASSERT_TRUE(world_.RunUntil([&] { return response.has_value(); }, 2s));
  EXPECT_LT((*response)->reads.front().size(), 50);
}

TEST_F(SipEntryTest, AdmitsARoomWithIssuedCredentialsAndNamesABadField) {
  const json::value issued =
      RequestJson("POST", "/v1/sip/credentials", R"({"call_id": "call", "identity": "boardroom"})");
  ScriptedRoom& room = AddRoom();
  SipMessage invite = room.CreateInvite(1, "call");
  invite.request_uri.text = "sip:call@node";
  const SipMessage challenge = room.SendRequest(invite);
  invite.sequence_number = ++room.dialog.local_sequence_number;
  invite.AddHeader("Authorization", CreateDigestResponse(invite, challenge.digests.at(0),
                                                         {std::string(issued.at("username").as_string()),
                                                          std::string(issued.at("password").as_string())}));
  EXPECT_EQ(room.SendRequest(invite).status, 200);
  for (const auto& [body, cause] : std::vector<std::pair<std::string, std::string>>{
           {R"({"call_id": "call", "digit_count": 4})", "digit_count"},
           {R"({"call_id": "*"})", "call"},
           {R"({"call_id": "call", "ttl": 5})", "ttl"}})
    EXPECT_THAT(json::serialize(RequestJson("POST", "/v1/sip/pins", body, 400)), HasSubstr(cause));
}

TEST_F(SipEntryTest, SetsTheLayoutOfARunningComposite) {
  for (int index = 0; index < 8; ++index) {
    ASSERT_EQ(AddRoom().Dial(1, "call").status, 200);
    rooms_.back().StartCamera();
  }
  // The speaker layout has fewer tiles than the grid.
  const auto count_tiles = [&] {
    world_.RunFor(700ms);
    rooms_.back().frames.clear();
    EXPECT_TRUE(WaitForHeight(rooms_.back(), 720));
    return ReadFrameStamp(Codec::kH264, rooms_.back().frames.back().frame->payload)->tiles.size();
  };
  const size_t grid_tile_count = count_tiles();
  EXPECT_EQ(RequestJson("POST", "/v1/calls/call/layout", R"({"layout": "speaker"})").at("layout"), "speaker");
  EXPECT_LT(count_tiles(), grid_tile_count);
  RequestJson("POST", "/v1/calls/call/layout", R"({"layout": null})");
  EXPECT_EQ(count_tiles(), grid_tile_count);
  RequestJson("POST", "/v1/calls/call/layout", R"({"layout": "tiles"})", 400);
}

}  // namespace
}  // namespace ronde::tools
