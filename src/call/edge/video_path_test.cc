// The path from a sender's VideoIngress, through the relay, to the ReceiveSlots of viewers on other nodes.

#include <gmock/gmock.h>

#include "call/edge/receive_slot.h"
#include "call/edge/stream_prefetcher.h"
#include "call/edge/video_ingress.h"
#include "media/policy/delivery_policy.h"
#include "media/video_codec/image_decoder.h"
#include "media/video_codec/image_encoder.h"
#include "testing/fake_cluster/fake_cluster.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

constexpr TimeDelta kFrameInterval = 33'333us;
constexpr unsigned kAllLayers = 0b111;

// Records what a node sends to one client.
class RecordingConnection : public MediaConnection {
 public:
  struct SentFrame {
    FramePointer frame;
    uint32_t rtp_timestamp = 0;
  };

  const RtpParameters& GetParameters() const override { return parameters; }
  bool IsConnected() const override { return true; }
  bool SendFrame(int, int, const FramePointer& frame, uint32_t rtp_timestamp,
                 std::optional<uint32_t>) override {
    sent_frames.push_back({frame, rtp_timestamp});
    return true;
  }
  bool RequestKeyframe(int, int layer_index) override {
    ++keyframe_request_count;
    requested_layers |= 1 << layer_index;
    return true;
  }
  DataRate GetBandwidthEstimate() const override { return estimate; }
  void SetDesiredRate(DataRate) override {}
  void SendLivenessCheck() override { on_liveness_check(); }
  PathStatistics GetPathStatistics() const override { return path; }

  RtpParameters parameters{.tracks = {{.mid = "0"}}};
  DataRate estimate;
  PathStatistics path;
  std::function<void()> on_liveness_check = [] {};
  std::vector<SentFrame> sent_frames;
  int keyframe_request_count = 0;
  unsigned requested_layers = 0;
};

struct RecordingObserver : ParticipantObserver {
  void HandleActiveLayers(SourceKind, const std::vector<bool>& active_layers) override {
    layer_states.push_back(active_layers);
  }
  void HandleSourceError(SourceKind, std::string_view cause) override { source_errors.emplace_back(cause); }

  std::vector<std::vector<bool>> layer_states;
  std::vector<std::string> source_errors;
};

struct Viewer {
  Viewer(const EdgeContext& context, uint16_t height)
      : client{.connection = connection, .observer = observer, .meter = {context, [](auto&&...) {}}},
        slot(context, client, 0),
        requested_height(height) {}
  int GetHeight() const {
    return connection.sent_frames.empty() ? 0 : connection.sent_frames.back().frame->height;
  }

  RecordingConnection connection;
  ParticipantObserver observer;
  ReceiveSlot::Client client;
  ReceiveSlot slot;
  uint16_t requested_height;
};

class VideoPathTest : public testing::Test {
 protected:
  // The sender is on node 0, and its layers have 180, 360 and 720 lines.
  void StartSender(SourceKind kind, size_t node_count = 2, uint8_t temporal_layer_count = 1) {
    cluster_.emplace(world_, node_count);
    for (size_t index = 0; index < node_count; ++index) {
      simulation::FakeNode& node = cluster_->GetNode(index);
      StreamRouter& router =
          routers_.emplace_back(node.host, *node.messenger, *node.membership, node.counters);
      contexts_.push_back({node.host, *node.messenger, *node.membership, router, node.counters});
    }
    VideoSource source{
        {ParticipantId{1}, kind}, Codec::kVp8, routers_[0].Publish({}, {}, {})->GetLocation().origin, 1};
    for (const uint16_t height : {180, 360, 720})
      source.layers.push_back({{height, height, 30, temporal_layer_count, DataRate::FromKbps(height)}});
    ingress_.emplace(contexts_[0], source, sender_, 0, sender_observer_, [this] {
      ++source_change_count_;
      for (Viewer& viewer : viewers_) ApplyPolicy(viewer);
    });
    ingress_->HandleConnected();
  }

  Viewer& AddViewer(uint16_t height, size_t node_index = 1, DataRate estimate = {}) {
    viewers_.emplace_back(contexts_[node_index], height).connection.estimate = estimate;
    ApplyPolicy(viewers_.back());
    return viewers_.back();
  }

