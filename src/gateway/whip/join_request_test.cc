#include "gateway/whip/join_request.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

namespace ronde {
namespace {

using ::testing::HasSubstr;

// Like FFmpeg's offer: no header extensions, and H.264 without constraint flags.
std::string CreateOffer(std::string_view direction, std::string_view profile_level_id = "42001e") {
  return fmt::format(R"(v=0
a=group:BUNDLE 0 1
a=ice-ufrag:abcd
a=ice-pwd:0123456789abcdefghijkl
a=fingerprint:sha-256 {}
a=rtcp-mux
m=audio 9 UDP/TLS/RTP/SAVPF 111
a=mid:0
a={}
a=rtpmap:111 opus/48000/2
a=ssrc:100001 cname:a
m=video 9 UDP/TLS/RTP/SAVPF 106
a=mid:1
a={}
a=rtpmap:106 H264/90000
a=fmtp:106 packetization-mode=1;profile-level-id={}
a=ssrc:100002 cname:a
)",
                     fmt::join(std::vector<std::string>(32, "A7"), ":"), direction, direction,
                     profile_level_id);
}

TEST(JoinRequestTest, PublishesMicrophoneAndMeasuredVideo) {
  const JoinRequest join = *CreateWhipJoinRequest(
      {.query_parameters = {{"kind", "Screen"}}, .body = CreateOffer("sendonly"), .bearer_credential = "a"});
  EXPECT_EQ(join.token, "a");
  ASSERT_EQ(join.sources.size(), 2);
  EXPECT_EQ(join.sources[0].kind, SourceKind::kMicrophone);
  EXPECT_EQ(join.sources[1].kind, SourceKind::kScreen);
  EXPECT_TRUE(join.sources[1].is_measured);
}

TEST(JoinRequestTest, RefusesWholeOfferWithUnusableSection) {
  EXPECT_THAT(CreateWhipJoinRequest({.body = CreateOffer("sendonly", "f4001f")}).GetError().message,
              HasSubstr("no supported codec"));
  EXPECT_THAT(CreateWhipJoinRequest({.body = CreateOffer("recvonly")}).GetError().message,
              HasSubstr("must be sendonly"));
  EXPECT_THAT(CreateWhepJoinRequest({.body = CreateOffer("sendonly")}).GetError().message,
              HasSubstr("must be recvonly"));
}

TEST(JoinRequestTest, RefusesPlayerWhoseLayoutCannotFillItsVideoSection) {
  const std::string offer = boost::replace_all_copy(CreateOffer("recvonly"), "H264", "VP8");
  EXPECT_TRUE(CreateWhepJoinRequest({.body = offer}));
  for (const auto& [layout, cause] : {std::pair("composite", "needs H.264"), {"manual", "shows no video"}}) {
    EXPECT_THAT(
        CreateWhepJoinRequest({.query_parameters = {{"layout", layout}}, .body = offer}).GetError().message,
        HasSubstr(cause));
  }
}

TEST(JoinRequestTest, NamesInvalidQueryParameter) {
  EXPECT_THAT(
      CreateWhipJoinRequest({.query_parameters = {{"kind", "microphone"}}, .body = CreateOffer("sendonly")})
          .GetError()
          .message,
      HasSubstr(R"(kind="microphone")"));
  EXPECT_THAT(
      CreateWhepJoinRequest({.query_parameters = {{"layout", "tiles"}}, .body = CreateOffer("recvonly")})
          .GetError()
          .message,
      HasSubstr(R"(layout="tiles")"));
}

TEST(JoinRequestTest, TreatsSendrecvOfPlayerAsRecvonly) {
  const JoinRequest join =
      *CreateWhepJoinRequest({.body = CreateOffer("sendrecv"), .bearer_credential = "a"});
  EXPECT_EQ(join.sdp, CreateOffer("recvonly"));
  EXPECT_TRUE(join.sources.empty());
}

}  // namespace
}  // namespace ronde
