#include "recording/service/recording_test_support.h"

namespace ronde {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class ObjectDeletionTest : public testing::Test {
 protected:
  RecordingId UploadRecording(const CallId& call_id) {
    RecordingId id = cluster.StartRecording(0, call_id);
    cluster.StartEncoder(1, id);
    world.RunFor(5s);
    cluster.StopRecording(0, id);
    cluster.StopEncoders(1);
    world.RunFor(20s);
    return id;
  }
  void DeleteRecording(const RecordingId& id) {
    ASSERT_TRUE(cluster.CallService<std::monostate>(0, &RecordingService::DeleteRecording, id));
  }

  simulation::SimulatedBucket former_bucket;
  RecordingCluster cluster{
      4, 1, {}, UploadConfig{.key_prefix = "prefix/", .should_drop_replicas = true, .drop_delay = 0s}};
  simulation::SimulatedWorld& world = cluster.GetWorld();
  simulation::SimulatedBucket& bucket = cluster.GetBucket();
};

TEST_F(ObjectDeletionTest, ReadsAndDeletesInFormerBucket) {
  const RecordingId id = UploadRecording("call");
  former_bucket = std::exchange(bucket, {.url = "https://store/new"});
  bucket.other_buckets[former_bucket.url] = &former_bucket;
  ASSERT_THAT(former_bucket.objects, SizeIs(3));
  cluster.ExpectValidTimeline(2, cluster.GetTimeline(2, id));
  DeleteRecording(id);
  world.RunFor(1s);
  EXPECT_THAT(former_bucket.objects, IsEmpty());
}

TEST_F(ObjectDeletionTest, ReadsFromNewAddressOfSameBucket) {
  const RecordingId id = UploadRecording("call");
  former_bucket.is_available = false;
  bucket.other_buckets[std::exchange(bucket.url, "https://new-address/bucket")] = &former_bucket;
  const auto timeline = cluster.CallService<RecordingTimeline>(2, &RecordingService::GetRecording, id);
  ASSERT_TRUE(timeline);
  cluster.ExpectValidTimeline(2, *timeline);

  // The former address may still have the objects, so they are not known to be lost.
  const auto objects = std::exchange(bucket.objects, {});
  const VerificationReport report = cluster.VerifyRecording(3, id);
  EXPECT_EQ(report.corrupt_copy_count, 0);
  EXPECT_GT(report.unreachable_copy_count, 0);

  bucket.objects = objects;
  DeleteRecording(id);
  world.RunFor(30s);
  EXPECT_THAT(bucket.objects, IsEmpty());
  EXPECT_GT(cluster.GetCounter("recording_object_deletion_failures"), 0);

  // As with the former address in `object_storage_former_urls`.
  bucket.other_buckets.clear();
  world.RunFor(1s);
  const uint64_t failure_count = cluster.GetCounter("recording_object_deletion_failures");
  world.RunFor(120s);
  EXPECT_EQ(cluster.GetCounter("recording_object_deletion_failures"), failure_count);
}

// Until the former store returns, the nodes get the same responses as in the previous test.
TEST_F(ObjectDeletionTest, ArchivedTombstonesDeleteInCopiedBucketThatReturns) {
  std::vector<RecordingId> ids(20);
  for (RecordingId& id : ids) id = UploadRecording("call");
  former_bucket = bucket;
  former_bucket.is_available = false;
  bucket.other_buckets[std::exchange(bucket.url, "https://new-address/bucket")] = &former_bucket;
  for (const RecordingId& id : ids) DeleteRecording(id);
  cluster.StepWallClocks(8 * 24h);
  world.RunFor(60s);
  EXPECT_THAT(bucket.objects, IsEmpty());
  EXPECT_EQ(world.GetMetadataService().ReadRange({"recordings/call/", true}).size(), 0);
  former_bucket.is_available = true;
  world.RunFor(60s);
  EXPECT_THAT(former_bucket.objects, IsEmpty());
  EXPECT_EQ(cluster.GetCounter("recording_records_restored"), 0);
}

TEST_F(ObjectDeletionTest, DeniedDeletionIsReportedAndBlocksNoOther) {
  const std::array ids = {UploadRecording("a"), UploadRecording("b")};
  bucket.denied_prefix = "prefix/a";
  bucket.is_available = false;
  for (const RecordingId& id : ids) DeleteRecording(id);
  world.RunFor(1s);
  bucket.is_available = true;
  world.RunFor(30s);
  EXPECT_THAT(bucket.objects, SizeIs(3));
  EXPECT_GT(cluster.GetCounter("recording_object_deletion_failures"), 0);
}

TEST_F(ObjectDeletionTest, DeletionAfterRestoreRemovesUploadThatTheBackupLacks) {
  bucket.is_available = false;
  const RecordingId id = UploadRecording("call");
  const std::vector<MetadataEntry> backup = cluster.SaveBackup();
  bucket.is_available = true;
  world.RunFor(60s);
  ASSERT_THAT(bucket.objects, SizeIs(3));
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) cluster.GetDisk(index).SetLatency(200ms);
  cluster.RestoreBackup(backup);
  cluster.CompleteCatalog();
  DeleteRecording(id);
  world.RunFor(30s);
  EXPECT_THAT(bucket.objects, SizeIs(0));
}

