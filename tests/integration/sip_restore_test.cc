// Rooms and short PINs after a restore of the metadata store.

#include <boost/json/serialize.hpp>

#include "cluster/membership/membership_keys.h"
#include "testing/known_issue.h"
#include "tests/integration/api_test_support.h"
#include "tests/integration/sip_room_test_support.h"

namespace ronde::tools {
namespace {

class SipRestoreTest : public ApiTest {
 protected:
  void SaveBackup() {
    world_.RunFor(1s);
    backup_ = world_.GetMetadataService().ReadRange({"", true});
  }
  // The nodes keep running.
  void RestoreBackup() {
    world_.RunFor(2s);
    simulation::SimulatedMetadataService& metadata = world_.GetMetadataService();
    for (int index = 0; index < kWorkloadControlHostCount; ++index) cluster_.KillControlHost(index);
    std::map<std::string, std::optional<std::string>> values;
    for (const MetadataEntry& entry : metadata.ReadRange({"", true})) values.try_emplace(entry.key);
    for (const MetadataEntry& entry : backup_) {
      if (!entry.key.starts_with("/ronde/membership/nodes/")) values[entry.key] = entry.value;
    }
    values[std::string(kClusterGenerationKey)] = std::to_string(++generation_);
    for (const auto& [key, value] : values)
      ASSERT_TRUE(metadata.ApplyTransaction({.writes = {{key, value}}}));
    for (int index = 0; index < kWorkloadControlHostCount; ++index)
      ASSERT_TRUE(cluster_.RestartControlHost(index));
    world_.RunFor(6s);
  }
  ScriptedRoom& DialRoom() {
    ScriptedRoom& room = rooms_.emplace_back(world_, cluster_, CreateSdp());
    // RFC 3261, section 12.2.2.
    room.select_status = [last_number = uint32_t{0}](const SipMessage& request) mutable {
      last_number = std::max(last_number, request.sequence_number);
      return request.sequence_number < last_number ? 500 : 200;
    };
    EXPECT_EQ(room.Dial(0, "call").status, 200);
    room.StartCamera();
    return room;
  }
  void RestartAllNodes(EventDisk disk = EventDisk::kKept) {
    for (int index = 0; index < kNodeCount; ++index) cluster_.KillNode(index);
    for (int index = 0; index < kNodeCount; ++index) ASSERT_TRUE(cluster_.RestartNode(index, disk));
    world_.RunFor(6s);
  }
  void ReplaceDisk(int node_index) {
    cluster_.KillNode(node_index);
    ASSERT_TRUE(cluster_.RestartNode(node_index, EventDisk::kEmpty));
    world_.RunFor(4s);
  }
  void ExpectVideoInAllRooms() {
    for (ScriptedRoom& room : rooms_) room.frames.clear();
    world_.RunFor(1s);
    for (const ScriptedRoom& room : rooms_)
      EXPECT_GT(std::ranges::count_if(
                    room.frames,
                    [](const ReceivedFrame& received) { return !IsAudioCodec(received.frame->codec); }),
                10);
  }
  std::string IssuePin(const CallId& call_id) {
    return std::string(RequestJson("POST", "/v1/sip/pins", fmt::format(R"({{"call_id": "{}"}})", call_id))
                           .at("pin")
                           .as_string());
  }
  // Deletes the only PIN as a node of 0.2.0 does, and returns its key.
  std::string RevokePinWithoutLog() {
    simulation::SimulatedMetadataService& metadata = world_.GetMetadataService();
    std::string pin_key = metadata.ReadRange({"/ronde/sip-pins/", true}).at(0).key;
    EXPECT_TRUE(metadata.ApplyTransaction({.writes = {{pin_key}}}));
    return pin_key;
  }
  // Returns true if the call has produced an event.
  bool TryStartCallWithPin(int node_index, const std::string& pin) {
    events_.clear();
    rooms_.emplace_back(world_, cluster_, CreateSdp()).Dial(node_index, "call", [&](SipMessage& invite) {
      invite.request_uri.text = fmt::format("sip:*{}@node", pin);
    });
    world_.RunFor(10s);
    return !events_.empty();
  }
  void ExpectAdmission(const std::string& pin, const CallId& call_id, bool is_admitted) {
    rooms_.emplace_back(world_, cluster_, CreateSdp()).Dial(1, call_id, [&](SipMessage& invite) {
      invite.request_uri.text = fmt::format("sip:*{}@node", pin);
    });
    world_.RunFor(1s);
    RequestJson("GET", "/v1/calls/" + call_id, "", is_admitted ? 200 : 404);
  }

