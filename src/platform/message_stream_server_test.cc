#include "platform/message_stream_server.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdlib>
#include <deque>

#include "platform/files.h"

namespace ronde {
namespace {

constexpr size_t kMaxLineSize = 100;

Result<size_t> MeasureLine(std::string_view stream) {
  const size_t size = stream.find('\n') + 1;
  if (size == 0 && stream.size() > kMaxLineSize)
    return Error{ErrorCode::kInvalidArgument, "the line is too long"};
  return size;
}

class MessageStreamServerTest : public ::testing::Test {
 protected:
  struct Server {
    SocketAddress address;
    std::unique_ptr<MessageStreams> streams;
    SocketAddress last_source;
    std::vector<std::string> messages;
  };

  // Each process has its own loopback addresses, so the port is free.
  Server& StartServer(MessageStreamOptions options = {}) {
    Server& server = servers_.emplace_back();
    options.address = server.address =
        SocketAddress::FromIpv4(0x7f000000 | (getpid() + 2), 5060 + servers_.size());
    options.measure_message = MeasureLine;
    server.streams = *ListenForMessageStreams(loop_, std::move(options));
    server.streams->SetReceiver([&server](const SocketAddress& source, std::string_view message) {
      server.last_source = source;
      server.messages.emplace_back(message);
    });
    return server;
  }

  bool WaitForMessages(const Server& server, size_t count, TimeDelta timeout = 10s) {
    return loop_.RunUntil([&] { return server.messages.size() == count; }, timeout);
  }

  static void SendText(Server& sender, const Server& receiver, std::string text) {
    sender.streams->SendMessage(receiver.address, receiver.address.port, std::move(text));
  }

  EventLoop loop_;
  std::deque<Server> servers_;
};

TEST_F(MessageStreamServerTest, FramesMessagesAndAnswersOnTheSameConnection) {
  Server& caller = StartServer();
  Server& callee = StartServer();
  for (const char* text : {"fir", "st\nsecond\nthi", "rd\n"}) SendText(caller, callee, text);
  ASSERT_TRUE(WaitForMessages(callee, 3));
  EXPECT_EQ(callee.messages, (std::vector<std::string>{"first\n", "second\n", "third\n"}));
  callee.streams->SendMessage(callee.last_source, 0, "answer\n");
  ASSERT_TRUE(WaitForMessages(caller, 1));
  EXPECT_EQ(caller.last_source, callee.address);
}

TEST_F(MessageStreamServerTest, LimitsTheConnectionsOfOneAddress) {
  Server& callee = StartServer({.max_connections_per_client = 2});
  for (size_t count = 1; count <= 3; ++count) {
    SendText(StartServer(), callee, "text\n");
    EXPECT_EQ(WaitForMessages(callee, count, count <= 2 ? 10s : 300ms), count <= 2);
  }
}

TEST_F(MessageStreamServerTest, SendsOverTlsOnlyToATrustedCertificateForTheAddress) {
  const TemporaryDirectory directory;
  const auto create_certificate = [&](std::string_view name, std::string_view ip) {
    const std::filesystem::path path = directory.GetPath() / name;
    const std::string command = fmt::format(
        "openssl req -x509 -newkey ed25519 -nodes -subj /CN={} -addext subjectAltName=IP:{} -keyout - -out - "
        ">{} 2>/dev/null",
        name, ip, path.native());
    RONDE_CHECK(std::system(command.c_str()) == 0);  // NOLINT(cert-env33-c, concurrency-mt-unsafe)
    return path;
  };
  const std::string ip = StartServer().address.FormatIp();
  const std::filesystem::path valid = create_certificate("valid", ip);
  const std::filesystem::path misnamed = create_certificate("misnamed", "127.0.0.1");
  const auto is_delivered = [&](const std::filesystem::path& certificate,
                                const std::filesystem::path& authority, TimeDelta timeout) {
    Server& callee = StartServer({.tls_files = TlsFiles{certificate, certificate}});
    SendText(StartServer({.tls_files = TlsFiles{valid, valid}, .tls_authority_file = authority}), callee,
             "key\n");
    return WaitForMessages(callee, 1, timeout);
  };
  EXPECT_TRUE(is_delivered(valid, valid, 10s));
  EXPECT_FALSE(is_delivered(valid, misnamed, 300ms));
  EXPECT_FALSE(is_delivered(misnamed, misnamed, 300ms));
}

TEST_F(MessageStreamServerTest, ReportsAClosedAndARefusedConnection) {
  Server& caller = StartServer();
  Server& callee = StartServer();
  std::vector<SocketAddress> closed_addresses;
  std::vector<std::string> open_errors;
  caller.streams->SetCloseHandler([&](const SocketAddress& address, std::string_view open_error) {
    closed_addresses.push_back(address);
    open_errors.emplace_back(open_error);
  });
  SendText(caller, callee, "first\n");
  ASSERT_TRUE(WaitForMessages(callee, 1));
  EXPECT_TRUE(closed_addresses.empty());
  callee.streams.reset();
  ASSERT_TRUE(loop_.RunUntil([&] { return closed_addresses.size() == 1; }, 30s));
  SendText(caller, callee, "second\n");
  ASSERT_TRUE(loop_.RunUntil([&] { return closed_addresses.size() == 2; }, 30s));
  EXPECT_EQ(closed_addresses, std::vector(2, callee.address));
  EXPECT_EQ(open_errors, (std::vector<std::string>{"", "Connection refused"}));
}

}  // namespace
}  // namespace ronde
