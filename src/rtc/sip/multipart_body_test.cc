#include "rtc/sip/multipart_body.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "rtc/sip/sip_message.h"

namespace ronde {
namespace {

using namespace std::string_literals;

SipMessage ParseRequestWithBody(std::string_view body, std::string_view parameters = ";boundary=b") {
  return *SipMessage::Parse(
      fmt::format("OPTIONS sip:x@node SIP/2.0\r\nVia: SIP/2.0/UDP room;branch=z9hG4bK1\r\n"
                  "From: <sip:a@room>;tag=1\r\nTo: <sip:x@node>\r\nCall-ID: 1\r\n"
                  "CSeq: 1 OPTIONS\r\nContent-Type: multipart/mixed{}\r\n"
                  "Content-Length: {}\r\n\r\n{}",
                  parameters, body.size(), body),
      {});
}

TEST(MultipartBodyTest, FindsTheDescriptionAfterAPartWithBinaryHeaders) {
  const SipMessage request = ParseRequestWithBody(
      "--b\r\nContent-Type: application/isup\r\n\1\0I\0\r\n"
      "--b\r\nContent-Type: application/sdp\r\n\r\nv=0\r\n\r\n--b--\r\n"s);
  EXPECT_TRUE(request.HasSdp());
  EXPECT_EQ(request.body, "v=0\r\n");
}

TEST(MultipartBodyTest, ReadsPartsInEveryPermittedForm) {
  for (const std::string_view body :
       {"preamble\r\n--b 1 \t\r\nc: Application/SDP; charset=utf-8\r\n\r\nv=0\r\n--b 1--",
        "--b 1\nCONTENT-TYPE :application/sdp\nContent-ID: <1>\n\nv=0\n--b 1--\nepilogue",
        "--b 1\r\n\r\n--b 10\r\n--b 1\r\nContent-Type:\r\n application/sdp\r\n\r\nv=0\r\n--b 1--\r\n"}) {
    EXPECT_EQ(ParseRequestWithBody(body, "; Boundary=\"b 1\"").body, "v=0") << body;
  }
}

TEST(MultipartBodyTest, FindsNoDescriptionInAnUnterminatedPartOrTheEpilogue) {
  const std::string part = "--b\r\nContent-Type: application/sdp\r\n\r\nv=0\r\n";
  EXPECT_FALSE(ParseRequestWithBody(part).HasSdp());
  EXPECT_FALSE(ParseRequestWithBody("--b--\r\n" + part + "--b--\r\n").HasSdp());
}

RC_GTEST_PROP(MultipartBodyTest, FindsTheDescriptionAfterAnyPart, ()) {
  std::string body = "--b\r\n";
  for (const std::string& piece : *rc::gen::container<std::vector<std::string>>(rc::gen::element(
           "\0"s, "\r"s, "\n"s, "\r\n"s, " "s, ":"s, "\xff"s, "Content-Type"s, "Content-Length: 9"s, "--a"s)))
    body += piece;
  RC_ASSERT(ParseRequestWithBody(body + "\r\n--b\r\nc: application/sdp\r\n\r\nv=0\r\n--b--").body == "v=0");
}

}  // namespace
}  // namespace ronde
