#include "rtc/bfcp/bfcp_message.h"
#include "tests/integration/api/api_test_support.h"
#include "tests/integration/sip/sip_room_test_support.h"

namespace ronde::tools {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using enum BfcpRequestStatus;

constexpr uint16_t kFloorPort = 6006;
constexpr std::string_view kCiscoFloor =
    "m=application 6006 UDP/BFCP *\na=setup:actpass\na=confid:1\na=userid:18\na=bfcpver:2 1\n"
    "a=floorid:2 mstrm:12\na=floorctrl:c-s\na=connection:new\n";
constexpr std::string_view kPolyFloor =
    "m=application 6006 UDP/BFCP *\na=floorctrl:c-s\na=floorid:1 m-stream:3\n";
constexpr std::string_view k1080p =
    "profile-level-id=428016;packetization-mode=1;max-br=5000;max-mbps=490000;max-fs=8160";
constexpr std::string_view k720p = "profile-level-id=42801f";

std::string CreateDualStreamSdp(std::string_view slides_format = k1080p,
                                std::string_view floor = kCiscoFloor) {
  return fmt::format(
      "{}{}m=video {{slides}} RTP/AVP 97\na=rtpmap:97 H264/90000\na=fmtp:97 {}\na=rtcp-fb:* ccm fir\n"
      "a=content:slides\na=label:12\n",
      CreateSdp(), floor, slides_format);
}

// A ScriptedRoom's floor participant.
class FloorClient {
 public:
  explicit FloorClient(ScriptedRoom& room) : room_(room), socket_(room.host.BindDatagramSocket(kFloorPort)) {
    socket_->SetReceiver([this](const SocketAddress& source, MutableByteView datagram, Timestamp) {
      Result<BfcpMessage> message = BfcpMessage::Parse(datagram);
      if (!message || message->attributes.empty()) return;
      const bool is_floor_status = message->primitive == BfcpPrimitive::kFloorStatus;
      (is_floor_status ? floor_status : request_status) =
          BfcpRequestStatus{message->attributes.back().value.at(8)};
      if (std::exchange(message->is_response, true)) return;
      message->primitive =
          is_floor_status ? BfcpPrimitive::kFloorStatusAck : BfcpPrimitive::kFloorRequestStatusAck;
      message->attributes.clear();
      socket_->SendDatagram(source, message->Encode());
    });
  }

  void SendRequest(BfcpPrimitive primitive) {
    const auto read_number = [this](const std::string& name) {
      return std::stoul(room_.node_sdp.substr(room_.node_sdp.find(name) + name.size()));
    };
    const BfcpMessage request{
        2,
        false,
        primitive,
        static_cast<uint32_t>(read_number("a=confid:")),
        ++transaction_id_,
        static_cast<uint16_t>(read_number("a=userid:")),
        {BfcpAttribute::FromId(BfcpAttributeType::kFloorId, read_number("a=floorid:"))}};
    socket_->SendDatagram(ParseSipDescription(room_.node_sdp)->floor_control->address, request.Encode());
  }

  std::optional<BfcpRequestStatus> request_status;
  std::optional<BfcpRequestStatus> floor_status;

 private:
  ScriptedRoom& room_;
  const std::unique_ptr<DatagramSocket> socket_;
  uint16_t transaction_id_ = 0;
};

class SipPresentationTest : public SipRoomTest {
 protected:
  using SipRoomTest::SipRoomTest;

  struct Room {
    ScriptedRoom& sip;
    FloorClient& floor;
  };

  Room DialDualStreamRoom(int node_index, std::string sdp = CreateDualStreamSdp()) {
    ScriptedRoom& room = AddRoom(std::move(sdp));
    FloorClient& floor = floors_.emplace_back(room);
    EXPECT_EQ(room.Dial(node_index, "call").status, 200);
    room.StartCamera();
    world_.RunFor(500ms);
    return {room, floor};
  }

  void Present(const Room& room) {
    room.floor.SendRequest(BfcpPrimitive::kFloorRequest);
    room.sip.StartSlides();
    world_.RunFor(2s);
  }

