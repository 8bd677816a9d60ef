// A room's media reaches only its own call, and only while it is a member.

#include "tests/integration/api_test_support.h"
#include "tests/integration/sip_room_test_support.h"

namespace ronde::tools {
namespace {

constexpr std::string_view kPhoneSdp = "v=0\nc=IN IP4 {ip}\nm=audio {audio} RTP/AVP 0\n";
constexpr std::string_view kNatPhoneSdp = "v=0\nc=IN IP4 192.168.0.2\nm=audio {audio} RTP/AVP 0\n";

class SipIsolationTest : public ApiTest {
 protected:
  ScriptedRoom& AddPhone(std::string_view sdp) {
    return rooms_.emplace_back(world_, cluster_, std::string(sdp));
  }

  size_t CountAudiblePackets(ScriptedRoom& listener) {
    listener.frames.clear();
    world_.RunFor(2s);
    return listener.CountAudiblePackets();
  }

  std::deque<ScriptedRoom> rooms_;
};

TEST_F(SipIsolationTest, StreamOfAnEarlierDialogBehindTheSameNatIsNotLatched) {
  ScriptedRoom& member = AddPhone(kPhoneSdp);
  ASSERT_EQ(member.Dial(1, "call").status, 200);
  member.StartMicrophone();
  // It shares the new room's public address. It sends to every port, so that it has the reused one.
  ScriptedRoom& room = AddPhone(kNatPhoneSdp);
  const std::unique_ptr<DatagramSocket> stale_socket = room.host.BindDatagramSocket();
  size_t leaked_count = 0;
  stale_socket->SetReceiver([&](const SocketAddress&, MutableByteView, Timestamp) { ++leaked_count; });
  Bytes packet = {0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 7};
  packet.resize(172, 0x80);
  const auto send_stale_packets = [&] {
    ++packet[3];
    const RtpPortRange range;
    for (int port = range.first; port < range.last; port += 2) {
      if (world_.GetNetwork().IsDatagramPortBound(cluster_.GetNodeHost(0), port))
        stale_socket->SendDatagram(cluster_.GetNodeHost(0).GetAddress(port), packet);
    }
  };
  Timer stale_timer(room.host, send_stale_packets);
  stale_timer.StartPeriodic(400ms);

  // The later calls exhaust the ports that were observed in advance.
  for (int dial_index = 0; dial_index < 40; ++dial_index) {
    if (dial_index > 0) {
      ASSERT_EQ(room.SendRequest(room.CreateRequest("BYE")).status, 200);
    }
    ASSERT_EQ(room.Dial(0, "call").status, 200);
    send_stale_packets();
    world_.RunFor(5ms);
  }
  EXPECT_EQ(CountAudiblePackets(member), 0);
  room.StartMicrophone();
  world_.RunFor(500ms);
  EXPECT_GT(CountAudiblePackets(member), 80);
  EXPECT_GT(CountAudiblePackets(room), 80);
  EXPECT_EQ(leaked_count, 0);
}

TEST_F(SipIsolationTest, TakeoverOfManyRoomsLatchesNoStreamOfAnEarlierDialog) {
  std::vector<std::unique_ptr<DatagramSocket>> stale_sockets;
  size_t leaked_count = 0;
  for (int index = 0; index < 100; ++index) {
    ScriptedRoom& room = AddPhone(kNatPhoneSdp);
    ASSERT_EQ(room.Dial(0, "call").status, 200);
    stale_sockets.push_back(room.host.BindDatagramSocket());
    stale_sockets.back()->SetReceiver(
        [&](const SocketAddress&, MutableByteView, Timestamp) { ++leaked_count; });
  }
  const Bytes packet = {0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 7, 0x80};
  cluster_.DrainNode(0);
  for (int step = 0; step < 15; ++step) {
    const RtpPortRange range;
    for (int port = range.first; port < range.last; port += 2) {
      if (!world_.GetNetwork().IsDatagramPortBound(cluster_.GetNodeHost(1), port)) continue;
      for (const auto& socket : stale_sockets)
        socket->SendDatagram(cluster_.GetNodeHost(1).GetAddress(port), packet);
    }
    world_.RunFor(200ms);
  }
  EXPECT_GT(Counters(cluster_.GetNodeCounters(1)).GetCounter("sip_takeovers"), 16);
  EXPECT_EQ(leaked_count, 0);
}

TEST_F(SipIsolationTest, RoomThatIsRemovedDuringItsHandoverIsNotHeard) {
  ScriptedRoom& speaker = AddPhone(kPhoneSdp);
  const SipMessage answer = speaker.Dial(0, "call");
  ASSERT_EQ(answer.status, 200);
  speaker.StartMicrophone();
  // It keeps the draining node's audio in the call.
  Join("ada", 0);
  ScriptedRoom& listener = AddPhone(kPhoneSdp);
  ASSERT_EQ(listener.Dial(1, "call").status, 200);
  ASSERT_GT(CountAudiblePackets(listener), 50);

  speaker.admitted_node = SocketAddress();
  cluster_.DrainNode(0);
  world_.RunFor(1s);
  api_node_index_ = 1;
  RequestJson(
      "POST",
      fmt::format("/v1/calls/call/participants/sip-{}/remove", answer.FindHeader(kParticipantIdHeader)),
      "{}");
  world_.RunFor(400ms);
  EXPECT_EQ(CountAudiblePackets(listener), 0);
}

TEST_F(SipIsolationTest, MediaFollowsAReinviteFromANewPublicAddress) {
  ScriptedRoom& listener = AddPhone(kPhoneSdp);
  ASSERT_EQ(listener.Dial(1, "call").status, 200);
  listener.StartMicrophone();
  ScriptedRoom& room = AddPhone(kNatPhoneSdp);
  ASSERT_EQ(room.Dial(0, "call").status, 200);
  world_.RunFor(1s);

  ScriptedRoom& moved_room = AddPhone(kNatPhoneSdp);
  moved_room.dialog = room.dialog;
  ASSERT_EQ(moved_room.SendOffer(std::string(kNatPhoneSdp)).status, 200);
  moved_room.StartMicrophone();
  world_.RunFor(1500ms);
  EXPECT_GT(CountAudiblePackets(listener), 80);
  EXPECT_GT(CountAudiblePackets(moved_room), 80);
}

}  // namespace
}  // namespace ronde::tools
