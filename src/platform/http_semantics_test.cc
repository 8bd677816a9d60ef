#include "platform/http_semantics.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <boost/url/parse.hpp>
#include <map>

namespace ronde {
namespace {

namespace http = boost::beast::http;

HttpResponseMessage GetDigits(const std::map<std::string, std::string>& fields,
                              http::verb method = http::verb::get) {
  HttpRequestHeader request;
  request.method(method);
  for (const auto& [name, value] : fields) request.set(name, value);
  return CreateResponseMessage(request, {200, "text/plain", "0123456789"}, true, WallTime(784'111'777s));
}

TEST(HttpSemanticsTest, WritesTheDate) { EXPECT_EQ(GetDigits({})["Date"], "Sun, 06 Nov 1994 08:49:37 GMT"); }

TEST(HttpSemanticsTest, ServesOneRange) {
  for (const auto& [range, content_range, body] :
       {std::tuple("bytes=0-1", "bytes 0-1/10", "01"),
        {"Bytes=7-", "bytes 7-9/10", "789"},
        {"bytes=-2", "bytes 8-9/10", "89"},
        {"bytes=-20", "bytes 0-9/10", "0123456789"},
        {"bytes=9-99999999999999999999999", "bytes 9-9/10", "9"}}) {
    const HttpResponseMessage response = GetDigits({{"range", range}});
    EXPECT_EQ(response.result_int(), 206) << range;
    EXPECT_EQ(response["Content-Range"], content_range);
    EXPECT_EQ(response.body(), body);
  }
  for (const char* range : {"bytes=10-", "bytes=-0", "bytes=20-30"}) {
    EXPECT_EQ(GetDigits({{"Range", range}}).result_int(), 416) << range;
    EXPECT_EQ(GetDigits({{"Range", range}})["Content-Range"], "bytes */10");
  }
  for (const char* range : {"bytes=3-2", "bytes=0-1,4-5", "bytes=-", "bytes=a-", "lines=0-1"})
    EXPECT_EQ(GetDigits({{"Range", range}}).result_int(), 200) << range;
  for (const http::verb method : {http::verb::head, http::verb::post})
    EXPECT_EQ(GetDigits({{"Range", "bytes=0-1"}}, method)["Content-Length"], "10");
}

TEST(HttpSemanticsTest, EvaluatesPreconditions) {
  const std::string tag = GetDigits({})["ETag"];
  const auto get_status = [](const std::string& name, const std::string& value) {
    return GetDigits({{"Range", "bytes=0-1"}, {name, value}}).result_int();
  };
  EXPECT_EQ(get_status("If-None-Match", "\"a\", W/" + tag), 304);
  EXPECT_EQ(get_status("If-None-Match", "\"a\""), 206);
  EXPECT_EQ(get_status("If-Match", "*"), 206);
  EXPECT_EQ(get_status("If-Match", "W/" + tag), 412);
  EXPECT_EQ(get_status("If-Range", tag), 206);
  EXPECT_EQ(get_status("If-Range", "Sun, 06 Nov 1994 08:49:37 GMT"), 200);
  EXPECT_EQ(GetDigits({{"If-None-Match", tag}}).body(), "");
}

TEST(HttpSemanticsTest, NormalizesTargets) {
  EXPECT_EQ(NormalizeTarget("HTTP://node:80/%68ealthz?a=http://b/"), "/healthz?a=http://b/");
  EXPECT_EQ(NormalizeTarget("https://[::1]?a"), "/?a");
  EXPECT_EQ(NormalizeTarget("/a|b%2Fc%2541%7e?d[]=\xc3\xa9&e=%26#f"),
            "/a%7Cb%2Fc%2541~?d%5B%5D=%C3%A9&e=%26");
  EXPECT_EQ(NormalizeTarget("/%zz%4"), "/%zz%4");
}

RC_GTEST_PROP(HttpSemanticsTest, NormalizedPathDecodesToItsText, (std::string text)) {
  std::erase_if(text,
                [](char character) { return character == '%' || character == '?' || character == '#'; });
  const std::string target = NormalizeTarget("/a" + text);
  RC_ASSERT(boost::urls::parse_origin_form(target).value().path() == "/a" + text);
}

}  // namespace
}  // namespace ronde
