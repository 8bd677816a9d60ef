#include <boost/json/parse.hpp>

#include "base/crypto/sha256.h"
#include "recording/service/recording_test_support.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

// A recording with a failed writer between its two ledgers, which is still active.
class UploadTest : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 6;

  explicit UploadTest(bool should_drop_replicas = true, uint64_t seed = 1, TimeDelta drop_delay = 0s)
      : cluster(kNodeCount, seed, 48h,
                UploadConfig{.key_prefix = "prefix/",
                             .should_drop_replicas = should_drop_replicas,
                             .drop_delay = drop_delay}) {
    cluster.StartEncoder(1, id);
    world.RunFor(5s);
    cluster.RestartNode(1);
    world.RunFor(1s);
    cluster.StartEncoder(2, id);
    world.RunFor(5s);
  }

  void StopRecording() {
    cluster.StopRecording(0, id);
    cluster.StopEncoders(2);
    expected_timeline = cluster.GetTimeline(0, id);
  }
  RecordingRecord ReadRecord() {
    return DecodeEntry(world.GetMetadataService().ReadRange({GetRecordKey(id)}).at(0))->record;
  }
  bool HasReplicas() {
    for (size_t index = 0; index < kNodeCount; ++index) {
      if (!cluster.ReadLedgerFiles(index).empty()) return true;
    }
    return false;
  }
  size_t WaitForUploader() {
    EXPECT_TRUE(world.RunUntil([&] { return ReadRecord().upload && ReadRecord().upload->uploader; }, 20s));
    return ToInteger(ReadRecord().upload->uploader->id);
  }
  void ExpectOnlyUploadedCopy() {
    EXPECT_FALSE(HasReplicas());
    EXPECT_THAT(bucket.objects, SizeIs(3));
    EXPECT_THAT(bucket.uploads, IsEmpty());
    const size_t reader = cluster.IsRunning(0) ? 0 : 1;
    const RecordingTimeline timeline = cluster.GetTimeline(reader, id);
    ExpectSegmentsKept(expected_timeline.segments, timeline);
    EXPECT_EQ(GetGapReasons(timeline), GetGapReasons(expected_timeline));
    cluster.ExpectValidTimeline(reader, timeline);
  }
  std::vector<Registration> ObserveAnnouncements(const std::function<Status()>& on_announcement) {
    std::vector<Registration> observers;
    observers.reserve(kNodeCount);
    for (size_t index = 0; index < kNodeCount; ++index) {
      observers.push_back(cluster.GetService(index).SetObserver(
          {.on_uploaded = [=](const auto&, const auto&, const auto& callback) {
            callback(on_announcement());
          }}));
    }
    return observers;
  }
  RecordingId RecordCall(const CallId& call_id) {
    RecordingId recording_id = cluster.StartRecording(0, call_id);
    cluster.StartEncoder(3, recording_id);
    world.RunFor(300ms);
    cluster.StopRecording(0, recording_id);
    cluster.StopEncoders(3);
    return recording_id;
  }
  void DeleteRecording() {
    ASSERT_TRUE(cluster.CallService<std::monostate>(0, &RecordingService::DeleteRecording, id));
  }

  RecordingCluster cluster;
  simulation::SimulatedWorld& world = cluster.GetWorld();
  simulation::SimulatedBucket& bucket = cluster.GetBucket();
  const RecordingId id = cluster.StartRecording(0);
  RecordingTimeline expected_timeline;
};

TEST_F(UploadTest, ManifestDescribesFileAndItsLoss) {
  StopRecording();
  world.RunFor(5s);
  ExpectOnlyUploadedCopy();
  const Bytes& video = bucket.objects.at("prefix/" + id + "/1/recording.mp4");
  const auto manifest = boost::json::parse(AsText(bucket.objects.at("prefix/" + id + "/1/manifest.json")));
  EXPECT_EQ(manifest.at("sha256").as_string(), ComputeSha256(video));
  EXPECT_EQ(manifest.at_pointer("/gaps/0/reason"), "writer_failed");
  const TimelineGap& gap = expected_timeline.gaps.at(0);
  EXPECT_EQ(manifest.at("lost_us"), (gap.end_time - gap.start_time).count());
  ASSERT_THAT(manifest.at("segments").as_array(), SizeIs(expected_timeline.segments.size()));
  for (const boost::json::value& segment : manifest.at("segments").as_array()) {
    EXPECT_EQ(segment.at("sha256").as_string(),
              ComputeSha256(ByteView(video).subspan(segment.at("byte_offset").as_int64(),
                                                    segment.at("byte_count").as_int64())));
  }
  EXPECT_EQ(cluster.GetTimeline(3, id).summary.uploaded_copy.value().byte_count, video.size());
}

