// RTP streams as room systems and phones send them.

#include <gmock/gmock.h>

#include "media/model/transit_window.h"
#include "rtc/rtp/rtp_time.h"
#include "rtc/rtp/session_test_support.h"

namespace ronde {
namespace {

using ::testing::ElementsAre;

constexpr uint8_t kH264PayloadType = 97;
constexpr uint8_t kEventPayloadType = 101;
const Bytes kSequenceParameterSet = {0x67, 0x42, 0xc0, 0x0d, 0xda, 0x05, 0x06, 0x7e, 0x7c, 0x04, 0x40, 0x00,
                                     0x00, 0x03, 0x00, 0x40, 0x00, 0x00, 0x0f, 0x23, 0xc5, 0x0a, 0xa8};
const Bytes kPictureParameterSet = {0x68, 0xce, 0x0f, 0xc8};
const Bytes kIdrSlice = {0x65, 0x88, 0x84, 0x3a, 0x26, 0x28};
const Bytes kSlice = {0x41, 0x9a, 0x20, 0x3e, 0x81};

class DeviceStreamsTest : public testing::Test, private PacketSink {
 protected:
  void StartSession(TrackParameters track) {
    track.layers = {{}};
    session_.emplace(
        RtpParameters{.tracks = {std::move(track)}, .sends_nack = false},
        RtpSessionOptions{.get_wall_time = [this] { return WallTime(now_.time_since_epoch()); }},
        RtpSessionCallbacks{.on_frame =
                                [this](const ReceivedFrame& received) {
                                  missing_level_count_ += received.lacks_audio_level ? 1 : 0;
                                  frames_.push_back(received.frame);
                                  last_frame_ = received;
                                },
                            .on_keyframe_needed = [this](int, int) { request_times_.push_back(now_); },
                            .on_telephone_event = [this](char key) { keys_ += key; }},
        static_cast<PacketSink&>(*this), counters_);
  }
  void StartAudioSession() {
    StartSession({.kind = MediaKind::kAudio,
                  .formats = {{Codec::kPcmu, 0}, {Codec::kPcma, 8}, {Codec::kOpus, 111}},
                  .telephone_event_payload_type = kEventPayloadType});
  }
  void StartVideoSession(Bytes parameter_sets = {}) {
    StartSession(
        {.formats = {{Codec::kH264, kH264PayloadType}}, .h264_parameter_sets = std::move(parameter_sets)});
  }

