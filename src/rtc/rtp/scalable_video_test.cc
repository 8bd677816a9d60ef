#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "rtc/rtp/av1_payload.h"
#include "rtc/rtp/frame_assembler.h"
#include "rtc/rtp/spatial_layer_splitter.h"
#include "rtc/rtp/vp9_payload.h"

namespace ronde {
namespace {

using testing::ElementsAre;

// The uncompressed header of a 256x144 keyframe.
const Bytes kVp9Keyframe = {0x82, 0x49, 0x83, 0x42, 0x00, 0x0f, 0xf0, 0x08, 0xf0};
const Bytes kVp9Interframe = {0x86, 0x01};

Bytes Concatenate(std::initializer_list<Bytes> parts) {
  Bytes result;
  for (const Bytes& part : parts) AppendBytes(result, part);
  return result;
}

// Packs a text of zeros and ones, ignoring other characters.
Bytes PackBits(std::string_view text) {
  Bytes bytes;
  size_t bit_count = 0;
  for (const char character : text) {
    if (character != '0' && character != '1') continue;
    if (bit_count % 8 == 0) bytes.push_back(0);
    bytes.back() |= (character - '0') << (7 - bit_count++ % 8);
  }
  return bytes;
}

// Assembles packets, and splits the pictures into streams.
class ScalableReceiver {
 public:
  ScalableReceiver(Codec codec, int stream_count)
      : splitter(stream_count), streams(stream_count), codec_(codec) {}

  void AddPacket(const Bytes& payload, bool has_marker, const Bytes& dependency_descriptor = {}) {
    FrameAssembler::Output output;
    assembler_.AddPacket({.sequence_number = ++sequence_number_,
                          .rtp_timestamp = rtp_timestamp_,
                          .has_marker = has_marker,
                          .codec = codec_,
                          .payload = payload,
                          .dependency_descriptor = dependency_descriptor},
                         output);
    rtp_timestamp_ += has_marker ? 3000 : 0;
    for (const AssembledFrame& picture : output) {
      const auto frames = splitter.SplitPicture(*picture.received.frame, picture.layer_frames);
      for (size_t index = 0; index < frames.size(); ++index) {
        if (frames[index]) streams[index].push_back(*frames[index]);
      }
    }
  }

  // One packet per spatial layer, in non-flexible mode. Each picture is a switch point.
  void AddVp9Picture(int layer_count, int temporal_layer, bool is_keyframe, bool has_inter_layer_prediction) {
    for (int layer = 0; layer < layer_count; ++layer) {
      const auto flags =
          static_cast<uint8_t>(0x2c | (is_keyframe ? 0 : 0x40) | (has_inter_layer_prediction ? 0 : 1));
      const auto indices = static_cast<uint8_t>(temporal_layer << 5 | 0x10 | layer << 1);
      AddPacket(Concatenate({{flags, indices, 0}, is_keyframe && layer == 0 ? kVp9Keyframe : kVp9Interframe}),
                layer + 1 == layer_count);
    }
  }

  bool NeedsKeyframe() const { return assembler_.NeedsKeyframe(); }
  void SkipSequenceNumbers(int count) { sequence_number_ += count; }

  SpatialLayerSplitter splitter;
  std::vector<std::vector<Frame>> streams;

