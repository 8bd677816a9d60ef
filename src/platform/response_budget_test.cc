#include "platform/response_budget.h"

#include <gmock/gmock.h>
#include <poll.h>

#include "platform/http_client.h"
#include "platform/http_server.h"
#include "platform/native_address.h"

namespace ronde {
namespace {

using testing::ElementsAre;

constexpr size_t kQuarterSize = ResponseBudget::kMaxTotalSize / 4;

class ResponseBudgetTest : public testing::Test {
 protected:
  std::optional<ResponseBudget::ResponseId> AddResponse(const std::string& client_key, size_t size) {
    return budget.AddResponse(client_key, size, now,
                              [this, index = response_count++] { cancelled_indexes.push_back(index); });
  }

  ResponseBudget budget;
  Timestamp now{1h};
  int response_count = 0;
  std::vector<int> cancelled_indexes;
};

TEST_F(ResponseBudgetTest, AdmitsTheLimitBesideTheLargestResponse) {
  ASSERT_TRUE(AddResponse("a", kQuarterSize));
  const auto id = AddResponse("a", kQuarterSize);
  for (int index = 0; index < 3; ++index) ASSERT_TRUE(AddResponse("a", kQuarterSize));
  EXPECT_FALSE(AddResponse("a", kQuarterSize));
  budget.RemoveResponse(*id);
  EXPECT_TRUE(AddResponse("a", 8 * kQuarterSize));
  EXPECT_THAT(cancelled_indexes, testing::IsEmpty());
}

TEST_F(ResponseBudgetTest, CancelsAResponseOfTheClientWithTheMostBytes) {
  ASSERT_TRUE(AddResponse("a", kQuarterSize));
  for (int index = 0; index < 4; ++index) ASSERT_TRUE(AddResponse("b", kQuarterSize));
  EXPECT_TRUE(AddResponse("a", 1));
  EXPECT_THAT(cancelled_indexes, ElementsAre(4));
}

TEST_F(ResponseBudgetTest, CancelsAStalledResponseBeforeANewOneOfTheSameClient) {
  for (int index = 0; index < 5; ++index) ASSERT_TRUE(AddResponse("a", kQuarterSize));
  now += ResponseBudget::kStallTimeout;
  EXPECT_TRUE(AddResponse("a", kQuarterSize));
  EXPECT_THAT(cancelled_indexes, ElementsAre(0));
}

// The target is the size of the response.
class SizedResponseService : public HttpService {
 public:
  void HandleRequest(HttpRequest request, HttpResponder responder) override {
    ++request_count;
    responder({200, "text/plain", std::string(std::stoul(request.target.substr(1)), 'x')});
  }
  void AcceptWebSocket(std::string_view, std::unique_ptr<WebSocket>) override {}

  size_t request_count = 0;
};

TEST(UnreadResponseTest, ServerResetsAConnectionAboveTheBudgetAndServesAnotherRequest) {
  constexpr TimeDelta kTimeout = 30s;
  EventLoop loop;
  SizedResponseService service;
  const auto server = *HttpServer::Start(loop, *SocketAddress::Parse("127.0.0.1:0"), service);
  std::vector<FileDescriptor> sockets;
  const NativeAddress address = ToNativeAddress(server->GetLocalAddress(), AF_INET6);
  const std::string request = "GET /" + std::to_string(kQuarterSize) + " HTTP/1.1\r\n\r\n";
  while (sockets.size() < 5) {
    const int descriptor = sockets.emplace_back(socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0)).GetValue();
    ASSERT_EQ(connect(descriptor, &address.generic, sizeof(address)), 0);
    ASSERT_EQ(send(descriptor, request.data(), request.size(), 0), std::ssize(request));
    ASSERT_TRUE(loop.RunUntil([&] { return service.request_count == sockets.size(); }, kTimeout));
  }
  HttpClient client(loop);
  EXPECT_EQ(client.SendRequestAndWait(server->GetLocalAddress(), {"GET", "/100000"}, kTimeout)->status, 200);
  const auto is_reset = [](const FileDescriptor& descriptor) {
    pollfd entry{descriptor.GetValue()};
    return poll(&entry, 1, 0) == 1 && (entry.revents & POLLHUP) != 0;
  };
  EXPECT_TRUE(loop.RunUntil([&] { return std::ranges::any_of(sockets, is_reset); }, kTimeout));
  EXPECT_EQ(std::ranges::count_if(sockets, is_reset), 1);
}

}  // namespace
}  // namespace ronde
