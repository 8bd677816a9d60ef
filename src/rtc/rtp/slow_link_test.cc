// What a session does for a receiver behind a slow or lossy link: paced large frames, and redundant audio.

#include <gmock/gmock.h>

#include "rtc/rtp/session_test_support.h"

namespace ronde {
namespace {

using testing::ElementsAre;

constexpr DataRate kLinkRate = DataRate::FromKbps(280);
constexpr uint8_t kOpusType = 111;

class SlowLinkTest : public testing::Test {
 protected:
  SlowLinkTest() {
    pair_.sender->SetLinkRate(kLinkRate);
    pair_.sender->SetLargeFramePacing(kVideoTrack, true);
  }

  void SendKeyframe(uint16_t height, int size) {
    // A keyframe has about six times the mean size.
    SyntheticVideoStream stream(Codec::kVp8, {height, height, 5, 1, DataRate::FromBytes(size, 1200ms)}, 1);
    SendFrame(kVideoTrack, stream.GenerateFrame({}, true));
  }
  void SendAudio(uint8_t value, size_t size = 3) {
    SendFrame(kAudioTrack, {.codec = Codec::kOpus, .payload = Bytes(size, value)});
  }
  void SendFrame(uint16_t track_index, Frame frame) {
    std::array frames = {
        OutgoingFrame{std::make_shared<Frame>(std::move(frame)), rtp_timestamp_ += 960, {}, track_index}};
    pair_.sender->SendFrames(frames, pair_.now);
  }
  RtpPacketView GetLastPacket() const { return *ParseRtpPacket(pair_.sent_batches.back().back(), {}); }
  int64_t CountSentBytes() const {
    int64_t byte_count = 0;
    for (const std::vector<Bytes>& batch : pair_.sent_batches) {
      for (const Bytes& packet : batch) byte_count += std::ssize(packet);
    }
    return byte_count;
  }

