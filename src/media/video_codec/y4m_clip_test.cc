#include "media/video_codec/y4m_clip.h"

#include <gmock/gmock.h>

#include <sstream>

namespace ronde {
namespace {

Result<std::vector<ImagePointer>> ParseText(const std::string& text) {
  std::istringstream input(text);
  return ParseY4mClip(input);
}

TEST(Y4mClipTest, ReadsFramesOfOddSize) {
  const auto images =
      ParseText("YUV4MPEG2 W3 H1 F30:1 Ip A1:1 C420mpeg2 XYSCSS=420MPEG2\nFRAME\nabcdefgFRAME\nhijklmn");
  ASSERT_EQ(images->size(), 2);
  const Color color = images->back()->GetView().GetPixel(2, 0);
  EXPECT_THAT((std::array{color.y, color.u, color.v}), testing::ElementsAre('j', 'l', 'n'));
}

TEST(Y4mClipTest, RejectsOtherFormatsAndIncompleteFrames) {
  for (const char* text :
       {"", "YUV4MPEG2 W2 H2\n", "YUV4MPEG2 W2 H2\nFRAME\nabcde", "YUV4MPEG2 W0 H2\nFRAME\n",
        "YUV4MPEG2 W2 H2 C420p10\nFRAME\nabcdef", "YUV4MPEG2 W2 H2 C444\nFRAME\nabcdef"}) {
    EXPECT_FALSE(ParseText(text)) << text;
  }
}

}  // namespace
}  // namespace ronde
