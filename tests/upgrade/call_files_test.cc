// The files in 0.2.1/disk/ hold the bytes that release 0.2.1 writes. Each field has another value, so that a
// reader which swaps two fields fails. Never regenerate them.

#include <gmock/gmock.h>

#include "call/controller/ended_sessions.h"
#include "call/controller/settings_files.h"
#include "call/controller/speaker_orders.h"
#include "call/protocol/call_history.h"
#include "call/protocol/meeting_note_snapshots.h"
#include "gateway/sip/pin_change_log.h"
#include "gateway/webhook/queue_log.h"
#include "platform/files.h"
#include "testing/fake_cluster/fake_cluster.h"

namespace ronde {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

WallTime MakeWallTime(int64_t microseconds) { return WallTime(TimeDelta(microseconds)); }

CallSettings CreateSettings() {
  return {.expiry_time = WallTime(4'000'000'000s),
          .repeated_end_time = MakeWallTime(1),
          .change_time = MakeWallTime(2),
          .change_generation = 3,
          .inherited_change_time = MakeWallTime(4),
          .pin_removal_times = {{"ada", MakeWallTime(5)}},
          .readmission_times = {{"bo", MakeWallTime(6)}},
          .removal_times = {{7, MakeWallTime(8)}}};
}

MeetingNote CreateNote() {
  const PendingStop stop{MakeWallTime(5), MakeWallTime(6), StopReason::kParticipantsLost};
  return {.id = 1,
          .call_id = "standup",
          .last_occupied_time = MakeWallTime(2),
          .video_start_time = MakeWallTime(3),
          .first_join_time = MakeWallTime(4),
          .unadmitted_identities = {"ada"},
          .unsaved_meeting = UnsavedMeeting{"standup-1", stop},
          .loss = MeetingLoss{"standup-2", MakeWallTime(7)}};
}

EndedSession CreateSession() { return {"standup", {ParticipantId{1}, MakeWallTime(2), 3, MakeWallTime(4)}}; }

TimelineEvent CreateTimelineEvent(TimelineEventType type) {
  return {WallTime(1'800'000'001s),
          type,
          NodeId{2},
          "ada",
          SourceId{ParticipantId{3}, SourceKind::kScreen},
          "detail",
          "bo"};
}

ConnectionReport CreateConnectionReport() {
  return {WallTime(1'800'000'001s),
          ParticipantId{2},
          3,
          "ada",
          NodeId{4},
          {5us, 6, 7, 8, 9, 10us, 11, 12, 13, 14us, 15}};
}

CallEventState CreateEventState() {
  return {.version = {1, 2},
          .session_id = 3,
          .members = {{ParticipantId{4}, {5, 6, "ada", "Ada", MakeWallTime(7), true, JoinSequence{8, 9}}}},
          .has_stopped_by_recording = {{"standup-1", true}},
          .pending_events = {{10, MakeWallTime(12), "text", 13}},
          .next_sequence = 11,
          .lost_count = 14,
          .log_id = MakeWallTime(15),
          .corrected_texts = {{10, "corrected text"}},
          .is_recovered = true};
}

EventLogVersion CreateDeliveredVersion() { return {MakeWallTime(1), {2, 3}}; }

BacklogRecord CreateBacklog() {
  const Participant ada{.id = ParticipantId{2},
                        .generation = 1,
                        .identity = "ada",
                        .name = "Ada",
                        .join_time = MakeWallTime(3)};
  return {
      .id = WallTime(1'799'999'999s),
      .owner = {NodeId{4}, Incarnation{5}},
      .is_committed = true,
      .duration = 20us,
      .inputs = {
          {6us, BacklogRecord::Report{.participants = {ada}, .lost_ids = {ada.id}}},
          {8us, BacklogRecord::Silence{{ada.id, 1}, 7us}},
          {9us, CreateSettings()},
          {10us, BacklogRecord::SaveFaultChange{"review-1", SaveFault::kStorageUnavailable}},
          {11us, BacklogRecord::Pause{12us}},
          {13us, BacklogRecord::Report{.departures = {{ada, DepartureReason::kRemoved, MakeWallTime(14)}}}}}};
}

class CallFilesTest : public testing::Test {
 protected:
  CallFilesTest() {
    for (const auto& entry :
         std::filesystem::directory_iterator(RONDE_SOURCE_DIRECTORY "/tests/upgrade/0.2.1/disk")) {
      const std::string data = *ReadWholeFile(entry.path());
      disk.WriteFile(entry.path().filename(), 0, Bytes(data.begin(), data.end()), [](const Status&) {});
      disk.SyncFile(entry.path().filename(), [](const Status&) {});
    }
    world.RunFor(1s);
  }

  simulation::SimulatedWorld world{1};
  simulation::FakeCluster cluster{world, 1};
  simulation::FakeNode& node = cluster.GetNode(0);
  simulation::SimulatedHost& host = node.host;
  Disk& disk = host.GetDisk();
};

TEST_F(CallFilesTest, ReadsCopyOfSettings) {
  const SettingsFiles files(host, disk);
  world.RunFor(1s);
  EXPECT_THAT(files.ListCopies("standup", 4, host.GetWallTime()), ElementsAre(CreateSettings()));
}

TEST_F(CallFilesTest, ReadsSnapshotOfMeetingNotes) {
  MeetingNoteSnapshots snapshots(disk);
  std::vector<MeetingNote> notes;
  disk.ListFiles([&](const Result<std::vector<FileInfo>>& files) {
    snapshots.LoadNotes(*files,
                        [&](std::vector<MeetingNote> loaded_notes) { notes = std::move(loaded_notes); });
  });
  world.RunFor(1s);
  EXPECT_EQ(Serialize(notes), Serialize(std::vector{CreateNote()}));
}

TEST_F(CallFilesTest, ReadsLogOfEndedSessions) {
  std::vector<EndedSession> sessions;
  const ExpiringLog log(host, disk, ".sessions", UINT64_MAX,
                        [&](ByteView record) { sessions.push_back(*Deserialize<EndedSession>(record)); });
  world.RunFor(1s);
  EXPECT_EQ(Serialize(sessions), Serialize(std::vector{CreateSession()}));
}

// The change is of cluster generation 1. Unless "pins/1" has revision 1000, it replaces that key by "pins/2".
TEST_F(CallFilesTest, RepeatsLoggedPinChangeInLaterGeneration) {
  simulation::SimulatedMetadataService& metadata = world.GetMetadataService();
  ASSERT_TRUE(metadata.ApplyTransaction({.writes = {{"pins/1", "review"}}}));
  for (const std::string expected_value : {"review", "standup"}) {
    cluster.CrashNode(0);
    cluster.RaiseGeneration();
    cluster.RestartNode(0);
    const PinChangeLog log(host, *node.messenger, *node.membership, host.GetMetadataStore(), disk);
    world.RunFor(1s);
    EXPECT_THAT(metadata.ReadRange({"pins/", true}),
                ElementsAre(Field(&MetadataEntry::value, expected_value)));
  }
}

TEST_F(CallFilesTest, ReadsLogOfSpeakerOrders) {
  const ControllerContext context{.scheduler = host,
                                  .messenger = *node.messenger,
                                  .membership = *node.membership,
                                  .counters = node.counters,
                                  .disk = &disk};
  SpeakerOrders orders(context);
  world.RunFor(1s);
  EXPECT_THAT(orders.TakeOrder("standup"), ElementsAre(ParticipantId{3}, ParticipantId{1}, ParticipantId{2}));
}

// The second event is in the log of repeated copies.
TEST_F(CallFilesTest, ReadsLogsOfCallHistory) {
  const CallHistory history(host, *node.messenger, *node.membership, disk,
                            [] { return std::vector<CallId>(); });
  world.RunFor(1s);
  const CallRecords expected{{CreateTimelineEvent(TimelineEventType::kRestored),
                              CreateTimelineEvent(TimelineEventType::kVideoFroze)},
                             {CreateConnectionReport()}};
  EXPECT_EQ(Serialize(history.FindRecords({"standup"})), Serialize(expected));
}

// The log also has a departed member of "standup", and a removed state of "ended".
TEST_F(CallFilesTest, ReadsLogOfWebhookEvents) {
  QueueLog log(host, disk, node.counters, Incarnation{100});
  world.RunFor(1s);
  ASSERT_THAT(log.FinishLoading(), testing::Optional(ElementsAre("review", "standup")));
  EXPECT_EQ(Serialize(*log.FindRecoveredState("standup")), Serialize(CreateEventState()));
  EXPECT_EQ(Serialize(log.ListDeliveredVersions("ended")), Serialize(std::vector{CreateDeliveredVersion()}));
  const auto has_text = [](const char* text) { return Field(&WebhookEvent::text, HasSubstr(text)); };
  EXPECT_THAT(
      log.FindRecoveredState("review")->pending_events,
      ElementsAre(has_text("call.started"), has_text("participant.joined"), has_text("recording.started"),
                  has_text("storage_unavailable"), has_text("removed")));
}

// The replayed events do not show every field.
TEST(BacklogFormatTest, ReadsPageOfWebhookLog) {
  const std::string data = *ReadWholeFile(RONDE_SOURCE_DIRECTORY "/tests/upgrade/0.2.1/backlog_record.bin");
  EXPECT_EQ(Serialize(*Deserialize<BacklogRecord>(AsBytes(data))), Serialize(CreateBacklog()));
}

}  // namespace
}  // namespace ronde
