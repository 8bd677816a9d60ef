#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "rtc/rtp/rtcp_messages.h"
#include "rtc/rtp/session_test_support.h"

namespace ronde {
namespace {

using testing::HasSubstr;

constexpr size_t kTransportOverhead = 20 + 8 + 16;

FramePointer CreateAudioFrame(uint8_t audio_level) {
  return std::make_shared<Frame>(
      Frame{.codec = Codec::kOpus, .audio_level = audio_level, .payload = Bytes(80, 7)});
}

TEST(RtpSessionTest, DeliversSimulcastLayersWithEqualCaptureTimes) {
  for (const Codec codec : {Codec::kVp8, Codec::kH264}) {
    SessionPair pair({.codec = codec, .layer_count = 3, .pacing_rate = DataRate::FromKbps(4000)});
    pair.SendPictures(20, 0b001);
    pair.SendPictures(40);
    pair.wall_clock_offset -= 1h;
    pair.SendPictures(100, 0b001);
    pair.SendPictures(40);
    pair.RunFor(1s);
    EXPECT_EQ(pair.FindDeliveryError(), "");
    ASSERT_EQ(pair.received_frames.size(), 360);

    std::map<TimeDelta, CaptureTime> capture_times;
    for (const ReceivedFrame& received : pair.received_frames) {
      const TimeDelta stamped_time = ReadFrameStamp(codec, received.frame->payload)->capture_time;
      const CaptureTime capture_time = received.frame->position.capture_time;
      EXPECT_EQ(capture_times.try_emplace(stamped_time, capture_time).first->second, capture_time);
      const auto& [first_stamped_time, first_capture_time] = *capture_times.begin();
      EXPECT_LT(std::chrono::abs(capture_time - first_capture_time - (stamped_time - first_stamped_time)),
                12us);
    }
  }
}

TEST(RtpSessionTest, SendsVp8FrameAsOneRunOfEqualSizes) {
  SessionPair pair({});
  pair.SendPictures(30);
  ASSERT_EQ(pair.sent_batches.size(), 30);
  for (const std::vector<Bytes>& batch : pair.sent_batches) {
    for (size_t index = 0; index + 1 < batch.size(); ++index) EXPECT_EQ(batch[index].size(), batch[0].size());
    EXPECT_LE(batch.back().size(), batch[0].size());
    EXPECT_LE(ParseRtpPacket(batch[0], {})->payload.size(), RtpSession::kMaxPayloadSize);
  }
}

TEST(RtpSessionTest, OmitsIdentifiersOnceSsrcIsAcknowledged) {
  SessionPair pair({.layer_count = 2});
  pair.SendPictures(10);
  EXPECT_EQ(ParseRtpPacket(pair.sent_batches.front()[0], kTestExtensionIds)->header.rid, "r0");
  EXPECT_EQ(ParseRtpPacket(pair.sent_batches.back()[0], kTestExtensionIds)->header.rid, "");
}

TEST(RtpSessionTest, DeliversAudioInOrderWithLevelAndCsrc) {
  SessionPair pair({});
  pair.impair_rtp = [](const RtpPacketView& packet) { return packet.header.timestamp == 960 ? 30ms : 0ms; };
  for (uint32_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(pair.sender->SendFrame(kAudioTrack, 0, CreateAudioFrame(30), 960 * index, 77, pair.now));
    pair.RunFor(20ms);
  }
  pair.RunFor(100ms);
  ASSERT_EQ(pair.received_frames.size(), 2);
  const ReceivedFrame& last = pair.received_frames[1];
  EXPECT_EQ(last.track_index, kAudioTrack);
  EXPECT_EQ(last.csrc, 77);
  EXPECT_EQ(last.frame->audio_level, 30);
  EXPECT_EQ(last.frame->payload, Bytes(80, 7));
  EXPECT_EQ(last.frame->position.capture_time - pair.received_frames[0].frame->position.capture_time, 40ms);
  EXPECT_EQ(pair.GetCounter("rtp_late_packets"), 1);
}

TEST(RtpSessionTest, RefusesEmptyFrameAndCodecThatWasNotNegotiated) {
  SessionPair pair({});
  EXPECT_FALSE(pair.sender->SendFrame(kVideoTrack, 0, CreateAudioFrame(0), 0, std::nullopt, pair.now));
  EXPECT_FALSE(pair.sender->SendFrame(kVideoTrack, 0, std::make_shared<Frame>(), 0, std::nullopt, pair.now));
  EXPECT_TRUE(pair.sent_batches.empty());
}

TEST(RtpSessionTest, ReportsEachPacketOnceWithItsArrivalTime) {
  SessionPair pair({});
  int sent_count = 0;
  pair.impair_rtp = [&](const auto&) { return ++sent_count == 50 ? std::optional<TimeDelta>() : 0ms; };
  pair.SendPictures(90);
  pair.RunFor(200ms);
  ASSERT_EQ(pair.packet_results.size(), sent_count);
  const PacketResult& first = pair.packet_results[0];
  EXPECT_EQ(first.ip_size, pair.sent_batches[0][0].size() + kTransportOverhead);
  for (int index = 0; index < sent_count; ++index) {
    const PacketResult& result = pair.packet_results[index];
    ASSERT_EQ(result.sequence_number, first.sequence_number + index);
    ASSERT_EQ(result.arrival_time.has_value(), index != 49);
    if (!result.arrival_time) continue;
    EXPECT_LE(
        std::chrono::abs(*result.arrival_time - *first.arrival_time - (result.send_time - first.send_time)),
        250us);
  }
}

TEST(RtpSessionTest, ReleasesAcknowledgedFramesUnlessPacketIsLost) {
  for (const bool has_loss : {false, true}) {
    SessionPair pair({});
    int sent_count = 0;
    pair.impair_rtp = [&](const auto&) {
      return ++sent_count == 1 && has_loss ? std::optional<TimeDelta>() : 0ms;
    };
    SyntheticVideoStream stream(Codec::kVp8, {320, 180, 30, 1, DataRate::FromKbps(150)}, 1);
    std::weak_ptr<const Frame> keyframe;
    for (uint32_t index = 0; index < 30; ++index) {
      const auto frame = std::make_shared<const Frame>(stream.GenerateFrame({}, index == 0));
      if (index == 0) keyframe = frame;
      ASSERT_TRUE(pair.sender->SendFrame(kVideoTrack, 0, frame, 3000 * index, std::nullopt, pair.now));
      pair.RunFor(kTestFrameInterval);
    }
    EXPECT_EQ(keyframe.expired(), !has_loss);
  }
}

TEST(RtpSessionTest, ContinuesAcrossSequenceNumberWraparound) {
  SessionPair pair({});
  pair.impair_rtp = [](const RtpPacketView& packet) {
    return packet.header.ssrc == 100 && packet.header.sequence_number == 0 ? std::optional<TimeDelta>() : 0ms;
  };
  size_t frame_count = 0;
  while (pair.packet_results.size() < 70'000) {
    pair.SendPictures(100);
    frame_count += std::exchange(pair.received_frames, {}).size();
    pair.sent_batches.clear();
  }
  EXPECT_EQ(frame_count, pair.frame_send_times.size());
  EXPECT_EQ(pair.GetCounter("rtp_retransmitted_packets"), 1);
  EXPECT_EQ(pair.packet_results.back().sequence_number, pair.packet_results.size());
}

TEST(RtpSessionTest, SendsPaddingOnlyProbesOfRequestedSize) {
  for (const size_t ip_size : {80, 200, 301, 330, 700, 1250}) {
    SessionPair pair({});
    EXPECT_EQ(pair.sender->SendPadding(4, ip_size, 9, pair.now), 4 * ip_size);
    pair.RunFor(60ms);
    ASSERT_EQ(pair.packet_results.size(), 4);
    EXPECT_EQ(pair.packet_results[3].probe_id, 9);
    EXPECT_TRUE(ParseRtpPacket(pair.sent_batches[0][0], kTestExtensionIds)->payload.empty());
    pair.SendPictures(3);
    EXPECT_EQ(pair.received_frames.size(), 3);
  }
}

TEST(RtpSessionTest, SendsProbesBetweenFramesWithoutRtx) {
  for (const Codec codec : {Codec::kVp8, Codec::kH264}) {
    SessionPair pair({.codec = codec, .has_rtx = false});
    for (uint32_t probe_id = 1; probe_id <= 3; ++probe_id) {
      EXPECT_EQ(pair.sender->SendPadding(4, 500, probe_id, pair.now), 2'000);
      pair.SendPictures(5);
    }
    pair.RunFor(200ms);
    EXPECT_EQ(std::ranges::count(pair.packet_results, 3U, &PacketResult::probe_id), 4);
    EXPECT_EQ(pair.received_frames.size(), 15);
    EXPECT_EQ(pair.FindDeliveryError(), "");
  }
}

TEST(RtpSessionTest, MeasuresRoundTripTimeAcrossWallClockStep) {
  SessionPair pair({.one_way_delay = 40ms});
  EXPECT_EQ(pair.sender->GetRoundTripTime(), std::nullopt);
  pair.SendPictures(34);
  pair.wall_clock_offset += 10s;
  pair.SendPictures(5);
  EXPECT_NEAR(ToMilliseconds(pair.sender->GetRoundTripTime().value()), 80, 0.1);
}

TEST(RtpSessionTest, PacesInBurstsAtConfiguredRate) {
  const DataRate rate = DataRate::FromKbps(4000);
  SessionPair pair({.pacing_rate = rate});
  const Timestamp start_time = pair.now;
  pair.SendPictures(1);
  pair.RunFor(1s);
  int64_t total_size = 0;
  for (const std::vector<Bytes>& batch : pair.sent_batches) {
    int64_t burst_size = 0;
    for (const Bytes& packet : batch) burst_size += std::ssize(packet) + kTransportOverhead;
    EXPECT_LE(burst_size, rate.GetBytesIn(5ms) + 1300);
    total_size += burst_size;
  }
  EXPECT_NEAR(ToMilliseconds(pair.frame_send_times.at(0) - start_time),
              ToMilliseconds(rate.GetTransmissionTime(total_size)), 8);
}

TEST(RtpSessionTest, RefusesVideoButNotAudioWhenPacerQueueIsFull) {
  SessionPair pair({.pacing_rate = DataRate::FromKbps(100)});
  pair.SendPictures(10);
  EXPECT_GT(pair.GetCounter("rtp_pacer_overflows"), 0);
  const size_t batch_count = pair.sent_batches.size();
  EXPECT_TRUE(pair.sender->SendFrame(kAudioTrack, 0, CreateAudioFrame(0), 0, std::nullopt, pair.now));
  EXPECT_EQ(pair.sent_batches.size(), batch_count + 1);
}

TEST(RtpSessionTest, StartsEachRtcpPacketWithReportUnlessReducedSize) {
  SessionPair pair({.is_reduced_size_rtcp = false});
  EXPECT_FALSE(pair.receiver->RequestKeyframe(kVideoTrack, 0));
  pair.SendPictures(10);
  EXPECT_TRUE(pair.receiver->RequestKeyframe(kVideoTrack, 0));
  pair.RunFor(20ms);
  EXPECT_EQ(pair.keyframe_request_count, 1);
  for (const Bytes& packet : pair.receiver_rtcp_packets)
    EXPECT_EQ(RtcpType{packet[1]}, RtcpType::kReceiverReport);
}

TEST(RtpSessionTest, IgnoresRepeatedFir) {
  SessionPair pair({});
  Bytes fir = {0x84, 206, 0, 4, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 100, 5, 0, 0, 0};
  pair.sender->ReceiveRtcpPacket(fir, pair.now);
  pair.sender->ReceiveRtcpPacket(fir, pair.now);
  EXPECT_EQ(pair.keyframe_request_count, 1);
  ++fir[16];
  pair.sender->ReceiveRtcpPacket(fir, pair.now);
  EXPECT_EQ(pair.keyframe_request_count, 2);
}

TEST(RtpSessionTest, RenumbersLayersByRid) {
  TrackParameters track{.layers = {{"r0"}, {"r1"}, {"r2"}}};
  EXPECT_THAT(TrackParameters(track).OrderLayers(std::vector<std::string>{"r1", "r1"}).GetError().message,
              HasSubstr("rid=\"r1\""));
  EXPECT_FALSE(track.OrderLayers(std::vector<std::string>{"x"}));
  ASSERT_TRUE(track.OrderLayers(std::vector<std::string>{"r2"}));
  EXPECT_EQ(track.layers, (std::vector<LayerParameters>{{"r2"}, {"r0"}, {"r1"}}));

  SessionPair pair({.layer_count = 3, .receiver_layer_order = {"r2"}});
  pair.SendPictures(1);
  ASSERT_EQ(pair.received_frames.size(), 3);
  EXPECT_EQ(pair.received_frames[0].layer_index, 1);
  EXPECT_EQ(pair.received_frames[1].layer_index, 2);
  EXPECT_EQ(pair.received_frames[2].layer_index, 0);
}

TEST(RtpSessionTest, FlagsKeyframeThatIsArrivingOnAnotherLayer) {
  SessionPair pair({.layer_count = 2});
  pair.SendPictures(5, 0b01);
  pair.impair_rtp = [](const RtpPacketView& packet) {
    return packet.header.ssrc == 101 && packet.header.has_marker ? 50ms : 0ms;
  };
  pair.SendPictures(1, 0b10);
  pair.SendPictures(1, 0b01);
  EXPECT_EQ(pair.received_frames.at(4).frame->incoming_keyframe_layers, 0);
  EXPECT_EQ(pair.received_frames.at(5).frame->incoming_keyframe_layers, 0b10);
}

RC_GTEST_PROP(RtpSessionTest, KeepsCaptureOrderUnderCorruptedPackets, (bool is_h264, uint32_t seed)) {
  SessionPair pair({.codec = is_h264 ? Codec::kH264 : Codec::kVp8, .layer_count = 3});
  std::mt19937 random_engine(seed);
  const auto corrupt_packet = [&](Bytes packet) {
    for (int count = 0; count < 2; ++count)
      packet[random_engine() % std::min<size_t>(packet.size(), 48)] = random_engine();
    if (random_engine() % 4 == 0) packet.resize(random_engine() % packet.size());
    return packet;
  };
  pair.SendPictures(3, 0b011);
  for (int round = 0; round < 10; ++round) {
    pair.SendPictures(1, 0b011);
    for (const Bytes& packet : std::vector(pair.sent_batches.back())) {
      pair.receiver->ReceiveRtpPacket(corrupt_packet(packet), pair.now);
      pair.sender->ReceiveRtcpPacket(corrupt_packet(pair.receiver_rtcp_packets.back()), pair.now);
    }
  }
  pair.RunFor(3s);
  std::map<std::pair<int, int>, CaptureTime> last_times;
  for (const ReceivedFrame& received : pair.received_frames) {
    const CaptureTime time = received.frame->position.capture_time;
    const CaptureTime last_time =
        std::exchange(last_times[{received.track_index, received.layer_index}], time);
    RC_ASSERT(time.time_since_epoch().count() > last_time.time_since_epoch().count());
  }
}

}  // namespace
}  // namespace ronde
