#include "platform/s3_client.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace ronde
