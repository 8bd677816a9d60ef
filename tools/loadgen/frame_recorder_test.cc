#include "tools/loadgen/frame_recorder.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "media/stamp/synthetic_video_stream.h"
#include "tools/loadgen/speech_payload.h"

namespace ronde::tools {
namespace {

constexpr ParticipantId kSender{0x1'0000'0011};

ReceivedFrame MakeSpeechPacket() {
  return {.frame = std::make_shared<Frame>(
              Frame{.codec = Codec::kOpus, .payload = WriteSpeechPayload({kSender, 7})}),
          .csrc = 0x11};
}

ReceivedFrame MakeVideoFrame() {
  SyntheticVideoStream stream(Codec::kVp8, {320, 180, 30, 3, DataRate::FromKbps(150)}, 1);
  return {.track_index = 4,
          .frame =
              std::make_shared<Frame>(stream.GenerateFrame({.source = {kSender}, .capture_time = 3s}, false)),
          .packet_count = 4};
}

TEST(FrameRecorderTest, RecordsVideoStampAndDelivery) {
  ClientHistory history;
  EXPECT_EQ(RecordReceivedFrame(MakeVideoFrame(), {3020ms, 3040ms, 2}, history), SourceId{kSender});
  const ReceivedFrameRecord& record = history.received_frames.at(0);
  EXPECT_EQ(record.capture_time, 3s);
  EXPECT_EQ(record.exit_time, 3020ms);
  EXPECT_EQ(record.delivery_time, 3040ms);
  EXPECT_EQ(record.connection_index, 2);
  EXPECT_TRUE(record.is_keyframe);
  EXPECT_EQ(history.streams.at(record.stream_index).height, 180);
  EXPECT_EQ(history.received_packet_counts.at(3), 4);
}

TEST(FrameRecorderTest, RecordsSpeechOnlyWithItsSendersCsrc) {
  ClientHistory history;
  ReceivedFrame packet = MakeSpeechPacket();
  RecordReceivedFrame(packet, {}, history);
  packet.csrc = 0x12;
  RecordReceivedFrame(packet, {}, history);
  ASSERT_EQ(history.received_speech.size(), 1);
  EXPECT_EQ(history.received_speech[0].packet_number, 7);
  EXPECT_EQ(history.corrupt_frames.size(), 1);
}

RC_GTEST_PROP(FrameRecorderTest, RecordsAnyChangedByteAsCorruption, (bool is_video)) {
  const ReceivedFrame received = is_video ? MakeVideoFrame() : MakeSpeechPacket();
  Bytes& payload = received.frame->payload;
  payload[*rc::gen::inRange<size_t>(0, payload.size())] ^= *rc::gen::inRange(1, 256);
  ClientHistory history;
  RecordReceivedFrame(received, {}, history);
  RC_ASSERT(history.corrupt_frames.size() == 1U);
  RC_ASSERT(history.received_frames.empty() && history.received_speech.empty());
}

}  // namespace
}  // namespace ronde::tools