TEST_F(UploadTest, OneNodeCountsEachPendingUploadAfterRepair) {
  bucket.is_available = false;
  constexpr size_t kRecordingCount = 30;
  for (size_t index = 0; index < kRecordingCount; ++index) RecordCall("call-" + std::to_string(index));
  cluster.KillNode(kNodeCount - 1);
  world.RunFor(30s);
  size_t pending_count = 0;
  for (size_t index = 0; index + 1 < kNodeCount; ++index)
    pending_count += cluster.GetService(index).CountPendingUploads();
  EXPECT_EQ(pending_count, kRecordingCount);
}

TEST_F(UploadTest, KeepsReplicasWhileStoreIsDownAndBacksOff) {
  bucket.is_available = false;
  StopRecording();
  world.RunFor(5s);
  const Revision revision = world.GetMetadataService().ApplyTransaction({})->revision;
  world.RunFor(300s);
  cluster.ExpectThreeCopies(0, id);
  EXPECT_LT(bucket.request_count, 120);
  EXPECT_EQ(world.GetMetadataService().ApplyTransaction({})->revision, revision);
  bucket.is_available = true;
  world.RunFor(20s);
  ExpectOnlyUploadedCopy();
}

TEST_F(UploadTest, KeepsReplicasWhileStoreCorruptsUploads) {
  bucket.corrupts_uploads = true;
  StopRecording();
  world.RunFor(30s);
  EXPECT_FALSE(ReadRecord().upload.value().copy);
  cluster.ExpectThreeCopies(0, id);
  bucket.corrupts_uploads = false;
  world.RunFor(20s);
  ExpectOnlyUploadedCopy();
}

TEST_F(UploadTest, AnotherReplicaNodeTakesOverFromOneThatCannotReachStore) {
  bucket.latency = 1s;
  StopRecording();
  cluster.GetObjectStore(WaitForUploader()).SetReachable(false);
  world.RunFor(150s);
  ExpectOnlyUploadedCopy();
}

// The first uploader can create uploads, but each of its parts times out.
class StalledUploadTest : public UploadTest {
 protected:
  StalledUploadTest() {
    bucket.latency = 1s;
    StopRecording();
    cluster.GetObjectStore(WaitForUploader()).StallParts(30s);
    bucket.latency = 10ms;
  }
  bool WaitForCopy(TimeDelta timeout) {
    return world.RunUntil([&] { return ReadRecord().upload->copy.has_value(); }, timeout);
  }
};

TEST_F(StalledUploadTest, AnotherReplicaNodeMakesSecondAttempt) {
  ASSERT_TRUE(WaitForCopy(190s));
  EXPECT_EQ(ReadRecord().upload->copy->attempt, 2);
  world.RunFor(5s);
  ExpectOnlyUploadedCopy();
}

TEST_F(StalledUploadTest, AnotherReplicaNodeTakesOverAfterOneMinute) { EXPECT_TRUE(WaitForCopy(70s)); }

TEST_F(UploadTest, RevokedUploaderThatContinuesLeavesNothingBehind) {
  bucket.latency = 1s;
  StopRecording();
  const size_t uploader = WaitForUploader();
  cluster.RevokeNode(uploader);
  world.RunFor(40s);
  cluster.RestartNode(uploader);
  world.RunFor(10s);
  ExpectOnlyUploadedCopy();
}