TEST(BucketChangeTest, ReplicaNodesWithDifferentBucketsUploadOnce) {
  std::array<simulation::SimulatedBucket, 3> buckets;
  RecordingCluster cluster{3, 1, {}, UploadConfig{.key_prefix = "prefix/", .should_drop_replicas = true}};
  for (size_t index = 0; index < buckets.size(); ++index) {
    buckets[index].url += std::to_string(index);
    simulation::SimulatedObjectStore* store = &cluster.GetObjectStore(index);
    std::destroy_at(store);
    std::construct_at(store, cluster.GetNode(index).host, buckets[index]);
  }
  const RecordingId id = cluster.StartRecording(0, "call");
  cluster.StartEncoder(1, id);
  cluster.GetWorld().RunFor(5s);
  cluster.StopRecording(0, id);
  cluster.StopEncoders(1);
  cluster.GetWorld().RunFor(260s);
  EXPECT_EQ(cluster.GetCounter("recording_uploads"), 1);
}

TEST(BucketChangeTest, KeepsReplicasUntilAllNodesHaveTheNewBucket) {
  constexpr size_t kNodeCount = 4;
  simulation::SimulatedBucket previous_bucket;
  simulation::SimulatedBucket new_bucket;
  new_bucket.url += "-new";
  previous_bucket.other_buckets[new_bucket.url] = &new_bucket;
  new_bucket.other_buckets[previous_bucket.url] = &previous_bucket;
  RecordingCluster cluster{
      kNodeCount, 1, {}, UploadConfig{.key_prefix = "prefix/", .should_drop_replicas = true}};
  const auto set_bucket = [&](size_t index, simulation::SimulatedBucket& bucket) {
    simulation::SimulatedObjectStore* store = &cluster.GetObjectStore(index);
    std::destroy_at(store);
    std::construct_at(store, cluster.GetNode(index).host, bucket);
  };
  for (size_t index = 0; index < kNodeCount; ++index) set_bucket(index, previous_bucket);
  const RecordingId id = cluster.StartRecording(0, "call");
  cluster.StartEncoder(1, id);
  cluster.GetWorld().RunFor(5s);
  cluster.StopRecording(0, id);
  cluster.StopEncoders(1);
  cluster.GetWorld().RunFor(5s);
  ASSERT_THAT(previous_bucket.objects, SizeIs(3));
  set_bucket(0, new_bucket);
  cluster.GetWorld().RunFor(200s);
  cluster.ExpectThreeCopies(0, id);

  for (size_t index = 1; index < kNodeCount; ++index) set_bucket(index, new_bucket);
  previous_bucket.objects.clear();
  cluster.GetWorld().RunFor(200s);
  EXPECT_THAT(new_bucket.objects, SizeIs(3));
  EXPECT_EQ(cluster.VerifyRecording(0, id).corrupt_copy_count, 0);
}

}  // namespace
}  // namespace ronde
