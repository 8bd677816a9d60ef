#include "platform/s3_client.h"

#include <gtest/gtest.h>

#include "base/io/timer.h"
#include "platform/aws_signature.h"
#include "platform/http_server.h"

namespace ronde {
namespace {

// A bucket with versioning.
class S3ClientTest : public testing::Test, public HttpService {
 protected:
  void HandleRequest(HttpRequest request, HttpResponder responder) override {
    if (request.method == "GET") {
      return responder({.body = "<ListVersionsResult><IsTruncated>false</IsTruncated>"
                                "<DeleteMarker><Key>a</Key><VersionId>2</VersionId></DeleteMarker>"
                                "<Version><Key>a</Key><VersionId>1</VersionId></Version>"
                                "<Version><Key>ab</Key><VersionId>3</VersionId></Version>"
                                "</ListVersionsResult>"});
    }
    deleted_targets.push_back(request.target);
    responder({.headers = {{"x-amz-delete-marker", "true"}}});
  }
  void AcceptWebSocket(std::string_view, std::unique_ptr<WebSocket>) override {}

  std::vector<std::string> deleted_targets;
};

TEST_F(S3ClientTest, DeletesEveryVersionOfTheKey) {
  EventLoop loop;
  const std::unique_ptr<HttpServer> server =
      *HttpServer::Start(loop, *SocketAddress::Parse("127.0.0.1:0"), *this);
  S3Client client(loop,
                  {"http://" + server->GetLocalAddress().ToString() + "/bucket", "region", "id", "secret"});
  std::optional<Status> status;
  client.DeleteObject("a", [&](const Status& result) { status = result; });
  ASSERT_TRUE(loop.RunUntil([&] { return status.has_value(); }, 60s));
  EXPECT_TRUE(*status);
  EXPECT_EQ(deleted_targets,
            (std::vector<std::string>{"/bucket/a", "/bucket/a?versionId=1", "/bucket/a?versionId=2"}));
}

// Answers each request with `response`.
class S3RangeTest : public testing::Test, public HttpService {
 protected:
  void HandleRequest(HttpRequest, HttpResponder responder) override { responder(response_); }
  void AcceptWebSocket(std::string_view, std::unique_ptr<WebSocket>) override {}

  // Reads four bytes at `offset`, and returns them or "error".
  std::string ReadRange(uint64_t offset, int status, std::string body,
                        const std::string& content_range = "") {
    response_ = {.status = status, .body = std::move(body)};
    if (!content_range.empty()) response_.headers = {{"Content-Range", content_range}};
    std::optional<std::string> text;
    client_.ReadObject("a", offset, 4,
                       [&](const Result<Bytes>& bytes) { text = bytes ? AsText(*bytes) : "error"; });
    EXPECT_TRUE(loop_.RunUntil([&] { return text.has_value(); }, 60s));
    return text.value_or("timeout");
  }

 private:
  EventLoop loop_;
  HttpResponse response_;
  const std::unique_ptr<HttpServer> server_ =
      *HttpServer::Start(loop_, *SocketAddress::Parse("127.0.0.1:0"), *this);
  S3Client client_{loop_,
                   {"http://" + server_->GetLocalAddress().ToString() + "/bucket", "region", "id", "secret"}};
};

TEST_F(S3RangeTest, TakesTheRangeFromAWholeObject) {
  EXPECT_EQ(ReadRange(2, 200, "0123456789"), "2345");
  EXPECT_EQ(ReadRange(8, 200, "0123456789"), "89");
  EXPECT_EQ(ReadRange(12, 200, "0123456789"), "");
}

TEST_F(S3RangeTest, AcceptsOnlyTheRequestedPart) {
  EXPECT_EQ(ReadRange(2, 206, "2345", "bytes 2-5/10"), "2345");
  EXPECT_EQ(ReadRange(8, 206, "89", "bytes 8-9/10"), "89");
  EXPECT_EQ(ReadRange(2, 206, "0123", "bytes 0-3/10"), "error");
  EXPECT_EQ(ReadRange(2, 206, "23", "bytes 2-3/10"), "error");
  EXPECT_EQ(ReadRange(2, 206, "2345"), "error");
  EXPECT_EQ(ReadRange(2, 202, "busy"), "error");
}

TEST_F(S3RangeTest, ReturnsNothingBeyondTheEndOfTheObject) {
  EXPECT_EQ(ReadRange(12, 416, "<Error><Code>InvalidRange</Code></Error>", "bytes */10"), "");
}

// Refuses each signature for another region than `region_`, with `refusal_`.
class S3RegionTest : public testing::Test, public HttpService {
 protected:
  void HandleRequest(HttpRequest request, HttpResponder responder) override {
    ++request_count_;
    const bool is_valid = request.authorization.find("/" + region_ + "/s3/") != std::string::npos;
    responder(is_valid ? HttpResponse{.status = 204} : refusal_);
  }
  void AcceptWebSocket(std::string_view, std::unique_ptr<WebSocket>) override {}

  bool DeleteObject(const std::string& bucket) {
    std::optional<Status> status;
    client_.OpenBucket(origin_ + bucket).DeleteObject("a", [&](const Status& result) { status = result; });
    return loop_.RunUntil([&] { return status.has_value(); }, 60s) && status->IsOk();
  }

  std::string region_ = "ap-south-1";
  HttpResponse refusal_{.status = 400, .body = "<Error><Code>AuthorizationHeaderMalformed</Code></Error>"};
  int request_count_ = 0;

