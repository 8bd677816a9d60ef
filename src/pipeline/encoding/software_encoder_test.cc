#include <gmock/gmock.h>

#include "media/model/composite_time.h"
#include "media/video_codec/canvas.h"
#include "media/video_codec/image_decoder.h"
#include "media/video_codec/image_encoder.h"
#include "media/video_codec/image_pool.h"
#include "media/video_codec/test_pattern.h"
#include "pipeline/encoding/encoding_test_support.h"

namespace ronde {
namespace {

constexpr int kColorTolerance = 10;
constexpr RenditionKey kSmallComposite{kCompositeSource, Codec::kH264, Rung::k360p};

bool IsNear(Color actual, Color expected) {
  return std::max({std::abs(actual.y - expected.y), std::abs(actual.u - expected.u),
                   std::abs(actual.v - expected.v)}) <= kColorTolerance;
}

// Returns the bounding box of the 4 x 4 areas that have `color`, or an empty rectangle.
Rectangle FindColor(const ImageView& image, Color color) {
  int left = image.width, top = image.height, right = 0, bottom = 0;
  for (int y = 0; y + 4 <= image.height; y += 2) {
    for (int x = 0; x + 4 <= image.width; x += 2) {
      const auto matches = [&](int offset) {
        return IsNear(image.GetPixel(x + offset % 4, y + offset / 4), color);
      };
      if (!std::ranges::all_of(std::array{0, 3, 12, 15}, matches)) continue;
      left = std::min(left, x);
      top = std::min(top, y);
      right = std::max(right, x + 4);
      bottom = y + 4;
    }
  }
  return right == 0 ? Rectangle() : Rectangle{left, top, right - left, bottom - top};
}

MATCHER_P4(IsAbout, x, y, width, height, "") {
  *result_listener << arg.x << "," << arg.y << " " << arg.width << "x" << arg.height;
  return std::max({std::abs(arg.x - x), std::abs(arg.y - y), std::abs(arg.width - width),
                   std::abs(arg.height - height)}) <= 6;
}

// Publishes a test pattern at 30 frames/s, in layers that double in size.
class PatternSender {
 public:
  PatternSender(EncodingCluster& cluster, SourceId id, Codec codec, int layer_count)
      : source{id, codec, cluster.nodes.GetNode(0).record.identity, 1},
        frame_timer_(cluster.nodes.GetNode(0).host,
                     [this, &cluster] { SendFrames(cluster.nodes.GetNode(0).host.GetNow()); }) {
    source.layers.resize(layer_count);
    layers_.resize(layer_count);
    SetSize(320, 180);
    for (int index = 0; index < layer_count; ++index) {
      const StreamLocation location = source.GetLayerLocation(index);
      layers_[index].publication = cluster.routers[0].Publish(
          location.stream_id, location.epoch,
          {.on_keyframe_request = [this, index] { layers_[index].needs_keyframe = true; },
           .on_decode_error = [this](const std::string& cause) { decode_errors.push_back(cause); }});
    }
    frame_timer_.StartPeriodic(TimeDelta(1s) / 30);
  }

  Color GetColor() const { return GetPatternColor(GetPatternIndex()); }
  bool HasSubscribers(int layer_index) const { return layers_[layer_index].publication->HasSubscribers(); }
  void SetSourceState(const SourceState& state) { layers_[0].publication->SetSourceState(state); }
  // Of the smallest layer, as it is encoded.
  void SetSize(int width, int height) {
    for (size_t index = 0; index < layers_.size(); ++index) {
      source.layers[index].format = {static_cast<uint16_t>(width << index),
                                     static_cast<uint16_t>(height << index), 30, 1, DataRate::FromKbps(500)};
      layers_[index].encoder.emplace(source.codec, source.layers[index].format);
    }
  }

  VideoSource source;
  uint16_t rotation = 0;
  bool is_sending = true;
  bool truncate_next_frame = false;
  bool truncates_all_frames = false;
  std::vector<std::string> decode_errors;