TEST_F(UploadTest, RepeatsAnnouncementUntilItSucceedsAndOnlyThenDropsReplicas) {
  int announcement_count = 0;
  std::vector<Registration> observers;
  observers.reserve(kNodeCount);
  for (size_t index = 0; index < kNodeCount; ++index) {
    observers.push_back(cluster.GetService(index).SetObserver(
        {.on_uploaded = [&](const auto&, const auto&, const auto& callback) {
          EXPECT_FALSE(ReadRecord().AreReplicasDropped());
          callback(++announcement_count < 3 ? Status(Error{ErrorCode::kUnavailable}) : kOk);
        }}));
  }
  StopRecording();
  world.RunFor(200s);
  EXPECT_EQ(announcement_count, 3);
  ExpectOnlyUploadedCopy();
}

TEST_F(UploadTest, RepeatsUnannouncedUploadInNewBucket) {
  const std::string old_url = bucket.url;
  const auto observers = ObserveAnnouncements(
      [&] { return bucket.url == old_url ? Status(Error{ErrorCode::kUnavailable}) : kOk; });
  StopRecording();
  world.RunFor(5s);
  ASSERT_EQ(ReadRecord().upload.value().GetCopyBucketUrl(), old_url);
  bucket.url = "https://store/other";
  bucket.objects.clear();
  world.RunFor(30s);
  ASSERT_EQ(ReadRecord().upload->GetCopyBucketUrl(), bucket.url);
  EXPECT_THAT(ReadRecord().upload->bucket_urls, testing::ElementsAre(old_url, bucket.url));
  ExpectOnlyUploadedCopy();
}

TEST_F(UploadTest, RepeatsUploadThatStoreLosesBeforeReplicasAreDropped) {
  int announcement_count = 0;
  const auto observers = ObserveAnnouncements([&]() -> Status {
    if (++announcement_count == 1) bucket.objects.clear();
    return kOk;
  });
  StopRecording();
  world.RunFor(30s);
  ASSERT_EQ(announcement_count, 2);
  ExpectOnlyUploadedCopy();
}

TEST_F(UploadTest, FailingJobsDoNotStarveNewRecording) {
  StopRecording();
  bucket.denied_prefix = "prefix/denied";
  for (int index = 0; index < 100; ++index) RecordCall("denied");
  const RecordingId new_id = RecordCall("new");
  world.RunFor(16s);
  EXPECT_TRUE(cluster.GetTimeline(0, new_id).summary.uploaded_copy);
}

TEST_F(UploadTest, UploadsAgainOnceLostSegmentReturns) {
  bucket.is_available = false;
  StopRecording();
  const std::vector<NodeId> nodes = ReadRecord().ledgers.at(1).fragments.at(0).nodes;
  const size_t restored_node = ToInteger(nodes.at(0));
  const simulation::SimulatedDisk::Snapshot snapshot = cluster.GetDisk(restored_node).TakeSnapshot();
  for (const NodeId node_id : nodes)
    cluster.GetDisk(ToInteger(node_id)).CorruptByte(id + ".1.2.segments", 100);
  ASSERT_EQ(cluster.VerifyRecording(0, id).corrupt_copy_count, 3);
  bucket.is_available = true;
  world.RunFor(200s);
  ASSERT_EQ(ReadRecord().upload.value().copy.value().lost_segment_count, 1);
  EXPECT_EQ(cluster.GetCounter("recording_uploads"), 1);

  cluster.CrashNode(restored_node);
  cluster.GetDisk(restored_node).RestoreSnapshot(snapshot);
  cluster.RestartNode(restored_node);
  world.RunFor(30s);
  ASSERT_EQ(ReadRecord().upload->copy->lost_segment_count, 0);
  EXPECT_EQ(cluster.GetCounter("recording_uploads"), 2);
  ExpectOnlyUploadedCopy();
}

TEST_F(UploadTest, ReportsStoreThatIsDownAsUnreachableAndCorruptObjectAsCorrupt) {
  StopRecording();
  world.RunFor(5s);
  bucket.is_available = false;
  EXPECT_EQ(cluster.CallService<RecordingTimeline>(3, &RecordingService::GetRecording, id).GetError().code,
            ErrorCode::kUnavailable);
  EXPECT_EQ(cluster.VerifyRecording(3, id).unreachable_copy_count, expected_timeline.segments.size());
  bucket.is_available = true;
  Bytes& video = bucket.objects.at("prefix/" + id + "/1/recording.mp4");
  video.at(video.size() - 100) ^= 1;
  EXPECT_EQ(cluster.VerifyRecording(3, id).corrupt_copy_count, 1);
  EXPECT_EQ(cluster.GetTimeline(0, id).summary.health, RecordingHealth::kDamaged);
}