 private:
  EventLoop loop_;
  const std::unique_ptr<HttpServer> server_ =
      *HttpServer::Start(loop_, *SocketAddress::Parse("127.0.0.1:0"), *this);
  const std::string origin_ = "http://" + server_->GetLocalAddress().ToString();
  S3Client client_{loop_, {origin_ + "/current", "eu-west-1", "id", "secret"}};
};

TEST_F(S3RegionTest, SignsForTheRegionThatAFormerBucketNames) {
  refusal_.headers = {{"x-amz-bucket-region", region_}};
  EXPECT_TRUE(DeleteObject("/first"));
  EXPECT_TRUE(DeleteObject("/first"));
  EXPECT_EQ(request_count_, 3);
  refusal_ = {.status = 400,
              .body = "<Error><Code>AuthorizationHeaderMalformed</Code><Region>ap-south-1</Region></Error>"};
  EXPECT_TRUE(DeleteObject("/second"));
}

TEST_F(S3RegionTest, TriesOnlyTheDefaultRegionIfTheBucketNamesNone) {
  EXPECT_FALSE(DeleteObject("/former"));
  EXPECT_EQ(request_count_, 2);
  region_ = "us-east-1";
  EXPECT_TRUE(DeleteObject("/former"));
}

// Answers the completion of an upload after `kCompletionDelay`, and no part.
class S3StrictStoreTest : public testing::Test, public HttpService {
 protected:
  static constexpr TimeDelta kCompletionDelay = 8s;

  void HandleRequest(HttpRequest request, HttpResponder responder) override {
    ++request_count_;
    const auto has_text = [&](const char* text) {
      return request.authorization.find(text) != std::string::npos;
    };
    const auto refuse = [&](int status, const std::string& content) {
      responder({.status = status, .body = "<Error>" + content + "</Error>"});
    };
    if (!has_text("/ap-south-1/"))
      return refuse(400, "<Code>AuthorizationHeaderMalformed</Code><Region>ap-south-1</Region>");
    if (request.method == "PUT" && !has_text("content-md5"))
      return refuse(400, "<Code>InvalidRequest</Code>");
    if (request.target.find("uploadId") == std::string::npos) return responder({});
    pending_responder_ = std::move(responder);
    if (request.method == "POST") completion_timer_.StartAfter(kCompletionDelay);
  }
  void AcceptWebSocket(std::string_view, std::unique_ptr<WebSocket>) override {}

  template <typename T, typename Method, typename... Arguments>
  bool CallClient(Method method, const Arguments&... arguments) {
    std::optional<bool> is_ok;
    (client_.*method)("a", arguments..., [&](const Result<T>& result) { is_ok = result.IsOk(); });
    EXPECT_TRUE(loop_.RunUntil([&] { return is_ok.has_value(); }, 60s));
    return is_ok.value_or(false);
  }

  int request_count_ = 0;

 private:
  EventLoop loop_;
  const std::unique_ptr<HttpServer> server_ =
      *HttpServer::Start(loop_, *SocketAddress::Parse("127.0.0.1:0"), *this);
  HttpResponder pending_responder_;
  Timer completion_timer_{loop_,
                          [this] { pending_responder_({.body = " <CompleteMultipartUploadResult/>"}); }};
  S3Client client_{loop_,
                   {.url = "http://" + server_->GetLocalAddress().ToString() + "/bucket",
                    .region = "eu-west-1",
                    .stall_timeout = 3s}};
};

TEST_F(S3StrictStoreTest, SignsWithAChecksumForTheRegionOfTheStore) {
  for (const int expected_count : {2, 3}) {
    EXPECT_TRUE(CallClient<std::monostate>(&S3Client::PutObject, "video/mp4", Bytes{1, 2}));
    EXPECT_EQ(request_count_, expected_count);
  }
}

TEST_F(S3StrictStoreTest, WaitsLongerForACompletionThanForAPart) {
  EXPECT_FALSE(CallClient<std::string>(&S3Client::UploadPart, "id", 1, std::make_shared<const Bytes>(1)));
  EXPECT_TRUE(CallClient<std::monostate>(&S3Client::CompleteUpload, "id", std::vector<std::string>{"tag"}));
}

// The expected value is from the signer of libcurl 7.88.
TEST(S3SignatureTest, EqualsThatOfAnIndependentSigner) {
  EXPECT_EQ(
      SignS3Request(
          {"GET",
           "/a",
           "",
           {{"host", "127.0.0.1:24871"}, {"x-amz-content-sha256", "abc"}, {"x-amz-date", "20200101T000000Z"}},
           "r",
           "a",
           "b"}),
      "AWS4-HMAC-SHA256 Credential=a/20200101/r/s3/aws4_request, "
      "SignedHeaders=host;x-amz-content-sha256;x-amz-date, "
      "Signature=8acc166617fe25e880ccbf17bc872a9f5c0a43d9bce903d81c22bc134f749459");
}

TEST(S3AddressTest, OpensAFormerUrlAsTheConfiguredBucket) {
  EventLoop loop;
  S3Client client(loop, {.url = "http://127.0.0.1/new", .former_urls = {"http://127.0.0.1/old"}});
  EXPECT_EQ(&client.OpenBucket("http://127.0.0.1/old"), &client);
  EXPECT_EQ(client.OpenBucket("http://127.0.0.1/other").GetBucketUrl(), "http://127.0.0.1/other");
}

}  // namespace
}  // namespace ronde
