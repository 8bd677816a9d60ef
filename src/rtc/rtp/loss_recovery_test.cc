#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "rtc/rtp/session_test_support.h"

namespace ronde {
namespace {

using Delay = std::optional<TimeDelta>;

// Drops the packets of the picture that is sent next, and their retransmissions.
void DropNextPicture(SessionPair& pair) {
  pair.impair_rtp = [timestamp = std::optional<uint32_t>()](const RtpPacketView& packet) mutable {
    if (!timestamp) timestamp = packet.header.timestamp;
    return packet.header.timestamp == *timestamp ? Delay() : 0ms;
  };
}

class CodecLossTest : public testing::TestWithParam<Codec> {};
INSTANTIATE_TEST_SUITE_P(VideoCodecs, CodecLossTest, testing::Values(Codec::kVp8, Codec::kH264));

TEST_P(CodecLossTest, RepairsRandomLossWithoutKeyframes) {
  SessionPair pair({.codec = GetParam()});
  pair.SendPictures(5);
  std::mt19937 random_engine(1);
  pair.impair_rtp = [&](const auto&) { return random_engine() % 100 < 2 ? Delay() : 0ms; };
  pair.drops_rtcp = [&] { return random_engine() % 100 < 2; };
  pair.SendPictures(895);
  pair.RunFor(1s);
  EXPECT_EQ(pair.FindDeliveryError(), "");
  EXPECT_EQ(pair.received_frames.size(), 900);
  EXPECT_EQ(pair.keyframe_request_count, 0);
  EXPECT_GT(pair.GetCounter("rtp_retransmitted_packets"), 50);
}

TEST_P(CodecLossTest, RecoversFirstPacketOfStream) {
  SessionPair pair({.codec = GetParam()});
  pair.impair_rtp = [count = 0](const auto&) mutable { return count++ == 0 ? Delay() : 0ms; };
  pair.SendPictures(10);
  EXPECT_EQ(pair.FindDeliveryError(), "");
  ASSERT_EQ(pair.received_frames.size(), 10);
  EXPECT_TRUE(pair.received_frames.front().was_retransmitted);
  EXPECT_FALSE(pair.received_frames.back().was_retransmitted);
  EXPECT_EQ(pair.keyframe_request_count, 0);
}

TEST_P(CodecLossTest, RecoversLastPacketBeforePause) {
  SessionPair pair({.codec = GetParam()});
  pair.impair_rtp = [](const RtpPacketView& packet) {
    return packet.header.has_marker && packet.header.ssrc == 100 ? Delay() : 0ms;
  };
  pair.SendPictures(1);
  pair.RunFor(300ms);
  EXPECT_EQ(pair.received_frames.size(), 1);
}

TEST_P(CodecLossTest, RequestsOneKeyframeWhenBaseLayerFrameIsUnrecoverable) {
  SessionPair pair({.codec = GetParam()});
  pair.SendPictures(8);
  DropNextPicture(pair);
  pair.SendPictures(52);
  EXPECT_EQ(pair.FindDeliveryError(), "");
  EXPECT_EQ(pair.keyframe_request_count, 1);
  ASSERT_GE(pair.received_frames.size(), 40);
  EXPECT_TRUE(pair.received_frames[8].frame->is_keyframe);
}

TEST_P(CodecLossTest, ResumesAfterLongOutage) {
  SessionPair pair({.codec = GetParam()});
  pair.SendPictures(10);
  pair.impair_rtp = [](const auto&) { return Delay(); };
  pair.SendPictures(600);
  pair.impair_rtp = [](const auto&) { return 0ms; };
  pair.SendPictures(30);
  EXPECT_EQ(pair.FindDeliveryError(), "");
  EXPECT_GE(pair.received_frames.size(), 10 + 10);
}

// With RTX the sender repeats its last packet. Without it, its report reveals the loss, as a browser's does.
TEST(LossRecoveryTest, RecoversWhollyLostFrameBeforePause) {
  for (const bool has_rtx : {true, false}) {
    for (int picture_count = 20; picture_count < 50; picture_count += 3) {
      SCOPED_TRACE(testing::Message() << "has_rtx=" << has_rtx << " picture_count=" << picture_count);
      SessionPair pair({.has_rtx = has_rtx});
      pair.SendPictures(picture_count);
      auto keep_packet = std::exchange(pair.impair_rtp, [](const auto&) { return std::nullopt; });
      pair.SendPictures(1);
      pair.impair_rtp = std::move(keep_packet);
      pair.RunFor(1450ms);
      EXPECT_EQ(pair.received_frames.size(), picture_count + 1);
      EXPECT_EQ(pair.FindDeliveryError(), "");
      EXPECT_EQ(pair.keyframe_request_count, 0);
    }
  }
}

TEST(LossRecoveryTest, RequestsNothingInPauseWithoutLoss) {
  SessionPair pair({});
  pair.SendPictures(40);
  pair.RunFor(10s);
  EXPECT_EQ(pair.GetCounter("rtp_nacked_packets"), 0);
  EXPECT_LE(pair.GetCounter("rtp_retransmitted_packets"), 1);
}

TEST(LossRecoveryTest, SkipsUnrecoverableFrameOfTopTemporalLayer) {
  SessionPair pair({});
  pair.SendPictures(9);
  DropNextPicture(pair);
  pair.SendPictures(51);
  EXPECT_EQ(pair.FindDeliveryError(), "");
  EXPECT_EQ(pair.keyframe_request_count, 0);
  EXPECT_GE(pair.received_frames.size(), 57);
}

TEST(LossRecoveryTest, DoesNotRequestBrieflyReorderedPackets) {
  SessionPair pair({});
  pair.impair_rtp = [](const RtpPacketView& packet) {
    return packet.header.sequence_number % 7 == 0 ? 3ms : 0ms;
  };
  pair.SendPictures(60);
  EXPECT_EQ(pair.received_frames.size(), 60);
  EXPECT_EQ(pair.GetCounter("rtp_nacked_packets"), 0);
}

TEST(LossRecoveryTest, RetransmitsIdenticalBytesWithoutRtx) {
  SessionPair pair({.has_rtx = false});
  pair.impair_rtp = [count = 0](const auto&) mutable { return ++count == 3 ? Delay() : 0ms; };
  pair.SendPictures(1);
  pair.RunFor(100ms);
  ASSERT_EQ(pair.sent_batches.size(), 2);
  EXPECT_EQ(pair.sent_batches[1], std::vector<Bytes>{pair.sent_batches[0][2]});
  ASSERT_EQ(pair.received_frames.size(), 1);
  EXPECT_TRUE(pair.received_frames[0].was_retransmitted);
}

TEST(LossRecoveryTest, RetransmitsNothingFromBeforeKeyframeWithSmallerPicture) {
  for (const uint16_t height : {720, 180}) {
    SessionPair pair({});
    int64_t picture_index = 0;
    const auto send_keyframe = [&](uint16_t keyframe_height) {
      SyntheticVideoStream stream(Codec::kVp8, {320, keyframe_height, 30, 1, DataRate::FromKbps(150)}, 1);
      const FrameStamp stamp{.capture_time = ++picture_index * kTestFrameInterval};
      pair.sender->SendFrame(kVideoTrack, 0, std::make_shared<Frame>(stream.GenerateFrame(stamp, true)),
                             picture_index * 3000, std::nullopt, pair.now);
    };
    // Each keyframe loses its second packet.
    pair.impair_rtp = [counts = std::map<uint32_t, int>()](const RtpPacketView& packet) mutable {
      return ++counts[packet.header.timestamp] == 2 ? Delay() : 0ms;
    };
    send_keyframe(720);
    send_keyframe(height);
    pair.RunFor(200ms);
    EXPECT_EQ(pair.GetCounter("rtp_retransmitted_packets"), height == 720 ? 2 : 1);
    ASSERT_FALSE(pair.received_frames.empty());
    EXPECT_EQ(pair.received_frames.back().frame->height, height);
  }
}

TEST(LossRecoveryTest, LimitsRetransmissionRate) {
  SessionPair pair({});
  int media_count = 0;
  pair.impair_rtp = [&](const RtpPacketView& packet) {
    return packet.header.ssrc == 100 && ++media_count % 2 == 0 ? 0ms : Delay();
  };
  pair.SendPictures(300);
  EXPECT_GT(pair.GetCounter("rtp_rate_limited_retransmissions"), 0);
  EXPECT_LT(pair.GetCounter("rtp_retransmitted_packets"), media_count);
}

RC_GTEST_PROP(LossRecoveryTest, DeliversOnlyDecodableFramesAndRecovers,
              (bool is_h264, bool has_rtx, uint32_t seed)) {
  const unsigned loss_percent = *rc::gen::inRange(0, 50);
  const unsigned max_reorder_ms = *rc::gen::inRange(1, 200);
  SessionPair pair({.codec = is_h264 ? Codec::kH264 : Codec::kVp8, .layer_count = 2, .has_rtx = has_rtx});
  std::mt19937 random_engine(seed);
  pair.impair_rtp = [&](const auto&) {
    return random_engine() % 100 < loss_percent ? Delay() : 1ms * (random_engine() % max_reorder_ms);
  };
  pair.drops_rtcp = [&] { return random_engine() % 100 < loss_percent; };
  pair.SendPictures(60, 1);
  pair.impair_rtp = [](const auto&) { return 0ms; };
  pair.drops_rtcp = [] { return false; };
  pair.SendPictures(60, 1);
  const size_t previous_count = pair.received_frames.size();
  pair.SendPictures(10, 1);
  RC_ASSERT(pair.FindDeliveryError() == std::string());
  RC_ASSERT(pair.received_frames.size() >= previous_count + 10);
}

}  // namespace
}  // namespace ronde