  std::deque<ScriptedRoom> rooms_;
  std::vector<MetadataEntry> backup_;
  int generation_ = 0;
};

TEST_F(SipRestoreTest, ResumesRoomsThatDialledOrMovedAfterTheBackup) {
  DialRoom();
  world_.RunFor(1s);
  RestartAllNodes();
  DialRoom();
  SaveBackup();
  DialRoom();
  world_.RunFor(1s);
  for (int restart_count = 0; restart_count < 3; ++restart_count) RestartAllNodes();
  DialRoom();
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    for (ScriptedRoom& room : rooms_) room.requests.clear();
    RestoreBackup();
    ExpectVideoInAllRooms();
    for (const ScriptedRoom& room : rooms_) EXPECT_EQ(room.CountRequests("INVITE"), 1);
  }
}

TEST_F(SipRestoreTest, RoomThatHungUpAfterTheBackupDoesNotEnterTheCall) {
  ScriptedRoom& room = DialRoom();
  SaveBackup();
  ASSERT_EQ(room.SendRequest(room.CreateRequest("BYE")).status, 200);
  room.admitted_node = SocketAddress();
  // No node remembers the end of the session, as after its expiry.
  RestartAllNodes(EventDisk::kEmpty);
  world_.RunFor(30s);
  events_.clear();
  RestoreBackup();
  world_.RunFor(60s);
  EXPECT_THAT(events_, testing::IsEmpty());
}

TEST_F(SipRestoreTest, KeepsIssuesAndRevocationsOfShortPins) {
  const std::string earlier_pin = IssuePin("earlier");
  SaveBackup();
  const std::string later_pin = IssuePin("later");
  const std::string kept_pin = IssuePin("kept");
  for (const std::string& pin : {earlier_pin, later_pin}) RequestJson("DELETE", "/v1/sip/pins/" + pin);
  RestoreBackup();
  ExpectAdmission(earlier_pin, "earlier", false);
  ExpectAdmission(later_pin, "later", false);
  ExpectAdmission(kept_pin, "kept", true);
}

TEST_F(SipRestoreTest, AppliesChangesOfPinsDuringLongWriteBack) {
  const std::string revoked_pin = IssuePin("revoked");
  SaveBackup();
  const std::string pin_key = world_.GetMetadataService().ReadRange({"/ronde/sip-pins/", true}).at(0).key;
  RequestJson("DELETE", "/v1/sip/pins/" + revoked_pin);
  const std::string issued_pin = IssuePin("issued");
  const std::string keyed_request = R"({"call_id": "keyed", "idempotency_key": "request-1"})";
  const boost::json::value expected_response = RequestJson("POST", "/v1/sip/pins", keyed_request);
  for (int index = 0; index < 500; ++index) IssuePin("other");
  world_.GetMetadataService().SetLatency(30ms);
  RestoreBackup();
  EXPECT_EQ(RequestJson("POST", "/v1/sip/pins", keyed_request), expected_response);
  ExpectAdmission(issued_pin, "issued", true);
  ASSERT_FALSE(world_.GetMetadataService().ReadRange({pin_key}).empty());
  ExpectAdmission(revoked_pin, "revoked", false);
}

TEST_F(SipRestoreTest, AdmitsRoomWithPinWhileOneDiskIsStalled) {
  const std::string pin = IssuePin("call");
  SaveBackup();
  cluster_.GetNodeHost(4).GetDisk().SetLatency(10min);
  RestoreBackup();
  world_.RunFor(30s);
  ExpectKnownIssue("FIX-124", TryStartCallWithPin(0, pin));
  EXPECT_THAT(boost::json::serialize(RequestJson("POST", "/v1/sip/pins", R"({"call_id": "call"})", 503)),
              testing::HasSubstr("node_ids=[4]"));
  cluster_.KillNode(4);
  world_.RunFor(4s);
  EXPECT_TRUE(TryStartCallWithPin(0, pin));
}

TEST_F(SipRestoreTest, KeepsRevocationWhoseLastCopyIsOnAStalledDisk) {
  const std::string pin = IssuePin("call");
  SaveBackup();
  RequestJson("DELETE", "/v1/sip/pins/" + pin);
  std::vector<int> holder_indexes;
  for (int index = 0; index < kNodeCount; ++index) {
    if (std::ranges::any_of(cluster_.GetNodeHost(index).GetDisk().TakeSnapshot(),
                            [](const auto& file) { return file.first.ends_with(".pins"); }))
      holder_indexes.push_back(index);
  }
  ASSERT_EQ(holder_indexes.size(), 3);
  ReplaceDisk(holder_indexes[0]);
  ReplaceDisk(holder_indexes[1]);
  cluster_.GetNodeHost(holder_indexes[2]).GetDisk().SetLatency(10min);
  RestoreBackup();
  world_.RunFor(10s);
  EXPECT_FALSE(TryStartCallWithPin(holder_indexes[0], pin));
}

TEST_F(SipRestoreTest, KeepsChangesOfPinsIfAllNodesCrashRightAfterTheResponse) {
  const std::string revoked_pin = IssuePin("revoked");
  SaveBackup();
  const std::string issued_pin = IssuePin("issued");
  for (int index = 0; index < kNodeCount; ++index) cluster_.GetNodeHost(index).GetDisk().SetLatency(200ms);
  RequestJson("DELETE", "/v1/sip/pins/" + revoked_pin);
  for (int index = 0; index < kNodeCount; ++index) cluster_.GetNodeHost(index).GetDisk().SetLatency(1ms);
  RestartAllNodes();
  RestoreBackup();
  ExpectAdmission(revoked_pin, "revoked", false);
  ExpectAdmission(issued_pin, "issued", true);
}

TEST_F(SipRestoreTest, KeepsChangesOfPinsThroughADecommissionOfEachNode) {
  const std::string revoked_pin = IssuePin("revoked");
  SaveBackup();
  const std::string issued_pin = IssuePin("issued");
  RequestJson("DELETE", "/v1/sip/pins/" + revoked_pin);
  for (int index = 0; index < kNodeCount; ++index) {
    api_node_index_ = (index + 1) % kNodeCount;
    RequestJson("POST", fmt::format("/v1/nodes/{}/decommission", index));
    world_.RunFor(4s);
    EXPECT_EQ(RequestJson("GET", "/v1/nodes").at("nodes").at(index).at("state"), "decommissioned");
    ReplaceDisk(index);
  }
  RestoreBackup();
  ExpectAdmission(revoked_pin, "revoked", false);
  ExpectAdmission(issued_pin, "issued", true);
}

TEST_F(SipRestoreTest, KeepsRevocationThroughAFailureOfEachDisk) {
  const std::string pin = IssuePin("call");
  SaveBackup();
  const std::string pin_key = world_.GetMetadataService().ReadRange({"/ronde/sip-pins/", true}).at(0).key;
  RequestJson("DELETE", "/v1/sip/pins/" + pin);
  for (int index = 0; index < kNodeCount; ++index) ReplaceDisk(index);
  RestoreBackup();
  ExpectKnownIssue("OP-32", world_.GetMetadataService().ReadRange({pin_key}).empty());
}

TEST_F(SipRestoreTest, RevocationThatNoDiskHasIsNotConfirmed) {
  const std::string pin = IssuePin("call");
  for (int index = 0; index < kNodeCount; ++index) cluster_.GetNodeHost(index).GetDisk().SetLatency(3s);
  RequestJson("DELETE", "/v1/sip/pins/" + pin, "", 503);
  ExpectAdmission(pin, "call", false);
}

TEST_F(SipRestoreTest, KeepsRevocationThatIsOnlyInTheBackup) {
  const std::string pin = IssuePin("call");
  RevokePinWithoutLog();
  ExpectAdmission(pin, "call", false);
  SaveBackup();
  RestoreBackup();
  ExpectAdmission(pin, "call", false);
}

TEST_F(SipRestoreTest, KeepsRevocationThatIsNeitherInTheBackupNorInALog) {
  IssuePin("call");
  SaveBackup();
  const std::string pin_key = RevokePinWithoutLog();
  RestoreBackup();
  ExpectKnownIssue("OP-22", world_.GetMetadataService().ReadRange({pin_key}).empty());
}

TEST_F(SipRestoreTest, RestartDoesNotReturnPinThatWasRevokedAfterTheRestore) {
  const std::array pins = {IssuePin("call"), IssuePin("call")};
  RestoreBackup();
  for (const bool is_full : {true, false}) {
    world_.GetMetadataService().SetFull(is_full);
    RequestJson("DELETE", "/v1/sip/pins/" + pins.at(is_full ? 0 : 1));
  }
  world_.RunFor(2s);
  RestartAllNodes();
  for (const std::string& pin : pins) ExpectAdmission(pin, "call", false);
}

}  // namespace
}  // namespace ronde::tools
