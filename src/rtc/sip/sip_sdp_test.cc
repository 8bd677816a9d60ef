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

TEST(SipSdpTest, PromisesNoVideoIfTheSmallestRungExceedsALimit) {
  for (const char* line : {"a=fmtp:96 max-fps=5", "a=framerate:5", "a=imageattr:96 recv [x=128,y=72]"}) {
    const SipDescription description =
        *ParseOffer(std::string("m=video 4000 RTP/AVP 96\na=rtpmap:96 H264/90000\n") + line);
    EXPECT_FALSE(description.streams[MediaKind::kVideo]->is_receiving) << line;
    EXPECT_THAT(description.warnings, testing::ElementsAre(HasSubstr("no video is sent")));
  }
}

TEST(SipSdpTest, KeepsTheSizeOfSlidesAtALowFrameRate) {
  const std::string video = "m=video 4000 RTP/AVP 96\na=rtpmap:96 H264/90000\n";
  const std::string lines = video + "m=application 4004 UDP/BFCP *\na=floorctrl:c-only\n" + video +
                            "a=content:slides\na=framerate:";
  for (const int rate : {4, 5, 15}) {
    const SipDescription description = *ParseOffer(lines + std::to_string(rate));
    const SipStream& slides = description.streams[SipStreamKind::kSlides].value();
    EXPECT_EQ(slides.is_receiving ? slides.max_height : 0, rate < 5 ? 0 : 720);
  }
}

TEST(SipSdpTest, ReadsThePictureLimitsOfAMediaSection) {
  for (const auto& [line, expected_height] :
       {std::pair("a=framerate:29.97", 720),
        {"a=framerate:25.00", 720},
        {"a=framerate:15", 270},
        {"a=imageattr:96 send [x=1280,y=720] recv [x=320,y=180] [x=640,y=360,q=0.6]", 360},
        {"a=imageattr:* recv [x=[320:16:960],y=[180,540]] send [x=1280,y=720]", 540},
        {"a=imageattr:96 send [x=320,y=180] recv *", 720},
        {"a=imageattr:97 recv [x=320,y=180]", 720}}) {
    const SipDescription description =
        *ParseOffer(std::string("m=video 4000 RTP/AVP 96\na=rtpmap:96 H264/90000\n") + line);
    EXPECT_EQ(description.streams[MediaKind::kVideo]->max_height, expected_height) << line;
  }
}

TEST(SipSdpTest, NamesTheAudioLimitsThatItCannotKeep) {
  EXPECT_THAT(ParseOffer("m=audio 4000 RTP/AVP 0\na=maxptime:5\n").GetError().message,
              HasSubstr("a=maxptime:5"));
  const SipDescription silent = *ParseOffer("m=audio 4000 RTP/AVP 0\nb=AS:0\n");
  EXPECT_FALSE(silent.streams[MediaKind::kAudio]->is_receiving);
  EXPECT_THAT(silent.warnings, testing::ElementsAre(HasSubstr("no audio is sent")));
  EXPECT_THAT(ParseOffer("m=audio 4000 RTP/AVP 0\nb=AS:41\n").GetError().message,
              HasSubstr("limit of 41 kbps"));
  EXPECT_TRUE(ParseOffer("m=audio 4000 RTP/AVP 0\nb=AS:64\n")->warnings.empty());
}

TEST(SipSdpTest, SendsOpusIfTheAnswersFirstFormatExceedsItsBandwidth) {
  const SipDescription answer = *ParseSipDescription(
      "v=0\nc=IN IP4 192.0.2.1\nb=AS:24\nm=audio 4000 RTP/AVP 0 111\na=rtpmap:111 opus/48000/2\n",
      SdpRole::kAnswer);
  EXPECT_EQ(answer.streams[MediaKind::kAudio]->encoding.formats.front().payload.codec, Codec::kOpus);
  EXPECT_EQ(answer.streams[MediaKind::kAudio]->max_opus_bitrate, DataRate::FromKbps(24));
}

}  // namespace
}  // namespace ronde
