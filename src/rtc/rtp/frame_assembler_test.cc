#include "rtc/rtp/frame_assembler.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "rtc/rtp/h264_syntax.h"

namespace ronde {
namespace {

// Written by x264 for 1920x1080: High profile, with cropping and emulation prevention bytes.
const Bytes kSps = {0x67, 0x64, 0x00, 0x28, 0xac, 0xd9, 0x40, 0x78, 0x02, 0x27, 0xe5, 0xc0, 0x44, 0x00,
                    0x00, 0x03, 0x00, 0x04, 0x00, 0x00, 0x03, 0x00, 0xc8, 0x3c, 0x60, 0xc6, 0x58};
const Bytes kPps = {0x68, 0xce, 0x3c, 0x80};
const Bytes kIdrSlice = {0x65, 0x88, 0x84};
const Bytes kVp8Keyframe = {0x10, 0x10, 0, 0, 0x9d, 0x01, 0x2a, 0x40, 0x01, 0xb4, 0x00};

Bytes JoinUnits(const std::vector<Bytes>& units, const Bytes& start_code = {0, 0, 0, 1}) {
  Bytes stream;
  for (const Bytes& unit : units) {
    AppendBytes(stream, start_code);
    AppendBytes(stream, unit);
  }
  return stream;
}

struct AssemblerHarness {
  void AddPayload(Codec codec, const Bytes& payload, uint32_t rtp_timestamp, bool has_marker) {
    assembler.AddPacket({.sequence_number = next_sequence_number++,
                         .rtp_timestamp = rtp_timestamp,
                         .has_marker = has_marker,
                         .codec = codec,
                         .payload = payload},
                        output);
  }

