#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "rtc/rtp/session_test_support.h"

namespace ronde {
namespace {

using testing::SizeIs;

OutgoingFrame CreateKeyframe(size_t size, uint32_t rtp_timestamp) {
  Frame frame = SyntheticVideoStream(Codec::kVp8, {320, 180, 30, 1, DataRate::FromKbps(150)}, 1)
                    .GenerateFrame({}, true);
  frame.payload.resize(size, 0xab);
  return {std::make_shared<Frame>(std::move(frame)), rtp_timestamp, std::nullopt, kVideoTrack};
}

OutgoingFrame CreateAudioPacket(size_t size, uint32_t rtp_timestamp) {
  return {std::make_shared<Frame>(Frame{.codec = Codec::kOpus, .payload = Bytes(size, 0xcd)}), rtp_timestamp,
          std::nullopt, kAudioTrack};
}

// Returns the packets.
std::vector<Bytes> SendTogether(SessionPair& pair, std::vector<OutgoingFrame> frames) {
  pair.sender->SendFrames(frames, pair.now);
  std::vector<Bytes> packets = pair.sent_batches.back();
  pair.RunFor(200ms);
  return packets;
}

TEST(SharedMessageTest, PadsVideoSoThatAudioEndsItsMessage) {
  SessionPair pair({});
  const std::vector<Bytes> packets = SendTogether(pair, {CreateAudioPacket(80, 0), CreateKeyframe(2001, 0)});
  ASSERT_THAT(packets, SizeIs(3));
  EXPECT_EQ(packets[1].size(), packets[0].size());
  EXPECT_EQ(ParseRtpPacket(packets[2], kTestExtensionIds).value().payload.size(), 80);
}

TEST(SharedMessageTest, DoesNotPadVideoThatIsRetransmittedByteForByte) {
  SessionPair pair({.has_rtx = false});
  const std::vector<Bytes> packets = SendTogether(pair, {CreateKeyframe(2001, 0), CreateAudioPacket(80, 0)});
  EXPECT_EQ(packets.at(1).size(), packets[0].size() - 1);
}

RC_GTEST_PROP(SharedMessageTest, DeliversEachTrackInOrderAndReportsPaddedSizes, ()) {
  SessionPair pair({});
  std::vector<OutgoingFrame> frames;
  std::array<std::vector<Bytes>, 2> expected_payloads;
  for (uint32_t index = *rc::gen::inRange(1, 20); index > 0; --index) {
    const uint32_t rtp_timestamp = 3000 * frames.size();
    frames.push_back(
        *rc::gen::arbitrary<bool>()
            ? CreateKeyframe(*rc::gen::resize(100, rc::gen::inRange(100, 4000)), rtp_timestamp)
            : CreateAudioPacket(*rc::gen::resize(100, rc::gen::inRange(60, 100)), rtp_timestamp));
    expected_payloads.at(frames.back().track_index).push_back(frames.back().frame->payload);
  }
  const std::vector<Bytes> packets = SendTogether(pair, frames);

  std::array<std::vector<Bytes>, 2> actual_payloads;
  for (const ReceivedFrame& received : pair.received_frames)
    actual_payloads.at(received.track_index).push_back(received.frame->payload);
  RC_ASSERT(actual_payloads == expected_payloads);
  RC_ASSERT(pair.packet_results.size() == packets.size());
  for (size_t index = 0; index < packets.size(); ++index) {
    const Bytes& packet = packets[index];
    RC_ASSERT(pair.packet_results[index].ip_size == packet.size() + RtpSessionOptions().transport_overhead);
    if ((packet[0] & kRtpPaddingBit) != 0) RC_ASSERT(packet.back() * 5U <= packet.size());
  }
}

}  // namespace
}  // namespace ronde