TEST_F(UploadTest, VerificationReadsIndexThatItsNodeHasCached) {
  StopRecording();
  world.RunFor(5s);
  ExpectOnlyUploadedCopy();
  bucket.objects.erase("prefix/" + id + "/1/index.bin");
  EXPECT_GT(cluster.VerifyRecording(3, id).corrupt_copy_count, 0);
  EXPECT_GT(cluster.VerifyRecording(0, id).corrupt_copy_count, 0);
  EXPECT_GT(ReadRecord().lost_segment_count, 0);
}

// The backup has the stopped recording without its upload, which then succeeds and drops the replicas.
class ForgottenUploadTest : public UploadTest {
 protected:
  void UploadAfterBackup() {
    bucket.is_available = false;
    StopRecording();
    world.RunFor(5s);
    backup = cluster.SaveBackup();
    bucket.is_available = true;
    world.RunFor(30s);
    ASSERT_TRUE(ReadRecord().AreReplicasDropped());
  }

  std::vector<MetadataEntry> backup;
};

TEST_F(ForgottenUploadTest, FailedAttemptOfOutdatedNodeKeepsItsObjects) {
  const size_t outdated_node = ToInteger(ReadRecord().ledgers.at(0).fragments.at(0).nodes.back());
  ASSERT_NE(outdated_node, 0);
  cluster.KillNode(outdated_node);
  UploadAfterBackup();
  const auto expected_objects = bucket.objects;
  for (size_t index = 0; index < kNodeCount; ++index) {
    if (cluster.IsRunning(index)) cluster.KillNode(index);
  }
  cluster.RestoreBackup(backup);
  cluster.RestartNode(outdated_node);
  cluster.CompleteCatalog();
  world.RunFor(30s);
  ASSERT_GT(cluster.GetCounter("recording_upload_failures"), 0);
  EXPECT_TRUE(bucket.objects == expected_objects);
  for (size_t index = 0; index < kNodeCount; ++index) cluster.RestartNode(index);
  world.RunFor(30s);
  ExpectOnlyUploadedCopy();
}

// The backup has a claim, and the other nodes' disks are empty, so the next attempt succeeds with lost
// segments.
TEST_F(ForgottenUploadTest, IncompleteAttemptNeitherDeletesNorReplacesIt) {
  const size_t outdated_node = ToInteger(ReadRecord().ledgers.at(0).fragments.at(0).nodes.back());
  ASSERT_NE(outdated_node, 0);
  cluster.KillNode(outdated_node);
  UploadAfterBackup();
  std::map<size_t, simulation::SimulatedDisk::Snapshot> images;
  for (size_t index = 0; index < kNodeCount; ++index) {
    if (index == outdated_node) continue;
    cluster.KillNode(index);
    images[index] = cluster.GetDisk(index).TakeSnapshot();
    cluster.GetDisk(index).Wipe();
  }
  cluster.RestoreBackup(backup);
  cluster.EditRecord(id, [](RecordingRecord& record) { record.upload = UploadState{1, "prefix/"}; });
  for (size_t index = 0; index < kNodeCount; ++index) cluster.RestartNode(index);
  cluster.CompleteCatalog();
  world.RunFor(200s);
  ASSERT_GT(ReadRecord().upload.value().copy.value().lost_segment_count, 0);
  for (const auto& [index, image] : images) {
    cluster.KillNode(index);
    cluster.GetDisk(index).RestoreSnapshot(image);
    cluster.RestartNode(index);
  }
  world.RunFor(30s);
  ExpectSegmentsKept(expected_timeline.segments, cluster.GetTimeline(0, id));
  cluster.ExpectValidTimeline(0, expected_timeline);
}