  // Names what the room receives within 200 ms: the rendition of its main video, "+screen" if that shows one,
  // and the rendition of its slides or "forwarded".
  std::string DescribeVideo(ScriptedRoom& room) {
    room.frames.clear();
    room.slides_frames.clear();
    world_.RunFor(200ms);
    std::erase_if(room.frames,
                  [](const ReceivedFrame& received) { return IsAudioCodec(received.frame->codec); });
    if (room.frames.empty()) return "none";
    const FrameStamp people = *ReadFrameStamp(Codec::kH264, room.frames.back().frame->payload);
    std::string text = people.rendition ? people.rendition->ToString() : "camera";
    if (std::ranges::any_of(people.tiles,
                            [](const TileStamp& tile) { return tile.source.kind == SourceKind::kScreen; }))
      text += "+screen";
    if (room.slides_frames.empty()) return text;
    const FrameStamp slides = *ReadFrameStamp(Codec::kH264, room.slides_frames.back().frame->payload);
    return text + (slides.rendition ? fmt::format(" {}p", slides.height) : " forwarded");
  }

  std::deque<FloorClient> floors_;
};

constexpr std::string_view kShared = "composite/h264/720p";
constexpr std::string_view kSharedWithScreen = "composite/h264/720p+screen";
constexpr std::string_view kPeople = "composite-people/h264/720p";
constexpr std::string_view kPeopleAndSlides = "composite-people/h264/720p forwarded";

TEST_F(SipPresentationTest, SendsEachRoomThePresentationInTheFormThatItDecodes) {
  const Room presenter = DialDualStreamRoom(0);
  EXPECT_THAT(presenter.sip.node_sdp,
              ContainsRegex("a=content:main\r\nm=application 5070 UDP/BFCP \\*\r.*a=floorctrl:s-only\r.*"
                            "a=floorid:2 mstrm:12\r\na=bfcpver:2\r\na=setup:passive\r\na=connection:new\r\n"
                            "m=video 1[0-9]{4} .*max-fs=8160.*a=content:slides\r\na=label:12\r\n$"));
  const Room viewer = DialDualStreamRoom(1);
  const std::array older_rooms = {DialDualStreamRoom(2, CreateDualStreamSdp(k720p)),
                                  DialDualStreamRoom(3, CreateDualStreamSdp(k720p))};
  ScriptedRoom& single_stream_room = DialRoom();
  presenter.sip.StartSlides();
  world_.RunFor(2s);
  EXPECT_EQ(DescribeVideo(single_stream_room), kShared) << "slides without the floor";

  Present(presenter);
  EXPECT_EQ(presenter.floor.request_status, kGranted);
  EXPECT_EQ(viewer.floor.floor_status, kGranted);
  EXPECT_EQ(DescribeVideo(presenter.sip), kPeople);
  EXPECT_EQ(DescribeVideo(viewer.sip), kPeopleAndSlides);
  for (const Room& room : older_rooms) EXPECT_EQ(DescribeVideo(room.sip), "composite-people/h264/720p 720p");
  EXPECT_EQ(DescribeVideo(single_stream_room), kSharedWithScreen);

  presenter.floor.SendRequest(BfcpPrimitive::kFloorRelease);
  world_.RunFor(2s);
  EXPECT_EQ(presenter.floor.request_status, kReleased);
  EXPECT_EQ(viewer.floor.floor_status, kReleased);
  for (ScriptedRoom& room : rooms_) EXPECT_EQ(DescribeVideo(room), kShared);
}

TEST_F(SipPresentationTest, DividesALimitedRateWithTheSlidesFirst) {
  const Room presenter = DialDualStreamRoom(0);
  const Room viewer = DialDualStreamRoom(1, "v=0\nb=AS:1536" + CreateDualStreamSdp().substr(3));
  Present(presenter);
  world_.RunFor(10s);
  EXPECT_EQ(DescribeVideo(viewer.sip), "composite-people/h264/270p forwarded");
}

TEST_F(SipPresentationTest, GivesTheFloorToTheLatestPresenter) {
  const std::array rooms = {DialDualStreamRoom(0), DialDualStreamRoom(1)};
  for (const int index : {0, 1, 0}) {
    Present(rooms[index]);
    EXPECT_EQ(rooms[index].floor.request_status, kGranted);
    EXPECT_NE(rooms[1 - index].floor.request_status, kGranted);
    EXPECT_EQ(DescribeVideo(rooms[index].sip), kPeople);
    EXPECT_EQ(DescribeVideo(rooms[1 - index].sip), kPeopleAndSlides);
  }
  for (TimeDelta delay = 0us; delay < 3ms; delay += 250us) {
    for (const Room& room : rooms) room.floor.SendRequest(BfcpPrimitive::kFloorRelease);
    world_.RunFor(100ms);
    for (const Room& room : rooms) {
      room.floor.SendRequest(BfcpPrimitive::kFloorRequest);
      world_.RunFor(delay);
    }
    world_.RunFor(100ms);
    EXPECT_TRUE(rooms[0].floor.request_status == kGranted || rooms[1].floor.request_status == kGranted);
  }
}

TEST_F(SipPresentationTest, RevokesTheFloorOfARoomThatSendsNoSlides) {
  const Room room = DialDualStreamRoom(0);
  room.floor.SendRequest(BfcpPrimitive::kFloorRequest);
  world_.RunFor(9s);
  EXPECT_EQ(room.floor.request_status, kGranted);
  world_.RunFor(2s);
  EXPECT_EQ(room.floor.request_status, kRevoked);
}

TEST_F(SipPresentationTest, OffersSlidesToARoomThatOffersOnlyFloorControl) {
  const Room presenter = DialDualStreamRoom(0);
  const Room room = DialDualStreamRoom(1, CreateSdp() + std::string(kPolyFloor));
  room.sip.SetSdp(CreateDualStreamSdp(k1080p, "m=application 6006 UDP/BFCP *\na=floorctrl:c-only\n"));
  const Room refusing_room = DialDualStreamRoom(2, CreateSdp() + std::string(kPolyFloor));
  refusing_room.sip.SetSdp(CreateSdp() + std::string(kPolyFloor) + "m=video 0 RTP/AVP 96\n");
  world_.RunFor(5s);
  EXPECT_THAT(room.sip.node_sdp, ContainsRegex("a=floorid:1 mstrm:3\r.*a=content:slides\r\na=label:3\r"));
  EXPECT_EQ(room.sip.CountRequests("INVITE"), 1);
  EXPECT_EQ(refusing_room.sip.CountRequests("INVITE"), 1);
  Present(presenter);
  EXPECT_EQ(DescribeVideo(room.sip), kPeopleAndSlides);
  EXPECT_EQ(DescribeVideo(refusing_room.sip), kSharedWithScreen);
  EXPECT_EQ(refusing_room.floor.floor_status, std::nullopt);
}

TEST_F(SipPresentationTest, NamesTheCauseOfRejectedFloorControl) {
  for (const auto& [floor, cause] :
       {std::pair("m=application 6006 UDP/BFCP *\na=floorctrl:s-only\n", "c-only"),
        {"m=application 6006 TCP/TLS/BFCP *\n", "is not UDP/BFCP"},
        {"", "needs BFCP"}}) {
    const SipMessage answer = AddRoom(CreateDualStreamSdp(k1080p, floor)).Dial(0, "call");
    EXPECT_THAT(answer.warning, HasSubstr(cause));
    EXPECT_THAT(answer.body, ::testing::EndsWith("m=video 0 RTP/AVP 97\r\n"));
  }
}

TEST_F(SipPresentationTest, KeepsTheFloorThroughACrashAndADrain) {
  const Room presenter = DialDualStreamRoom(0);
  const Room viewer = DialDualStreamRoom(0);
  Present(presenter);
  cluster_.KillNode(0);
  world_.RunFor(2800ms);
  EXPECT_EQ(DescribeVideo(viewer.sip), kPeopleAndSlides);
  const int owner = GetOwner(presenter.sip);
  cluster_.DrainNode(owner);
  world_.RunFor(15s);
  EXPECT_NE(GetOwner(presenter.sip), owner);
  EXPECT_EQ(DescribeVideo(viewer.sip), kPeopleAndSlides);
  EXPECT_EQ(presenter.floor.request_status, kGranted);
}

TEST_F(SipPresentationTest, ReportsAnEndThatARoomMissedDuringItsTakeover) {
  const Room presenter = DialDualStreamRoom(0);
  const Room viewer = DialDualStreamRoom(1);
  Present(presenter);
  cluster_.KillNode(1);
  presenter.floor.SendRequest(BfcpPrimitive::kFloorRelease);
  world_.RunFor(3s);
  EXPECT_EQ(viewer.floor.floor_status, kReleased);
}

TEST_F(SipPresentationTest, KeepsTheFloorWithoutAnyStandby) {
  const Room presenter = DialDualStreamRoom(0);
  const Room viewer = DialDualStreamRoom(1);
  Present(presenter);
  RestartAllNodes();
  world_.RunFor(15s);
  EXPECT_EQ(presenter.floor.request_status, kGranted);
  EXPECT_EQ(DescribeVideo(viewer.sip), kPeopleAndSlides);
}

class SipPresentationWithFewSlotsTest : public SipPresentationTest {
 protected:
  SipPresentationWithFewSlotsTest() : SipPresentationTest(/*encoder_slots=*/1) {}
};

TEST_F(SipPresentationWithFewSlotsTest, KeepsTheScreenInTheCompositeOfARoomWhoseSlidesAreRefused) {
  const Room presenter = DialDualStreamRoom(0);
  const Room viewer = DialDualStreamRoom(1);
  const Room older_room = DialDualStreamRoom(2, CreateDualStreamSdp(k720p));
  for (const char* call_id : {"second", "third", "fourth"}) ASSERT_EQ(AddRoom().Dial(0, call_id).status, 200);
  Present(presenter);
  EXPECT_EQ(DescribeVideo(viewer.sip), "composite/h264/720p+screen forwarded");
  EXPECT_EQ(DescribeVideo(older_room.sip), kSharedWithScreen);
  EXPECT_NE(older_room.floor.floor_status, kGranted);
}

using SipFloorPermissionTest = ApiTest;

TEST_F(SipFloorPermissionTest, RevokesAndDeniesTheFloorOfARoomThatMayNotShare) {
  ScriptedRoom room(world_, cluster_, CreateDualStreamSdp());
  FloorClient floor(room);
  const std::string identity = fmt::format("sip-{}", room.Dial(0, "call").FindHeader(kParticipantIdHeader));
  const std::string path = "/v1/calls/call/participants/" + identity;
  room.StartSlides();
  const auto request_floor = [&] {
    floor.SendRequest(BfcpPrimitive::kFloorRequest);
    world_.RunFor(500ms);
    return floor.request_status;
  };
  for (const auto& [method, suffix, restriction, reversal] : std::vector<std::array<std::string, 4>>{
           {"POST", "/mute", R"({"kind": "screen"})", R"({"kind": "screen", "muted": false})"},
           {"PATCH", "", R"({"can_publish_screen": false})", R"({"can_publish_screen": true})"},
           {"PATCH", "", R"({"is_waiting": true})", R"({"is_waiting": false})"}}) {
    EXPECT_EQ(request_floor(), kGranted) << restriction;
    RequestJson(method, path + suffix, restriction);
    world_.RunFor(100ms);
    EXPECT_EQ(floor.request_status, kRevoked) << restriction;
    EXPECT_EQ(request_floor(), kDenied) << restriction;
    RequestJson(method, path + suffix, reversal);
  }
  EXPECT_EQ(request_floor(), kGranted);
  RequestJson("POST", "/v1/calls/call/moves",
              fmt::format(R"({{"moves": [{{"identity": "{}", "call_id": "other"}}]}})", identity));
  world_.RunFor(2s);
  EXPECT_EQ(floor.request_status, kRevoked);
  EXPECT_EQ(request_floor(), kGranted);

  api_node_index_ = 1;
  ASSERT_NE(FindController("other"), 0);
  cluster_.KillNode(0);
  RequestJson("POST", "/v1/calls/other/moves",
              fmt::format(R"({{"moves": [{{"identity": "{}", "call_id": "call"}}]}})", identity));
  world_.RunFor(4s);
  EXPECT_EQ(floor.request_status, kRevoked);
}

TEST_F(SipPresentationTest, RevokesAGrantThatTheFailedNodeDidNotReplicate) {
  const Room presenter = DialDualStreamRoom(0);
  world_.RunFor(1s);
  // Only the room gets this node's packets from now on.
  const SocketAddress node = presenter.sip.dialog.next_hop.address;
  const SocketAddress room = presenter.sip.host.GetAddress(0);
  world_.GetNetwork().SetDatagramFilter(
      [&](const SocketAddress& source, const SocketAddress& destination, ByteView) {
        return source.ip != node.ip || destination.ip == room.ip;
      });
  world_.GetMetadataService().SetAvailable(false);
  presenter.floor.SendRequest(BfcpPrimitive::kFloorRequest);
  ASSERT_TRUE(world_.RunUntil([&] { return presenter.floor.request_status == kGranted; }, 1s));
  cluster_.KillNode(0);
  world_.GetMetadataService().SetAvailable(true);
  presenter.sip.StartSlides();
  EXPECT_TRUE(world_.RunUntil([&] { return presenter.floor.request_status == kRevoked; }, 5s));
  world_.GetNetwork().SetDatagramFilter({});
}

}  // namespace
}  // namespace ronde::tools
