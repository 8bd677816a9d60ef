// The files in 0.2.1/disk/ hold the bytes that release 0.2.1 writes. Each field has another value, so that a
// reader which swaps two fields fails. Never regenerate them.

#include <gmock/gmock.h>

#include "call/controller/ended_sessions.h"
#include "call/controller/settings_files.h"
#include "call/protocol/meeting_note_snapshots.h"
#include "platform/files.h"
#include "testing/simulated_io/simulated_world.h"

namespace ronde {
namespace {

using testing::ElementsAre;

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

class CallFilesTest : public testing::Test {
 protected:
  CallFilesTest() {
    for (const auto& entry :
         std::filesystem::directory_iterator(RONDE_SOURCE_DIRECTORY "/tests/upgrade/0.2.1/disk")) {
      const std::string data = *ReadWholeFile(entry.path());
      disk.WriteFile(entry.path().filename(), 0, Bytes(data.begin(), data.end()), [](const Status&) {});
    }
    world.RunFor(1s);
  }

  simulation::SimulatedWorld world{1};
  simulation::SimulatedHost& host = world.AddHost();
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

}  // namespace
}  // namespace ronde