class DelayedDropTest : public UploadTest {
 protected:
  DelayedDropTest() : UploadTest(true, 1, UploadConfig().drop_delay) {
    StopRecording();
    world.RunFor(5s);
    EXPECT_THAT(bucket.objects, SizeIs(3));
  }
};

TEST_F(DelayedDropTest, AnnouncesAtOnceAndDropsReplicasAfterDelay) {
  EXPECT_TRUE(ReadRecord().upload.value().is_announced);
  const uint64_t request_count = bucket.request_count;
  world.RunFor(50s);
  cluster.ExpectThreeCopies(0, id);
  EXPECT_EQ(bucket.request_count, request_count);
  for (size_t index = 0; index < kNodeCount; ++index)
    EXPECT_EQ(cluster.GetService(index).CountPendingUploads(), 0);
  world.RunFor(10s);
  ExpectOnlyUploadedCopy();
  EXPECT_EQ(cluster.GetCounter("recording_uploads"), 1);
}

TEST_F(DelayedDropTest, RepeatsUploadWhenStoreLosesUnsyncedObjects) {
  bucket.objects.clear();
  world.RunFor(200s);
  EXPECT_EQ(cluster.VerifyRecording(0, id).corrupt_copy_count, 0);
  ExpectOnlyUploadedCopy();
}

TEST_F(DelayedDropTest, RepeatsUploadWhenStoreLosesManifest) {
  ASSERT_EQ(bucket.objects.erase("prefix/" + id + "/1/manifest.json"), 1);
  world.RunFor(200s);
  ExpectOnlyUploadedCopy();
}

TEST_F(DelayedDropTest, RepeatsUploadWhenStoreTruncatesManifest) {
  bucket.objects.at("prefix/" + id + "/1/manifest.json").resize(500);
  world.RunFor(200s);
  EXPECT_EQ(cluster.GetCounter("recording_uploads"), 2);
  ExpectOnlyUploadedCopy();
}

TEST_F(DelayedDropTest, RepeatsUploadWhenStoreChangesOneByteOfManifest) {
  bucket.objects.at("prefix/" + id + "/1/manifest.json").at(2) ^= 1;
  world.RunFor(200s);
  EXPECT_EQ(cluster.GetCounter("recording_uploads"), 2);
  ExpectOnlyUploadedCopy();
}

TEST_F(DelayedDropTest, RepeatedUploadHasItsOwnDelay) {
  bucket.objects.clear();
  ASSERT_TRUE(world.RunUntil([&] { return cluster.GetCounter("recording_uploads") == 2; }, 200s));
  world.RunFor(50s);
  bucket.objects.clear();
  world.RunFor(200s);
  ExpectOnlyUploadedCopy();
}

TEST_F(DelayedDropTest, RestartsAndClockStepDoNotShortenDelay) {
  cluster.StepWallClocks(1h);
  for (size_t index = 0; index < kNodeCount; ++index) cluster.RestartNode(index);
  world.RunFor(50s);
  bucket.objects.clear();
  world.RunFor(200s);
  ExpectOnlyUploadedCopy();
}

TEST_F(DelayedDropTest, StoreThatLosesObjectsAfterDelayLosesRecording) {
  world.RunFor(UploadConfig().drop_delay + 5s);
  bucket.objects.clear();
  world.RunFor(200s);
  ExpectKnownIssue("1.4", cluster.VerifyRecording(0, id).corrupt_copy_count == 0);
}

TEST_F(UploadTest, VerificationThatOverlapsDropOfReplicasFindsNoLoss) {
  StopRecording();
  ASSERT_TRUE(HasReplicas());
  int request_count = 0;
  int intact_count = 0;
  for (; HasReplicas() && request_count < 2000; ++request_count) {
    cluster.GetService(0).VerifyRecording(id, [&](const Result<VerificationReport>& report) {
      intact_count += report && report->missing_copy_count + report->corrupt_copy_count == 0 ? 1 : 0;
    });
    world.RunFor(3ms);
  }
  world.RunFor(5s);
  EXPECT_FALSE(HasReplicas());
  EXPECT_EQ(intact_count, request_count);
}

