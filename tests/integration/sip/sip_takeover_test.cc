// Takeovers of rooms behind a firewall or a PBX, and the ports that they leave.

#include "gateway/sip/announced_ports.h"
#include "tests/integration/sip/sip_room_test_support.h"

namespace ronde::tools {
namespace {

constexpr const char* kPhoneSdp = "v=0\nc=IN IP4 {ip}\nm=audio {audio} RTP/AVP 0\n";

class SipTakeoverTest : public SipRoomTest {
 protected:
  ScriptedRoom& DialPhoneWithTimerSupport() {
    ScriptedRoom& phone = AddRoom(kPhoneSdp);
    EXPECT_EQ(
        phone.Dial(0, "call", [](SipMessage& invite) { invite.AddHeader("Supported", "timer"); }).status,
        200);
    phone.StartMicrophone();
    world_.RunFor(1s);
    return phone;
  }

  static const SipMessage& GetLastInvite(const ScriptedRoom& room) {
    return *std::ranges::find(room.requests.rbegin(), room.requests.rend(), "INVITE", &SipMessage::method);
  }

  // The PBX challenges each request without a digest, and refuses a sequence number that does not rise.
  ScriptedRoom& DialFromPbx(bool is_trunk) {
    ScriptedRoom& pbx = AddRoom(kPhoneSdp);
    for (int index = 0; index < 5; ++index) {
      DialPolicy& policy = cluster_.GetRoomNetwork(index).dial_policy;
      policy = {.realm = "trunk",
                .credentials = {"ronde", "secret"},
                .authorized_peers = {{pbx.host.GetAddress(0)}}};
    }
    pbx.edit_dialog_response = [this](const SipMessage& request, SipMessage& response) {
      EXPECT_GT(request.sequence_number, std::exchange(sequence_number_, request.sequence_number));
      if (!request.digests.empty()) return;
      response = CreateSipResponse(request, 401);
      response.AddHeader("WWW-Authenticate", R"(Digest realm="trunk", nonce="1")");
    };
    SipMessage invite = pbx.CreateInvite(0, "call");
    if (!is_trunk) invite.AddHeader("Via", "SIP/2.0/UDP 192.0.2.9;branch=z9hG4bKcaller");
    EXPECT_EQ(pbx.SendRequest(invite).status, 200);
    pbx.StartMicrophone();
    world_.RunFor(2s);
    return pbx;
  }

  bool IsPortSetAside(const SipMessage& answer) {
    const uint16_t port = ParseSipDescription(answer.body)->streams[MediaKind::kAudio]->rtp_address.port;
    const MetadataEntry entry = world_.GetMetadataService().ReadRange({GetStoredPortsKey(NodeId{0})}).at(0);
    return StoredPortsFormat::Decode(entry.value, entry.key)->quarantine_end_times.contains(port);
  }

