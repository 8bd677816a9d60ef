#include "base/crypto/sha256.h"
#include "recording/service/recording_test_support.h"
#include "recording/upload/upload_attempt.h"

namespace ronde {
namespace {

// The simulated store refuses to complete an upload with unequal parts.
TEST(UploadPartsTest, UploadsARecordingOfSeveralPartsToAStoreThatNeedsEqualParts) {
  RecordingCluster cluster(3, 1, 48h, UploadConfig{});
  const RecordingId id = cluster.StartRecording(0);
  std::unique_ptr<RecordingSink> sink = cluster.GetService(1).CreateWriter(id, Epoch{1}, [] {});
  for (uint32_t index = 0; index < 600; ++index) {
    const CaptureTime time(cluster.GetNode(1).host.GetWallTime().time_since_epoch());
    Frame frame = *CreateTestFrame(Epoch{1}, index + 1, time, index % 60 == 0);
    frame.payload.resize(40'000 + 37 * index, 0xab);
    sink->WriteFrame(std::make_shared<Frame>(std::move(frame)));
    cluster.GetWorld().RunFor(kTestFrameInterval);
  }
  cluster.StopRecording(0, id);
  sink.reset();
  cluster.GetWorld().RunFor(20s);
  const std::optional<UploadedCopy> copy = cluster.GetTimeline(0, id).summary.uploaded_copy;
  ASSERT_TRUE(copy);
  EXPECT_GT(copy->byte_count, 3 * SelectPartSize(20s));
  EXPECT_EQ(copy->sha256, ComputeSha256(cluster.GetBucket().objects.at(id + "/1/recording.mp4")));
  EXPECT_EQ(cluster.GetCounter("recording_upload_failures"), 0);
}

TEST(UploadPartsTest, PartsHoldAMonthOfVideoAndStaySmallForAMeeting) {
  constexpr uint64_t kBytesPerSecond = 190'000;
  for (TimeDelta duration = 1h; duration <= 30 * 24h; duration += 1h)
    EXPECT_GE(SelectPartSize(duration) * ObjectStore::kMaxPartCount, duration / 1s * kBytesPerSecond);
  EXPECT_EQ(SelectPartSize(8h), 8 << 20);
}

}  // namespace
}  // namespace ronde
