#include "recording/model/timeline.h"
#include "recording/service/recording_fault_test_support.h"

namespace ronde {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Speaks from its creation on. A packet's payload is its index.
class TestSpeaker {
 public:
  TestSpeaker(RecordingCluster& cluster, size_t node_index, std::string identity,
              const std::optional<RecordingId>& recording_id)
      : start_time(ToCaptureTime(cluster.GetNode(node_index).host.GetWallTime()) + kAudioPacketDuration),
        sink(cluster.GetService(node_index).CreateSpeechSink()),
        timer_(cluster.GetNode(node_index).host, [this, identity = std::move(identity)] {
          if (std::exchange(skipped_tick_count, std::max(0, skipped_tick_count - 1)) > 0) return;
          Frame packet{.position = {1, CaptureTime(kAudioPacketDuration * packet_count)}, .audio_level = 20};
          AppendBigEndian<uint32_t>(packet.payload, packet_count++);
          packet.payload.resize(payload_size);
          sink->WritePacket(identity, std::make_shared<Frame>(std::move(packet)), true, {});
        }) {
    if (recording_id) sink->SetRecording(recording_id);
    timer_.StartPeriodic(kAudioPacketDuration);
  }

  const CaptureTime start_time;
  const std::unique_ptr<SpeechSink> sink;
  uint32_t packet_count = 0;
  int skipped_tick_count = 0;  // Each delays all later packets.
  size_t payload_size = sizeof(uint32_t);

 private:
  Timer timer_;
};

Result<SpeechTracks> ReadSpeech(RecordingCluster& cluster, size_t node_index, const RecordingId& id,
                                const SpeechQuery& query = {}) {
  return cluster.CallService<SpeechTracks>(node_index, &RecordingService::ReadSpeech, id, query);
}

// Expects that `packets` are consecutive, and at the times at which they were spoken.
void ExpectContinuousSpeech(const std::vector<SpeechPacket>& packets, CaptureTime start_time) {
  ASSERT_FALSE(packets.empty());
  uint32_t index = LoadBigEndian<uint32_t>(packets.front().payload.data());
  for (const SpeechPacket& packet : packets) {
    ASSERT_EQ(LoadBigEndian<uint32_t>(packet.payload.data()), index);
    ASSERT_LE(std::chrono::abs(packet.time - start_time - kAudioPacketDuration * index++), 10ms);
  }
}

class TrackLedgerTest : public RecordingFaultTest {
 protected:
  CaptureTime GetNow() { return ToCaptureTime(cluster.GetNode(reader).host.GetWallTime()); }
  std::vector<SpeechPacket> ReadPackets(const std::string& identity = "a") {
    return (*ReadSpeech(cluster, reader, id))[identity];
  }
  void StopAndExpectAllSpeech() {
    const uint32_t packet_count = speaker->packet_count;
    EXPECT_THAT(StopAndCheckRecording().speech_gaps, IsEmpty());
    const std::vector<SpeechPacket> packets = ReadPackets();
    ExpectContinuousSpeech(packets, speaker->start_time);
    EXPECT_NEAR(packets.size(), packet_count, 1);
  }