  void ReceivePacket(uint8_t payload_type, const Bytes& payload, bool has_marker = false) {
    Bytes packet;
    AppendRtpHeader(packet,
                    {.has_marker = has_marker,
                     .payload_type = payload_type,
                     .sequence_number = sequence_number_++,
                     .timestamp = rtp_timestamp_,
                     .ssrc = 5},
                    {});
    AppendBytes(packet, payload);
    session_->ReceiveRtpPacket(packet, now_);
  }
  void ReceiveSenderReport(WallTime time) {
    Bytes packet{0x80, 200, 0, 6, 0, 0, 0, 5};
    AppendBigEndian(packet, ConvertToNtp(time));
    AppendBigEndian(packet, rtp_timestamp_);
    packet.resize(28);
    session_->ReceiveRtcpPacket(packet, now_);
  }
  void AdvanceTime(TimeDelta duration, int64_t clock_rate) {
    rtp_timestamp_ += ConvertToRtpTicks(duration, clock_rate);
    for (const Timestamp end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      if (session_->GetNextDeadline().value_or(Timestamp::max()) <= now_) session_->HandleTimeout(now_);
    }
  }
  void ReceiveAudio(int packet_count, uint8_t payload_type = 0, int64_t clock_rate = 8000) {
    for (int index = 0; index < packet_count; ++index) {
      ReceivePacket(payload_type, Bytes(160, 1));
      AdvanceTime(20ms, clock_rate);
    }
  }
  void ReceivePictures(int picture_count, bool starts_with_keyframe) {
    for (int index = 0; index < picture_count; ++index) {
      const bool is_keyframe = index == 0 && starts_with_keyframe;
      if (is_keyframe) ReceivePacket(kH264PayloadType, kSequenceParameterSet);
      if (is_keyframe) ReceivePacket(kH264PayloadType, kPictureParameterSet);
      ReceivePacket(kH264PayloadType, is_keyframe ? kIdrSlice : kSlice, true);
      AdvanceTime(33ms, 90'000);
    }
  }
  bool AreCaptureTimesIncreasing() const {
    return std::ranges::adjacent_find(frames_, std::greater_equal(), [](const FramePointer& frame) {
             return frame->position.capture_time;
           }) == frames_.end();
  }

  Timestamp now_{1000s};
  int missing_level_count_ = 0;
  uint16_t sequence_number_ = 20'000;
  uint32_t rtp_timestamp_ = 1'000'000;
  std::vector<FramePointer> frames_;
  ReceivedFrame last_frame_;
  std::vector<Timestamp> request_times_;
  std::string keys_;
  Counters counters_;
  std::optional<RtpSession> session_;

 private:
  void SendRtpPackets(std::span<const OutgoingPacket> /*packets*/) override {}
  void SendRtcpPacket(ByteView /*packet*/) override {}
};

TEST_F(DeviceStreamsTest, ReportsAudioWithoutItsNegotiatedLevel) {
  TrackParameters track{.kind = MediaKind::kAudio, .formats = {{Codec::kOpus, 111}}};
  track.extension_ids.audio_level = 1;
  StartSession(track);
  ReceiveAudio(5, 111, 48'000);
  EXPECT_EQ(missing_level_count_, 5);
}

TEST_F(DeviceStreamsTest, ReportsLostAudioPacketsAndTheTimeOfTheSenderReports) {
  StartAudioSession();
  ReceiveAudio(5);
  EXPECT_EQ(last_frame_.lost_packet_count, 0);
  EXPECT_EQ(last_frame_.sender_time, std::nullopt);
  ReceiveSenderReport(WallTime(50s));
  sequence_number_ += 2;
  AdvanceTime(40ms, 8000);
  ReceiveAudio(1);
  EXPECT_EQ(last_frame_.lost_packet_count, 2);
  EXPECT_EQ(last_frame_.sender_time, SubtractNtp(ConvertToNtp(WallTime(50s)), 0) + 40ms);
}

TEST_F(DeviceStreamsTest, FlagsVideoWhoseReportsShowAGrowingQueue) {
  for (const bool is_clock_slow : {false, true}) {
    StartVideoSession();
    for (int index = 0; index < 125; ++index) {
      ReceivePictures(1, index == 0);
      now_ += 5ms;
      if (index % 25 == 0) ReceiveSenderReport(WallTime(index * (is_clock_slow ? 38ms : 33ms)));
    }
    EXPECT_EQ(frames_.back()->is_delayed, !is_clock_slow);
  }
}

TEST_F(DeviceStreamsTest, AudioContinuesAfterAnyRestartOfTheSequenceNumbers) {
  StartAudioSession();
  ReceiveAudio(200);
  for (const int step : {-8000, -2000, -150, -3, 500, 20'000, 40'000}) {
    AdvanceTime(1s, 8000);
    sequence_number_ += step;
    frames_.clear();
    ReceiveAudio(200);
    EXPECT_EQ(frames_.size(), 200) << step;
  }
}

TEST_F(DeviceStreamsTest, VideoContinuesAfterARestartOfSequenceNumbersAndTimestamps) {
  StartVideoSession();
  ReceivePictures(300, true);
  for (const int step : {-8000, -100, 30'000}) {
    sequence_number_ += step;
    rtp_timestamp_ -= 900'000;
    ReceivePictures(300, true);
  }
  EXPECT_EQ(frames_.size(), 4 * 300);
  EXPECT_TRUE(AreCaptureTimesIncreasing());
}

TEST_F(DeviceStreamsTest, VideoIsNotLateAfterItsTimestampsStepBack) {
  StartVideoSession();
  TransitWindow window;
  for (int index = 0; index < 300; ++index) {
    if (index % 100 == 50) rtp_timestamp_ -= 300 * index;
    ReceivePictures(1, /*starts_with_keyframe=*/index == 0);
    ASSERT_FALSE(window.AddFrame(last_frame_.frame->position, last_frame_.arrival_time)) << "index=" << index;
  }
  EXPECT_EQ(frames_.size(), 300);
}

TEST_F(DeviceStreamsTest, OneStrayPacketDoesNotRestartAStream) {
  StartVideoSession();
  ReceivePictures(10, true);
  for (const int step : {-8000, 8000}) {
    sequence_number_ += step;
    ReceivePacket(kH264PayloadType, kSlice, true);
    sequence_number_ -= step + 1;
    ReceivePictures(10, false);
  }
  EXPECT_EQ(frames_.size(), 30);
  EXPECT_TRUE(request_times_.empty());
}

TEST_F(DeviceStreamsTest, RequestsAKeyframeAtOnceFromASenderWithoutRetransmissions) {
  StartVideoSession();
  for (int loss_count = 1; loss_count <= 3; ++loss_count) {
    ReceivePictures(5, true);
    const Timestamp loss_time = now_;
    ++sequence_number_;
    ReceivePictures(3, false);
    ASSERT_EQ(request_times_.size(), loss_count);
    EXPECT_LE(request_times_.back() - loss_time, 50ms);
  }
  EXPECT_EQ(frames_.size(), 15);
}

TEST_F(DeviceStreamsTest, PacketsWithoutMediaAreNoLoss) {
  StartVideoSession();
  ReceivePictures(2, true);
  for (const auto& [payload_type, payload] :
       std::vector<std::pair<uint8_t, Bytes>>{{20, {}}, {126, {0, 0, 0, 0}}, {kH264PayloadType, {}}}) {
    ReceivePacket(payload_type, payload);
    ReceivePictures(30, false);
  }
  EXPECT_EQ(frames_.size(), 92);
  EXPECT_TRUE(request_times_.empty());
}

TEST_F(DeviceStreamsTest, UsesSignalledParameterSets) {
  Bytes parameter_sets;
  for (const Bytes& unit : {kSequenceParameterSet, kPictureParameterSet}) {
    AppendBytes(parameter_sets, Bytes{0, 0, 0, 1});
    AppendBytes(parameter_sets, unit);
  }
  StartVideoSession(parameter_sets);
  for (const Bytes& slice : {kSlice, kIdrSlice}) {
    ReceivePacket(kH264PayloadType, slice, true);
    AdvanceTime(33ms, 90'000);
  }
  ReceivePacket(kH264PayloadType, kIdrSlice, true);
  AdvanceTime(100ms, 90'000);
  ASSERT_FALSE(frames_.empty());
  EXPECT_EQ(frames_.back()->height, 180);
  EXPECT_FALSE(std::ranges::search(frames_.back()->payload, kPictureParameterSet).empty());
}

TEST_F(DeviceStreamsTest, FollowsAChangeOfTheAudioCodecAndItsClockRate) {
  StartAudioSession();
  ReceiveAudio(50, 8);
  ReceiveAudio(50, 111, 48'000);
  ReceiveAudio(50, 0);
  ASSERT_EQ(frames_.size(), 150);
  EXPECT_THAT((std::array{frames_[0]->codec, frames_[50]->codec, frames_[100]->codec}),
              ElementsAre(Codec::kPcma, Codec::kOpus, Codec::kPcmu));
  for (size_t index = 1; index < frames_.size(); ++index)
    ASSERT_EQ(frames_[index]->position.capture_time - frames_[index - 1]->position.capture_time, 20ms);
}

TEST_F(DeviceStreamsTest, ReportsEachKeyPressOnce) {
  StartAudioSession();
  for (const uint8_t event : {7, 7, 10, 16, 11}) {
    for (const uint8_t flags : {0x0a, 0x0a, 0x8a, 0x8a, 0x8a})
      ReceivePacket(kEventPayloadType, {event, flags, 0, 160});
    ReceiveAudio(5);
  }
  EXPECT_EQ(keys_, "77*#");
  EXPECT_EQ(frames_.size(), 25);
}

TEST_F(DeviceStreamsTest, ReportsKeysThatShareATimestamp) {
  StartAudioSession();
  for (const uint8_t event : {1, 2}) ReceivePacket(kEventPayloadType, {event, 0x8a, 0, 160});
  for (const uint8_t flags : {0x0a, 0x8a, 0x8a}) ReceivePacket(kEventPayloadType, {2, flags, 0, 160});
  EXPECT_EQ(keys_, "122");
}

TEST_F(DeviceStreamsTest, ReportsNoKeyForAShiftedOrLatePacket) {
  StartAudioSession();
  for (const uint8_t flags : {0x0a, 0x0a, 0x8a, 0x8a}) {
    ReceivePacket(kEventPayloadType, {1, flags, 3, 32});
    rtp_timestamp_ += 160;
  }
  const uint16_t late_sequence_number = sequence_number_++;
  rtp_timestamp_ += 2000;
  ReceivePacket(kEventPayloadType, {2, 0x0a, 0, 160});
  const uint16_t next_sequence_number = std::exchange(sequence_number_, late_sequence_number);
  rtp_timestamp_ -= 2000;
  ReceivePacket(kEventPayloadType, {1, 0x8a, 3, 32});
  sequence_number_ = next_sequence_number;
  rtp_timestamp_ += 2000;
  ReceivePacket(kEventPayloadType, {2, 0x8a, 3, 32});
  EXPECT_EQ(keys_, "12");
}

TEST_F(DeviceStreamsTest, AudioContinuesAfterARestartAtRecentSequenceNumbersAndTimestamps) {
  StartAudioSession();
  const std::pair initial_values(sequence_number_, rtp_timestamp_);
  size_t expected_count = 0;
  for (const int packet_count : {225, 20, 100}) {
    std::tie(sequence_number_, rtp_timestamp_) = initial_values;
    ReceiveAudio(packet_count);
    EXPECT_EQ(frames_.size(), expected_count += packet_count);
  }
  EXPECT_TRUE(AreCaptureTimesIncreasing());
}

TEST_F(DeviceStreamsTest, VideoContinuesAfterARestartAtRecentSequenceNumbersAndTimestamps) {
  StartVideoSession();
  const std::pair initial_values(sequence_number_, rtp_timestamp_);
  ReceivePictures(100, /*starts_with_keyframe=*/true);
  std::tie(sequence_number_, rtp_timestamp_) = initial_values;
  ReceivePictures(30, /*starts_with_keyframe=*/true);
  EXPECT_EQ(frames_.size(), 130);
  EXPECT_TRUE(AreCaptureTimesIncreasing());
}

TEST_F(DeviceStreamsTest, ADelayedCopyOfAStreamDoesNotRestartIt) {
  StartAudioSession();
  for (int index = 0; index < 75; ++index) {
    for (const int packet_index : {index, index - 25}) {
      sequence_number_ = packet_index;
      rtp_timestamp_ = 160 * packet_index;
      if (packet_index >= 0 && packet_index < 50) ReceivePacket(0, Bytes(160, 1));
    }
    AdvanceTime(20ms, 8000);
  }
  EXPECT_EQ(frames_.size(), 50);
}

}  // namespace
}  // namespace ronde
