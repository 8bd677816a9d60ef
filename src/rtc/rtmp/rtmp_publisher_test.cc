#include "rtc/rtmp/rtmp_publisher.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace ronde {
namespace {

using ::testing::ElementsAre;

constexpr size_t kHandshakeSize = 1 + 2 * 1536;

RC_GTEST_PROP(RtmpChunkTest, ReaderReturnsTheWrittenMessagesHoweverTheyAreSplit,
              (const std::vector<std::pair<uint32_t, uint16_t>>& timestamps_and_sizes)) {
  std::vector<RtmpMessage> expected_messages;
  Bytes chunks;
  for (const auto& [timestamp_ms, size] : timestamps_and_sizes) {
    expected_messages.push_back({RtmpMessageType::kVideo, 1, timestamp_ms, Bytes(size % 600, 7)});
    AppendRtmpChunks(chunks, expected_messages.back(), kDefaultRtmpChunkSize);
  }
  RtmpChunkReader reader(600);
  std::vector<RtmpMessage> actual_messages;
  const auto piece_size = *rc::gen::inRange<size_t>(1, 300);
  for (ByteView rest = chunks; !rest.empty(); rest = rest.subspan(std::min(piece_size, rest.size())))
    std::ranges::move(*reader.ReadMessages(rest.first(std::min(piece_size, rest.size()))),
                      std::back_inserter(actual_messages));
  RC_ASSERT(actual_messages == expected_messages);
}

// Example 1 of the specification's section 5.3.2, with payloads of one byte.
TEST(RtmpChunkTest, ReaderExpandsShortHeaders) {
  const Bytes chunks = {0x03, 0, 0x03, 0xe8, 0, 0, 1,  8,   0x39, 0x30,
                        0,    0, 'a',  0x83, 0, 0, 20, 'b', 0xc3, 'c'};
  const auto create_message = [](uint32_t timestamp_ms, uint8_t data) {
    return RtmpMessage{RtmpMessageType::kAudio, 12345, timestamp_ms, {data}};
  };
  EXPECT_THAT(*RtmpChunkReader(1).ReadMessages(chunks),
              ElementsAre(create_message(1000, 'a'), create_message(1020, 'b'), create_message(1040, 'c')));
  EXPECT_FALSE(RtmpChunkReader(0).ReadMessages(chunks));
}

class RtmpPublisherTest : public testing::Test {
 protected:
  RtmpPublisherTest() {
    Bytes handshake(kHandshakeSize);
    handshake.front() = 3;
    EXPECT_TRUE(publisher_.HandleInput(handshake));
    EXPECT_TRUE(reader_.ReadMessages(ByteView(publisher_.TakeOutput()).subspan(kHandshakeSize)));
  }

  Status SendMessage(RtmpMessageType type, Bytes payload) {
    Bytes chunks;
    AppendRtmpChunks(chunks, {type, 0, 0, std::move(payload)}, kDefaultRtmpChunkSize);
    return publisher_.HandleInput(chunks);
  }
  Status SendCommand(const std::vector<AmfValue>& values) {
    return SendMessage(RtmpMessageType::kCommand, WriteAmfValues(values));
  }
  std::vector<RtmpMessage> TakeMessages() { return *reader_.ReadMessages(publisher_.TakeOutput()); }

  RtmpPublisher publisher_{{{"host"}, "live", "secret"}, {}};
  RtmpChunkReader reader_{1 << 20};
};

TEST_F(RtmpPublisherTest, PublishesOnTheServersStreamAlthoughItLacksTheOptionalCalls) {
  ASSERT_TRUE(SendCommand({"_result", 1.0}));
  ASSERT_TRUE(SendCommand({"_error", 2.0, {}, AmfObject{{"code", "NetConnection.Call.Failed"}}}));
  ASSERT_TRUE(SendCommand({"_result", 4.0, {}, 7.0}));
  const RtmpMessage publish = TakeMessages().back();
  EXPECT_EQ(publish.stream_id, 7);
  EXPECT_EQ(publish.payload, WriteAmfValues({"publish", 0.0, {}, "secret", "live"}));
  EXPECT_FALSE(publisher_.IsPublishing());
  ASSERT_TRUE(SendCommand({"onStatus", 0.0, {}, AmfObject{{"code", "NetStream.Publish.Start"}}}));
  EXPECT_TRUE(publisher_.IsPublishing());
}

TEST_F(RtmpPublisherTest, AnswersAPing) {
  ASSERT_TRUE(SendMessage(RtmpMessageType::kUserControl, {0, 6, 1, 2, 3, 4}));
  EXPECT_THAT(TakeMessages(),
              ElementsAre(RtmpMessage{RtmpMessageType::kUserControl, 0, 0, {0, 7, 1, 2, 3, 4}}));
}

TEST_F(RtmpPublisherTest, RefusalHasTheCodeAndNeverTheKey) {
  const auto send_refusal = [this](const char* code) {
    const AmfObject information = {{"level", "error"}, {"code", code}, {"description", "secret is in use"}};
    return SendCommand({"onStatus", 0.0, {}, information}).GetError().message;
  };
  EXPECT_EQ(send_refusal("NetStream.Publish.BadName"),
            "the destination has refused the stream with NetStream.Publish.BadName");
  EXPECT_EQ(send_refusal("NetStream.secret"), "the destination has refused the stream");
}

TEST_F(RtmpPublisherTest, FailsWhenTheServerEndsTheStreamWithoutAnError) {
  const auto send_status = [this](const char* code) {
    return SendCommand({"onStatus", 0.0, {}, AmfObject{{"level", "status"}, {"code", code}}});
  };
  ASSERT_TRUE(SendCommand({"_result", 1.0}));
  ASSERT_TRUE(SendCommand({"_result", 4.0, {}, 7.0}));
  ASSERT_TRUE(send_status("NetStream.Unpublish.Success"));
  ASSERT_TRUE(send_status("NetStream.Publish.Start"));
  ASSERT_TRUE(send_status("NetStream.Record.Start"));
  EXPECT_FALSE(send_status("NetStream.Unpublish.Success"));
  EXPECT_FALSE(send_status("NetConnection.Connect.Closed"));
  EXPECT_FALSE(SendCommand({"close", 0.0, {}}));
}

TEST_F(RtmpPublisherTest, ReadsAnAmf3CommandWithATypedObjectAndAReference) {
  Bytes payload = {0};
  AppendBytes(payload, WriteAmfValues({"_result", 1.0}));
  AppendBytes(payload, Bytes{16, 0, 1, 'T', 0, 1, 'p', 13, 0, 0, 9, 7, 0, 0});
  ASSERT_TRUE(SendMessage(RtmpMessageType::kAmf3Command, payload));
  EXPECT_THAT(TakeMessages(), testing::SizeIs(3));
}

TEST(AmfTest, WritesAnEcmaArray) {
  Bytes output;
  AppendAmfEcmaArray(output, {{"a", "b"}});
  EXPECT_THAT(output, ElementsAre(8, 0, 0, 0, 1, 0, 1, 'a', 2, 0, 1, 'b', 0, 0, 9));
}

}  // namespace
}  // namespace ronde
