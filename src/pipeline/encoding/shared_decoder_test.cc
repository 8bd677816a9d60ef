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
  // The sender answers each keyframe request.
  void SendStream(const H264TestStream& stream, int frame_rate, TimeDelta duration) {
    simulation::FakeNode& node = cluster.nodes.GetNode(0);
    const VideoSource source{{ParticipantId{1}, SourceKind::kCamera}, Codec::kH264, node.record.identity, 1};
    const StreamLocation location = source.GetLayerLocation(0);
    int frame_num = 0;
    const auto publication = cluster.routers[0].Publish(
        location.stream_id, location.epoch,
        {.on_keyframe_request = [&] { frame_num = 0; },
         .on_decode_error = [this](const std::string& cause) { decode_errors.push_back(cause); }});
    const auto reader = CreateDecodingReaderFactory(
        {node.host, cluster.routers[0], node.host.GetWorkerPool(), node.counters})(
        source.id, [this](const Frame&, const ImagePointer&) { ++image_count; });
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

}  // namespace
}  // namespace ronde
