// Established dialogs with peers that use less common parts of the specifications.

#include "tests/integration/api/api_test_support.h"
#include "tests/integration/sip/sip_room_test_support.h"

namespace ronde::tools {
namespace {

constexpr std::string_view kPhoneSdp = "v=0\nc=IN IP4 {ip}\nm=audio {audio} RTP/AVP 0\n";

class SipDialogRulesTest : public ApiTest {
 protected:
  void DialPhone(int node_index, const std::function<void(SipMessage&)>& edit_invite = {}) {
    const SipMessage answer = phone_.Dial(node_index, "call", edit_invite);
    ASSERT_EQ(answer.status, 200);
    identity_ = fmt::format("sip-{}", answer.FindHeader(kParticipantIdHeader));
    phone_.StartMicrophone();
  }
  int GetOwner() const {
    const auto invite =
        std::ranges::find(phone_.requests.rbegin(), phone_.requests.rend(), "INVITE", &SipMessage::method);
    return std::stoi(std::string(invite->FindHeader(kNodeIdHeader)));
  }

  ScriptedRoom phone_{world_, cluster_, std::string(kPhoneSdp)};
  std::string identity_;
};

// The parameter is the index of the node that misses the move, which is a standby in two of the cases.
class SipOutdatedStandbyTest : public SipDialogRulesTest, public testing::WithParamInterface<int> {};

TEST_P(SipOutdatedStandbyTest, DoesNotHangUpARoomThatHasMoved) {
  api_node_index_ = 0;
  DialPhone(0);
  world_.RunFor(3s);
  cluster_.SetNodePaused(GetParam(), true);
  world_.RunFor(3s);
  RequestJson("POST", "/v1/calls/call/moves",
              fmt::format(R"({{"moves": [{{"identity": "{}", "call_id": "call.breakout-1"}}]}})", identity_));
  world_.RunFor(2s);
  cluster_.SetNodePaused(GetParam(), false);
  world_.RunFor(10s);
  cluster_.KillNode(0);
  api_node_index_ = 1;
  world_.RunFor(10s);
  EXPECT_EQ(phone_.CountRequests("BYE"), 0);
  EXPECT_EQ(phone_.CountRequests("INVITE"), 1);
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call.breakout-1").at("participant_count"), 1);
}

INSTANTIATE_TEST_SUITE_P(Nodes, SipOutdatedStandbyTest, testing::Range(1, 5));

class SipFailedRefreshTest : public SipDialogRulesTest, public testing::WithParamInterface<int> {};

TEST_P(SipFailedRefreshTest, SucceedsBeforeTheRoomsTimerExpires) {
  DialPhone(0, [](SipMessage& invite) { invite.session_expires = {90, "uas"}; });
  phone_.select_status = [&](const SipMessage& request) {
    return request.method == "INVITE" && phone_.CountRequests("INVITE") <= 2 ? GetParam() : 200;
  };
  world_.RunFor(59s);
  EXPECT_EQ(phone_.CountRequests("INVITE"), 3);
  world_.RunFor(30s);
  EXPECT_EQ(phone_.CountRequests("INVITE"), 3);
  EXPECT_EQ(phone_.CountRequests("BYE"), 0);
}

INSTANTIATE_TEST_SUITE_P(Statuses, SipFailedRefreshTest, testing::Values(408, 480, 488, 503, 504));

TEST_F(SipDialogRulesTest, KeepsARoomThatRefusesEveryRefreshAndBoundsTheRetries) {
  DialPhone(0, [](SipMessage& invite) { invite.session_expires = {90, "uas"}; });
  phone_.reinvite_status = 488;
  world_.RunFor(200s);
  EXPECT_LE(phone_.CountRequests("INVITE"), 12);
  EXPECT_EQ(phone_.CountRequests("BYE"), 0);
}

TEST_F(SipDialogRulesTest, ByeWaitsForTheAckOfALostAnswer) {
  std::string answer_text;
  bool drops_answer = true;
  world_.GetNetwork().SetDatagramFilter([&](const SocketAddress&, const SocketAddress&, ByteView datagram) {
    if (!AsText(datagram).starts_with("SIP/2.0 200") || !drops_answer) return true;
    answer_text = AsText(datagram);
    return false;
  });
  SipMessage invite = phone_.CreateInvite(0, "call");
  phone_.endpoint.SendRequest(invite, phone_.dialog.next_hop, [](const SipMessage&) {});
  ASSERT_TRUE(world_.RunUntil([&] { return !answer_text.empty(); }, 2s));
  RequestJson("POST", "/v1/calls/call/end");
  world_.RunFor(1s);
  EXPECT_EQ(phone_.CountRequests("BYE"), 0);
  drops_answer = false;
  world_.RunFor(4s);
  EXPECT_EQ(phone_.CountRequests("BYE"), 1);
  world_.GetNetwork().SetDatagramFilter({});
}

TEST_F(SipDialogRulesTest, FirewalledRoomSurvivesASecondDrainWhileItsFirstNodeIsDown) {
  const SocketAddress phone_address = phone_.host.GetAddress(ScriptedRoom::kSipPort);
  std::set<SocketAddress> admitted_sources;
  world_.GetNetwork().SetDatagramFilter(
      [&](const SocketAddress& source, const SocketAddress& destination, ByteView datagram) {
        if (source == phone_address) admitted_sources.insert(destination);
        if (destination != phone_address) return true;
        if (!admitted_sources.contains(source)) return false;
        // SipEndpoint ignores "maddr", so this sends the response that RFC 3261, section 18.2.2 requires.
        const std::string_view text = AsText(datagram);
        const size_t offset = text.find(";maddr=");
        if (offset == std::string_view::npos) return true;
        const SipMessage request = *SipMessage::Parse(text, source);
        const std::string_view ip_text = text.substr(offset + 7, text.find(';', offset + 1) - offset - 7);
        phone_.host.ScheduleTask(
            world_.GetNow(),
            [this, request, address = *SocketAddress::FromIp(ip_text, request.response_port->port)] {
              phone_.sip_socket->SendDatagram(address, AsBytes(CreateSipResponse(request, 200).ToString()));
            });
        return false;
      });
  DialPhone(0);
  world_.RunFor(1s);
  cluster_.DrainNode(0);
  world_.RunFor(8s);
  ASSERT_EQ(phone_.CountRequests("INVITE"), 1);
  cluster_.DrainNode(GetOwner());
  world_.RunFor(2s);
  EXPECT_EQ(phone_.CountRequests("INVITE"), 2);
  EXPECT_EQ(phone_.CountRequests("BYE"), 0);
  world_.GetNetwork().SetDatagramFilter({});
}

// The parameter tells whether the phone's Contact shows a NAT.
class SipAsymmetricRtpTest : public SipDialogRulesTest, public testing::WithParamInterface<bool> {};

TEST_P(SipAsymmetricRtpTest, SendsToTheSignalledPortUnlessItMayBeAnotherRooms) {
  const bool is_behind_nat = GetParam();
  const std::unique_ptr<DatagramSocket> signalled_socket = phone_.host.BindDatagramSocket(7000);
  size_t packet_count = 0;
  signalled_socket->SetReceiver([&](const SocketAddress&, MutableByteView, Timestamp) { ++packet_count; });
  ScriptedRoom speaker(world_, cluster_, std::string(kPhoneSdp));
  ASSERT_EQ(speaker.Dial(1, "call").status, 200);
  speaker.StartMicrophone();
  phone_.SetSdp("v=0\nc=IN IP4 {ip}\nm=audio 7000 RTP/AVP 0\n");
  DialPhone(0, [&](SipMessage& invite) {
    if (!is_behind_nat)
      invite.contact = {"sip:room@" + phone_.host.GetAddress(ScriptedRoom::kSipPort).ToString()};
  });
  world_.RunFor(2s);
  packet_count = 0;
  phone_.frames.clear();
  world_.RunFor(2s);
  EXPECT_NEAR(packet_count, is_behind_nat ? 0 : 100, 2);
  // A NAT that no message shows admits packets only at their source.
  EXPECT_NEAR(phone_.CountAudiblePackets(), 100, 2);
}

INSTANTIATE_TEST_SUITE_P(IsBehindNat, SipAsymmetricRtpTest, testing::Bool());

TEST_F(SipDialogRulesTest, KeepsTheAudioLimitsOfTheRoom) {
  ScriptedRoom speaker(world_, cluster_, std::string(kPhoneSdp));
  ASSERT_EQ(speaker.Dial(1, "call").status, 200);
  speaker.StartMicrophone();
  DialPhone(0);
  phone_.StopMicrophone();
  const std::string opus_sdp = "v=0\nc=IN IP4 {ip}\nm=audio {audio} RTP/AVP 111\na=rtpmap:111 opus/48000/2\n";
  for (const auto& [sdp, packet_size, packets_per_second] :
       {std::tuple(std::string(kPhoneSdp) + "a=maxptime:10\n", 80, 100),
        {opus_sdp + "a=fmtp:111 maxaveragebitrate=20000\n", 50, 50},
        {opus_sdp + "b=AS:24\na=ptime:10\n", 30, 100},
        {opus_sdp, 80, 50}}) {
    ASSERT_EQ(phone_.SendOffer(sdp).status, 200);
    world_.RunFor(2s);
    phone_.frames.clear();
    world_.RunFor(1s);
    EXPECT_NEAR(phone_.CountAudiblePackets(), packets_per_second, 2) << sdp;
    for (const ReceivedFrame& received : phone_.frames)
      ASSERT_EQ(received.frame->payload.size(), packet_size) << sdp;
  }
}

TEST_F(SipDialogRulesTest, SendsNoRtcpToARoomWithoutBandwidthForIt) {
  phone_.SetSdp(std::string(kPhoneSdp) + "b=RS:0\nb=RR:0\n");
  size_t packet_count = 0;
  FilteredSocket::Install(phone_.sockets[MediaKind::kAudio].rtcp,
                          [&](const SocketAddress&, ByteView) { return ++packet_count > 0; });
  DialPhone(0);
  world_.RunFor(10s);
  EXPECT_EQ(packet_count, 0);
  phone_.SendOffer(std::string(kPhoneSdp));
  world_.RunFor(10s);
  EXPECT_GT(packet_count, 0);
}

}  // namespace
}  // namespace ronde::tools