  void ApplyPolicy(Viewer& viewer) {
    const VideoSource& source = ingress_->GetSource();
    const std::array requests = {SubscriptionRequest{source.id, viewer.requested_height, 30, true}};
    const SubscriberLink link{DataRate::FromKbps(10'000)};
    viewer.slot.ApplyDecision(PlanDelivery(requests, {{&source, 1}}, link, ParticipantId{2}).decisions[0],
                              link.budget, false);
  }

  // A layer starts and resumes with a keyframe. The largest layer lags by `top_layer_lag_`.
  void SendPictures(int count, unsigned layer_mask = kAllLayers, TimeDelta interval = kFrameInterval) {
    for (; count > 0; --count) {
      world_.RunFor(interval);
      const unsigned keyframe_layers =
          std::exchange(sender_.requested_layers, 0) | ~std::exchange(sent_layers_, layer_mask);
      for (int index = 0; index < kMaxSimulcastLayers; ++index) {
        if ((layer_mask >> index & 1) == 0) continue;
        const CaptureTime capture_time(world_.GetNow().time_since_epoch() -
                                       (index == 2 ? top_layer_lag_ : 0ms));
        const auto frame = std::make_shared<Frame>(Frame{.epoch = Epoch{1},
                                                         .position = {1, capture_time},
                                                         .is_keyframe = (keyframe_layers >> index & 1) != 0,
                                                         .height = static_cast<uint16_t>(180 << index)});
        frame->payload.resize(1000);
        chains_[index].LinkFrame(*frame, false);
        ingress_->HandleFrame(index, frame, world_.GetNow());
      }
    }
    world_.RunFor(0ms);
  }

  // Timestamps must follow the capture times exactly, and each frame must be decodable.
  static void ExpectContinuousStream(const Viewer& viewer) {
    const RecordingConnection::SentFrame& first = viewer.connection.sent_frames.at(0);
    const RecordingConnection::SentFrame* previous = nullptr;
    DecodabilityTracker decoder;
    for (const RecordingConnection::SentFrame& sent : viewer.connection.sent_frames) {
      const TimeDelta elapsed_time = sent.frame->position.capture_time - first.frame->position.capture_time;
      ASSERT_NEAR(sent.rtp_timestamp - first.rtp_timestamp, 90'000 * ToSeconds(elapsed_time), 1);
      ASSERT_TRUE(!previous || static_cast<int32_t>(sent.rtp_timestamp - previous->rtp_timestamp) > 0);
      ASSERT_TRUE(sent.frame->is_keyframe || sent.frame->height == previous->frame->height);
      ASSERT_TRUE(decoder.IsDecodable(*sent.frame));
      decoder.AcceptFrame(*sent.frame);
      previous = &sent;
    }
  }

  simulation::SimulatedWorld world_;
  std::optional<simulation::FakeCluster> cluster_;
  std::deque<StreamRouter> routers_;
  std::deque<EdgeContext> contexts_;
  RecordingConnection sender_;
  RecordingObserver sender_observer_;
  std::optional<VideoIngress> ingress_;
  std::deque<Viewer> viewers_;
  std::array<ReferenceChain, kMaxSimulcastLayers> chains_;
  unsigned sent_layers_ = 0;
  TimeDelta top_layer_lag_{};
  int source_change_count_ = 0;
};

TEST_F(VideoPathTest, TellsDecodersWhenPacketsFormNoKeyframe) {
  StartSender(SourceKind::kCamera);
  const auto subscription = routers_[1].Subscribe(ingress_->GetSource().GetLayerLocation(0), {});
  subscription->RequestKeyframe();
  SendPictures(5);
  subscription->RequestKeyframe();
  world_.RunFor(5s);
  EXPECT_FALSE(subscription->GetSourceState().lacks_keyframe) << "the sender is silent";
  SendPictures(5);
  for (int index = 1; index <= 10; ++index) {
    ingress_->HandleKeyframeNeeded(0);
    world_.RunFor(500ms);
    if (index <= 6 || index == 10) {
      EXPECT_EQ(subscription->GetSourceState().lacks_keyframe, index == 10) << index;
    }
  }
  SendPictures(10);
  EXPECT_FALSE(subscription->GetSourceState().lacks_keyframe);
}

TEST_F(VideoPathTest, TellsSenderOfTheStartAndEndOfDecodeErrors) {
  StartSender(SourceKind::kCamera);
  for (int index = 0; index < 10; ++index) {
    routers_[index / 5].ReportDecodeError(ingress_->GetSource().GetLayerLocation(0), "too large");
    world_.RunFor(500ms);
  }
  EXPECT_THAT(sender_observer_.source_errors, testing::ElementsAre("too large"));
  world_.RunFor(2s);
  EXPECT_THAT(sender_observer_.source_errors, testing::ElementsAre("too large", ""));
}

TEST_F(VideoPathTest, ReplaysStaticScreenWhoseSenderIgnoresKeyframeRequests) {
  StartSender(SourceKind::kScreen);
  const Viewer& first_viewer = AddViewer(720);
  SendPictures(50);
  world_.RunFor(5s);
  const size_t frame_count = first_viewer.connection.sent_frames.size();
  const Viewer& late_viewer = AddViewer(720);
  world_.RunFor(2s);
  ASSERT_FALSE(late_viewer.connection.sent_frames.empty());
  EXPECT_EQ(late_viewer.connection.sent_frames.back().frame->position,
            first_viewer.connection.sent_frames.back().frame->position);
  EXPECT_EQ(first_viewer.connection.sent_frames.size(), frame_count);
  const int request_count = sender_.keyframe_request_count;
  world_.RunFor(5s);
  EXPECT_EQ(sender_.keyframe_request_count, request_count);
}

TEST_F(VideoPathTest, ReplaysNothingOfAScreenThatWasTurnedOff) {
  StartSender(SourceKind::kScreen);
  SendPictures(3);
  ingress_->SetPublished(false);
  const Viewer& local_viewer = AddViewer(720, 0, DataRate::FromKbps(20'000));
  const Viewer& remote_viewer = AddViewer(720);
  world_.RunFor(5s);
  EXPECT_THAT(local_viewer.connection.sent_frames, testing::IsEmpty());
  EXPECT_THAT(remote_viewer.connection.sent_frames, testing::IsEmpty());
  SendPictures(3);
  EXPECT_EQ(local_viewer.GetHeight(), 720);
  EXPECT_EQ(remote_viewer.GetHeight(), 720);
}

TEST_F(VideoPathTest, MarksAllButTheLastFrameOfAReplayAsOutdated) {
  StartSender(SourceKind::kScreen);
  SendPictures(50);
  world_.RunFor(5s);
  const Viewer& viewer = AddViewer(720);
  world_.RunFor(3s);
  ASSERT_EQ(viewer.connection.sent_frames.size(), 50);
  for (size_t index = 0; index < 50; ++index)
    EXPECT_EQ(viewer.connection.sent_frames[index].frame->is_outdated, index < 49) << index;
}

struct InlineWorkerPool : WorkerPool {
  void SubmitWork(WorkItem item) override { item.work(); }
  TimeDelta GetCpuTime() const override { return {}; }
};

TEST_F(VideoPathTest, SendsOnlyTheCurrentSlideToAViewerWhoWasAdmittedLater) {
  StartSender(SourceKind::kScreen);
  InlineWorkerPool worker_pool;
  contexts_[0].codec_pool = &worker_pool;
  ImageEncoder encoder(Codec::kVp8, {720, 720, 5, 1, DataRate::FromKbps(720)});
  for (const uint8_t luma : {40, 80, 120}) {
    const Image image(720, 720);
    FillImage(image.GetView(), {luma});
    Frame frame = *encoder.EncodeImage(image.GetView(), {}, false);
    frame.epoch = Epoch{1};
    frame.position = {1, CaptureTime(world_.GetNow().time_since_epoch())};
    for (int index = 0; index < kMaxSimulcastLayers; ++index)
      ingress_->HandleFrame(index, std::make_shared<Frame>(frame), world_.GetNow());
    world_.RunFor(4s);
  }
  for (const size_t node_index : {0, 1}) {
    Viewer& viewer = viewers_.emplace_back(contexts_[node_index], 720);
    viewer.client.admission_time = contexts_[node_index].scheduler.GetNow();
    ApplyPolicy(viewer);
    world_.RunFor(8s);
    ASSERT_EQ(viewer.connection.sent_frames.size(), 1);
    const Result<ImagePointer> image =
        CreateVp8Decoder()->DecodeFrame(viewer.connection.sent_frames[0].frame->payload);
    EXPECT_NEAR((*image)->GetView().GetPixel(99, 99).y, 120, 10);
  }
}

TEST_F(VideoPathTest, SendsAStillPictureToAViewerWhoReturnsToAStaticScreen) {
  StartSender(SourceKind::kScreen);
  InlineWorkerPool worker_pool;
  contexts_[0].codec_pool = &worker_pool;
  ImageEncoder encoder(Codec::kVp8, {720, 720, 5, 1, DataRate::FromKbps(720)});
  const auto send_slide = [&](uint8_t luma) {
    const Image image(720, 720);
    FillImage(image.GetView(), {luma});
    const auto frame = std::make_shared<Frame>(*encoder.EncodeImage(image.GetView(), {}, false));
    frame->epoch = Epoch{1};
    frame->position = {1, CaptureTime(world_.GetNow().time_since_epoch())};
    for (int index = 0; index < kMaxSimulcastLayers; ++index)
      ingress_->HandleFrame(index, std::make_shared<Frame>(*frame), world_.GetNow());
    world_.RunFor(4s);
  };
  // Decodes from the viewer's frame with `first_index` on, and returns the luma of each picture.
  const auto list_slides = [](const Viewer& viewer, size_t first_index) {
    const std::unique_ptr<ImageDecoder> decoder = CreateVp8Decoder();
    std::vector<int> slides;
    for (const auto& sent : std::span(viewer.connection.sent_frames).subspan(first_index))
      slides.push_back(((*decoder->DecodeFrame(sent.frame->payload))->GetView().GetPixel(99, 99).y + 20) /
                       40);
    return slides;
  };
  Viewer& returning_viewer = AddViewer(720);
  const Viewer& steady_viewer = AddViewer(720);
  world_.RunFor(100ms);
  send_slide(40);
  send_slide(80);
  for (const size_t first_index : {2, 3}) {
    returning_viewer.slot.ApplyDecision(std::nullopt, {}, false);
    ApplyPolicy(returning_viewer);
    world_.RunFor(4s);
    EXPECT_THAT(list_slides(returning_viewer, first_index), testing::ElementsAre(2));
    const std::optional<StaticPicture> announced =
        routers_[0].Subscribe(ingress_->GetSource().GetLayerLocation(2), {})->GetSourceState().static_picture;
    EXPECT_EQ(announced.value().repetition_position,
              returning_viewer.connection.sent_frames.back().frame->position);
  }
  // The sender's next frame is no keyframe, and is not decodable after a still picture.
  send_slide(120);
  EXPECT_THAT(list_slides(returning_viewer, 4), testing::ElementsAre(3));
  EXPECT_THAT(list_slides(steady_viewer, 0), testing::ElementsAre(1, 2, 3));
  const auto& frames = returning_viewer.connection.sent_frames;
  for (size_t index = 1; index < frames.size(); ++index)
    EXPECT_GT(frames[index].frame->position, frames[index - 1].frame->position);

  ingress_->SetPublished(false);
  returning_viewer.slot.ApplyDecision(std::nullopt, {}, false);
  ApplyPolicy(returning_viewer);
  world_.RunFor(4s);
  EXPECT_EQ(frames.size(), 5);
}

// A screen with real pictures, whose sender ignores keyframe requests.
class StaticScreenPathTest : public VideoPathTest {
 protected:
  StaticScreenPathTest() {
    StartSender(SourceKind::kScreen);
    contexts_[0].codec_pool = &worker_pool_;
  }

  Frame EncodeSlide(uint8_t luma) {
    const Image image(720, 720);
    FillImage(image.GetView(), {luma});
    return *encoder_.EncodeImage(image.GetView(), {}, false);
  }

  void SendFrame(Frame frame) {
    world_.RunFor(100ms);
    frame.epoch = Epoch{1};
    frame.position = {1, CaptureTime(world_.GetNow().time_since_epoch())};
    for (int index = 0; index < kMaxSimulcastLayers; ++index)
      ingress_->HandleFrame(index, std::make_shared<Frame>(frame), world_.GetNow());
  }

  static int DecodeLastLuma(const Viewer& viewer) {
    const std::unique_ptr<ImageDecoder> decoder = CreateVp8Decoder();
    int luma = -1;
    for (const auto& sent : viewer.connection.sent_frames)
      luma = (*decoder->DecodeFrame(sent.frame->payload))->GetView().GetPixel(99, 99).y;
    return luma;
  }

  InlineWorkerPool worker_pool_;
  ImageEncoder encoder_{Codec::kVp8, {720, 720, 5, 1, DataRate::FromKbps(720)}};
};

TEST_F(StaticScreenPathTest, ShowsTheLastSlideAfterAnyNumberOfBytesSinceTheKeyframe) {
  int luma = 40;
  for (const int frame_count : {20, 300}) {
    for (int index = 0; index < frame_count; ++index) {
      Frame frame = EncodeSlide(luma);
      frame.payload.resize(100'000);
      SendFrame(std::move(frame));
    }
    SendFrame(EncodeSlide(luma += 40));
    const Viewer& viewer = AddViewer(720);
    world_.RunFor(4s);
    EXPECT_NEAR(DecodeLastLuma(viewer), luma, 10) << frame_count;
    viewers_.clear();
  }
}

TEST_F(StaticScreenPathTest, RequestsAKeyframeBeforeItDecodesFramesInAdvance) {
  AddViewer(720);
  world_.RunFor(1s);
  SendFrame(EncodeSlide(40));
  const int request_count = sender_.keyframe_request_count;
  for (int mebibyte_count = 1; mebibyte_count <= 7; ++mebibyte_count) {
    EXPECT_EQ(sender_.keyframe_request_count, request_count);
    Frame frame = EncodeSlide(40);
    frame.payload.resize(1'000'000);
    SendFrame(std::move(frame));
  }
  world_.RunFor(1s);
  EXPECT_GT(sender_.keyframe_request_count, request_count);
}

TEST_F(StaticScreenPathTest, ReplacesALastSlideThatTheViewerCannotDecode) {
  const Viewer& viewer = AddViewer(720);
  SendFrame(EncodeSlide(40));
  Frame slide = EncodeSlide(80);
  // The viewer has not received the frame that this one names as its reference.
  slide.references[0] = slide.sequence++;
  SendFrame(std::move(slide));
  world_.RunFor(1s);
  ASSERT_NEAR(DecodeLastLuma(viewer), 40, 10);
  world_.RunFor(4s);
  EXPECT_NEAR(DecodeLastLuma(viewer), 80, 10);
}

TEST_F(StaticScreenPathTest, FlagsTheScreenFromTheLossOfItsLastSlideUntilItsNextFrame) {
  const auto subscription = routers_[1].Subscribe(ingress_->GetSource().GetLayerLocation(0), {});
  ingress_->SetPublished(true);
  SendFrame(EncodeSlide(40));
  world_.RunFor(1s);
  ingress_->HandleKeyframeNeeded(0);
  world_.RunFor(60s);
  EXPECT_TRUE(subscription->GetSourceState().is_sender_silent);
  EXPECT_TRUE(subscription->GetSourceState().lacks_keyframe);
  SendPictures(1);
  world_.RunFor(1s);
  EXPECT_FALSE(subscription->GetSourceState().is_sender_silent);
  EXPECT_FALSE(subscription->GetSourceState().lacks_keyframe);
}

TEST_F(VideoPathTest, TellsOtherNodesWhenTheSenderOfAScreenIsSilent) {
  StartSender(SourceKind::kScreen);
  const auto subscription = routers_[1].Subscribe(ingress_->GetSource().GetLayerLocation(0), {});
  const auto is_silent_after = [&](TimeDelta duration) {
    world_.RunFor(duration);
    return subscription->GetSourceState().is_sender_silent;
  };
  bool is_link_up = true;
  sender_.path.last_receive_time = contexts_[0].scheduler.GetNow();
  sender_.on_liveness_check = [&] {
    if (is_link_up)
      sender_.path = {.last_receive_time = contexts_[0].scheduler.GetNow(),
                      .has_answered_liveness_check = true};
  };
  ingress_->SetPublished(true);
  EXPECT_FALSE(is_silent_after(10s));
  is_link_up = false;
  EXPECT_TRUE(is_silent_after(250ms));
  // A slide may have been lost meanwhile.
  is_link_up = true;
  EXPECT_TRUE(is_silent_after(1s));
  EXPECT_FALSE(is_silent_after(1s));
  ingress_->HandleKeyframeNeeded(1);
  EXPECT_FALSE(is_silent_after(100ms));
  ingress_->HandleKeyframeNeeded(0);
  EXPECT_TRUE(is_silent_after(100ms));
}

TEST_F(VideoPathTest, WaitsForTheConsentChecksOfASenderThatIgnoresLivenessChecks) {
  StartSender(SourceKind::kScreen);
  const auto subscription = routers_[1].Subscribe(ingress_->GetSource().GetLayerLocation(0), {});
  ingress_->SetPublished(true);
  for (int count = 0; count < 20; ++count) {
    sender_.path.last_receive_time = contexts_[0].scheduler.GetNow();
    world_.RunFor(100ms);
  }
  world_.RunFor(250ms);
  ExpectKnownIssue("2.11", subscription->GetSourceState().is_sender_silent);
  world_.RunFor(5750ms);
  EXPECT_FALSE(subscription->GetSourceState().is_sender_silent);
  world_.RunFor(700ms);
  EXPECT_TRUE(subscription->GetSourceState().is_sender_silent);
}

TEST_F(VideoPathTest, DetectsTheSilentMicrophoneOfASenderThatIgnoresLivenessChecks) {
  StartSender(SourceKind::kScreen);
  const auto subscription = routers_[1].Subscribe(ingress_->GetSource().GetLayerLocation(0), {});
  ingress_->SetMicrophoneClock([this] { return sender_.path.last_receive_time; });
  ingress_->SetPublished(true);
  for (int count = 0; count < 10; ++count) {
    sender_.path.last_receive_time = contexts_[0].scheduler.GetNow();
    world_.RunFor(400ms);
  }
  EXPECT_FALSE(subscription->GetSourceState().is_sender_silent);
  world_.RunFor(500ms);
  EXPECT_TRUE(subscription->GetSourceState().is_sender_silent);
}

TEST_F(VideoPathTest, StartsNoViewerAtRecoveryPointAndHasItsSourceTranscoded) {
  StartSender(SourceKind::kCamera);
  const Viewer& viewer = AddViewer(180);
  ReferenceChain chain;
  for (int index = 0; index < 90; ++index) {
    world_.RunFor(kFrameInterval);
    const auto frame =
        std::make_shared<Frame>(Frame{.epoch = Epoch{1},
                                      .position = {1, CaptureTime(world_.GetNow().time_since_epoch())},
                                      .is_keyframe = index % 15 == 0,
                                      .refresh = index % 15 == 0 ? Refresh::kGradual : Refresh::kInstant});
    chain.LinkFrame(*frame, false);
    ingress_->HandleFrame(0, frame, world_.GetNow());
  }
  EXPECT_THAT(viewer.connection.sent_frames, testing::IsEmpty());
  EXPECT_EQ(viewer.slot.GetDecision()->reason, DeliveryReason::kRenditionStarting);
}

TEST_F(VideoPathTest, KeepsTimestampsExactAcross100LayerSwitches) {
  StartSender(SourceKind::kCamera);
  Viewer& viewer = AddViewer(180);
  for (int index = 0; index < 200; ++index) {
    top_layer_lag_ = index < 100 ? 0ms : 3 * kFrameInterval;
    viewer.requested_height = index % 2 == 0 ? 180 : 720;
    ApplyPolicy(viewer);
    SendPictures(45);
    ASSERT_EQ(viewer.GetHeight(), viewer.requested_height) << "index=" << index;
  }
  ExpectContinuousStream(viewer);
}

TEST_F(VideoPathTest, FallsBackToHighestActiveLayerAndReturns) {
  StartSender(SourceKind::kCamera);
  const Viewer& viewer = AddViewer(720);
  SendPictures(60, 0b101);
  EXPECT_EQ(viewer.GetHeight(), 720);
  SendPictures(60, 0b001);
  EXPECT_EQ(viewer.GetHeight(), 180);
  SendPictures(240, 0b001);
  SendPictures(15, 0b101);
  EXPECT_EQ(viewer.GetHeight(), 720);
  ExpectContinuousStream(viewer);
}

TEST_F(VideoPathTest, DoesNotWaitForLayerThatNeverStarts) {
  StartSender(SourceKind::kCamera);
  const Viewer& viewer = AddViewer(720);
  SendPictures(21, 0b011);
  EXPECT_EQ(viewer.GetHeight(), 360);
}

TEST_F(VideoPathTest, KeepsStaticScreenAndRepeatsLostKeyframeRequest) {
  StartSender(SourceKind::kScreen);
  const Viewer& first_viewer = AddViewer(720);
  SendPictures(3, kAllLayers, 1s);
  ASSERT_EQ(first_viewer.GetHeight(), 720);
  sender_.keyframe_request_count = 0;
  SendPictures(5, kAllLayers, 4s);
  EXPECT_EQ(sender_.keyframe_request_count, 0);

  const Viewer& second_viewer = AddViewer(720);
  ASSERT_TRUE(world_.RunUntil([&] { return std::exchange(sender_.requested_layers, 0) != 0; }, 1s));
  SendPictures(2, kAllLayers, 1s);
  EXPECT_EQ(second_viewer.GetHeight(), 720);
  EXPECT_EQ(source_change_count_, 0);
  ExpectContinuousStream(first_viewer);
}

TEST_F(VideoPathTest, FallsBackToSmallestScreenLayerWhileLargerOnesAreMissing) {
  StartSender(SourceKind::kScreen);
  AddViewer(90);
  const Viewer& viewer = AddViewer(720);
  SendPictures(40, 0b001, 200ms);
  EXPECT_EQ(viewer.GetHeight(), 180);
  EXPECT_EQ(ingress_->GetSource().layers[0].measured_bitrate.value_or(DataRate()).GetKbps(), 45);
  SendPictures(10, kAllLayers, 200ms);
  EXPECT_EQ(viewer.GetHeight(), 720);
}

TEST_F(VideoPathTest, WithdrawsDeclaredTemporalLayersThatSenderLacks) {
  StartSender(SourceKind::kCamera, 2, 3);
  SendPictures(20);
  EXPECT_EQ(ingress_->GetSource().layers[0].format.temporal_layer_count, 3);
  SendPictures(20);
  EXPECT_EQ(ingress_->GetSource().layers[0].format.temporal_layer_count, 1);
}

class KeyframeRateTest : public VideoPathTest, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(ViewerNodeCounts, KeyframeRateTest, testing::Values(1, 20));

TEST_P(KeyframeRateTest, LimitsRequestsToOnePerSecond) {
  StartSender(SourceKind::kCamera, GetParam() + 1);
  std::vector<std::unique_ptr<Subscription>> subscriptions;
  subscriptions.reserve(routers_.size());
  for (StreamRouter& router : routers_)
    subscriptions.push_back(
        router.Subscribe(ingress_->GetSource().GetLayerLocation(2), {[](const auto&) {}}));
  for (int index = 0; index < 30 * 30; ++index) {
    for (const auto& subscription : subscriptions) subscription->RequestKeyframe();
    SendPictures(1);
  }
  EXPECT_NEAR(sender_.keyframe_request_count, 30, 2);
}

TEST_F(VideoPathTest, SharesOneKeyframeLimitAndKeepsLowerLayersActiveForSpatialLayers) {
  sender_.parameters.tracks[0].spatial_layer_count = 3;
  StartSender(SourceKind::kScreen);
  AddViewer(360);
  world_.RunFor(3s);
  EXPECT_EQ(sender_.requested_layers, 0b001);
  EXPECT_THAT(sender_observer_.layer_states, testing::ElementsAre(testing::ElementsAre(true, true, false)));
}

TEST_F(VideoPathTest, StartsLateViewerFromCachedFramesWithCompressedTimestamps) {
  StartSender(SourceKind::kCamera);
  AddViewer(360);
  SendPictures(4);
  const int request_count = sender_.keyframe_request_count;
  const auto& frames = AddViewer(360, 1, DataRate::FromKbps(2000)).connection.sent_frames;
  const size_t replay_count = frames.size();
  ASSERT_EQ(replay_count, 3);
  EXPECT_TRUE(frames[0].frame->is_keyframe);
  EXPECT_EQ(frames.back().rtp_timestamp - frames[0].rtp_timestamp, 90 * (replay_count - 1));
  SendPictures(10);
  ASSERT_GE(frames.size(), replay_count + 10);
  EXPECT_NEAR(frames[replay_count].rtp_timestamp - frames[replay_count - 1].rtp_timestamp, 3000, 1);
  EXPECT_EQ(sender_.keyframe_request_count, request_count);
}

TEST_F(VideoPathTest, RequestsKeyframeIfReplayWouldOverloadLinkOrHaveTooManyFrames) {
  StartSender(SourceKind::kCamera);
  AddViewer(360);
  SendPictures(4);
  const Viewer& slow_viewer = AddViewer(360, 1, DataRate::FromKbps(1));
  EXPECT_EQ(slow_viewer.GetHeight(), 0);
  SendPictures(1);
  const Viewer& late_viewer = AddViewer(360, 1, DataRate::FromKbps(20'000));
  EXPECT_EQ(late_viewer.GetHeight(), 0);
  SendPictures(35);
  EXPECT_EQ(slow_viewer.GetHeight(), 360);
  EXPECT_EQ(late_viewer.GetHeight(), 360);
}

TEST_F(VideoPathTest, ReplaysManyFramesOnlyWithinAllowance) {
  StartSender(SourceKind::kCamera);
  AddViewer(360);
  SendPictures(14);
  size_t allowance = 15;
  for (const int expected_height : {360, 0}) {
    Viewer& viewer = viewers_.emplace_back(contexts_[1], 360);
    viewer.connection.estimate = DataRate::FromKbps(20'000);
    viewer.client.replay_allowance = &allowance;
    ApplyPolicy(viewer);
    EXPECT_EQ(viewer.GetHeight(), expected_height);
    EXPECT_EQ(allowance, 5);
  }
}

TEST_F(VideoPathTest, DoesNotReplayFramesThatResumedViewerHasSeen) {
  StartSender(SourceKind::kCamera);
  const Viewer& first_viewer = AddViewer(360);
  SendPictures(4);
  const FramePosition position = first_viewer.connection.sent_frames.at(1).frame->position;
  Viewer& viewer = viewers_.emplace_back(contexts_[1], 360);
  viewer.connection.estimate = DataRate::FromKbps(20'000);
  viewer.client.positions[ingress_->GetSource().id] = position;
  ApplyPolicy(viewer);
  SendPictures(35);
  EXPECT_TRUE(viewer.connection.sent_frames.at(0).frame->is_keyframe);
  EXPECT_GT(viewer.connection.sent_frames[0].frame->position, position);
}

TEST_F(VideoPathTest, DoesNotReplayFramesThatPreviousConnectionMayHaveDelivered) {
  StartSender(SourceKind::kCamera);
  AddViewer(360);
  SendPictures(4);
  Viewer& viewer = viewers_.emplace_back(contexts_[1], 360);
  viewer.connection.estimate = DataRate::FromKbps(20'000);
  viewer.client.min_replay_time = contexts_[1].scheduler.GetNow();
  ApplyPolicy(viewer);
  EXPECT_EQ(viewer.GetHeight(), 0);
  SendPictures(35);
  EXPECT_EQ(viewer.GetHeight(), 360);
}

// The parameter is a step of the cluster clock just before the resume.
class ClockStepVideoPathTest : public VideoPathTest, public testing::WithParamInterface<TimeDelta> {};
INSTANTIATE_TEST_SUITE_P(Steps, ClockStepVideoPathTest, testing::Values(0s, -1h));

TEST_P(ClockStepVideoPathTest, SkipsLateKeyframeThatPreviousConnectionMayHaveDelivered) {
  StartSender(SourceKind::kCamera);
  AddViewer(360);
  SendPictures(60);
  // The frames of the next 150 ms are on their way to node 1 when the viewer resumes there.
  world_.GetNetwork().SetConditions(cluster_->GetNode(0).host, cluster_->GetNode(1).host,
                                    simulation::LinkConditions{.delay = 150ms});
  sender_.requested_layers = kAllLayers;
  SendPictures(3);
  for (const size_t index : {0, 1}) cluster_->GetNode(index).host.StepWallClock(GetParam());
  const CaptureTime resume_time(world_.GetNow().time_since_epoch());
  Viewer& viewer = viewers_.emplace_back(contexts_[1], 360);
  viewer.client.min_publish_time = world_.GetNow();
  ApplyPolicy(viewer);
  SendPictures(60);
  EXPECT_GT(viewer.connection.sent_frames.at(0).frame->position.capture_time, resume_time);
}

TEST_F(VideoPathTest, PrefetchesKeyframeToViewersNodeAndThenUnsubscribes) {
  StartSender(SourceKind::kCamera);
  SendPictures(90);
  StreamPrefetcher prefetcher(contexts_[1].scheduler, routers_[1]);
  prefetcher.AddStream(ingress_->GetSource().GetLayerLocation(1), 1s);
  SendPictures(3);
  EXPECT_THAT(sender_observer_.layer_states.back(), testing::ElementsAre(false, true, false));
  EXPECT_EQ(AddViewer(360, 1, DataRate::FromKbps(2000)).GetHeight(), 360);
  viewers_.clear();
  SendPictures(120);
  EXPECT_THAT(sender_observer_.layer_states.back(), testing::ElementsAre(false, false, false));
}

}  // namespace
}  // namespace ronde