  SessionPair pair_{{}};
  uint32_t rtp_timestamp_ = 0;
};

TEST_F(SlowLinkTest, ReportsOnlyTheEndOfLargeFrameAsFinishing) {
  EXPECT_FALSE(pair_.sender->IsFinishingLargeFrame());
  SendKeyframe(540, 28'000);
  EXPECT_FALSE(pair_.sender->IsFinishingLargeFrame());
  pair_.RunFor(650ms);
  EXPECT_TRUE(pair_.sender->IsFinishingLargeFrame());
  pair_.RunFor(300ms);
  EXPECT_FALSE(pair_.sender->IsFinishingLargeFrame());
}

TEST_F(SlowLinkTest, PacesLargeFrameAtLinkRateAndLetsAudioOvertake) {
  SendKeyframe(540, 28'000);
  for (int index = 1; index <= 25; ++index) {
    SendAudio(1, 80);
    ASSERT_EQ(GetLastPacket().header.payload_type, kOpusType);
    pair_.RunFor(20ms);
    ASSERT_LE(CountSentBytes(), kLinkRate.GetBytesIn(index * 20ms) + 1500);
  }
  pair_.RunFor(600ms);
  EXPECT_EQ(pair_.received_frames.back().frame->height, 540);
  EXPECT_EQ(pair_.received_frames.size(), 26);
}

TEST_F(SlowLinkTest, SendsSmallFrameAndFrameOfOtherTrackAtOnce) {
  SendKeyframe(540, 2000);
  EXPECT_GT(CountSentBytes(), 1900);
  pair_.sender->SetLargeFramePacing(kVideoTrack, false);
  SendKeyframe(540, 28'000);
  EXPECT_GT(CountSentBytes(), 28'000);
}

TEST(PacedSenderTest, KeepsRetransmittedFrameUntilSentWhenSmallerKeyframeFollowsInSameBurst) {
  constexpr uint32_t kRtxSsrc = 200;
  bool is_retransmission_sent = false;
  std::optional<bool> was_sent_before_release;
  const auto create_keyframe = [](uint16_t height) {
    return Frame{.is_keyframe = true, .height = height, .payload = Bytes(20)};
  };
  const Frame large_picture = create_keyframe(540);
  SessionPair pair({.pacing_rate = DataRate::FromKbps(1000)});
  pair.impair_rtp = [&](const RtpPacketView& packet) {
    is_retransmission_sent |= packet.header.ssrc == kRtxSsrc;
    return std::optional<TimeDelta>();
  };
  const auto release_frame = [&](const Frame*) { was_sent_before_release = is_retransmission_sent; };
  pair.sender->SendFrame(kVideoTrack, 0, FramePointer(&large_picture, release_frame), 0, {}, pair.now);
  const RtpHeader header = ParseRtpPacket(pair.sent_batches.back().back(), {})->header;

  // Audio exhausts the pacer, so the keyframe and the retransmission wait for the same burst.
  const auto audio = std::make_shared<Frame>(Frame{.codec = Codec::kOpus, .payload = Bytes(1000)});
  for (int index = 0; index < 10; ++index)
    pair.sender->SendFrame(kAudioTrack, 0, audio, 960 * index, {}, pair.now);
  pair.sender->SendFrame(kVideoTrack, 0, std::make_shared<Frame>(create_keyframe(180)), 3000, {}, pair.now);
  Bytes nack = {0x81, 205, 0, 3, 0, 0, 0, 1};
  AppendBigEndian(nack, header.ssrc);
  AppendBigEndian(nack, uint32_t{header.sequence_number} << 16);
  pair.sender->ReceiveRtcpPacket(nack, pair.now);
  ASSERT_FALSE(is_retransmission_sent);
  pair.RunFor(200ms);
  ASSERT_TRUE(is_retransmission_sent);
  EXPECT_EQ(was_sent_before_release, true);
}

TEST_F(SlowLinkTest, SmallerPictureReplacesQueuedFrame) {
  SendKeyframe(1080, 200'000);
  pair_.RunFor(100ms);
  SendKeyframe(540, 10'000);
  pair_.RunFor(1s);
  ASSERT_EQ(pair_.received_frames.size(), 1);
  EXPECT_EQ(pair_.received_frames[0].frame->height, 540);
}

TEST_F(SlowLinkTest, SendsNoDeltaFrameAfterOverflowAndAsksForKeyframe) {
  SendKeyframe(1080, 200'000);
  for (const TimeDelta delay : {0s, 8s}) {
    pair_.RunFor(delay);
    SendFrame(kVideoTrack, {.payload = Bytes(100, 1)});
  }
  pair_.RunFor(1s);
  EXPECT_EQ(pair_.received_frames.size(), 1);
  EXPECT_EQ(pair_.keyframe_request_count, 1);
  SendKeyframe(1080, 2000);
  pair_.RunFor(1s);
  EXPECT_EQ(pair_.received_frames.size(), 2);
}

TEST_F(SlowLinkTest, RepeatsAudioOnlyWhileRedundancyIsSet) {
  SendAudio(1);
  EXPECT_EQ(GetLastPacket().header.payload_type, kOpusType);
  pair_.sender->SetAudioRedundancy(2, kLinkRate);
  for (const uint8_t value : {2, 3, 4, 5}) SendAudio(value, value - 2);
  EXPECT_EQ(GetLastPacket().header.payload_type, kTestRedPayloadType);
  // The offsets are 1,920 and 960, and the lengths 1 and 2.
  EXPECT_THAT(GetLastPacket().payload, ElementsAre(0x80 | kOpusType, 0x1e, 0x00, 1, 0x80 | kOpusType, 0x0f,
                                                   0x00, 2, kOpusType, 3, 4, 4, 5, 5, 5));
  // After a pause, the offset does not fit its field.
  rtp_timestamp_ += 48'000;
  SendAudio(6, 1);
  EXPECT_THAT(GetLastPacket().payload, ElementsAre(kOpusType, 6));
  pair_.sender->SetAudioRedundancy(0, {});
  SendAudio(7, 1);
  EXPECT_THAT(GetLastPacket().payload, ElementsAre(7));
}

TEST_F(SlowLinkTest, LimitsRateOfRepetitions) {
  constexpr DataRate kMaxRate = DataRate::FromKbps(80);
  pair_.sender->SetAudioRedundancy(2, kMaxRate);
  int64_t repeated_byte_count = 0;
  for (int index = 0; index < 500; ++index) {
    SendAudio(1, 320);
    repeated_byte_count += std::ssize(GetLastPacket().payload) - 321;
    pair_.RunFor(20ms);
  }
  EXPECT_NEAR(repeated_byte_count, kMaxRate.GetBytesIn(10s), kMaxRate.GetBytesIn(600ms));
}

}  // namespace
}  // namespace ronde