  std::optional<TestSpeaker> speaker{std::in_place, cluster, spare, "a", id};
};

TEST_F(TrackLedgerTest, KeepsAllSpeechThroughFailoversOfTheComposite) {
  world.RunFor(3s);
  cluster.KillNode(writer);
  world.RunFor(7s);
  cluster.StartEncoder(reader, id);
  world.RunFor(3s);
  cluster.StopEncoders(reader);
  cluster.StartEncoder(spare, id);
  world.RunFor(3s);
  StopAndExpectAllSpeech();
  EXPECT_THAT(GetGapReasons(GetTimeline()), testing::Contains(GapReason::kWriterFailed));
  // The first writer's tail has a ledger too, and the track ledger does not count.
  EXPECT_EQ(GetTimeline().segments.back().index / kMaxLedgerSegments, 3);
}

TEST_F(TrackLedgerTest, MarksPacketsThatAreDroppedBeforeTheFirstWrittenOne) {
  world.RunFor(1s);
  const std::unique_ptr<SpeechSink> sink = cluster.GetService(reader).CreateSpeechSink();
  sink->SetRecording(id);
  sink->MarkDroppedPacket({});
  world.RunFor(3s);
  EXPECT_THAT(StopAndCheckRecording().speech_gaps, testing::SizeIs(1));
}

TEST_F(TrackLedgerTest, WritesNoMetadataPerSegment) {
  const auto read_entry = [&] { return world.GetMetadataService().ReadRange({GetRecordKey(id)}).at(0); };
  const MetadataEntry initial_entry = read_entry();
  world.RunFor(1s);
  const MetadataEntry entry = read_entry();
  EXPECT_LE(entry.value.size() - initial_entry.value.size(), 70);
  world.RunFor(5min);
  EXPECT_EQ(read_entry().revision, entry.revision);
  StopAndExpectAllSpeech();
}

TEST_F(TrackLedgerTest, KeepsAllSpeechThroughTheLossOfTwoReplicas) {
  world.RunFor(3s);
  cluster.KillNode(replicas[0]);
  cluster.KillNode(replicas[1]);
  world.RunFor(10s);
  StopAndExpectAllSpeech();
  ExpectRepairWithin(10s);
}

TEST_F(TrackLedgerTest, KeepsSavedSpeechThroughARestoreOfABackupWithoutItsLedger) {
  const std::vector<MetadataEntry> backup = cluster.SaveBackup();
  world.RunFor(6s);
  const size_t saved_count = ReadPackets().size();
  ASSERT_GT(saved_count, 200);
  const CaptureTime start_time = speaker->start_time;
  cluster.RestoreBackup(backup);
  speaker.reset();
  cluster.CompleteCatalog();
  const std::vector<SpeechPacket> packets = ReadPackets();
  EXPECT_GE(packets.size(), saved_count);
  ExpectContinuousSpeech(packets, start_time);
  EXPECT_THAT(GetTimeline().speech_gaps, testing::SizeIs(1));
}

TEST_F(TrackLedgerTest, KeepsAllSpeechThroughALongStorageFault) {
  for (const size_t index : {writer, reader, spare, replicas[0]}) cluster.GetDisk(index).SetFull(true);
  world.RunFor(80s);
  for (const size_t index : {writer, reader, spare, replicas[0]}) cluster.GetDisk(index).SetFull(false);
  StopAndExpectAllSpeech();
}

TEST_F(TrackLedgerTest, KeepsUpWithDisksThatTakeLongerThanASegment) {
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) cluster.GetDisk(index).SetLatency(300ms);
  world.RunFor(60s);
  const CaptureTime read_time = GetNow();
  EXPECT_GE(ReadPackets().back().time, read_time - 4s);
}

TEST_F(TrackLedgerTest, MarksSpeechThatStaysUnsavedAfterTheSpeakerHasLeft) {
  world.RunFor(2s);
  const CaptureTime fault_time = GetNow();
  for (const size_t index : {writer, reader, spare, replicas[0]}) cluster.GetDisk(index).SetFull(true);
  world.RunFor(5s);
  speaker.reset();
  world.RunFor(110s);
  const std::vector<SpeechGap> gaps = GetTimeline().speech_gaps;
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_EQ(gaps[0].reason, GapReason::kNotSaved);
  EXPECT_LE(gaps[0].start_time, ReadPackets().back().time);
  EXPECT_GE(gaps[0].end_time, fault_time + 5s);
}

TEST_F(TrackLedgerTest, MarksWhatTheCrashOfAnEdgeLoses) {
  const TestSpeaker other(cluster, reader, "b", id);
  world.RunFor(7300ms);
  const CaptureTime crash_time = GetNow();
  cluster.GetNode(spare).host.Pause();
  cluster.RevokeNode(spare);
  world.RunFor(10s);
  const RecordingTimeline timeline = StopAndCheckRecording();
  EXPECT_EQ(timeline.summary.health, RecordingHealth::kIncomplete);
  EXPECT_THAT(timeline.gaps, IsEmpty());
  const CaptureTime saved_time = ReadPackets().back().time;
  EXPECT_GE(saved_time, crash_time - 550ms);
  ASSERT_EQ(timeline.speech_gaps.size(), 1);
  const SpeechGap& gap = timeline.speech_gaps[0];
  EXPECT_EQ(std::pair(gap.reason, ToInteger(gap.edge_node.value())),
            std::pair(GapReason::kWriterFailed, ToInteger(NodeId(spare))));
  EXPECT_TRUE(gap.start_time <= saved_time && gap.start_time >= saved_time - 1s);
  EXPECT_TRUE(gap.end_time >= crash_time + 3s && gap.end_time <= crash_time + 6s);
  ExpectContinuousSpeech(ReadPackets("b"), other.start_time);
}

