#include "rtc/sip/sip_sdp.h"

#include <gmock/gmock.h>

namespace ronde {
namespace {

using testing::HasSubstr;

Result<SipDescription> ParseOffer(const std::string& lines) {
  return ParseSipDescription("v=0\nc=IN IP4 192.0.2.1\n" + lines);
}

TEST(SipSdpTest, RefusesStreamsWhoseMediaCannotFlow) {
  for (const auto& [lines, cause] :
       {std::pair("m=audio 4000 RTP/AVP/TCP 0\n", "is not RTP/AVP"),
        {"m=audio 4000 RTP/AVP 96\na=rtpmap:96 PCMU/8000/2\n", "no format"},
        {"m=audio 4000 RTP/AVP 0\nc=IN IP4 233.252.0.1/127\n", "multicast"},
        {"m=audio 4000 RTP/AVP 0\nc=IN IP6 ff0e::db8:0:1\n", "multicast"},
        {"m=audio 4000 RTP/AVP 0\nc=IN IP4 room.example\na=recvonly\n", "not an IP"}}) {
    const Result<SipDescription> description = ParseOffer(lines);
    ASSERT_FALSE(description) << lines;
    EXPECT_THAT(description.GetError().message, HasSubstr(cause));
  }
  for (const char* lines : {"m=audio 4000 rtp/avpf 96\na=rtpmap:96 PCMU/8000/1\n",
                            "m=audio 4000 RTP/AVP 0\nc=IN IP4 room.example\n",
                            "m=audio 4000 RTP/AVP 0\nc=IN IP6 ::\na=recvonly\n"})
    EXPECT_TRUE(ParseOffer(lines)) << lines;
}

TEST(SipSdpTest, PromisesNoVideoBelowTheRateOfTheSmallestRung) {
  for (const int kbps : {0, 34, 35}) {
    const SipDescription description =
        *ParseOffer("m=video 4000 RTP/AVP 96\na=rtpmap:96 H264/90000\nb=AS:" + std::to_string(kbps) + "\n");
    EXPECT_EQ(description.streams[MediaKind::kVideo]->is_receiving, kbps == 35);
    EXPECT_EQ(description.warnings.empty(), kbps == 35);
  }
}

}  // namespace
}  // namespace ronde
