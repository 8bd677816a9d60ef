// A room's media reaches only its own call, and only while it is a member.

#include "gateway/sip/announced_ports.h"
#include "tests/integration/api/api_test_support.h"
#include "tests/integration/sip/sip_room_test_support.h"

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

  static uint16_t ReadAudioPort(const SipMessage& answer) {
    return ParseSipDescription(answer.body)->streams[MediaKind::kAudio]->rtp_address.port;
  }

  // Returns the ports of 100 silent rooms on node 0, which get no request from any node.
  std::set<uint16_t> DialUnreachablePhones() {
    std::set<uint16_t> ports;
    for (int index = 0; index < 100; ++index) {
      ports.insert(ReadAudioPort(AddPhone(kNatPhoneSdp).Dial(0, "first")));
      rooms_.back().admitted_node = SocketAddress();
    }
    world_.RunFor(1s);
    return ports;
  }

  // A random choice among the 5,000 pairs would reuse 8 of 100 ports.
  size_t CountReusedPorts(const std::set<uint16_t>& ports) {
    ScriptedRoom& room = AddPhone(kNatPhoneSdp);
    size_t reused_count = 0;
    for (int index = 0; index < 400; ++index) {
      reused_count += ports.count(ReadAudioPort(room.Dial(0, "second")));
      room.SendRequest(room.CreateRequest("BYE"));
    }
    return reused_count;
  }

  std::set<uint16_t> ReadStoredPorts(int node_index) {
    const MetadataEntry entry =
        world_.GetMetadataService().ReadRange({GetStoredPortsKey(NodeId(node_index))}).at(0);
    const std::vector<uint16_t> ports = StoredPortsFormat::Decode(entry.value, entry.key)->rtp_ports;
    return {ports.begin(), ports.end()};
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

TEST_F(SipIsolationTest, StandbyObservesPortsBeforeTheFailureAndCommitsThemAfterIt) {
  for (int index = 0; index < 60; ++index) ASSERT_EQ(AddPhone(kPhoneSdp).Dial(0, "call").status, 200);
  world_.RunFor(2s);
  EXPECT_EQ(ReadStoredPorts(1).size(), 16) << "a crash of the standby would quarantine them";
  const auto has_moved = [](const ScriptedRoom& room) { return room.CountRequests("INVITE") > 0; };
  cluster_.KillNode(0);
  ASSERT_TRUE(world_.RunUntil([&] { return std::ranges::any_of(rooms_, has_moved); }, 1s));
  ASSERT_TRUE(world_.RunUntil([&] { return std::ranges::all_of(rooms_, has_moved); }, 60ms));
  for (const ScriptedRoom& room : rooms_) {
    const SipMessage& reinvite = *std::ranges::find(room.requests, "INVITE", &SipMessage::method);
    const int owner_index = std::stoi(std::string(reinvite.FindHeader(kNodeIdHeader)));
    EXPECT_TRUE(ReadStoredPorts(owner_index).contains(ReadAudioPort(reinvite)));
  }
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

TEST_F(SipIsolationTest, PortOfARoomThatMissedItsByeIsNotReused) {
  const std::set<uint16_t> ports = DialUnreachablePhones();
  RequestJson("POST", "/v1/calls/first/end");
  world_.RunFor(40s);
  EXPECT_EQ(CountReusedPorts(ports), 0);
}

TEST_F(SipIsolationTest, PortOfARoomThatMissedItsTakeoverIsNotReusedAfterRestarts) {
  const std::set<uint16_t> ports = DialUnreachablePhones();
  for (int restart_index = 0; restart_index < 2; ++restart_index) {
    cluster_.KillNode(0);
    ASSERT_TRUE(cluster_.RestartNode(0, EventDisk::kEmpty));
    ASSERT_TRUE(cluster_.WaitUntilReady());
    EXPECT_EQ(CountReusedPorts(ports), 0);
  }
}

// A caller at the entry screen is answered without a join, so only its ports need etcd.
TEST_F(SipIsolationTest, PortThatWasAnnouncedWithoutEtcdIsNotReusedAfterACrash) {
  world_.RunFor(5s);
  world_.GetMetadataService().SetAvailable(false);
  std::set<uint16_t> ports;
  for (int index = 0; index < 20; ++index) {
    const SipMessage response = AddPhone(kNatPhoneSdp).Dial(0, "first", [](SipMessage& invite) {
      invite.request_uri.text = "sip:*@node";
    });
    rooms_.back().admitted_node = SocketAddress();
    if (response.IsSuccess()) ports.insert(ReadAudioPort(response));
    EXPECT_TRUE(response.IsSuccess() || response.status == 503);
  }
  ASSERT_THAT(ports.size(), testing::AllOf(testing::Ge(10), testing::Le(16)));
  cluster_.KillNode(0);
  world_.RunFor(5s);
  world_.GetMetadataService().SetAvailable(true);
  ASSERT_TRUE(cluster_.RestartNode(0, EventDisk::kEmpty));
  ASSERT_TRUE(cluster_.WaitUntilReady());
  EXPECT_EQ(CountReusedPorts(ports), 0);
  EXPECT_TRUE(std::ranges::includes(ReadStoredPorts(0), ports));
}

TEST_F(SipIsolationTest, PortsOfConfirmedEndsAreReleased) {
  ScriptedRoom& room = AddPhone(kPhoneSdp);
  const uint16_t first_port = ReadAudioPort(room.Dial(0, "first"));
  ASSERT_TRUE(ReadStoredPorts(0).contains(first_port));
  ASSERT_EQ(room.SendRequest(room.CreateRequest("BYE")).status, 200);
  const uint16_t second_port = ReadAudioPort(room.Dial(1, "first"));
  world_.RunFor(1s);
  EXPECT_FALSE(ReadStoredPorts(0).contains(first_port));
  cluster_.DrainNode(1);
  world_.RunFor(2s);
  EXPECT_FALSE(ReadStoredPorts(1).contains(second_port));
  const SipMessage reinvite = *std::ranges::find(room.requests, "INVITE", &SipMessage::method);
  const int owner_index = std::stoi(std::string(reinvite.FindHeader(kNodeIdHeader)));
  ASSERT_TRUE(ReadStoredPorts(owner_index).contains(ReadAudioPort(reinvite)));
  RequestJson("POST", "/v1/calls/first/end");
  world_.RunFor(2s);
  EXPECT_FALSE(ReadStoredPorts(owner_index).contains(ReadAudioPort(reinvite)));
}

TEST_F(SipIsolationTest, PortOfACallerThatVanishesAtTheEntryScreenIsReleased) {
  ScriptedRoom& caller = AddPhone(kPhoneSdp);
  const uint16_t port = ReadAudioPort(
      caller.Dial(0, "first", [](SipMessage& invite) { invite.request_uri.text = "sip:*@node"; }));
  caller.admitted_node = SocketAddress();
  ASSERT_TRUE(ReadStoredPorts(0).contains(port));
  world_.RunFor(2min);
  EXPECT_FALSE(ReadStoredPorts(0).contains(port));
}

TEST_F(SipIsolationTest, CrashQuarantinesThePortOfACallerOnlyAfterItsPinEntry) {
  Join("ada", 1);
  const std::string pin(RequestJson("POST", "/v1/sip/pins", R"({"call_id": "call"})").at("pin").as_string());
  const auto dial_entry_screen = [&](std::string_view keys) {
    return ReadAudioPort(AddPhone(kPhoneSdp).Dial(
        0, "call", [&](SipMessage& invite) { invite.request_uri.text = fmt::format("sip:*{}@node", keys); }));
  };
  const uint16_t waiting_port = dial_entry_screen("");
  const uint16_t joined_port = dial_entry_screen(pin);
  world_.RunFor(2s);
  ASSERT_EQ(RequestJson("GET", "/v1/calls/call").at("participant_count"), 2);
  cluster_.KillNode(0);
  ASSERT_TRUE(cluster_.RestartNode(0, EventDisk::kEmpty));
  ASSERT_TRUE(cluster_.WaitUntilReady());
  world_.RunFor(1s);
  EXPECT_FALSE(ReadStoredPorts(0).contains(waiting_port));
  EXPECT_TRUE(ReadStoredPorts(0).contains(joined_port));
}

TEST_F(SipIsolationTest, NodeWhosePortsAreAllQuarantinedRefusesRoomsForADay) {
  cluster_.KillNode(0);
  StoredPorts stored;
  const RtpPortRange range;
  for (uint16_t port = range.first; port < range.last; port += 2) stored.rtp_ports.push_back(port);
  world_.RunFor(2s);
  ASSERT_TRUE(world_.GetMetadataService().ApplyTransaction(
      {.writes = {{GetStoredPortsKey(NodeId{0}), StoredPortsFormat::Encode(stored)}}}));
  ASSERT_TRUE(cluster_.RestartNode(0, EventDisk::kEmpty));
  ASSERT_TRUE(cluster_.WaitUntilReady());
  EXPECT_THAT(DialForRefusal(world_, AddPhone(kNatPhoneSdp), 0, "call"),
              testing::HasSubstr("no free RTP port"));

  cluster_.KillNode(0);
  for (const uint16_t port : stored.rtp_ports)
    stored.quarantine_end_times[port] = client_host_.GetWallTime() + 10s;
  world_.RunFor(2s);
  ASSERT_TRUE(world_.GetMetadataService().ApplyTransaction(
      {.writes = {{GetStoredPortsKey(NodeId{0}), StoredPortsFormat::Encode(stored)}}}));
  ASSERT_TRUE(cluster_.RestartNode(0, EventDisk::kEmpty));
  ASSERT_TRUE(cluster_.WaitUntilReady());
  EXPECT_EQ(rooms_.back().Dial(0, "call").status, 503);
  world_.RunFor(10s);
  EXPECT_EQ(rooms_.back().Dial(0, "call").status, 200);
}

TEST_F(SipIsolationTest, RestartsWithoutRoomsDoNotQuarantineTheLastPorts) {
  cluster_.KillNode(0);
  StoredPorts stored;
  const RtpPortRange range;
  // It leaves 25 pairs.
  for (uint16_t port = range.first; port < range.last; port += 2) {
    if (port % 400 != 0) stored.rtp_ports.push_back(port);
  }
  world_.RunFor(2s);
  ASSERT_TRUE(world_.GetMetadataService().ApplyTransaction(
      {.writes = {{GetStoredPortsKey(NodeId{0}), StoredPortsFormat::Encode(stored)}}}));
  for (int restart_index = 0; restart_index < 3; ++restart_index) {
    if (restart_index > 0) cluster_.KillNode(0);
    ASSERT_TRUE(cluster_.RestartNode(0, EventDisk::kEmpty));
    ASSERT_TRUE(cluster_.WaitUntilReady());
    world_.RunFor(2s);
  }
  EXPECT_EQ(AddPhone(kNatPhoneSdp).Dial(0, "call").status, 200);
}

TEST_F(SipIsolationTest, RoomThatIsRemovedWhileItsNodeIsDownGetsOneBye) {
  Join("ada", 0);
  const int node_index = FindController() == 1 ? 2 : 1;
  ScriptedRoom& room = AddPhone(kPhoneSdp);
  const SipMessage answer = room.Dial(node_index, "call");
  world_.RunFor(1s);
  cluster_.KillNode(node_index);
  RequestJson("POST", fmt::format("/v1/calls/call/participants/sip-{}/remove",
                                  answer.FindHeader(kParticipantIdHeader)));
  world_.RunFor(3s);
  EXPECT_EQ(room.CountRequests("INVITE"), 0);
  EXPECT_EQ(room.CountRequests("BYE"), 1);
}

TEST_F(SipIsolationTest, RestoreEndsTheCallsOfRoomsFromBeforeAndAfterTheBackup) {
  ASSERT_EQ(AddPhone(kPhoneSdp).Dial(0, "call").status, 200);
  ASSERT_EQ(AddPhone(kPhoneSdp).Dial(1, "call").status, 200);
  world_.RunFor(1s);
  const auto backup = world_.GetMetadataService().TakeSnapshot();
  ASSERT_EQ(rooms_.back().SendRequest(rooms_.back().CreateRequest("BYE")).status, 200);
  ASSERT_EQ(AddPhone(kPhoneSdp).Dial(2, "later").status, 200);
  world_.RunFor(2s);
  RestoreBackup(backup);
  world_.RunFor(10s);
  for (const ScriptedRoom& room : rooms_) {
    EXPECT_EQ(room.CountRequests("INVITE"), 0);
    EXPECT_EQ(room.CountRequests("BYE") > 0, &room != &rooms_[1]);
  }
  EXPECT_THAT(RequestJson("GET", "/v1/calls").at("calls").as_array(), testing::IsEmpty());
}

TEST_F(SipIsolationTest, RemovalOfARoomThatHasHungUpLocksItsShortPinOnly) {
  Join("ada", 0);
  const auto issue_pin = [&] {
    return std::string(RequestJson("POST", "/v1/sip/pins", R"({"call_id": "call"})").at("pin").as_string());
  };
  const auto dial_pin = [&](const std::string& pin) {
    const SipMessage answer = AddPhone(kPhoneSdp).Dial(
        1, "call", [&](SipMessage& invite) { invite.request_uri.text = fmt::format("sip:*{}@node", pin); });
    world_.RunFor(1s);
    return std::string(answer.FindHeader(kParticipantIdHeader));
  };
  const std::string pin = issue_pin();
  const std::string participant_id = dial_pin(pin);
  ASSERT_EQ(rooms_.back().SendRequest(rooms_.back().CreateRequest("BYE")).status, 200);
  world_.RunFor(1s);
  RequestJson("POST", fmt::format("/v1/calls/call/participants/sip-{}/remove", participant_id));
  dial_pin(pin);
  EXPECT_EQ(rooms_.back().CountRequests("BYE"), 1);
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call").at("participant_count"), 1);
  dial_pin(issue_pin());
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call").at("participant_count"), 2);
}

TEST_F(SipIsolationTest, RemovedRoomCannotDialAgainWithItsPin) {
  ScriptedRoom& listener = AddPhone(kPhoneSdp);
  ASSERT_EQ(listener.Dial(1, "call").status, 200);
  // An earlier call with the same address and From, as from a gateway that hides numbers.
  ScriptedRoom& room = AddPhone(kPhoneSdp);
  ASSERT_EQ(room.Dial(0, "call").status, 200);
  const std::string path = fmt::format("/v1/calls/call/participants/sip-{}/",
                                       room.Dial(0, "call").FindHeader(kParticipantIdHeader));
  const auto count_participants = [&] {
    world_.RunFor(1s);
    return RequestJson("GET", "/v1/calls/call").at("participant_count");
  };
  ASSERT_EQ(count_participants(), 3);
  RequestJson("POST", path + "remove");
  EXPECT_EQ(count_participants(), 2);

  room.Dial(2, "call");
  room.StartMicrophone();
  EXPECT_EQ(CountAudiblePackets(listener), 0);
  EXPECT_EQ(count_participants(), 2);
  EXPECT_EQ(room.Dial(2, "call", [](SipMessage& invite) { invite.from.uri = "sip:other@gateway"; }).status,
            403);
  EXPECT_EQ(AddPhone(kPhoneSdp).Dial(2, "call").status, 403);
  EXPECT_EQ(count_participants(), 2);
  RequestJson("POST", path + "readmit");
  ASSERT_EQ(room.Dial(2, "call").status, 200);
  EXPECT_EQ(count_participants(), 3);
}

TEST_F(SipIsolationTest, PhoneIsToldWhileTheRecordingIsNotSaved) {
  ScriptedRoom& phone = AddPhone(kPhoneSdp);
  ASSERT_EQ(phone.Dial(0, "call").status, 200);
  phone.StartMicrophone();
  RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  world_.RunFor(3s);
  const auto wait_for_fault = [&](std::string_view fault, TimeDelta timeout) {
    return world_.RunUntil(
        [&] {
          return !phone.requests.empty() &&
                 phone.requests.back().FindHeader("X-Ronde-Recording-Fault") == fault;
        },
        timeout);
  };
  for (int index = 0; index < 3; ++index) cluster_.GetNodeHost(index).GetDisk().SetFull(true);
  EXPECT_TRUE(wait_for_fault("storage_unavailable", 5s));
  for (int index = 0; index < 3; ++index) cluster_.GetNodeHost(index).GetDisk().SetFull(false);
  EXPECT_TRUE(wait_for_fault("none", 30s));
}

TEST_F(SipIsolationTest, RepeatsARecordingFaultUntilThePhoneAcceptsIt) {
  ScriptedRoom& phone = AddPhone(kPhoneSdp);
  ASSERT_EQ(phone.Dial(0, "call").status, 200);
  phone.StartMicrophone();
  RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  world_.RunFor(3s);
  int report_count = 0;
  phone.select_status = [&](const SipMessage& request) {
    const bool has_fault = request.FindHeader("X-Ronde-Recording-Fault") == "storage_unavailable";
    return has_fault && ++report_count < 3 ? 500 : 200;
  };
  for (int index = 0; index < 3; ++index) cluster_.GetNodeHost(index).GetDisk().SetFull(true);
  world_.RunFor(30s);
  EXPECT_EQ(report_count, 3);
}

TEST_F(SipIsolationTest, FirewalledPhoneMovesAfterItMissedAStatusWhileItsFirstNodeWasDown) {
  ScriptedRoom& phone = AddPhone(kPhoneSdp);
  ASSERT_EQ(phone.Dial(0, "call").status, 200);
  phone.StartMicrophone();
  phone.admitted_node = phone.dialog.next_hop.address;
  RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  world_.RunFor(3s);
  cluster_.DrainNode(0);
  world_.RunFor(8s);
  // The INFO with the recording fault times out, and a re-INVITE follows it.
  for (int index = 1; index < kNodeCount; ++index) cluster_.GetNodeHost(index).GetDisk().SetFull(true);
  world_.RunFor(40s);
  ASSERT_TRUE(cluster_.RestartNode(0, EventDisk::kKept));
  ASSERT_TRUE(world_.RunUntil([&] { return phone.CountRequests("INVITE") == 2; }, 3s));
  world_.RunFor(1s);
  const std::vector<SocketAddress>& addresses = cluster_.GetEndpoints().sip_addresses;
  const auto owner = std::ranges::find(addresses, phone.dialog.remote_target.host, &SocketAddress::FormatIp);
  ASSERT_NE(owner, addresses.end());
  cluster_.DrainNode(static_cast<int>(owner - addresses.begin()));
  world_.RunFor(25s);
  EXPECT_EQ(phone.CountRequests("INVITE"), 3);
  EXPECT_EQ(phone.CountRequests("BYE"), 0);
}

TEST_F(SipIsolationTest, InfoOnASecondFlowDoesNotReplaceTheFirst) {
  ScriptedRoom& phone = AddPhone(kPhoneSdp);
  ASSERT_EQ(phone.Dial(0, "call").status, 200);
  world_.RunFor(1s);
  SipMessage request = phone.CreateRequest("INFO");
  request.vias = {phone.endpoint.GetTransport().FormatVia(SipProtocol::kUdp, "z9hG4bK1")};
  const std::unique_ptr<DatagramSocket> socket = phone.host.BindDatagramSocket();
  socket->SendDatagram(phone.dialog.next_hop.address, AsBytes(request.ToString()));
  world_.RunFor(1s);
  RequestJson("POST", "/v1/calls/call/end", "{}");
  EXPECT_TRUE(world_.RunUntil([&] { return phone.CountRequests("BYE") == 1; }, 3s));
}

}  // namespace
}  // namespace ronde::tools