  uint32_t sequence_number_ = 0;
};

TEST_F(SipTakeoverTest, FirewalledRoomIsAskedToRefreshAndThenSurvivesASecondDrain) {
  ScriptedRoom& phone = DialPhoneWithTimerSupport();
  phone.admitted_node = phone.dialog.next_hop.address;
  cluster_.DrainNode(0);
  world_.RunFor(45s);
  const std::optional<SessionExpires> expires = GetLastInvite(phone).session_expires;
  ASSERT_TRUE(expires);
  EXPECT_EQ(expires->seconds, 90);
  EXPECT_EQ(expires->refresher, "uas");

  const int owner_index = GetOwner(phone);
  phone.admitted_node = phone.dialog.next_hop.address = cluster_.GetEndpoints().sip_addresses.at(owner_index);
  SipMessage refresh = phone.CreateRequest("UPDATE");
  refresh.session_expires = {90, "uac"};
  refresh.AddHeader("Supported", "timer");
  ASSERT_EQ(phone.SendRequest(refresh).status, 200);
  cluster_.DrainNode(owner_index);
  world_.RunFor(1s);
  EXPECT_NE(GetOwner(phone), owner_index);
  EXPECT_EQ(phone.CountRequests("BYE"), 0);
}

TEST_F(SipTakeoverTest, ReachableRoomGetsNoSessionTimer) {
  const ScriptedRoom& phone = DialPhoneWithTimerSupport();
  cluster_.DrainNode(0);
  world_.RunFor(10s);
  EXPECT_EQ(phone.CountRequests("INVITE"), 1);
  EXPECT_FALSE(GetLastInvite(phone).session_expires);
}

TEST_F(SipTakeoverTest, AnswersTheChallengesOfAPbxThatHasCalled) {
  const ScriptedRoom& pbx = DialFromPbx(/*is_trunk=*/true);
  cluster_.DrainNode(0);
  world_.RunFor(15s);
  cluster_.KillNode(GetOwner(pbx));
  world_.RunFor(15s);
  EXPECT_EQ(pbx.CountRequests("INVITE"), 4);
  EXPECT_EQ(GetLastInvite(pbx).digests.at(0).at("username"), "ronde");
  EXPECT_EQ(pbx.CountRequests("BYE"), 0);
}

TEST_F(SipTakeoverTest, CallerBehindATrunkGetsNoDigest) {
  const ScriptedRoom& proxy = DialFromPbx(/*is_trunk=*/false);
  cluster_.DrainNode(0);
  world_.RunFor(15s);
  EXPECT_GT(proxy.CountRequests("INVITE"), 0);
  for (const SipMessage& request : proxy.requests) EXPECT_TRUE(request.digests.empty());
}

TEST_F(SipTakeoverTest, CrashedNodeKeepsOnlyThePortsOfUnreachedRoomsSetAside) {
  const SipMessage moved_answer = AddRoom(kPhoneSdp).Dial(0, "call");
  ScriptedRoom& unreached_room = AddRoom(kPhoneSdp);
  const SipMessage unreached_answer = unreached_room.Dial(0, "call");
  unreached_room.admitted_node = SocketAddress();
  world_.RunFor(2s);
  for (int crash_index = 0; crash_index < 2; ++crash_index) {
    cluster_.KillNode(0);
    world_.RunFor(10s);
    ASSERT_TRUE(cluster_.RestartNode(0, EventDisk::kKept));
    world_.RunFor(10s);
    EXPECT_FALSE(IsPortSetAside(moved_answer));
    EXPECT_TRUE(IsPortSetAside(unreached_answer));
  }
}

// Both rooms are configured with their NAT's address. The NAT has kept the port of the first one.
TEST_F(SipTakeoverTest, RoomGetsNoCopyOfTheMediaOfAnotherRoomBehindItsNat) {
  ScriptedRoom& speaker = AddRoom(kPhoneSdp);
  ASSERT_EQ(speaker.Dial(1, "second").status, 200);
  speaker.StartMicrophone();
  const char* sdp = "v=0\nc=IN IP4 {ip}\nm=audio 7000 RTP/AVP 0\n";
  ScriptedRoom& second_room = AddRoom(sdp);
  const SocketAddress nat_address = second_room.host.GetAddress(7000);
  ASSERT_EQ(second_room
                .Dial(0, "second",
                      [&](SipMessage& invite) {
                        invite.contact = {"sip:room@" +
                                          second_room.host.GetAddress(ScriptedRoom::kSipPort).ToString()};
                      })
                .status,
            200);
  second_room.StartMicrophone();
  const SipMessage answer =
      AddRoom(fmt::format("v=0\nc=IN IP4 {}\nm=audio 7000 RTP/AVP 0\n", nat_address.FormatIp()))
          .Dial(0, "first");
  const SocketAddress first_address =
      ParseSipDescription(answer.body)->streams[MediaKind::kAudio]->rtp_address;
  world_.RunFor(1s);
  const std::unique_ptr<DatagramSocket> first_socket = second_room.host.BindDatagramSocket(nat_address.port);
  size_t foreign_packet_count = 0;
  first_socket->SetReceiver([&](const SocketAddress& source, MutableByteView, Timestamp) {
    if (source != first_address) ++foreign_packet_count;
  });
  world_.RunFor(2s);
  EXPECT_EQ(foreign_packet_count, 0);
  EXPECT_GT(second_room.CountAudiblePackets(), 50);
}

}  // namespace
}  // namespace ronde::tools