 private:
  Codec codec_;
  Counters registry_;
  RtpCounters counters_{registry_};
  FrameAssembler assembler_{counters_};
  int64_t sequence_number_ = 0;
  uint32_t rtp_timestamp_ = 0;
};

std::vector<Bytes> PacketizeFrame(Packetizer& packetizer, const Frame& frame, size_t max_size = 1200) {
  std::vector<PayloadFragment> fragments;
  packetizer.SplitFrame(frame, max_size, fragments);
  std::vector<Bytes> payloads(fragments.size());
  for (size_t index = 0; index < fragments.size(); ++index)
    AppendBytes(payloads[index], packetizer.WritePayload(frame, fragments[index], payloads[index]));
  return payloads;
}

TEST(Vp9Test, GivesEachStreamOnlyTheLayersThatItNeeds) {
  ScalableReceiver receiver(Codec::kVp9, 2);
  receiver.AddVp9Picture(2, 0, true, true);
  receiver.AddVp9Picture(2, 0, false, false);
  EXPECT_EQ(receiver.streams[0].at(0).payload, kVp9Keyframe);
  EXPECT_EQ(receiver.streams[0][0].width, 256);
  EXPECT_EQ(receiver.streams[0][0].height, 144);
  EXPECT_EQ(receiver.streams[0][0].incoming_keyframe_layers, 0b10);
  EXPECT_TRUE(receiver.streams[1].at(0).is_keyframe);
  EXPECT_EQ(receiver.streams[1][0].payload,
            Concatenate({kVp9Keyframe, kVp9Interframe, {0xd1, 9, 0, 0, 2, 0, 0, 0xd1}}));
  EXPECT_EQ(receiver.streams[1].at(1).payload, kVp9Interframe);
  EXPECT_EQ(receiver.streams[1][1].spatial_layer, 1);
}

TEST(Vp9Test, NeedsKeyframeAfterSenderDiscardsALayerFrameInNonFlexibleMode) {
  for (const bool has_inter_layer_prediction : {false, true}) {
    ScalableReceiver receiver(Codec::kVp9, 2);
    receiver.AddVp9Picture(2, 0, true, true);
    // The encoder may drop the top layer.
    receiver.AddVp9Picture(1, 0, false, false);
    receiver.AddVp9Picture(2, 0, false, false);
    ASSERT_FALSE(receiver.NeedsKeyframe());
    const auto indices = static_cast<uint8_t>(1 << 1 | has_inter_layer_prediction);
    receiver.AddPacket(Concatenate({{0x6d, indices, 0}, kVp9Interframe}), true);
    EXPECT_EQ(receiver.NeedsKeyframe(), has_inter_layer_prediction);
    receiver.AddVp9Picture(2, 0, false, false);
    EXPECT_TRUE(receiver.NeedsKeyframe());
    EXPECT_EQ(receiver.streams[0].size(), 3);
    receiver.AddVp9Picture(2, 0, true, true);
    receiver.AddVp9Picture(2, 0, false, false);
    EXPECT_EQ(receiver.streams[0].size(), 5);
  }
}

TEST(Vp9Test, NeedsKeyframeAfterSenderDiscardsAReferencedLayerFrameInFlexibleMode) {
  for (const uint8_t picture_distance : {1, 2}) {
    ScalableReceiver receiver(Codec::kVp9, 2);
    receiver.AddPacket(Concatenate({{0xbc, 10, 0x00}, kVp9Keyframe}), false);
    receiver.AddPacket(Concatenate({{0xbd, 10, 0x03}, kVp9Interframe}), true);
    // Picture 11 has only the upper layer.
    receiver.AddPacket(Concatenate({{0xfd, 11, 0x02, 1 << 1}, kVp9Interframe}), true);
    receiver.AddPacket(
        Concatenate({{0xfd, 12, 0x00, static_cast<uint8_t>(picture_distance << 1)}, kVp9Interframe}), true);
    EXPECT_EQ(receiver.NeedsKeyframe(), picture_distance == 1);
  }
}

TEST(Vp9Test, SendsSpatialLayersAsFramesWithConsecutivePictureIds) {
  ScalableReceiver receiver(Codec::kVp9, 2);
  receiver.AddVp9Picture(2, 0, true, true);
  for (const int temporal_layer : {2, 1}) receiver.AddVp9Picture(2, temporal_layer, false, false);
  Vp9Packetizer packetizer(0x7ffe);
  EXPECT_THAT(PacketizeFrame(packetizer, receiver.streams[1].at(0)),
              ElementsAre(Concatenate({{0xbc, 0xff, 0xff, 0x00}, kVp9Keyframe}),
                          Concatenate({{0xbd, 0xff, 0xff, 0x03}, kVp9Interframe})));
  // The picture of temporal layer 2 is dropped, so the reference is one picture back.
  EXPECT_THAT(PacketizeFrame(packetizer, receiver.streams[1].at(2)),
              ElementsAre(Concatenate({{0xfd, 0x80, 0x00, 0x22, 0x02}, kVp9Interframe})));
}

TEST(Vp9Test, MarksFramesAfterSwitchPointAsLayerSync) {
  ScalableReceiver receiver(Codec::kVp9, 1);
  receiver.AddVp9Picture(1, 0, true, false);
  for (const int temporal_layer : {2, 1, 2, 0, 2, 1, 2})
    receiver.AddVp9Picture(1, temporal_layer, false, false);
  std::vector<bool> sync_flags;
  for (const Frame& frame : receiver.streams[0]) sync_flags.push_back(IsLayerSync(frame));
  EXPECT_THAT(sync_flags, ElementsAre(true, true, true, false, true, true, true, false));
}

TEST(Vp9Test, SubstitutesHighestLayerAfterSenderStopsUpperLayer) {
  ScalableReceiver receiver(Codec::kVp9, 3);
  receiver.AddVp9Picture(3, 0, true, true);
  for (int count = 1; count <= 6; ++count) {
    receiver.AddVp9Picture(2, 0, false, false);
    EXPECT_EQ(receiver.splitter.NeedsKeyframe(2), count == 6);
    EXPECT_FALSE(receiver.splitter.NeedsKeyframe(1));
  }
  receiver.AddVp9Picture(2, 0, true, true);
  receiver.AddVp9Picture(2, 0, false, false);
  ASSERT_EQ(receiver.streams[2].size(), 3);
  EXPECT_EQ(receiver.streams[2][1].payload, receiver.streams[1].at(7).payload);
  EXPECT_EQ(receiver.streams[2][2].spatial_layer, 1);
}

TEST(Vp9Test, ReadsKeyframeFromBitstreamIfDescriptorIsMinimal) {
  ScalableReceiver receiver(Codec::kVp9, 1);
  for (const Bytes& bitstream : {kVp9Interframe, kVp9Keyframe, kVp9Interframe})
    receiver.AddPacket(Concatenate({{0x0c}, bitstream}), true);
  ASSERT_EQ(receiver.streams[0].size(), 2);
  EXPECT_TRUE(receiver.streams[0][0].is_keyframe);
  EXPECT_FALSE(receiver.streams[0][1].is_keyframe);
}

// Two spatial layers that depend on each other only in the keyframe, with one decode target each.
constexpr std::string_view kStructureBits =
    "11 000101 0000000000000001 10000"   // Template 5, and the flag of a structure.
    "000101 00001"                       // The first template is 5; two decode targets.
    "00 10 11"                           // Two templates of spatial layer 0, and one of layer 1.
    "1010 1000 0010"                     // Their indications.
    "0 100010 100000"                    // Their references.
    "11 0 1 00000000 00100001 00010001"  // Two chains.
    "1 0000000011111111 0000000010001111 0000000111111111 0000000100011111";

TEST(Av1Test, SelectsLayersByDependencyDescriptor) {
  ScalableReceiver receiver(Codec::kAv1, 2);
  // A sequence header, and the first fragment of a frame.
  receiver.AddPacket({0x68, 2, 0x08, 0xaa, 0x34, 0x00}, false, PackBits(kStructureBits));
  receiver.AddPacket({0x90, 0xb0}, false, {0x45, 0, 1});
  receiver.AddPacket({0x10, 0x34, 0x08, 0xb1}, true, {0xc7, 0, 2});
  receiver.AddPacket({0x10, 0x34, 0x00, 0xc0}, false, {0xc6, 0, 3});
  receiver.AddPacket({0x10, 0x34, 0x08, 0xc1}, true, {0xc7, 0, 4});

  const Bytes base_keyframe = {0x12, 0, 0x0a, 1, 0xaa, 0x36, 0x00, 1, 0xb0};
  EXPECT_EQ(receiver.streams[0].at(0).payload, base_keyframe);
  EXPECT_EQ(receiver.streams[1].at(0).payload, Concatenate({base_keyframe, {0x36, 0x08, 1, 0xb1}}));
  EXPECT_TRUE(receiver.streams[1][0].is_keyframe);
  EXPECT_EQ(receiver.streams[1][0].width, 512);
  EXPECT_EQ(receiver.streams[1][0].height, 288);
  EXPECT_THAT(receiver.streams[0].at(1).payload, ElementsAre(0x12, 0, 0x36, 0x00, 1, 0xc0));
  EXPECT_THAT(receiver.streams[1].at(1).payload, ElementsAre(0x12, 0, 0x36, 0x08, 1, 0xc1));
}

TEST(Av1Test, NeedsKeyframeAfterSenderDiscardsAReferencedFrame) {
  // Template 6 references the frame before the previous one. Custom references replace those of the template.
  const std::vector<std::pair<Bytes, bool>> cases = {
      {{0xc6, 0, 3}, false},
      {{0xc6, 0, 5}, true},
      {PackBits("11 000110 0000000000000101 00010 01 0011 00"), false},
      {PackBits("11 000110 0000000000000101 00010 01 0000 00"), true}};
  for (const auto& [descriptor, is_reference_missing] : cases) {
    ScalableReceiver receiver(Codec::kAv1, 2);
    receiver.AddPacket({0x28, 2, 0x08, 0xaa, 0x34, 0x00, 0xb0}, false, PackBits(kStructureBits));
    receiver.AddPacket({0x10, 0x34, 0x08, 0xb1}, true, {0xc7, 0, 2});
    receiver.AddPacket({0x10, 0x34, 0x00, 0xc0}, true, descriptor);
    EXPECT_EQ(receiver.NeedsKeyframe(), is_reference_missing);
    EXPECT_EQ(receiver.streams[0].size(), is_reference_missing ? 1 : 2);
  }
}

TEST(Av1Test, ReadsDescriptorOfPacketThatArrivesBeforeItsStructure) {
  ScalableReceiver receiver(Codec::kAv1, 2);
  receiver.AddPacket({}, false);
  receiver.SkipSequenceNumbers(1);
  receiver.AddPacket({0x10, 0x34, 0x08, 0xb1}, false, {0xc7, 0, 2});
  receiver.SkipSequenceNumbers(-2);
  receiver.AddPacket({0x28, 2, 0x08, 0xaa, 0x34, 0x00, 0xb0}, false, PackBits(kStructureBits));
  receiver.SkipSequenceNumbers(1);
  receiver.AddPacket({0x10, 0x34, 0x08, 0xb2}, true, {0x47, 0, 2});
  EXPECT_EQ(receiver.streams[0].at(0).payload.back(), 0xb0);
  EXPECT_EQ(receiver.streams[1].at(0).payload.size(), receiver.streams[0][0].payload.size() + 8);
}

TEST(Av1Test, KeepsAllLowerLayersWithoutDependencyDescriptor) {
  ScalableReceiver receiver(Codec::kAv1, 2);
  receiver.AddPacket({0x38, 2, 0x08, 0xaa, 3, 0x34, 0x00, 0xb0, 0x34, 0x08, 0xb1}, true);
  receiver.AddPacket({0x20, 3, 0x34, 0x00, 0xc0, 0x34, 0x08, 0xc1}, true);
  EXPECT_THAT(receiver.streams[0].at(1).payload, ElementsAre(0x12, 0, 0x36, 0x00, 1, 0xc0));
  EXPECT_THAT(receiver.streams[1].at(1).payload,
              ElementsAre(0x12, 0, 0x36, 0x00, 1, 0xc0, 0x36, 0x08, 1, 0xc1));
}

TEST(Av1Test, RejectsTruncatedStructureAndUnknownTemplate) {
  const Bytes structure = PackBits(kStructureBits);
  DependencyDescriptorReader reader;
  for (size_t size = 0; size < structure.size(); ++size)
    EXPECT_FALSE(reader.ReadDescriptor(ByteView(structure).first(size)));
  EXPECT_TRUE(reader.ReadDescriptor(structure));
  EXPECT_FALSE(reader.ReadDescriptor(Bytes{0xc8, 0, 2}));
}

TEST(Av1Test, PutsTheObusOfEachLayerInPacketsOfTheirOwn) {
  const Frame frame{.codec = Codec::kAv1,
                    .is_keyframe = true,
                    .payload = {0x12, 0, 0x0a, 1, 0xaa, 0x36, 0x00, 1, 0xb0, 0x36, 0x08, 1, 0xb1}};
  Av1Packetizer packetizer;
  const std::vector<Bytes> payloads = PacketizeFrame(packetizer, frame, 1200);
  EXPECT_THAT(payloads, ElementsAre(ElementsAre(0x48, 0x83, 0, 0x0a, 1, 0xaa, 0x84, 0, 0x36, 0x00, 1, 0xb0),
                                    ElementsAre(0x80, 0x80, 0, 0x84, 0, 0x36, 0x08, 1, 0xb1)));
  ScalableReceiver receiver(Codec::kAv1, 1);
  for (const Bytes& payload : payloads) receiver.AddPacket(payload, &payload == &payloads.back());
  EXPECT_EQ(receiver.streams[0].at(0).payload, frame.payload);
}

RC_GTEST_PROP(Av1Test, RestoresTemporalUnitAndEndsOnlyLastPacketWithWholeObu, ()) {
  const size_t max_size = *rc::gen::inRange(8, 200);
  Frame frame{.codec = Codec::kAv1, .is_keyframe = true, .payload = {0x12, 0, 0x0a, 1, 0xaa}};
  for (const uint8_t size : *rc::gen::container<Bytes>(rc::gen::inRange<uint8_t>(0, 128)))
    frame.payload = Concatenate({frame.payload, {0x32, size}, Bytes(size, size)});
  Av1Packetizer packetizer;
  const std::vector<Bytes> payloads = PacketizeFrame(packetizer, frame, max_size);
  ScalableReceiver receiver(Codec::kAv1, 1);
  for (const Bytes& payload : payloads) {
    const bool is_last = &payload == &payloads.back();
    RC_ASSERT(payload.size() <= max_size);
    RC_ASSERT(((payload[0] & 0x40) == 0) == is_last);
    receiver.AddPacket(payload, is_last);
  }
  RC_ASSERT(receiver.streams[0].at(0).payload == frame.payload);
}

}  // namespace
}  // namespace ronde
