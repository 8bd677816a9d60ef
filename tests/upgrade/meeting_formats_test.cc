// The resume token, the room dialog, the meeting note and the node record as release 0.2.0 writes them. Never
// regenerate them.

#include <gtest/gtest.h>

#include "call/protocol/meeting_note_store.h"
#include "cluster/membership/membership_keys.h"
#include "gateway/sip/room_record_store.h"
#include "platform/files.h"
#include "testing/simulated_io/simulated_world.h"

namespace ronde {
namespace {

std::string ReadFixture(const std::string& name) {
  return *ReadWholeFile(std::filesystem::path(RONDE_SOURCE_DIRECTORY "/tests/upgrade/0.2.0") / name);
}
WallTime MakeWallTime(int64_t microseconds) { return WallTime(TimeDelta(microseconds)); }
NodeIdentity MakeNode(uint32_t id) { return {NodeId{id}, Incarnation{id + 100}}; }

Admission CreateAdmission() {
  return {.call_id = "standup",
          .participant = {.id = ParticipantId{1},
                          .generation = 2,
                          .edge_node = MakeNode(3),
                          .identity = "ada",
                          .name = "Ada",
                          .join_time = MakeWallTime(4),
                          .has_microphone = true,
                          .composite_layout = CompositeLayout::kSpeaker,
                          .encoder_node_hint = NodeId{5},
                          .needs_participant_list = true},
          .composite_time_limit = CaptureTime(6us),
          .can_record = true,
          .can_publish = false,
          .composite_time_lead = 7us};
}

RoomRecord CreateRoomRecord() {
  return {.admission = CreateAdmission(),
          .dialog = {.call_id = "dialog",
                     .local = {"sip:l", "l-tag"},
                     .remote = {"sip:r", "r-tag"},
                     .local_sequence_number = 21,
                     .remote_sequence_number = 22,
                     .remote_target = {.text = "sip:u@h:23", .user = "u", .host = "h", .port = 23},
                     .routes = {{.text = "sip:p", .host = "p", .port = 24}},
                     .next_hop = {SipProtocol::kTls, *SocketAddress::Parse("10.0.0.3:25"), 26}},
          .term = 27,
          .claim_revision = 28,
          .standbys = {MakeNode(29)},
          .remote_sdp = "remote",
          .local_sdp = "local",
          .origin = {.session_id = 30, .version = 31, .address = *SocketAddress::Parse("10.0.0.4:32")},
          .peer_addresses = {*SocketAddress::Parse("10.0.0.5:33")},
          .session_timer = {34us, true},
          .reported_video_status = "status",
          .srtp_indexes = {{MediaKind::kVideo, {{35, 36}}}},
          .composite_time = CaptureTime(37us),
          .camera_clock = {.rtp_timestamp = 38, .arrival_time = MakeWallTime(39)},
          .sent_streams = {{MediaKind::kAudio, {40, 41, 42, 43, 44}}},
          .reported_video_height = 45,
          .is_sdp_version_current = true};
}

MeetingNote CreateNote() {
  return {.id = 1,
          .call_id = "standup",
          .last_occupied_time = MakeWallTime(2),
          .video_start_time = MakeWallTime(3)};
}

TEST(MeetingFormatsTest, ReadsResumeToken) {
  EXPECT_EQ(Serialize(*DecodeResumePayload(AsBytes(ReadFixture("resume_token.bin")))),
            Serialize(CreateAdmission()));
}

TEST(MeetingFormatsTest, ReadsRoomDialog) {
  const MetadataEntry entry{GetRoomRecordKey(MakeNode(3), ParticipantId{1}), ReadFixture("room_dialog.bin")};
  EXPECT_EQ(Serialize(*DecryptRoomRecord(entry, "token key")), Serialize(CreateRoomRecord()));
}

TEST(MeetingFormatsTest, ReadsMeetingNote) {
  simulation::SimulatedWorld world(1);
  Disk& disk = world.AddHost().GetDisk();
  const std::string data = ReadFixture("meeting_note.bin");
  disk.WriteFile("0000000000000001.meeting", 0, Bytes(data.begin(), data.end()), [](const Status&) {});
  world.RunFor(1s);
  const MeetingNoteStore store(disk);
  world.RunFor(1s);
  EXPECT_EQ(Serialize(store.FindAbandonedNote(Timestamp()).value()), Serialize(CreateNote()));
}

TEST(MeetingFormatsTest, ReadsNodeRecord) {
  const NodeRecord expected{.identity = {NodeId{1}, Incarnation{7}},
                            .zone = "zone-1",
                            .peer_address = *SocketAddress::Parse("127.0.0.1:25201"),
                            .public_url = "http://127.0.0.1:25001",
                            .encoder_slots = 8};
  EXPECT_EQ(*DecodeNodeRecord({GetNodeKey(NodeId{1}), ReadFixture("node_record.bin"), 7}), expected);
}

}  // namespace
}  // namespace ronde
