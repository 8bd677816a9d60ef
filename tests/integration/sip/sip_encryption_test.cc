// A call that uses SRTP never falls back to plain RTP.

#include "tests/integration/sip/sip_room_test_support.h"

namespace ronde::tools {
namespace {

std::string CreateAudioSdp(std::string_view suite) {
  return "v=0\nc=IN IP4 {ip}\n" +
         (suite.empty() ? "m=audio {audio} RTP/AVP 0\n"
                        : fmt::format("m=audio {{audio}} RTP/SAVP 0\na=crypto:1 {} inline:{}\n", suite,
                                      std::string(40, 'B')));
}

class SipEncryptionTest : public SipRoomTest {
 protected:
  void SetUp() override { ASSERT_EQ(room_.Dial(0, "call").status, 200); }

  void ExpectHangUpAfterTakeover(std::string answer) {
    world_.RunFor(2s);
    room_.SetSdp(std::move(answer));
    cluster_.KillNode(0);
    EXPECT_TRUE(world_.RunUntil([&] { return room_.CountRequests("BYE") == 1; }, 5s));
  }

  const std::string secure_sdp_ = CreateAudioSdp("AES_CM_128_HMAC_SHA1_80");
  ScriptedRoom& room_ = AddRoom(secure_sdp_);
};

TEST_F(SipEncryptionTest, HangsUpOnAnAnswerWithoutSrtp) { ExpectHangUpAfterTakeover(CreateAudioSdp("")); }

TEST_F(SipEncryptionTest, HangsUpOnAnAnswerWithAnotherSuite) {
  ExpectHangUpAfterTakeover(CreateAudioSdp("AES_CM_128_HMAC_SHA1_32"));
}

TEST_F(SipEncryptionTest, RefusesAnOfferThatRemovesSrtp) {
  EXPECT_EQ(room_.SendOffer(CreateAudioSdp("")).status, 488);
  EXPECT_EQ(room_.SendOffer(secure_sdp_).status, 200);
}

TEST_F(SipEncryptionTest, RejectsAnAddedPlainStream) {
  const SipMessage answer =
      room_.SendOffer(secure_sdp_ + "m=video {video} RTP/AVP 97\na=rtpmap:97 H264/90000\n");
  EXPECT_EQ(answer.status, 200);
  EXPECT_THAT(answer.body, ::testing::HasSubstr("m=video 0 "));
}

}  // namespace
}  // namespace ronde::tools