class UnclaimedUploadTest : public UploadTest {
 protected:
  // All nodes crash between the creation of the multipart upload and its claim.
  UnclaimedUploadTest() {
    bucket.latency = 1s;
    StopRecording();
    EXPECT_TRUE(world.RunUntil([&] { return !bucket.uploads.empty(); }, 20s));
    for (size_t index = 0; index < kNodeCount; ++index) cluster.RestartNode(index);
    EXPECT_FALSE(ReadRecord().upload);
    bucket.latency = 10ms;
  }
};

TEST_F(UnclaimedUploadTest, NextAttemptAbortsIt) {
  world.RunFor(90s);
  ExpectOnlyUploadedCopy();
}

TEST_F(UnclaimedUploadTest, DeletionAbortsIt) {
  DeleteRecording();
  world.RunFor(30s);
  EXPECT_THAT(bucket.uploads, IsEmpty());
  EXPECT_FALSE(ReadRecord().upload);
}

TEST_F(UploadTest, DeletionReachesStoreThatWasDown) {
  StopRecording();
  world.RunFor(5s);
  bucket.is_available = false;
  DeleteRecording();
  world.RunFor(30s);
  bucket.is_available = true;
  world.RunFor(15s);
  EXPECT_THAT(bucket.objects, IsEmpty());
}

TEST_F(UploadTest, RetentionDeletesObjects) {
  StopRecording();
  world.RunFor(5s);
  for (size_t index = 0; index < kNodeCount; ++index) cluster.GetNode(index).host.StepWallClock(49h);
  world.RunFor(15s);
  EXPECT_THAT(bucket.objects, IsEmpty());
}

class KeptReplicasTest : public UploadTest {
 protected:
  KeptReplicasTest() : UploadTest(false) {}
};

TEST_F(KeptReplicasTest, PlaysWithoutStoreAndUploadsOnce) {
  StopRecording();
  world.RunFor(5s);
  ASSERT_THAT(bucket.objects, SizeIs(3));
  const uint64_t request_count = bucket.request_count;
  cluster.RestartNode(ToInteger(expected_timeline.summary.replicas.at(0)));
  world.RunFor(200s);
  cluster.ExpectThreeCopies(0, id);
  cluster.ExpectValidTimeline(0, cluster.GetTimeline(0, id));
  EXPECT_EQ(bucket.request_count, request_count);
}

// The parameter is the number of requests to the store that precede the fault, and the seed.
class InterruptedUploadTest : public UploadTest, public testing::WithParamInterface<uint64_t> {
 protected:
  InterruptedUploadTest() : UploadTest(true, GetParam()) {
    bucket.latency = 200ms;
    StopRecording();
    uploader = WaitForUploader();
    EXPECT_TRUE(world.RunUntil([&] { return bucket.request_count >= GetParam(); }, 5s));
  }

  size_t uploader = 0;
};

TEST_P(InterruptedUploadTest, CrashOfUploaderLosesNothing) {
  world.GetMetadataService().SetUnknownOutcomeProbability(0.2);
  cluster.KillNode(uploader);
  world.RunFor(30s);
  world.GetMetadataService().SetUnknownOutcomeProbability(0);
  cluster.RestartNode(uploader);
  world.RunFor(90s);
  ExpectOnlyUploadedCopy();
}

TEST_P(InterruptedUploadTest, DeletionLeavesNoObject) {
  DeleteRecording();
  world.RunFor(30s);
  EXPECT_THAT(bucket.objects, IsEmpty());
  EXPECT_THAT(bucket.uploads, IsEmpty());
  EXPECT_FALSE(HasReplicas());
}

TEST_P(InterruptedUploadTest, DeletionLeavesNoObjectOfUploaderThatThenCrashes) {
  // The uploader's next request takes effect after those of the deletion.
  bucket.latency = 5s;
  world.RunFor(250ms);
  bucket.latency = 10ms;
  DeleteRecording();
  world.RunFor(1s);
  const uint64_t request_count = bucket.request_count;
  world.RunUntil([&] { return bucket.request_count > request_count; }, 5s);
  cluster.RestartNode(uploader);
  world.RunFor(30s);
  EXPECT_THAT(bucket.objects, IsEmpty());
  EXPECT_THAT(bucket.uploads, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(EachRequest, InterruptedUploadTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace ronde
