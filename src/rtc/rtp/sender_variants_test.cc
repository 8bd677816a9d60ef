// Packets as other implementations send them, through a receiving session and on through a sending one.

#include <gmock/gmock.h>

#include "rtc/rtp/rtcp_messages.h"
#include "rtc/rtp/rtp_time.h"
#include "rtc/rtp/session_test_support.h"
#include "rtc/rtp/transport_feedback.h"

namespace ronde {
namespace {

constexpr uint8_t kVp8PayloadType = 96;
constexpr uint8_t kH264PayloadType = 98;
const Bytes kVp8Keyframe = {0x10, 0, 0, 0x9d, 0x01, 0x2a, 0x40, 0x01, 0xb4, 0x00};

class SenderVariantsTest : public testing::Test {
 protected:
  void ReceivePacket(RtpHeader header, const Bytes& payload) {
    Bytes packet;
    AppendRtpHeader(packet, header, kTestExtensionIds);
    AppendBytes(packet, payload);
    ingress_.receiver->ReceiveRtpPacket(packet, ingress_.now);
  }

  void ReceivePicture(int layer_index, uint8_t payload_type, const std::vector<Bytes>& payloads,
                      std::optional<uint8_t> quarter_turn_count = {}) {
    const std::string rid = "r" + std::to_string(layer_index);
    for (const Bytes& payload : payloads) {
      const bool is_last = &payload == &payloads.back();
      ReceivePacket({.has_marker = is_last,
                     .payload_type = payload_type,
                     .sequence_number = sequence_numbers_[layer_index]++,
                     .timestamp = rtp_timestamp_,
                     .ssrc = 10U + layer_index,
                     .quarter_turn_count = is_last ? quarter_turn_count : std::nullopt,
                     .mid = "v",
                     .rid = rid},
                    payload);
    }
  }

  void AdvancePicture() {
    rtp_timestamp_ += 3000;
    ingress_.RunFor(kTestFrameInterval);
  }

  void ForwardLastFrame() {
    egress_.sender->SendFrame(kVideoTrack, 0, ingress_.received_frames.back().frame, rtp_timestamp_,
                              std::nullopt, egress_.now);
    egress_.RunFor(kTestFrameInterval);
  }