 private:
  struct Layer {
    std::unique_ptr<Publication> publication;
    std::optional<ImageEncoder> encoder;
    bool needs_keyframe = false;
  };

  int GetPatternIndex() const { return static_cast<int>(source.id.participant_id); }

  void SendFrames(Timestamp now) {
    for (int index = 0; index < std::ssize(layers_); ++index) {
      if (!is_sending || !HasSubscribers(index)) continue;
      const VideoFormat& format = source.layers[index].format;
      const Image upright =
          rotation % 180 == 0 ? Image(format.width, format.height) : Image(format.height, format.width);
      DrawTestPattern(upright.GetView(), GetPatternIndex(), ToSeconds(now.time_since_epoch()));
      Layer& layer = layers_[index];
      Frame frame = *layer.encoder->EncodeImage(
          ImagePool().CopyImage(upright.GetView(), (360 - rotation) % 360)->GetView(),
          {.epoch = Epoch{1}, .capture_time = now.time_since_epoch()},
          std::exchange(layer.needs_keyframe, false));
      frame.rotation = rotation;
      // The stream's numbering continues when its encoder is replaced.
      reference_chains_[index].LinkFrame(frame, true);
      if (std::exchange(truncate_next_frame, false) || truncates_all_frames) frame.payload.resize(4);
      layer.publication->SendFrame(std::make_shared<Frame>(std::move(frame)));
    }
  }

  std::deque<Layer> layers_;
  std::array<ReferenceChain, kMaxSimulcastLayers> reference_chains_;
  Timer frame_timer_;
};

class SoftwareEncoderTest : public testing::Test {
 protected:
  PatternSender& AddSender(Codec codec = Codec::kVp8, int layer_count = 1,
                           SourceKind kind = SourceKind::kCamera) {
    return senders.emplace_back(cluster, SourceId{ParticipantId{senders.size() + 1}, kind}, codec,
                                layer_count);
  }

  const TestViewer& WatchRendition(const StartRenditionRequest& start_request) {
    const TestViewer& viewer = cluster.AddViewer(0, cluster.StartRendition(1, start_request));
    viewer.subscription->RequestKeyframe();
    return viewer;
  }

  // Runs for `duration`, decodes all frames of `viewer`, and returns the last.
  ImageView DecodeAfter(TimeDelta duration, const TestViewer& viewer) {
    cluster.world.RunFor(duration);
    ImagePointer image;
    std::unique_ptr<ImageDecoder> decoder;
    for (const ViewedFrame& viewed : viewer.frames) {
      if (!decoder && viewed.frame->is_keyframe) decoder = CreateImageDecoder(viewed.frame->codec);
      if (decoder) image = (*decoder->DecodeFrame(viewed.frame->payload));
    }
    return images_.emplace_back(image)->GetView();
  }

  int64_t GetCounter(std::string_view name) { return cluster.nodes.GetNode(1).counters.GetCounter(name); }

  EncodingCluster cluster{2, 24, 1, EncoderKind::kSoftware};
  std::deque<PatternSender> senders;
  StartRenditionRequest request{.call_id = kTestCallId, .key = kSmallComposite};