TEST_F(TrackLedgerTest, ACrashLosesNoMoreSpeechAfterAStepOfTheDelay) {
  world.RunFor(3s);
  const uint32_t step_index = speaker->packet_count;
  speaker->skipped_tick_count = 5;
  world.RunFor(4400ms);
  EXPECT_EQ(ReadPackets().size(), step_index);
  cluster.GetNode(spare).host.Pause();
  cluster.RevokeNode(spare);
  world.RunFor(10s);
  StopAndCheckRecording();
  const std::vector<SpeechPacket> packets = ReadPackets();
  EXPECT_GE(packets.size(), speaker->packet_count - 550ms / kAudioPacketDuration);
  for (uint32_t index = 0; index < packets.size(); ++index)
    ASSERT_EQ(LoadBigEndian<uint32_t>(packets[index].payload.data()), index);
}

TEST_F(TrackLedgerTest, KeepsMoreSpeechThanOneMessageHoldsThroughAStorageFault) {
  speaker->payload_size = 20'000;
  world.RunFor(2s);
  for (const size_t index : {writer, reader, spare, replicas[0]}) cluster.GetDisk(index).SetFull(true);
  world.RunFor(11s);
  for (const size_t index : {writer, reader, spare, replicas[0]}) cluster.GetDisk(index).SetFull(false);
  speaker->payload_size = sizeof(uint32_t);
  world.RunFor(10s);
  StopAndExpectAllSpeech();
}

TEST_F(TrackLedgerTest, HasNoSpeechAfterAStopThatTheEdgeLearnsOfLate) {
  world.RunFor(6s);
  const CaptureTime stop_time = GetNow();
  cluster.EditRecord(id, [&](RecordingRecord& record) {
    record.SetStopTime(WallTime(stop_time.time_since_epoch()), StopReason::kRequested);
  });
  world.RunFor(4s);
  for (int count = 0; count < 2; ++count) {
    EXPECT_LE(std::chrono::abs(ReadPackets().back().time - stop_time), 30ms);
    world.RunFor(1s);
  }
}

TEST_F(TrackLedgerTest, KeepsSpeechAfterTheEstimatedTimeOfAnAutomaticStop) {
  const TestSpeaker failing(cluster, reader, "b", id);
  world.RunFor(2s);
  const WallTime stop_time(GetNow().time_since_epoch());
  world.RunFor(15s);
  const size_t saved_count = ReadPackets("b").size();
  const CaptureTime crash_time = GetNow();
  cluster.GetNode(reader).host.Pause();
  cluster.RevokeNode(reader);
  cluster.EditRecord(id,
                     [&](RecordingRecord& record) { record.SetStopTime(stop_time, StopReason::kCellLost); });
  const uint32_t packet_count = speaker->packet_count;
  speaker.reset();
  world.RunFor(10s);
  const SpeechTracks tracks = *ReadSpeech(cluster, writer, id);
  EXPECT_EQ(tracks.at("a").size(), packet_count);
  EXPECT_GE(tracks.at("b").size(), saved_count);
  const std::vector<SpeechGap> gaps = cluster.GetTimeline(writer, id).speech_gaps;
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_GE(gaps[0].end_time, crash_time);
}

TEST_F(TrackLedgerTest, MarksOnlyTheSpeechBetweenTheStartAndALateNoticeOfIt) {
  const TestSpeaker late(cluster, reader, "b", std::nullopt);
  late.sink->SetRecording(std::nullopt);
  world.RunFor(5s);
  const RecordingId other_id = cluster.StartRecording(reader, "other");
  const CaptureTime start_time = GetNow();
  world.RunFor(6s);
  late.sink->SetRecording(other_id);
  world.RunFor(3s);
  cluster.StopRecording(reader, other_id);
  const std::vector<SpeechGap> gaps = cluster.GetTimeline(reader, other_id).speech_gaps;
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_TRUE(gaps[0].start_time <= start_time && gaps[0].start_time >= start_time - 100ms);
  EXPECT_TRUE(gaps[0].end_time >= start_time + 6s && gaps[0].end_time <= start_time + 7s);
}

TEST_F(TrackLedgerTest, MarksPacketsThatAreDroppedBeforeTheRecordingIsKnown) {
  world.RunFor(1s);
  const CaptureTime drop_time = GetNow();
  const std::unique_ptr<SpeechSink> sink = cluster.GetService(reader).CreateSpeechSink();
  sink->MarkDroppedPacket({});
  world.RunFor(3s);
  sink->SetRecording(id);
  const std::vector<SpeechGap> gaps = StopAndCheckRecording().speech_gaps;
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_EQ(gaps[0].start_time, drop_time);
}

