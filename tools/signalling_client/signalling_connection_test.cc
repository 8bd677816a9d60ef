#include "tools/signalling_client/signalling_connection.h"

#include <gmock/gmock.h>

#include <boost/json/parse.hpp>

namespace ronde::tools {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class SignallingConnectionTest : public testing::Test {
 protected:
  struct FakeWebSocket : WebSocket {
    void SetCallbacks(Callbacks new_callbacks) override { callbacks = std::move(new_callbacks); }
    void SendMessage(std::string message) override { sent_messages.push_back(boost::json::parse(message)); }

    Callbacks callbacks;
    std::vector<boost::json::value> sent_messages;
  };

  void Connect(const JoinMessage& join) {
    auto web_socket = std::make_unique<FakeWebSocket>();
    web_socket_ = web_socket.get();
    connection_.emplace(std::move(web_socket), join,
                        SignallingConnection::Callbacks{
                            .on_resume_token =
                                [this](const std::string& token, const auto& standbys) {
                                  events_.push_back(token + " " + standbys.at(0).ToString());
                                },
                            .on_joined = [this](const auto& joined) { events_.push_back(joined.sdp); },
                            .on_failed = [this](const std::string& reason) { events_.push_back(reason); }});
  }

  FakeWebSocket* web_socket_ = nullptr;
  std::optional<SignallingConnection> connection_;
  std::vector<std::string> events_;
};

TEST_F(SignallingConnectionTest, ResumeReplacesTheJoinToken) {
  Connect({.token = "join",
           .resume_token = "resume",
           .generation = 2,
           .positions = {{kCompositeSource, {0, CaptureTime(5us)}}},
           .sdp = "v=0",
           .sources = {{SourceKind::kMicrophone, 0}}});
  EXPECT_THAT(web_socket_->sent_messages, ElementsAre(boost::json::parse(R"({
      "type": "join", "version": 1, "sdp": "v=0", "view": {"layout": "grid"},
      "sources": [{"kind": "microphone", "mid": "0", "enabled": true}],
      "resume": {"token": "resume", "generation": 2,
                 "positions": [{"source": "composite", "generation": 0, "capture_time_us": 5}]}})")));
}

TEST_F(SignallingConnectionTest, IgnoresUnknownTypesAndReportsMalformedMessagesUntilItLeaves) {
  Connect({});
  web_socket_->callbacks.on_message(R"({"type": "joined", "participant_id": 1, "node_id": 2, "sdp": "answer",
      "resume_token": "token", "standbys": ["wss://example.com/v1/signal", "ws://127.0.0.1:80/v1/signal"]})");
  web_socket_->callbacks.on_message(R"({"type": "unknown"})");
  web_socket_->callbacks.on_message(R"({"type": "slots", "slots": [{"source": "none"}]})");
  connection_->Leave();
  web_socket_->callbacks.on_close();
  EXPECT_THAT(events_, ElementsAre("token 127.0.0.1:80", "answer", HasSubstr("\"source\" is invalid")));
}

}  // namespace
}  // namespace ronde::tools