 private:
  std::vector<ImagePointer> images_;
};

TEST_F(SoftwareEncoderTest, DrawsNamedTilesInAVoiceCall) {
  request.overlay = {.names = {{ParticipantId{1}, "Ada"}, {ParticipantId{2}, "Grace"}},
                     .name_tiles = {ParticipantId{1}, ParticipantId{2}}};
  const ImageView image = DecodeAfter(300ms, WatchRendition(request));
  for (const int x : {0, image.width / 2}) {
    const ImageView tile =
        image.Crop({x, RoundDownToEven(image.height / 4), image.width / 2, image.height / 2});
    EXPECT_NEAR(tile.GetPixel(10, 10).y, kEmptyTileColor.y, 3);
    const uint8_t* middle_row = tile.Crop({0, RoundDownToEven(tile.height / 2), tile.width, 2}).planes[0];
    EXPECT_GT(*std::max_element(middle_row, middle_row + tile.width), 150);
  }
}

TEST_F(SoftwareEncoderTest, DrawsNineLabelledTilesOfMixedCodecs) {
  request.key = kMainComposite;
  for (int index = 0; index < 9; ++index) {
    request.tiles.push_back(AddSender(index % 2 == 0 ? Codec::kVp8 : Codec::kH264).source);
  }
  request.overlay.names[ParticipantId{5}] = "Ada";
  const ImageView image = DecodeAfter(500ms, WatchRendition(request));
  for (int index = 0; index < 9; ++index) {
    EXPECT_THAT(FindColor(image, senders[index].GetColor()),
                IsAbout(index % 3 * 426, index / 3 * 240, 426, 240));
    EXPECT_EQ(IsNear(image.GetPixel(index % 3 * 426 + 4, index / 3 * 240 + 230), kNameColor), index == 4);
  }
}

TEST_F(SoftwareEncoderTest, KeepsFrameRateWhileTilesAreAddedAndRemoved) {
  const TestViewer& viewer = WatchRendition(request);
  EXPECT_THAT(FindColor(DecodeAfter(300ms, viewer), kBlack), IsAbout(0, 0, 640, 360));

  request.tiles = {AddSender().source};
  cluster.StartRendition(1, request);
  EXPECT_THAT(FindColor(DecodeAfter(400ms, viewer), senders[0].GetColor()), IsAbout(0, 0, 640, 360));

  request.tiles.push_back(AddSender().source);
  request.tiles.push_back(AddSender().source);
  senders[2].is_sending = false;
  cluster.StartRendition(1, request);
  ImageView image = DecodeAfter(400ms, viewer);
  EXPECT_THAT(FindColor(image, senders[1].GetColor()), IsAbout(320, 0, 320, 180));
  EXPECT_THAT(FindColor(image, kEmptyTileColor), IsAbout(160, 180, 320, 180));

  request.tiles = {senders[1].source};
  cluster.StartRendition(1, request);
  image = DecodeAfter(400ms, viewer);
  EXPECT_EQ(FindColor(image, senders[0].GetColor()).width, 0);
  EXPECT_THAT(FindColor(image, senders[1].GetColor()), IsAbout(0, 0, 640, 360));
  for (size_t index = 1; index < viewer.frames.size(); ++index) {
    const TimeDelta interval =
        viewer.frames[index].stamp.capture_time - viewer.frames[index - 1].stamp.capture_time;
    EXPECT_LT(std::chrono::abs(interval - 33'334us), kCompositeTimePeriod);
  }
}

TEST_F(SoftwareEncoderTest, KeepsTileUprightAndUndistortedWhenItsSourceResizesAndRotates) {
  for (const Codec codec : {Codec::kVp8, Codec::kH264}) {
    PatternSender& sender = AddSender(codec);
    sender.SetSize(640, 480);
    request.tiles = {sender.source};
    request.recording_id = "recording";
    const TestViewer& viewer = WatchRendition(request);
    EXPECT_THAT(FindColor(DecodeAfter(1100ms, viewer), sender.GetColor()), IsAbout(80, 0, 480, 360));
    sender.SetSize(320, 240);
    for (const int rotation : {0, 90, 180, 270}) {
      sender.rotation = rotation;
      const ImageView image = DecodeAfter(150ms, viewer);
      const int width = rotation % 180 == 0 ? 480 : 270;
      EXPECT_THAT(FindColor(image, sender.GetColor()), IsAbout((640 - width) / 2, 0, width, 360));
      Color stripe_color = sender.GetColor();
      stripe_color.y /= 2;
      const Rectangle stripes =
          FindColor(image.Crop({(642 - width) / 4 * 2 + 8, 0, width - 16, 360}), stripe_color);
      EXPECT_NEAR(stripes.y, 315, 6) << "rotation=" << rotation;
    }
  }
  ASSERT_EQ(cluster.recordings.size(), 1);
  const std::unique_ptr<ImageDecoder> decoder = CreateH264Decoder();
  for (const FramePointer& frame : cluster.recordings[0].frames) {
    const ImagePointer decoded = *decoder->DecodeFrame(frame->payload);
    const ImageView& image = decoded->GetView();
    EXPECT_EQ(std::pair(image.width, image.height), std::pair(640, 360));
  }
  EXPECT_GE(cluster.recordings[0].frames.size(), 100);
}

TEST_F(SoftwareEncoderTest, ShowsBadgeOnFrozenCameraButNotOnStaticScreen) {
  request.layout = CompositeLayout::kSpeaker;
  request.tiles = {AddSender(Codec::kVp8, 1, SourceKind::kScreen).source, AddSender().source};
  const TestViewer& viewer = WatchRendition(request);
  EXPECT_EQ(FindColor(DecodeAfter(400ms, viewer), kFrozenBadgeColor).width, 0);

  for (PatternSender& sender : senders) sender.is_sending = false;
  const ImageView image = DecodeAfter(400ms, viewer);
  EXPECT_NEAR(FindColor(image, kFrozenBadgeColor).x, 512, 4);
  EXPECT_THAT(FindColor(image, senders[0].GetColor()), IsAbout(0, 36, 512, 288));
  EXPECT_THAT(FindColor(image, senders[1].GetColor()), IsAbout(512, 144, 128, 72));

  senders[1].is_sending = true;
  EXPECT_EQ(FindColor(DecodeAfter(200ms, viewer), kFrozenBadgeColor).width, 0);
}

TEST_F(SoftwareEncoderTest, ShowsIndicatorOnlyWhileTheCallIsRecorded) {
  const TestViewer& viewer = WatchRendition(request);
  for (const bool is_recording : {false, true, false}) {
    request.overlay.is_recording = is_recording;
    cluster.StartRendition(1, request);
    EXPECT_EQ(FindColor(DecodeAfter(200ms, viewer), kRecordingIndicatorColor).width > 0, is_recording);
  }
}

TEST_F(SoftwareEncoderTest, IndicatorHasWarningWhileRecordingIsNotSaved) {
  const TestViewer& viewer = WatchRendition(request);
  request.overlay.is_recording = true;
  const auto measure_indicator_width = [&](bool has_recording_fault) {
    request.overlay.has_recording_fault = has_recording_fault;
    cluster.StartRendition(1, request);
    return FindColor(DecodeAfter(200ms, viewer), kRecordingIndicatorColor).width;
  };
  const int normal_width = measure_indicator_width(false);
  EXPECT_GT(measure_indicator_width(true), 2 * normal_width);
  EXPECT_NEAR(measure_indicator_width(false), normal_width, 4);
}

TEST_F(SoftwareEncoderTest, DecodesEachSourceOnceFromTheSmallestLayerThatSuffices) {
  const PatternSender& sender = AddSender(Codec::kH264, 3);
  request.tiles = {sender.source};
  WatchRendition(request);
  const TestViewer& phone = WatchRendition({.call_id = kTestCallId,
                                            .key = {sender.source.id, Codec::kVp8, Rung::k180p},
                                            .tiles = {sender.source}});
  cluster.world.RunFor(200ms);
  const int64_t decoded_count = GetCounter("encoding_frames_decoded");
  EXPECT_THAT(FindColor(DecodeAfter(1s, phone), sender.GetColor()), IsAbout(0, 0, 320, 180));
  EXPECT_EQ(GetCounter("encoding_frames_decoded") - decoded_count, 30);
  EXPECT_TRUE(!sender.HasSubscribers(0) && sender.HasSubscribers(1) && !sender.HasSubscribers(2));

  ASSERT_TRUE(cluster.CallNode(1, StopRenditionRequest{kTestCallId, request.key}));
  EXPECT_THAT(FindColor(DecodeAfter(1s, phone), sender.GetColor()), IsAbout(0, 0, 320, 180));
  EXPECT_TRUE(sender.HasSubscribers(0) && !sender.HasSubscribers(1));
}

TEST_F(SoftwareEncoderTest, RequestsKeyframeAfterUndecodableFrame) {
  request.tiles = {AddSender().source};
  const TestViewer& viewer = WatchRendition(request);
  cluster.world.RunFor(300ms);
  senders[0].truncate_next_frame = true;
  EXPECT_EQ(FindColor(DecodeAfter(500ms, viewer), kFrozenBadgeColor).width, 0);
  EXPECT_EQ(GetCounter("encoding_decode_errors"), 1);
  EXPECT_LT(
      viewer.frames.back().arrival_time.time_since_epoch() - viewer.frames.back().stamp.tiles[0].capture_time,
      50ms);
  cluster.world.RunFor(3s);
  EXPECT_THAT(senders[0].decode_errors, testing::IsEmpty());
}

TEST_F(SoftwareEncoderTest, ReportsAnUndecodableSourceToItsSenderTheTileAndTheRecording) {
  PatternSender& sender = AddSender();
  request.tiles = {sender.source};
  request.recording_id = "standup-1";
  sender.truncates_all_frames = true;
  const TestViewer& viewer = WatchRendition(request);
  // "FROZEN" is narrower.
  EXPECT_GT(FindColor(DecodeAfter(2800ms, viewer), kFrozenBadgeColor).width, 70);
  EXPECT_THAT(sender.decode_errors, testing::Contains(testing::HasSubstr("payload_size=4")));
  ASSERT_TRUE(cluster.recordings.at(0).undecodable_time);
  EXPECT_LT(
      *cluster.recordings[0].undecodable_time - cluster.recordings[0].frames.at(0)->position.capture_time,
      200ms);

  sender.truncates_all_frames = false;
  cluster.StartRendition(1, request);
  EXPECT_EQ(FindColor(DecodeAfter(500ms, viewer), kFrozenBadgeColor).width, 0);
  EXPECT_FALSE(cluster.recordings[0].undecodable_time);
}

TEST_F(SoftwareEncoderTest, ReportsAStaticPictureThatDoesNotArrive) {
  PatternSender& sender = AddSender();
  request.tiles = {sender.source};
  WatchRendition(request);
  cluster.world.RunFor(500ms);
  sender.is_sending = false;
  const auto announce_picture = [&](CaptureTime capture_time) {
    const FramePosition position{.capture_time = capture_time};
    sender.SetSourceState({.static_picture = {{position, position}}});
    for (int count = 0; count < 4; ++count) {
      cluster.StartRendition(1, request);
      cluster.world.RunFor(1s);
    }
  };
  announce_picture(CaptureTime());
  EXPECT_THAT(sender.decode_errors, testing::IsEmpty());
  announce_picture(CaptureTime(1'000'000h));
  EXPECT_THAT(sender.decode_errors, testing::Contains(testing::HasSubstr("no still picture")));
}

TEST_F(SoftwareEncoderTest, ReportsALackOfKeyframesOnlyWithoutImages) {
  PatternSender& sender = AddSender();
  request.tiles = {sender.source};
  WatchRendition(request);
  sender.SetSourceState({.lacks_keyframe = true});
  cluster.world.RunFor(2500ms);
  EXPECT_THAT(sender.decode_errors, testing::IsEmpty());
  sender.is_sending = false;
  cluster.StartRendition(1, request);
  cluster.world.RunFor(2700ms);
  EXPECT_THAT(sender.decode_errors, testing::Contains(testing::HasSubstr("no complete keyframe")));
}

}  // namespace
}  // namespace ronde