  SessionPair ingress_{{.layer_count = 3}};
  SessionPair egress_{{}};
  std::array<uint16_t, kMaxSimulcastLayers> sequence_numbers_{};
  uint32_t rtp_timestamp_ = 0;
};

TEST_F(SenderVariantsTest, RenumbersPictureIdsOfBothWidthsAcrossLayerSwitches) {
  for (int index = 0; index < 100; ++index) {
    const int long_id = (32'760 + index) | 0x8000;
    const std::array<Bytes, 2> descriptors = {
        Bytes{0x90, 0x80, static_cast<uint8_t>((120 + index) & 0x7f)},
        Bytes{0x90, 0x80, static_cast<uint8_t>(long_id >> 8), static_cast<uint8_t>(long_id)}};
    Bytes bitstream = index % 5 == 0 ? kVp8Keyframe : Bytes{0x11, 0, 0};
    bitstream.push_back(index);
    for (int layer_index = 0; layer_index < 2; ++layer_index) {
      Bytes payload = descriptors[layer_index];
      AppendBytes(payload, bitstream);
      ReceivePicture(layer_index, kVp8PayloadType, {payload});
      if (layer_index == index / 5 % 2) ForwardLastFrame();
    }
    AdvancePicture();
    ASSERT_EQ(egress_.received_frames.at(index).frame->payload, bitstream);

    const RtpPacketView first = *ParseRtpPacket(egress_.sent_batches.front()[0], kTestExtensionIds);
    const RtpPacketView last = *ParseRtpPacket(egress_.sent_batches.back()[0], kTestExtensionIds);
    ASSERT_EQ(
        (LoadBigEndian<uint16_t>(&last.payload[2]) - LoadBigEndian<uint16_t>(&first.payload[2])) & 0x7fff,
        index);
    ASSERT_EQ(static_cast<uint16_t>(last.header.sequence_number - first.header.sequence_number), index);
  }
}

TEST_F(SenderVariantsTest, DeliversEachFormOfH264KeyframeWholeWithItsOwnParameterSets) {
  for (int form = 0; form < 3; ++form) {
    // A 10-byte set for 320x240, whose level tells the forms apart.
    const Bytes sps = {0x67, 0x42, 0xc0, static_cast<uint8_t>(20 + form), 0xda, 0x05, 0x07, 0xe8, 0x06, 0xd0};
    const Bytes pps = {0x68, 0xce, 0x3c, 0x80};
    const Bytes idr = {0x65, 0x88, 0x84};
    Bytes aggregate = {0x78};
    Bytes expected_payload;
    for (const Bytes& unit : {sps, pps, idr}) {
      AppendBigEndian<uint16_t>(aggregate, unit.size());
      AppendBytes(aggregate, unit);
      AppendBigEndian<uint32_t>(expected_payload, 1);
      AppendBytes(expected_payload, unit);
    }
    const std::array<std::vector<Bytes>, 3> forms = {
        {{aggregate}, {sps, pps, idr}, {sps, pps, {0x7c, 0x85, 0x88}, {0x7c, 0x45, 0x84}}}};
    ReceivePicture(form, kH264PayloadType, forms[form]);
    ASSERT_EQ(ingress_.received_frames.size(), form + 1);
    ForwardLastFrame();
    AdvancePicture();
    const Frame& frame = *egress_.received_frames.at(form).frame;
    EXPECT_TRUE(frame.is_keyframe);
    EXPECT_EQ(frame.height, 240);
    EXPECT_EQ(frame.payload, expected_payload);
  }
}

TEST_F(SenderVariantsTest, KeepsFramesAndCaptureTimesAcrossBothWraparounds) {
  rtp_timestamp_ = -5 * 90'000;
  sequence_numbers_[0] = 65'534 - 4 * 150;
  Bytes first_payload = {0x10};
  AppendBytes(first_payload, kVp8Keyframe);
  Bytes expected_payload = kVp8Keyframe;
  AppendBytes(expected_payload, Bytes{1, 2, 3});
  for (int index = 0; index < 300; ++index) {
    ReceivePicture(0, kVp8PayloadType, {first_payload, {0, 1}, {0, 2}, {0, 3}});
    Bytes report = {0x80, 200, 0, 6, 0, 0, 0, 10};
    AppendBigEndian(report, ConvertToNtp(WallTime(ingress_.now.time_since_epoch())));
    AppendBigEndian(report, rtp_timestamp_);
    report.resize(28);
    if (index % 30 == 0) ingress_.receiver->ReceiveRtcpPacket(report, ingress_.now);
    const Frame& frame = *ingress_.received_frames.at(index).frame;
    ASSERT_EQ(frame.payload, expected_payload);
    ASSERT_NEAR(ToMilliseconds(frame.position.capture_time -
                               ingress_.received_frames[0].frame->position.capture_time),
                index * 100.0 / 3, 0.01);
    AdvancePicture();
  }
}

TEST_F(SenderVariantsTest, ReportsProbesOfUnknownSsrcsBeforeAnyMedia) {
  constexpr uint16_t kProbeCount = 10;
  for (uint16_t number = 0; number < kProbeCount; ++number) {
    ReceivePacket({.has_padding = true,
                   .payload_type = 97,
                   .sequence_number = number,
                   .ssrc = number % 2 * 77U,
                   .transport_sequence_number = number},
                  Bytes(255, 255));
    ingress_.RunFor(2ms);
  }
  ingress_.RunFor(30ms);
  int reported_count = 0;
  for (const Bytes& packet : ingress_.receiver_rtcp_packets) {
    RtcpMessages messages;
    ASSERT_TRUE(ParseRtcpPacket(packet, messages));
    for (const ByteView body : messages.transport_feedback) {
      TransportFeedback feedback;
      ASSERT_TRUE(ParseTransportFeedback(body, feedback));
      reported_count += std::ranges::count_if(feedback.deltas, &std::optional<int16_t>::has_value);
    }
  }
  EXPECT_EQ(reported_count, kProbeCount);
}

TEST_F(SenderVariantsTest, RequestsNoKeyframeWhileOneKeepsArriving) {
  const auto receive_part = [this](const Bytes& payload) {
    ReceivePacket({.payload_type = kVp8PayloadType,
                   .sequence_number = sequence_numbers_[0]++,
                   .ssrc = 10,
                   .mid = "v",
                   .rid = "r0"},
                  payload);
  };
  const auto is_request_sent = [this] {
    const size_t packet_count = ingress_.receiver_rtcp_packets.size();
    EXPECT_TRUE(ingress_.receiver->RequestKeyframe(kVideoTrack, 0));
    return ingress_.receiver_rtcp_packets.size() > packet_count;
  };
  Bytes first_payload = {0x10};
  AppendBytes(first_payload, kVp8Keyframe);
  receive_part(first_payload);
  for (int index = 0; index < 10; ++index) {
    ingress_.RunFor(100ms);
    EXPECT_FALSE(is_request_sent());
    receive_part({0, 1});
  }
  ingress_.RunFor(200ms);
  EXPECT_TRUE(is_request_sent());
  receive_part({0, 1});
  EXPECT_FALSE(is_request_sent());
  ++sequence_numbers_[0];
  receive_part({0, 1});
  EXPECT_TRUE(is_request_sent());
}

TEST_F(SenderVariantsTest, CarriesRotationThatIsSignalledOnlyOnChanges) {
  Bytes keyframe = {0x10};
  AppendBytes(keyframe, kVp8Keyframe);
  std::vector<int> rotations;
  for (const std::optional<uint8_t> quarter_turn_count :
       std::vector<std::optional<uint8_t>>{1, {}, 3, 0, {}}) {
    ReceivePicture(0, kVp8PayloadType, {rotations.empty() ? keyframe : Bytes{0x10, 0x11, 0, 0}},
                   quarter_turn_count);
    ForwardLastFrame();
    AdvancePicture();
    rotations.push_back(egress_.received_frames.back().frame->rotation);
  }
  EXPECT_THAT(rotations, testing::ElementsAre(90, 90, 270, 0, 0));
}

}  // namespace
}  // namespace ronde
