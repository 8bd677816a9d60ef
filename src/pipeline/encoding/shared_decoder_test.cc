#include "pipeline/encoding/shared_decoder.h"

#include <gmock/gmock.h>

#include "media/stamp/h264_stream_test_support.h"
#include "pipeline/encoding/encoding_test_support.h"

namespace ronde {
namespace {

using testing::Contains;
using testing::HasSubstr;

class SharedDecoderTest : public testing::Test {
 protected:
  // Each call adds a source, whose reader stays. The sender answers each keyframe request.
  void SendStream(const H264TestStream& stream, int frame_rate, TimeDelta duration) {
    simulation::FakeNode& node = cluster.nodes.GetNode(0);
    const VideoSource source{
        {ParticipantId{++source_count}, SourceKind::kCamera}, Codec::kH264, node.record.identity, 1};
    const StreamLocation location = source.GetLayerLocation(0);
    int frame_num = 0;
    const auto publication = cluster.routers[0].Publish(
        location.stream_id, location.epoch,
        {.on_keyframe_request = [&] { frame_num = 0; },
         .on_decode_error = [this](const std::string& cause) { decode_errors.push_back(cause); }});
    const auto& reader = readers.emplace_back(
        create_reader(source.id, [this](const Frame&, const ImagePointer&) { ++image_count; }));
    reader->SetTarget({location});
    cluster.world.RunFor(100ms);
    ReferenceChain chain;
    const Bytes keyframe = stream.CreateKeyframe();
    for (int index = 0; index < frame_rate * duration / 1s; ++index) {
      Frame frame{.codec = Codec::kH264,
                  .epoch = location.epoch,
                  .position = {0, CaptureTime(node.host.GetNow().time_since_epoch())},
                  .is_keyframe = frame_num == 0,
                  .payload = frame_num == 0 ? keyframe : stream.CreateSkippedFrame(frame_num)};
      ++frame_num;
      chain.LinkFrame(frame, true);
      publication->SendFrame(std::make_shared<Frame>(std::move(frame)));
      cluster.world.RunFor(TimeDelta(1s) / frame_rate);
    }
  }

  EncodingCluster cluster{1};
  std::vector<std::string> decode_errors;
  int image_count = 0;
  uint64_t source_count = 0;
  const SourceReaderFactory create_reader = CreateDecodingReaderFactory(
      {cluster.nodes.GetNode(0).host, cluster.routers[0], cluster.nodes.GetNode(0).host.GetWorkerPool(),
       cluster.nodes.GetNode(0).counters});
  std::vector<std::unique_ptr<SourceReader>> readers;
};

TEST_F(SharedDecoderTest, DecodesEachFrameJustBelowThePixelRateLimit) {
  SendStream({256, 144}, 74, 3s);
  EXPECT_EQ(image_count, 3 * 74);
  EXPECT_THAT(decode_errors, testing::IsEmpty());
}

TEST_F(SharedDecoderTest, SuspendsAndReportsASourceAboveThePixelRateLimit) {
  SendStream({256, 144}, 120, 5s);
  EXPECT_LT(image_count, 6 * 74);
  EXPECT_THAT(decode_errors, Contains(HasSubstr("max_pixels_per_second=700000000")));
}

TEST_F(SharedDecoderTest, SuspendsAndReportsASourceAboveTheMemoryLimit) {
  SendStream({512, 272, 16}, 10, 5s);
  EXPECT_LE(image_count, 12);
  EXPECT_GT(image_count, 6);
  EXPECT_THAT(decode_errors, Contains(HasSubstr("max_total_size")));
}

TEST_F(SharedDecoderTest, LargeSourcesShareALimitThatSparesOrdinaryOnes) {
  // Five pictures take 262 MiB, so the limit holds four such sources.
  const H264TestStream large_stream{512, 272, 4};
  for (int index = 0; index < 4; ++index) SendStream(large_stream, 6, 1s);
  EXPECT_EQ(std::exchange(image_count, 0), 4 * 6);
  EXPECT_THAT(decode_errors, testing::IsEmpty());
  SendStream(large_stream, 6, 4s);
  EXPECT_LT(std::exchange(image_count, 0), 6);
  EXPECT_THAT(decode_errors, Contains(HasSubstr("max_shared_size=1073741824")));
  SendStream({120, 68, 4}, 30, 1s);
  EXPECT_EQ(std::exchange(image_count, 0), 30);
  readers.erase(readers.begin());
  SendStream(large_stream, 6, 1s);
  EXPECT_EQ(image_count, 6);
}

}  // namespace
}  // namespace ronde
