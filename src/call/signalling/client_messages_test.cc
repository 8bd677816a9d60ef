#include "call/signalling/client_messages.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace ronde {
namespace {

constexpr std::string_view kJoin =
    R"({"type": "join", "version": 1, "token": "t", "sdp": "v=0", "unknown": [1],
  "sources": [{"kind": "camera", "mid": "1", "layers": [
    {"rid": "q", "width": 320, "height": 180, "frame_rate": 29.97, "temporal_layers": 3, "bitrate_kbps": 150}]}],
  "view": {"layout": "manual", "subscriptions": [{"source": "17:screen", "height": 360}]}})";

TEST(ClientMessagesTest, ParsesJoinWithUnknownFieldsAndFractionalFrameRate) {
  const Result<ClientMessage> message = ParseClientMessage(kJoin);
  ASSERT_TRUE(message) << message.GetError().message;
  const auto& join = std::get<JoinRequest>(*message);
  EXPECT_THAT(join.sources.at(0).formats,
              testing::ElementsAre(VideoFormat{320, 180, 30, 3, DataRate::FromKbps(150)}));
  EXPECT_THAT(join.view.subscriptions, testing::ElementsAre(SubscriptionRequest{
                                           {ParticipantId{17}, SourceKind::kScreen}, 360, 30, true}));
}

TEST(ClientMessagesTest, ErrorNamesCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"{", "not valid JSON"},
      {"[]", "must be an object"},
      {R"({"type": "dance"})", "message.type"},
      {R"({"type": "join", "version": 2})", "message.version"},
      {R"({"type": "view", "view": {"layout": 3}})", "message.view.layout"},
      {R"({"type": "positions", "positions": [{"source": "x"}]})", "message.positions[0].source"},
      {R"({"type": "data", "payload": ")" + std::string(4097, 'x') + R"("})", "at most 4096 bytes, not 4097"},
      {R"({"type": "data", "payload": "private", "recipients": []})", "message.recipients"},
      {R"({"type": "recording"})", "message.enabled"},
      {std::string(kMaxSignallingMessageSize + 1, ' '), "more than the limit"}};
  for (const auto& [text, expected_cause] : cases) {
    const Result<ClientMessage> message = ParseClientMessage(text);
    ASSERT_FALSE(message) << text;
    EXPECT_THAT(message.GetError().message, testing::HasSubstr(expected_cause));
  }
}

RC_GTEST_PROP(ClientMessagesTest, CorruptedJoinIsValidOrRejectedWithCause, (char character)) {
  std::string text(kJoin);
  text[*rc::gen::resize(100, rc::gen::inRange<size_t>(0, text.size()))] = character;
  const Result<ClientMessage> message = ParseClientMessage(text);
  if (!message) {
    RC_ASSERT(message.GetError().code == ErrorCode::kInvalidArgument);
    return;
  }
  for (const SourceDeclaration& source : std::get<JoinRequest>(*message).sources) {
    RC_ASSERT(source.formats.size() == source.rids.size());
    RC_ASSERT(source.formats.front().frame_rate > 0);
  }
}

}  // namespace
}  // namespace ronde
