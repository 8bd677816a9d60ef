#include "media/stamp/synthetic_video_stream.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cstdio>
#include <fstream>

namespace ronde {
namespace {

using testing::ElementsAre;

constexpr VideoFormat kFormat{640, 360, 30, 3, DataRate::FromKbps(480)};
constexpr size_t kMeanFrameSize = 2000;

TEST(SyntheticVideoStreamTest, RestartsTemporalPatternAtKeyframe) {
  SyntheticVideoStream stream(Codec::kVp8, kFormat, 1);
  std::vector<int> temporal_layers;
  std::vector<uint32_t> references;
  for (int frame_number = 1; frame_number <= 8; ++frame_number) {
    const FrameStamp stamp =
        *ReadFrameStamp(Codec::kVp8, stream.GenerateFrame({}, frame_number == 7).payload);
    temporal_layers.push_back(stamp.temporal_layer);
    references.push_back(stamp.reference_frame_number);
  }
  EXPECT_THAT(temporal_layers, ElementsAre(0, 2, 1, 2, 0, 2, 0, 2));
  EXPECT_THAT(references, ElementsAre(0, 1, 1, 3, 1, 5, 0, 7));
}

TEST(SyntheticVideoStreamTest, FollowsFrameSizeModel) {
  constexpr int kFrameCount = 4000;
  SyntheticVideoStream stream(Codec::kH264, kFormat, 1);
  EXPECT_NEAR(stream.GenerateFrame({}, false).payload.size(), 6 * kMeanFrameSize, 1);
  std::array<double, 3> shares{};
  std::set<size_t> base_layer_sizes;
  for (int index = 0; index < kFrameCount; ++index) {
    const Frame frame = stream.GenerateFrame({}, false);
    shares[frame.temporal_layer] += static_cast<double>(frame.payload.size()) / kMeanFrameSize / kFrameCount;
    if (frame.temporal_layer == 0) base_layer_sizes.insert(frame.payload.size());
  }
  EXPECT_THAT(shares, testing::Pointwise(testing::DoubleNear(0.01), {0.4, 0.2, 0.4}));
  EXPECT_NEAR(*base_layer_sizes.begin(), 0.7 * 1.6 * kMeanFrameSize, 20);
  EXPECT_NEAR(*base_layer_sizes.rbegin(), 1.3 * 1.6 * kMeanFrameSize, 20);
}

// Returns what ffprobe prints, warnings included, when it decodes `stream`.
std::string DecodeWithFfprobe(const Bytes& stream) {
  const std::string path = fmt::format("{}ronde_bitstream_{}.h264", testing::TempDir(), getpid());
  std::ofstream(path, std::ios::binary) << AsText(stream);
  const std::string command =
      "ffprobe -v warning -err_detect +bitstream+buffer+explode+compliant -count_frames -of csv=p=0 "
      "-show_entries stream=profile,width,height,r_frame_rate,nb_read_frames -f h264 - 2>&1 <'" +
      path + "'";
  FILE* pipe = popen(command.c_str(), "r");
  std::string output(4096, '\0');
  output.resize(std::fread(output.data(), 1, output.size(), pipe));
  pclose(pipe);
  std::remove(path.c_str());
  return output;
}

TEST(SyntheticVideoStreamTest, FfmpegDecodesEachRungAndTemporalSubset) {
  std::vector<VideoFormat> formats = {kMainComposite.GetFormat(),
                                      {1920, 1080, 5, 1, DataRate::FromKbps(800)}};
  for (const Rung rung : kRungs) formats.push_back(RenditionKey{.rung = rung}.GetFormat());
  for (const VideoFormat& format : formats) {
    for (int max_temporal_layer = 0; max_temporal_layer < format.temporal_layer_count; ++max_temporal_layer) {
      SyntheticVideoStream stream(Codec::kH264, format, 1);
      DecodabilityTracker decodability;
      Bytes bitstream;
      int frame_count = 0;
      for (int index = 0; index < 40; ++index) {
        const Frame frame = stream.GenerateFrame({}, index == 22 || index == 23);
        if (frame.temporal_layer > max_temporal_layer) continue;
        ASSERT_TRUE(decodability.IsDecodable(frame));
        decodability.AcceptFrame(frame);
        AppendBytes(bitstream, frame.payload);
        ++frame_count;
      }
      EXPECT_EQ(DecodeWithFfprobe(bitstream),
                fmt::format("Constrained Baseline,{},{},{}/1,{}\n", format.width, format.height,
                            format.frame_rate, frame_count));
    }
  }
}

}  // namespace
}  // namespace ronde
