// Intact H.264 slices are shown, whatever the marking operations and SEI messages beside them.

#include <gmock/gmock.h>

#include "media/stamp/h264_stream_test_support.h"
#include "media/video_codec/ffmpeg_test_support.h"
#include "media/video_codec/image_decoder.h"

namespace ronde {
namespace {

// Returns the number of images before the first error.
size_t CountImages(InstructionSet instruction_set, const std::vector<Bytes>& frames) {
  const std::unique_ptr<ImageDecoder> decoder = CreateH264Decoder(instruction_set);
  size_t image_count = 0;
  for (const Bytes& frame : frames) {
    const Result<ImagePointer> image = decoder->DecodeFrame(frame);
    if (!image) break;
    if (*image) ++image_count;
  }
  return image_count;
}

std::vector<Bytes> EncodeMainProfile() {
  return RunFfmpeg(Codec::kH264,
                   "-f lavfi -i testsrc2=128x96 -frames:v 5 -pix_fmt yuv420p -c:v libx264 -profile:v main "
                   "-x264-params bframes=0:slices=2");
}

TEST(H264ToleranceTest, ShowsEachPictureAfterAnyMarkingOperation) {
  const std::vector<std::vector<int>> markings = {{1, 0},
                                                  {4, 1, 3, 0, 0},
                                                  {4, 1, 1, 0, 6, 0},
                                                  {5},
                                                  // These name no picture, or leave too many.
                                                  {1, 9},
                                                  {2, 3},
                                                  {3, 9, 0},
                                                  {4, 0},
                                                  {6, 1}};
  for (const bool has_weights : {false, true}) {
    for (const std::vector<int>& marking : markings) {
      SCOPED_TRACE(testing::PrintToString(marking));
      const H264TestStream stream{.reference_count = 2, .has_weights = has_weights};
      std::vector<Bytes> frames = {stream.CreateKeyframe()};
      for (int frame_num = 1; frame_num < 20; ++frame_num)
        frames.push_back(stream.CreateSkippedFrame(frame_num));
      frames.push_back(stream.CreateSkippedFrame(20, marking));
      for (int count = 1; count < 20; ++count)
        frames.push_back(stream.CreateSkippedFrame((marking[0] == 5 ? 0 : 20) + count));
      for (const InstructionSet instruction_set : {InstructionSet::kBaseline, DetectInstructionSet()})
        EXPECT_EQ(CountImages(instruction_set, frames), frames.size()) << "has_weights=" << has_weights;
    }
  }
}

TEST(H264ToleranceTest, ShowsEachPictureAfterAnInvalidOrUnknownSeiMessage) {
  const std::vector<Bytes> original_frames = EncodeMainProfile();
  for (const uint8_t type : {0, 1, 4, 5, 6, 45, 47, 200}) {
    for (const uint8_t size : {0, 3, 40}) {
      std::vector<Bytes> frames = original_frames;
      for (Bytes& frame : frames) frame.insert(frame.begin(), {0, 0, 0, 1, 6, type, size, 0, 0, 4, 0x80});
      for (const InstructionSet instruction_set : {InstructionSet::kBaseline, DetectInstructionSet()})
        EXPECT_EQ(CountImages(instruction_set, frames), frames.size())
            << "type=" << +type << " size=" << +size;
    }
  }
}

TEST(H264ToleranceTest, RefusesAPictureWithAMissingOrTruncatedSlice) {
  const std::vector<Bytes> original_frames = EncodeMainProfile();
  for (const size_t index : {0, 2}) {
    const size_t slice_offset = AsText(original_frames[index]).rfind(std::string_view("\0\0\1", 3));
    for (const size_t size : {slice_offset, slice_offset + 5, slice_offset + 20}) {
      std::vector<Bytes> frames = original_frames;
      frames[index].resize(size);
      EXPECT_EQ(CountImages(InstructionSet::kBaseline, frames), index) << "size=" << size;
    }
  }
}

}  // namespace
}  // namespace ronde