  Counters registry;
  RtpCounters counters{registry};
  FrameAssembler assembler{counters};
  FrameAssembler::Output output;
  int64_t next_sequence_number = 0;
};

class FrameAssemblerTest : public testing::Test, protected AssemblerHarness {};

TEST_F(FrameAssemblerTest, ComparesFirstKeyframeWithFastestUndecodableFrameBeforeIt) {
  const Bytes delta_frame = {0x10, 0x11, 0, 0, 0};
  const auto add_frame = [&](const Bytes& payload, uint32_t capture_ms, TimeDelta transit_time) {
    assembler.AddPacket({.sequence_number = next_sequence_number++,
                         .rtp_timestamp = 90 * capture_ms,
                         .has_marker = true,
                         .arrival_time = Timestamp(capture_ms * 1ms + transit_time),
                         .payload = payload},
                        output);
  };
  add_frame(delta_frame, 0, 80ms);
  add_frame(delta_frame, 100, 30ms);
  add_frame(delta_frame, 200, 50ms);
  add_frame(kVp8Keyframe, 300, 400ms);
  add_frame(kVp8Keyframe, 400, 400ms);
  ASSERT_EQ(output.size(), 2);
  EXPECT_EQ(output[0].received.initial_delay, 370ms);
  EXPECT_EQ(output[1].received.initial_delay, 0ms);
}

TEST_F(FrameAssemblerTest, InsertsH264ParameterSetsThatWereSentSeparately) {
  AddPayload(Codec::kH264, kSps, 1, true);
  AddPayload(Codec::kH264, kPps, 1, true);
  AddPayload(Codec::kH264, kIdrSlice, 2, true);
  ASSERT_EQ(output.size(), 1);
  const Frame& frame = *output[0].received.frame;
  EXPECT_EQ(frame.payload, JoinUnits({kSps, kPps, kIdrSlice}));
  EXPECT_TRUE(frame.is_keyframe);
  EXPECT_EQ(frame.width, 1920);
  EXPECT_EQ(frame.height, 1080);
}

TEST_F(FrameAssemblerTest, KeepsH264ParameterSetsByIdAndSendsThemWithTheNextPicture) {
  const Bytes second_pps = {0x68, 0x53, 0x8f, 0x20};
  const Bytes slice_of_second_pps = {0x41, 0x99, 0x40};
  for (const Bytes& unit : {kSps, kPps, kIdrSlice}) AddPayload(Codec::kH264, unit, 1, unit == kIdrSlice);
  AddPayload(Codec::kH264, second_pps, 2, true);
  // A keep-alive.
  AddPayload(Codec::kH264, {0x1f, 0x00}, 3, true);
  AddPayload(Codec::kH264, slice_of_second_pps, 4, true);
  AddPayload(Codec::kH264, slice_of_second_pps, 5, true);
  AddPayload(Codec::kH264, kSps, 6, false);
  AddPayload(Codec::kH264, kIdrSlice, 6, true);
  ASSERT_EQ(output.size(), 4);
  EXPECT_EQ(output[1].received.frame->payload, JoinUnits({kSps, kPps, second_pps, slice_of_second_pps}));
  EXPECT_EQ(output[2].received.frame->payload, JoinUnits({slice_of_second_pps}));
  EXPECT_EQ(output[3].received.frame->payload, JoinUnits({kSps, kPps, second_pps, kIdrSlice}));
}

TEST_F(FrameAssemblerTest, MarksH264RecoveryPointsAndBidirectionalSlices) {
  // Picture timing, then a recovery point.
  const Bytes recovery_point = {0x06, 0x01, 0x01, 0x10, 0x06, 0x02, 0x08, 0x44, 0x80};
  const Bytes slice = {0x41, 0x9a};
  for (const Bytes& unit : {kSps, kPps, recovery_point, slice})
    AddPayload(Codec::kH264, unit, 1, unit == slice);
  AddPayload(Codec::kH264, {0x01, 0x9e}, 2, true);
  for (const Bytes& unit : {recovery_point, slice}) AddPayload(Codec::kH264, unit, 3, unit == slice);
  ASSERT_EQ(output.size(), 3);
  EXPECT_EQ(output[0].received.frame->refresh, Refresh::kGradualAfterLoss);
  EXPECT_EQ(output[0].received.frame->profile, StreamProfile::kHigh);
  EXPECT_EQ(output[1].received.frame->profile, StreamProfile::kDecodeOnly);
  EXPECT_TRUE(output[2].received.frame->is_keyframe);
  EXPECT_EQ(output[2].received.frame->refresh, Refresh::kGradual);
  EXPECT_EQ(output[2].received.frame->payload, JoinUnits({kSps, kPps, recovery_point, slice}));
}

TEST_F(FrameAssemblerTest, AddsRecoveryPointToH264IntraPictureThatRepeatsTheSps) {
  const Bytes recovery_point = {0x06, 0x06, 0x01, 0x84, 0x80};
  const Bytes intra_slice = {0x41, 0x88, 0x84};
  const Bytes predicted_slice = {0x41, 0x46, 0x80};
  for (const Bytes& unit : {kSps, kPps, intra_slice, predicted_slice})
    AddPayload(Codec::kH264, unit, 1, unit == predicted_slice);
  // kSps allows four reference frames.
  AddPayload(Codec::kH264, intra_slice, 2, true);
  ASSERT_TRUE(output.empty());
  for (const Bytes& unit : {kSps, kPps, intra_slice}) AddPayload(Codec::kH264, unit, 3, unit == intra_slice);
  ASSERT_EQ(output.size(), 1);
  EXPECT_TRUE(output[0].received.frame->is_keyframe);
  EXPECT_EQ(output[0].received.frame->payload, JoinUnits({kSps, kPps, recovery_point, intra_slice}));
}

TEST_F(FrameAssemblerTest, StartsAtH264IntraPictureOnlyIfIdrPicturesAreOverdue) {
  // Baseline, 320x192, with a max_num_ref_frames of 1.
  const Bytes sps = {0x67, 0x42, 0xc0, 0x0d, 0xda, 0x05, 0x06, 0x64};
  for (const Bytes& unit : {sps, kPps, kIdrSlice}) AddPayload(Codec::kH264, unit, 1, unit == kIdrSlice);
  for (int number = 2; number <= 601; ++number) AddPayload(Codec::kH264, {0x41, 0x88, 0x8c}, number, true);
  // It is no reference picture.
  AddPayload(Codec::kH264, {0x01, 0x88, 0x94}, 602, true);
  ASSERT_EQ(output.size(), 602);
  for (int index = 1; index < 602; ++index)
    EXPECT_EQ(output[index].received.frame->is_keyframe, index == 600) << index;
  EXPECT_EQ(output[600].received.frame->refresh, Refresh::kGradual);
}

TEST_F(FrameAssemblerTest, NeedsKeyframeAfterSenderDiscardsAnH264ReferencePicture) {
  // P slices, whose frame_num has 4 bits with kSps.
  const Bytes slice_of_frame_1 = {0x41, 0x9a, 0x21};
  const Bytes slice_of_frame_3 = {0x41, 0x9a, 0x63};
  for (const Bytes& unit : {kSps, kPps, kIdrSlice}) AddPayload(Codec::kH264, unit, 0, unit == kIdrSlice);
  AddPayload(Codec::kH264, slice_of_frame_1, 3000, true);
  ASSERT_EQ(output.size(), 2);
  AddPayload(Codec::kH264, slice_of_frame_3, 9000, true);
  EXPECT_TRUE(assembler.NeedsKeyframe());
  EXPECT_EQ(output.size(), 2);
  AddPayload(Codec::kH264, kIdrSlice, 12000, true);
  AddPayload(Codec::kH264, slice_of_frame_1, 15000, true);
  EXPECT_EQ(output.size(), 4);
}

// A P slice for kSps.
Bytes CreateH264Slice(int frame_num, bool is_reference) {
  return {static_cast<uint8_t>(is_reference ? 0x41 : 0x01), static_cast<uint8_t>(0x9a | (frame_num >> 3 & 1)),
          static_cast<uint8_t>(frame_num << 5 | 1)};
}

TEST_F(FrameAssemblerTest, AcceptsH264FrameNumThatWrapsAndRepeatsAfterNonReferencePictures) {
  for (const Bytes& unit : {kSps, kPps, kIdrSlice}) AddPayload(Codec::kH264, unit, 0, unit == kIdrSlice);
  for (int index = 1; index <= 80; ++index)
    AddPayload(Codec::kH264, CreateH264Slice((index + 1) / 2, index % 2 == 0), 3000 * index, true);
  EXPECT_EQ(output.size(), 81);
}

TEST_F(FrameAssemblerTest, IgnoresFrameNumOfEncryptedH264Slices) {
  for (const Bytes& unit : {kSps, kPps, kIdrSlice}) AddPayload(Codec::kH264, unit, 0, unit == kIdrSlice);
  uint32_t rtp_timestamp = 0;
  for (const int frame_num : {9, 3, 4, 12, 12, 13, 7, 1})
    AddPayload(Codec::kH264, CreateH264Slice(frame_num, true), rtp_timestamp += 3000, true);
  EXPECT_EQ(output.size(), 9);
}

TEST_F(FrameAssemblerTest, EndsFrameWithoutMarkerAtNextTimestamp) {
  for (const Bytes& unit : {kSps, kPps, kIdrSlice}) AddPayload(Codec::kH264, unit, 1, false);
  EXPECT_TRUE(output.empty());
  AddPayload(Codec::kH264, {0x41, 0x9a}, 2, false);
  EXPECT_EQ(output.size(), 1);
}

class EarlyMarkerTest : public FrameAssemblerTest {
 protected:
  void AddMarkedPayloads(const std::vector<Bytes>& payloads, uint32_t rtp_timestamp) {
    for (const Bytes& payload : payloads) AddPayload(Codec::kH264, payload, rtp_timestamp, true);
  }
  std::vector<Bytes> ListFramesAfterPause() {
    assembler.SkipGaps(Timestamp(FrameAssembler::kEarlyMarkerTimeout), 0s, output);
    std::vector<Bytes> frames;
    for (const AssembledFrame& assembled : output) frames.push_back(assembled.received.frame->payload);
    return frames;
  }

