#include "media/stamp/frame_stamp.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <ranges>

#include "media/stamp/h264_bitstream.h"
#include "media/stamp/stamp_block.h"

namespace ronde {
namespace {

SourceId GenerateSourceId() {
  return {ParticipantId{*rc::gen::arbitrary<uint64_t>()}, static_cast<SourceKind>(*rc::gen::inRange(0, 4))};
}

FrameStamp GenerateStamp() {
  const auto generate_time = [] { return TimeDelta(*rc::gen::arbitrary<int64_t>()); };
  FrameStamp stamp{
      .source = GenerateSourceId(),
      .layer_index = *rc::gen::arbitrary<uint8_t>(),
      .writer = {NodeId{*rc::gen::arbitrary<uint32_t>()}, Incarnation{*rc::gen::arbitrary<uint64_t>()}},
      .epoch = Epoch{*rc::gen::element<uint64_t>(0, 1, 63, 64, UINT64_MAX)},
      .capture_time = generate_time(),
      .frame_number = *rc::gen::arbitrary<uint32_t>(),
      .reference_frame_number = *rc::gen::arbitrary<uint32_t>(),
      .width = *rc::gen::inRange<uint16_t>(1, 1921),
      .height = *rc::gen::inRange<uint16_t>(1, 1081),
      .temporal_layer = *rc::gen::inRange<uint8_t>(0, 3),
      .is_keyframe = *rc::gen::arbitrary<bool>()};
  if (*rc::gen::arbitrary<bool>()) stamp.rendition = RenditionKey{stamp.source, Codec::kVp8, Rung::k360p};
  stamp.tiles.resize(*rc::gen::inRange<size_t>(0, kMaxCompositeTiles + 1));
  for (TileStamp& tile : stamp.tiles)
    tile = {GenerateSourceId(), generate_time(), *rc::gen::arbitrary<bool>()};
  return stamp;
}

Codec GenerateCodec() { return *rc::gen::arbitrary<bool>() ? Codec::kVp8 : Codec::kH264; }

constexpr size_t kLargestHeaderSize = 9000;

RC_GTEST_PROP(FrameStampTest, RoundTripsAtTargetSize, ()) {
  const Codec codec = GenerateCodec();
  const FrameStamp stamp = GenerateStamp();
  const size_t target_size = *rc::gen::inRange<size_t>(0, 4 * kLargestHeaderSize);
  const Bytes payload = WriteSyntheticFrame(codec, stamp, target_size);
  RC_ASSERT(*ReadFrameStamp(codec, payload) == stamp);
  RC_ASSERT(payload.size() >= target_size);
  RC_ASSERT(payload.size() <= std::max(target_size + 1, kLargestHeaderSize));
}

RC_GTEST_PROP(FrameStampTest, KeepsEachNalUnitWithinOnePacket, ()) {
  const size_t target_size = *rc::gen::resize(100, rc::gen::inRange<size_t>(0, 50'000));
  const Bytes payload = WriteSyntheticFrame(Codec::kH264, GenerateStamp(), target_size, {30, 3, 0});
  constexpr std::string_view kStartCode("\0\0\0\1", 4);
  for (const auto unit : std::views::split(AsText(payload), kStartCode)) {
    RC_ASSERT(unit.size() <= kMaxH264NalUnitSize);
  }
}

RC_GTEST_PROP(FrameStampTest, DetectsChangeOfAnyByte, ()) {
  const Codec codec = GenerateCodec();
  Bytes payload = WriteSyntheticFrame(codec, GenerateStamp(), 500);
  payload[*rc::gen::resize(100, rc::gen::inRange<size_t>(0, payload.size()))] ^= *rc::gen::inRange(1, 256);
  RC_ASSERT(!ReadFrameStamp(codec, payload));
}

RC_GTEST_PROP(FrameStampTest, DetectsTruncation, ()) {
  const Codec codec = GenerateCodec();
  Bytes payload = WriteSyntheticFrame(codec, GenerateStamp(), 0);
  payload.resize(*rc::gen::inRange<size_t>(0, payload.size()));
  payload.shrink_to_fit();
  RC_ASSERT(!ReadFrameStamp(codec, payload));
}

RC_GTEST_PROP(FrameStampTest, ValidatesArbitraryFieldsUnderCorrectChecksum, (const Bytes& fields)) {
  Bytes block = EncodeStampBlock({}, 0);
  block.resize(21);
  AppendBytes(block, fields);
  WriteStampChecksum(block, 0);
  const Result<FrameStamp> stamp = DecodeStampBlock(block, 0);
  RC_ASSERT((stamp ? stamp->source.kind <= SourceKind::kComposite
                   : stamp.GetError().code == ErrorCode::kDataCorrupted));
}

RC_GTEST_PROP(FrameStampTest, SplitsConcatenatedAccessUnits, ()) {
  std::vector<Bytes> expected_payloads(*rc::gen::inRange(0, 5));
  Bytes stream;
  for (Bytes& payload : expected_payloads) {
    payload = WriteSyntheticFrame(Codec::kH264, GenerateStamp(), *rc::gen::inRange(0, 600), {30, 3, 0});
    AppendBytes(stream, payload);
  }
  RC_ASSERT(std::ranges::equal(SplitAccessUnits(stream), expected_payloads, std::ranges::equal));
}

RC_GTEST_PROP(FrameStampTest, SplitsArbitraryStreamWithoutLosingBytes, ()) {
  const auto stream = *rc::gen::container<Bytes>(rc::gen::element<uint8_t>(0, 0, 0, 1, 1, 5, 6, 255));
  Bytes joined;
  for (const ByteView access_unit : SplitAccessUnits(stream)) AppendBytes(joined, access_unit);
  RC_ASSERT(joined == stream);
  RC_ASSERT(ReadFrameStamp(Codec::kH264, stream).GetError().code == ErrorCode::kNotFound);
}

TEST(FrameStampTest, DistinguishesMissingStampFromSwappedPackets) {
  for (const Codec codec : {Codec::kVp8, Codec::kH264}) {
    EXPECT_EQ(ReadFrameStamp(codec, Bytes(500, 7)).GetError().code, ErrorCode::kNotFound);
    Bytes payload = WriteSyntheticFrame(codec, {.width = 320, .height = 180}, 5000);
    std::swap_ranges(&payload[1200], &payload[2400], &payload[2400]);
    EXPECT_EQ(ReadFrameStamp(codec, payload).GetError().code, ErrorCode::kDataCorrupted);
  }
}

TEST(FrameStampTest, Vp8KeyframeHeaderCarriesDimensions) {
  const Bytes payload =
      WriteSyntheticFrame(Codec::kVp8, {.width = 320, .height = 180, .is_keyframe = true}, 210);
  EXPECT_THAT(Bytes(&payload[0], &payload[10]),
              testing::ElementsAre(0x90, 0x0c, 0x00, 0x9d, 0x01, 0x2a, 0x40, 0x01, 0xb4, 0x00));
}

}  // namespace
}  // namespace ronde
