#include "rtc/sip/dial_target.h"

#include <gmock/gmock.h>

#include "rtc/sip/sip_credentials.h"

namespace ronde {
namespace {

TEST(DialTargetTest, MatchesOnlyWhatAPatternNames) {
  const std::vector<std::tuple<std::string, std::string, bool>> cases = {
      {"*@rooms.example.com", "SIP:Board@Rooms.Example.COM;Transport=TCP", true},
      {"*@rooms.example.com", "sips:board@rooms.example.com:5061", true},
      {"*@rooms.example.com", "sip:board@rooms.example.com:22", false},
      {"*@rooms.example.com", "sip:rooms.example.com@other.example", false},
      {"*@*.example.com", "sip:a@b.example.com", true},
      {"*@*.example.com", "sip:a@bexample.com", false},
      {"+1555*@trunk.example", "sip:+15550100@trunk.example;user=phone", true},
      {"+1555*@trunk.example", "sip:+19000100@trunk.example", false},
      {"board@10.0.3.7:5070", "sip:board@10.0.3.7:5070", true},
      {"board@10.0.3.7:5070", "sip:board2@10.0.3.7:5070", false},
      {"*@10.0.2.0/23:*", "sip:10.0.3.255:9", true},
      {"*@10.0.2.0/23:*", "sip:10.0.4.0", false},
      {"*@[fd00::/64]", "sip:a@[fd00::7]:5060", true},
      {"*@[::/0]", "sip:a@10.0.0.1", false},
      {"tel:+1555*", "tel:+1 (555) 010-0", true},
      {"tel:+1555*", "sip:+15550100@trunk.example", false},
      {"*@trunk.example", "tel:+15550100", false}};
  for (const auto& [pattern, uri, expected_match] : cases) {
    ASSERT_TRUE(DialPattern::Parse(pattern) && DialTarget::Parse(uri)) << pattern << " " << uri;
    EXPECT_EQ(DialPattern::Parse(pattern)->Matches(*DialTarget::Parse(uri)), expected_match)
        << pattern << " " << uri;
  }
}

TEST(DialTargetTest, RefusesTextThatAProxyCouldReadAsAnotherDestination) {
  for (const char* uri :
       {"", "sip:", "sip:@a.example", "sip:a@b@c.example", "sip:a:password@b.example", "sip:a%40b@c.example",
        "sip:a@b.example;maddr=10.0.0.1", "sip:a@b.example?Route=c", "sip:a@b.example\r\nX: y",
        "sip:a@b.example>", "sip:a@b.example:0", "sip:a@b.example:65536", "sip:a@0x7f.1", "sip:a@[::1",
        "sip:a;b@c.example", "tel:5550100", "tel:+", "tel:+1;ext=2", "http://a.example"})
    EXPECT_FALSE(DialTarget::Parse(uri)) << uri;
  for (const char* pattern :
       {"", "*", "*@*", "example.com", "sip:*@example.com", "*@10.0.0.0/33", "*@a.example:x", "tel:*"})
    EXPECT_FALSE(DialPattern::Parse(pattern)) << pattern;
}

TEST(DialTargetTest, RefusesTextAfterANulInAnAddress) {
  using namespace std::string_view_literals;
  EXPECT_FALSE(DialTarget::Parse("sip:a@[::ffff:10.0.0.1\0 SIP/2.0\r\n]"sv));
  EXPECT_FALSE(DialTarget::Parse("sip:a@10.0.0.1\0.example"sv));
  EXPECT_FALSE(IpNetwork::Parse("10.0.0.1\0x"sv));
}

TEST(SipRequestLineTest, StaysOneLineOfThreeFields) {
  const SipMessage request{.method = "BYE", .request_uri = {"sip:a SIP/2.0\r\nINVITE"}};
  EXPECT_THAT(request.ToString(), testing::StartsWith("BYE sip:aSIP/2.0INVITE SIP/2.0\r\n"));
}

// The example of RFC 7616, section 3.9.1.
TEST(DigestResponseTest, ComputesTheExamplesOfTheStandard) {
  const SipMessage request{.method = "GET",
                           .request_uri = {"/dir/index.html"},
                           .from = {.tag = "f2/wE4q74E6zIJEtWaHKaf5wv/H5QzzpXusqGemxURZJ"}};
  const auto answer_challenge = [&](const std::string& algorithm) {
    return CreateDigestResponse(request,
                                {{"realm", "http-auth@example.org"},
                                 {"qop", "auth, auth-int"},
                                 {"algorithm", algorithm},
                                 {"nonce", "7ypf/xlj9XXwfDPEoM4URrv/xwf94BcCAzFZH4GiTo0v"}},
                                {"Mufasa", "Circle of Life"});
  };
  EXPECT_THAT(answer_challenge("MD5"), testing::HasSubstr("8ca523f5e9506fed4657c9700eebdbec"));
  EXPECT_THAT(answer_challenge("SHA-256"),
              testing::HasSubstr("753927fa0e85d155564e2e272a28d1802ca10daf4496794697cf8db5856cb6c1"));
  EXPECT_EQ(answer_challenge("AKAv1-MD5"), "");
}

}  // namespace
}  // namespace ronde