  const Bytes second_idr_slice_ = {0x65, 0x48, 0x84};
  const Bytes first_slice_ = {0x41, 0x9a};
  const Bytes second_slice_ = {0x41, 0x4a};
  const Bytes keyframe_ = JoinUnits({kSps, kPps, kIdrSlice, second_idr_slice_});
  const Bytes picture_ = JoinUnits({first_slice_, second_slice_});
};

TEST_F(EarlyMarkerTest, JoinsSlicesAndRepeatsTheFirstKeyframeWhole) {
  for (const uint32_t step : {3000, 0}) {
    std::destroy_at(&assembler);
    std::construct_at(&assembler, counters);
    output.clear();
    AddMarkedPayloads({kSps, kPps, kIdrSlice, second_idr_slice_}, 0);
    AddMarkedPayloads({first_slice_, second_slice_}, step);
    AddMarkedPayloads({kSps, kPps, kIdrSlice, second_idr_slice_}, 2 * step);
    AddMarkedPayloads({first_slice_, second_slice_}, 3 * step);
    EXPECT_EQ(ListFramesAfterPause(),
              std::vector({JoinUnits({kSps, kPps, kIdrSlice}), keyframe_, picture_, keyframe_, picture_}));
    EXPECT_FALSE(assembler.NeedsKeyframe());
  }
}

TEST_F(EarlyMarkerTest, JoinsFragmentsThatEachHaveAMarker) {
  AddMarkedPayloads({kSps, kPps, {0x7c, 0x85, 0x88}, {0x7c, 0x45, 0x84}, second_idr_slice_}, 0);
  EXPECT_EQ(ListFramesAfterPause(), std::vector({keyframe_}));
}

TEST_F(EarlyMarkerTest, NeedsKeyframeIfAPredictedPictureRevealsThem) {
  AddMarkedPayloads({kSps, kPps, kIdrSlice}, 0);
  AddMarkedPayloads({first_slice_, second_slice_}, 3000);
  EXPECT_TRUE(assembler.NeedsKeyframe());
  output.clear();
  AddMarkedPayloads({kSps, kPps, kIdrSlice, second_idr_slice_}, 6000);
  EXPECT_EQ(ListFramesAfterPause(), std::vector({keyframe_}));
}

TEST_F(EarlyMarkerTest, StartsNoFrameAtALaterSliceAfterALoss) {
  AddMarkedPayloads({kSps, kPps, kIdrSlice, second_idr_slice_}, 0);
  AddMarkedPayloads({first_slice_}, 3000);
  output.clear();
  next_sequence_number += 4;
  AddMarkedPayloads({second_idr_slice_, second_idr_slice_}, 6000);
  AddMarkedPayloads({kSps, kPps, kIdrSlice, second_idr_slice_}, 9000);
  EXPECT_EQ(ListFramesAfterPause(), std::vector({keyframe_}));
}

TEST_F(EarlyMarkerTest, KeepsARecoveryPointThatHasItsOwnMarker) {
  AddMarkedPayloads({kSps, kPps, {0x06, 0x06, 0x01, 0x84, 0x80}, first_slice_}, 0);
  ASSERT_EQ(output.size(), 1);
  EXPECT_TRUE(output[0].received.frame->is_keyframe);
}

TEST_F(FrameAssemblerTest, DropsVp8FrameWhoseLastPacketsTheSenderDiscarded) {
  AddPayload(Codec::kVp8, kVp8Keyframe, 1, true);
  AddPayload(Codec::kVp8, {0x10, 0x11, 0, 0}, 2, false);
  AddPayload(Codec::kVp8, {0x10, 0x11, 0, 0}, 3, true);
  EXPECT_EQ(output.size(), 1);
  EXPECT_TRUE(assembler.NeedsKeyframe());
  EXPECT_EQ(counters.truncated_frames, 1);
  AddPayload(Codec::kVp8, kVp8Keyframe, 4, true);
  EXPECT_EQ(output.size(), 2);
}

TEST_F(FrameAssemblerTest, DropsVp8FramesThatDependOnAFrameThatTheSenderDiscarded) {
  const auto add_picture = [this](uint8_t picture_id, uint8_t base_layer_index, int temporal_layer) {
    Bytes payload = {0x90, 0xe0, picture_id, base_layer_index, static_cast<uint8_t>(temporal_layer << 6)};
    AppendBytes(payload, output.empty() ? ByteView(kVp8Keyframe).subspan(1) : ByteView(Bytes{0x11, 0, 0}));
    const size_t frame_count = output.size();
    AddPayload(Codec::kVp8, payload, 3000 * next_sequence_number, true);
    return output.size() > frame_count;
  };
  EXPECT_TRUE(add_picture(127, 0, 0));
  EXPECT_TRUE(add_picture(0, 0, 2));
  // Picture 1, of an upper layer, is missing.
  EXPECT_FALSE(add_picture(2, 0, 2));
  EXPECT_TRUE(add_picture(3, 1, 0));
  EXPECT_FALSE(assembler.NeedsKeyframe());
  // Picture 4, of the base layer, is missing.
  EXPECT_FALSE(add_picture(5, 3, 0));
  EXPECT_TRUE(assembler.NeedsKeyframe());
}

TEST_F(FrameAssemblerTest, DropsH264FrameWithUnterminatedFragment) {
  AddPayload(Codec::kH264, kSps, 1, false);
  AddPayload(Codec::kH264, kPps, 1, false);
  AddPayload(Codec::kH264, {0x7c, 0x85, 0x88}, 1, true);
  AddPayload(Codec::kH264, {0x41, 0x9a}, 2, true);
  EXPECT_TRUE(output.empty());
  EXPECT_TRUE(assembler.NeedsKeyframe());
  EXPECT_EQ(counters.malformed_frames, 1);
}

TEST_F(FrameAssemblerTest, AcceptsMinimalVp8DescriptorAndPaddingBetweenFrames) {
  AddPayload(Codec::kVp8, kVp8Keyframe, 1, true);
  AddPayload(Codec::kVp8, {}, 1, false);
  AddPayload(Codec::kVp8, {0x10, 0x11, 0, 0}, 2, true);
  ASSERT_EQ(output.size(), 2);
  EXPECT_EQ(output[1].received.frame->width, 320);
  EXPECT_EQ(output[1].received.frame->height, 180);
}

TEST_F(FrameAssemblerTest, RequiresKeyframeAfterCodecChange) {
  for (const Bytes& unit : {kSps, kPps, kIdrSlice}) AddPayload(Codec::kH264, unit, 1, unit == kIdrSlice);
  AddPayload(Codec::kVp8, {0x10, 0x11, 0, 0}, 2, true);
  EXPECT_EQ(output.size(), 1);
  EXPECT_TRUE(assembler.NeedsKeyframe());
  AddPayload(Codec::kVp8, kVp8Keyframe, 3, true);
  EXPECT_EQ(output.size(), 2);
}

TEST_F(FrameAssemblerTest, DropsFrameAboveSizeLimit) {
  AddPayload(Codec::kVp8, kVp8Keyframe, 1, false);
  for (size_t size = 0; size <= kMaxFrameSize; size += 1000) AddPayload(Codec::kVp8, Bytes(1001), 1, false);
  AddPayload(Codec::kVp8, Bytes(10), 1, true);
  EXPECT_TRUE(output.empty());
  EXPECT_EQ(counters.malformed_frames, 1);
}

TEST_F(FrameAssemblerTest, SkipsGapWhenBufferIsFull) {
  AddPayload(Codec::kVp8, kVp8Keyframe, 0, true);
  ++next_sequence_number;
  for (uint32_t timestamp = 1; timestamp <= 5000; ++timestamp)
    AddPayload(Codec::kVp8, kVp8Keyframe, timestamp, true);
  EXPECT_EQ(output.size(), 5001);
  EXPECT_EQ(counters.unrecovered_gaps, 1);
}

TEST(H264SyntaxTest, RejectsTruncatedSequenceParameterSet) {
  EXPECT_EQ(ParseH264PictureSize(ByteView(kSps).first(7)), std::nullopt);
}

RC_GTEST_PROP(H264PayloadTest, RestoresUnitsOfAnySize, (bool has_short_start_codes)) {
  const size_t max_size = *rc::gen::inRange(8, 120);
  std::vector<Bytes> units = {kSps, kPps};
  for (const int size : *rc::gen::nonEmpty(rc::gen::container<std::vector<int>>(rc::gen::inRange(1, 300)))) {
    units.emplace_back(size, 1);
    units.back()[0] = kIdrSlice[0];
  }
  const Frame frame{.codec = Codec::kH264,
                    .payload = has_short_start_codes ? JoinUnits(units, {0, 0, 1}) : JoinUnits(units)};
  const std::unique_ptr<Packetizer> packetizer = CreatePacketizer(Codec::kH264, 0);
  std::vector<PayloadFragment> fragments;
  packetizer->SplitFrame(frame, max_size, fragments);
  AssemblerHarness harness;
  for (const PayloadFragment& fragment : fragments) {
    Bytes payload;
    AppendBytes(payload, packetizer->WritePayload(frame, fragment, payload));
    RC_ASSERT(payload.size() <= max_size);
    harness.AddPayload(Codec::kH264, payload, 1, &fragment == &fragments.back());
  }
  RC_ASSERT(harness.output.at(0).received.frame->payload == JoinUnits(units));
}

}  // namespace
}  // namespace ronde
