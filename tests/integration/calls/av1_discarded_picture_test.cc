// AV1 from FFmpeg's encoders, which reaches the node without dependency descriptors.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cstdio>

#include "rtc/rtp/av1_payload.h"
#include "rtc/rtp/frame_assembler.h"
#include "testing/known_issue.h"

namespace ronde::tools {
namespace {

constexpr int kPictureCount = 140;  // Order hints have 7 bits.
constexpr std::string_view kRealtimeAom = "libaom-av1 -usage realtime -cpu-used 8 -lag-in-frames 0";

std::vector<Bytes> EncodeTemporalUnits(std::string_view encoder) {
  const std::string command = fmt::format(
      "SVT_LOG=1 ffmpeg -v error -f lavfi -i testsrc=64x64 -pix_fmt yuv420p -frames:v {} -g 999 -c:v {} -f "
      "ivf -",
      kPictureCount, encoder);
  FILE* pipe = popen(command.c_str(), "r");
  Bytes stream(1 << 20);
  stream.resize(std::fread(stream.data(), 1, stream.size(), pipe));
  EXPECT_EQ(pclose(pipe), 0);
  std::vector<Bytes> units;
  // IVF has a header of 32 bytes, and one of 12 bytes per frame that starts with the frame's size.
  for (size_t offset = 32; offset < stream.size(); offset += 12 + units.back().size()) {
    const uint8_t* unit = &stream[offset + 12];
    units.emplace_back(unit, unit + boost::endian::load_little_u32(&stream[offset]));
  }
  return units;
}

// The sender numbers the packets after it has discarded the picture with `discarded_index`.
int CountForwardedPictures(const std::vector<Bytes>& units, int discarded_index = -1) {
  Counters registry;
  RtpCounters counters(registry);
  FrameAssembler assembler(counters);
  FrameAssembler::Output output;
  Av1Packetizer packetizer;
  int64_t sequence_number = 0;
  for (int index = 0; index < std::ssize(units); ++index) {
    if (index == discarded_index) continue;
    const Frame frame{.codec = Codec::kAv1, .is_keyframe = index == 0, .payload = units[index]};
    std::vector<PayloadFragment> fragments;
    packetizer.SplitFrame(frame, 1200, fragments);
    for (const PayloadFragment& fragment : fragments) {
      Bytes payload;
      const ByteView suffix = packetizer.WritePayload(frame, fragment, payload);
      AppendBytes(payload, suffix);
      assembler.AddPacket({.sequence_number = ++sequence_number,
                           .rtp_timestamp = static_cast<uint32_t>(3000 * index),
                           .has_marker = &fragment == &fragments.back(),
                           .codec = Codec::kAv1,
                           .payload = payload},
                          output);
    }
  }
  return static_cast<int>(output.size());
}

TEST(Av1DiscardedPictureTest, ForwardsAllOfACompleteStreamAndNothingAfterADiscardedPicture) {
  for (const std::string& encoder :
       {std::string(kRealtimeAom), fmt::format("{} -error-resilience default", kRealtimeAom),
        fmt::format("{} -aom-params timing-info=model:tune-content=screen", kRealtimeAom),
        std::string("libaom-av1 -cpu-used 8"), std::string("libsvtav1 -preset 12"),
        std::string("librav1e -speed 10")}) {
    SCOPED_TRACE(encoder);
    const std::vector<Bytes> units = EncodeTemporalUnits(encoder);
    EXPECT_EQ(CountForwardedPictures(units), kPictureCount);
    for (int index = 2; index < kPictureCount - 1; ++index)
      ASSERT_EQ(CountForwardedPictures(units, index), index);
  }
}

TEST(Av1DiscardedPictureTest, KnownIssueForwardsNothingAfterADiscardedPictureWithoutOrderHints) {
  const std::vector<Bytes> units =
      EncodeTemporalUnits(fmt::format("{} -aom-params enable-order-hint=0", kRealtimeAom));
  ASSERT_EQ(CountForwardedPictures(units), kPictureCount);
  ExpectKnownIssue("OPEN-70", CountForwardedPictures(units, 50) == 50);
}

}  // namespace
}  // namespace ronde::tools
