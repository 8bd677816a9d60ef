// The tests apply the writes of a node of release 0.2.0 to the metadata store and the bucket.

#include "media/model/audio_packet.h"
#include "pipeline/audio/audio_codec.h"
#include "recording/playback/media_segment.h"
#include "recording/playback/restorable_segment.h"
#include "recording/reader/uploaded_segments.h"
#include "recording/service/recording_test_support.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

TEST(MixedReleaseTest, DrainDuringStorageFaultKeepsBuffer) {
  RecordingCluster cluster(3);
  simulation::SimulatedWorld& world = cluster.GetWorld();
  const RecordingId id = cluster.StartRecording(0);
  cluster.StartEncoder(0, id);
  world.RunFor(5s);
  cluster.GetDisk(2).SetFull(true);
  world.RunFor(15s);
  cluster.StopEncoders(0);
  world.RunFor(1s);
  // The successor fences the flushing writer after 1 s, and saves none of its backlog. The read fences the
  // replicas.
  cluster.EditRecord(id, [&](RecordingRecord& record) {
    record.ledgers.at(0).state = LedgerState::kRecovering;
    record.ledgers.push_back({.epoch = Epoch{2},
                              .state = LedgerState::kFinished,
                              .writer = cluster.GetNode(1).membership->GetSelf().identity,
                              .open_time = cluster.GetNode(1).host.GetWallTime()});
  });
  cluster.GetService(1).GetRecording(id, [](const auto&) {});
  world.RunFor(5s);
  cluster.GetDisk(2).SetFull(false);
  world.RunFor(10s);
  ASSERT_EQ(cluster.StopRecording(1, id), RecordingState::kStopped);
  const RecordingTimeline timeline = cluster.GetTimeline(1, id);
  cluster.ExpectValidTimeline(1, timeline);
  ExpectKnownIssue("UPGRADE-1", CountFrames(timeline) >= 598);
}

// An uploaded recording with one late packet.
class MixedReleaseUploadTest : public testing::Test {
 protected:
  void UploadRecording(std::optional<TimeDelta> packet_age) {
    RecordingSink& sink = cluster.StartEncoder(0, id).GetSink();
    world.RunFor(5s);
    const Bytes packet =
        CreateAudioEncoder(Codec::kOpus, 48'000)->EncodePacket(GenerateTone(400, 10, 48'000));
    if (packet_age) {
      sink.WriteLateAudio(CaptureTime(cluster.GetNode(0).host.GetWallTime().time_since_epoch()) - *packet_age,
                          std::make_shared<Frame>(Frame{.payload = packet}));
    }
    cluster.StopRecording(0, id);
    world.RunFor(5s);
    expected_video = objects.at(keys.video);
  }
  // Replaces the first attempt's objects by those of release 0.2.0, which plays no late track.
  void RemoveLateAudioFromUpload() {
    Bytes video = CreateInitializationSegment();
    ObjectIndex index;
    for (PlaylistEntry& entry : CreatePlaylist(cluster.GetTimeline(0, id), PlaylistKind::kSnapshot).entries) {
      const uint64_t segment_index = entry.segment_index.value();
      const Segment segment =
          *cluster.CallService<Segment>(0, &RecordingService::ReadStoredSegment, id, segment_index);
      entry.late_audio_sources.clear();
      Bytes data = *CreateMediaSegment(entry, {{segment_index, segment}});
      ASSERT_TRUE(AppendRestorationBox(segment, data));
      index.entries[segment_index] = {segment.info, video.size(), static_cast<uint32_t>(data.size())};
      AppendBytes(video, data);
    }
    objects.at(keys.video) = video;
    objects.at(keys.index) = index.Encode();
    RewriteRecord();
  }
  void RewriteRecord() {
    cluster.EditRecord(id, [](RecordingRecord& record) { record.upload->copy->includes_late_audio = false; });
  }
  void UpgradeNodes() {
    for (size_t index = 0; index < cluster.GetNodeCount(); ++index) cluster.RestartNode(index);
    world.RunFor(200s);
  }
  bool HasExpectedVideo() const {
    return std::ranges::any_of(objects, [&](const auto& object) { return object.second == expected_video; });
  }

  RecordingCluster cluster{3, 1, {}, UploadConfig()};
  simulation::SimulatedWorld& world = cluster.GetWorld();
  std::map<std::string, Bytes>& objects = cluster.GetBucket().objects;
  const RecordingId id = cluster.StartRecording(0);
  const ObjectKeys keys{id, UploadState(), 1};
  Bytes expected_video;
};

TEST_F(MixedReleaseUploadTest, HasLateAudioAfterUpgrade) {
  UploadRecording(2s);
  RemoveLateAudioFromUpload();
  ASSERT_FALSE(HasExpectedVideo());
  UpgradeNodes();
  EXPECT_TRUE(HasExpectedVideo());
  EXPECT_EQ(cluster.GetCounter("recording_uploads"), 2);
}

TEST_F(MixedReleaseUploadTest, IsRepeatedForLateAudioWithinOneSegment) {
  UploadRecording(500ms);
  RemoveLateAudioFromUpload();
  UpgradeNodes();
  EXPECT_EQ(cluster.GetCounter("recording_uploads"), 2);
}

TEST_F(MixedReleaseUploadTest, IsNotRepeatedWithoutLateAudio) {
  UploadRecording(std::nullopt);
  RemoveLateAudioFromUpload();
  UpgradeNodes();
  EXPECT_EQ(cluster.GetCounter("recording_uploads"), 1);
}

TEST_F(MixedReleaseUploadTest, IsNotRepeatedIfOnlyTheRecordWasRewritten) {
  UploadRecording(2s);
  RewriteRecord();
  UpgradeNodes();
  EXPECT_EQ(cluster.GetCounter("recording_uploads"), 1);
}

TEST_F(MixedReleaseUploadTest, HasLateAudioAfterReplicasWereDropped) {
  UploadRecording(2s);
  RemoveLateAudioFromUpload();
  cluster.EditRecord(id, &RecordingRecord::DropReplicas);
  UpgradeNodes();
  ExpectKnownIssue("UPGRADE-2", HasExpectedVideo());
  // The object still restores each segment, so an export has the late audio.
  cluster.ExpectValidTimeline(0, cluster.GetTimeline(0, id));
}

}  // namespace
}  // namespace ronde