TEST_F(TrackLedgerTest, HoldsSpeechUntilTheRecordingIsKnownAndOmitsThatBeforeItsStart) {
  const TestSpeaker early(cluster, reader, "b", std::nullopt);
  world.RunFor(2s);
  const RecordingId other_id = cluster.StartRecording(reader, "other");
  const CaptureTime start_time = GetNow();
  world.RunFor(2s);
  early.sink->SetRecording(other_id);
  world.RunFor(1s);
  cluster.StopRecording(reader, other_id);
  const std::vector<SpeechPacket> packets = ReadSpeech(cluster, reader, other_id)->at("b");
  ExpectContinuousSpeech(packets, early.start_time);
  EXPECT_LE(std::chrono::abs(packets.front().time - start_time), 40ms);
  EXPECT_NEAR(packets.size(), 150, 3);
}

TEST_F(TrackLedgerTest, DiscardsHeldSpeechOfACallThatIsNotRecorded) {
  const TestSpeaker new_participant(cluster, reader, "b", std::nullopt);
  world.RunFor(1s);
  new_participant.sink->SetRecording(std::nullopt);
  world.RunFor(1s);
  new_participant.sink->SetRecording(id);
  world.RunFor(1s);
  StopAndCheckRecording();
  EXPECT_NEAR(ReadPackets("b").size(), 50, 1);
}

TEST_F(TrackLedgerTest, SavesTheSpeechOfALedgerThatOpensAfterAnOutageOfTheMetadataStore) {
  world.RunFor(1s);
  world.GetMetadataService().SetAvailable(false);
  std::optional<TestSpeaker> other(std::in_place, cluster, reader, "b", id);
  world.RunFor(4s);
  other.reset();
  world.RunFor(3min);
  world.GetMetadataService().SetAvailable(true);
  cluster.StopRecording(reader, id);
  world.RunFor(5s);
  EXPECT_NEAR(ReadPackets("b").size(), 200, 1);
}

TEST_F(TrackLedgerTest, DoesNotTakeUnreachableSpeechForSilence) {
  world.RunFor(3s);
  StopAndCheckRecording();
  for (const size_t index : replicas) cluster.KillNode(index);
  EXPECT_EQ(ReadSpeech(cluster, reader, id).GetError().code, ErrorCode::kUnavailable);
  EXPECT_THAT(*ReadSpeech(cluster, reader, id, {.unreachable = UnreachableSegments::kMarkAsGap}), IsEmpty());
  const auto timeline =
      cluster.CallService<RecordingTimeline>(reader, &RecordingService::GetReachablePart, id);
  ASSERT_EQ(timeline->speech_gaps.size(), 1);
  EXPECT_EQ(timeline->speech_gaps[0].reason, GapReason::kUnreachable);
}

TEST(TrackUploadTest, KeepsTheTracksOfManyEdgesAfterTheReplicasAreDropped) {
  RecordingCluster cluster(30, 1, {}, UploadConfig{.should_drop_replicas = true, .drop_delay = 0s});
  const RecordingId id = cluster.StartRecording(0);
  std::deque<TestSpeaker> speakers;
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index)
    speakers.emplace_back(cluster, index, std::to_string(index), id);
  cluster.GetWorld().RunFor(5s);
  ASSERT_EQ(cluster.StopRecording(0, id), RecordingState::kStopped);
  EXPECT_THAT(GetGapReasons(cluster.GetTimeline(0, id)), ElementsAre(GapReason::kNoVideo));
  EXPECT_LT(cluster.GetWorld().GetMetadataService().ReadRange({GetRecordKey(id)}).at(0).value.size(),
            75 * speakers.size());
  cluster.GetWorld().RunFor(60s);
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index)
    EXPECT_THAT(cluster.ReadLedgerFiles(index), IsEmpty());
  const SpeechTracks tracks = *ReadSpeech(cluster, 1, id);
  for (size_t index = 0; index < speakers.size(); ++index) {
    ExpectContinuousSpeech(tracks.at(std::to_string(index)), speakers[index].start_time);
    EXPECT_NEAR(tracks.at(std::to_string(index)).size(), 250, 1);
  }
  EXPECT_EQ(ReadSpeech(cluster, 2, id, {.lists_identities = true})->size(), speakers.size());
  // A player ignores an index that does not reach the end of the file.
  const ByteView file = cluster.GetBucket().objects.at(id + "/1/recording.mp4");
  ByteReader index(file.subspan(AsText(file).find("sidx") + 26));
  size_t indexed_size = 0;
  for (auto count = index.ReadInteger<uint16_t>(); count > 0; --count, index.ReadBytes(8))
    indexed_size += index.ReadInteger<uint32_t>();
  EXPECT_EQ(indexed_size, index.GetRemaining().size());
  EXPECT_EQ(cluster.VerifyRecording(3, id).corrupt_copy_count, 0);
}

}  // namespace
}  // namespace ronde
