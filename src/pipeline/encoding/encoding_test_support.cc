#include "pipeline/encoding/encoding_test_support.h"

#include <spdlog/spdlog.h>

#include "pipeline/encoding/software_encoder.h"
#include "pipeline/encoding/synthetic_encoder.h"

namespace ronde {
namespace {

constexpr double kBurnNsPerPixel = 9.5;

class TestSink : public RecordingSink {
 public:
  explicit TestSink(TestRecording& recording) : recording_(recording) {}
  ~TestSink() override { recording_.is_finished = true; }
  void WriteFrame(const FramePointer& frame) override { recording_.frames.push_back(frame); }
  void MarkReducedRate() override {}
  void MarkUndecodableSource(CaptureTime, std::optional<CaptureTime> start_time) override {
    recording_.undecodable_time = start_time;
  }
  void SuspendWriting() override {}
  void MarkActivity(Timestamp) override {}

 private:
  TestRecording& recording_;
};

}  // namespace

TestSender::TestSender(Scheduler& scheduler, StreamRouter& router, VideoSource video_source)
    : source(std::move(video_source)),
      scheduler_(scheduler),
      frame_timer_(scheduler, [this] { CaptureFrames(); }) {
  for (int index = 0; index < std::ssize(source.layers); ++index) {
    const StreamLocation location = source.GetLayerLocation(index);
    layers_.push_back(
        {SyntheticVideoStream(source.codec, source.layers[index].format, scheduler.GenerateRandom()),
         router.Publish(location.stream_id, location.epoch, {.on_keyframe_request = [this, index] {
                          layers_[index].needs_keyframe = true;
                          ++keyframe_request_count;
                        }})});
  }
  frame_timer_.StartPeriodic(TimeDelta(1s) / source.layers.front().format.frame_rate);
}

// Stamps carry the simulated time. Positions are offset from it, as they are from a real sender's clock.
void TestSender::CaptureFrames() {
  if (!is_sending) return;
  const Timestamp now = scheduler_.GetNow();
  last_send_time_ =
      std::max(last_send_time_, now + delay + TimeDelta(scheduler_.GenerateRandom() % (jitter.count() + 1)));
  for (Layer& layer : layers_) {
    const auto frame = std::make_shared<Frame>(layer.stream.GenerateFrame(
        {.source = source.id, .epoch = Epoch{source.generation}, .capture_time = now.time_since_epoch()},
        std::exchange(layer.needs_keyframe, false)));
    frame->position = {source.generation, frame->position.capture_time + 1h};
    scheduler_.ScheduleTask(last_send_time_,
                            guard_.Bind([&layer, frame] { layer.publication->SendFrame(frame); }));
  }
}

TestViewer::TestViewer(Scheduler& scheduler, StreamRouter& router, const StreamLocation& location)
    : subscription(router.Subscribe(location, {[this, &scheduler](const FramePointer& frame) {
                                      frames.push_back({scheduler.GetNow(), frame,
                                                        *ReadFrameStamp(frame->codec, frame->payload)});
                                    }})) {}

bool TestViewer::AreFramesDecodable() const {
  DecodabilityTracker tracker;
  for (const ViewedFrame& viewed : frames) {
    if (!tracker.IsDecodable(*viewed.frame)) return false;
    tracker.AcceptFrame(*viewed.frame);
  }
  return !frames.empty();
}

EncodingCluster::EncodingCluster(size_t node_count, int encoder_slots, uint64_t seed,
                                 EncoderKind encoder_kind)
    : world(seed), nodes(world, node_count, encoder_slots) {
  spdlog::set_level(spdlog::level::err);
  const auto create_sink = [this](const std::string& recording_id, Epoch epoch, const auto&) {
    return std::make_unique<TestSink>(recordings.emplace_back(TestRecording{recording_id, epoch}));
  };
  for (size_t index = 0; index < node_count; ++index) {
    simulation::FakeNode& node = nodes.GetNode(index);
    StreamRouter& router = routers.emplace_back(node.host, *node.messenger, *node.membership, node.counters);
    WorkerPool& worker_pool = node.host.GetWorkerPool();
    EncoderBackend backend =
        encoder_kind == EncoderKind::kSoftware
            ? CreateSoftwareBackend({node.host, router, worker_pool, node.counters})
            : CreateSyntheticBackend(node.host, router, node.host.GetCpuBurner(), kBurnNsPerPixel);
    hosts.emplace_back(RenditionEnvironment{node.host, *node.membership, router, node.counters,
                                            std::move(backend), create_sink},
                       *node.messenger, node.host.GetMetadataStore());
  }
}

TestSender& EncodingCluster::AddBrowser(size_t node_index) {
  return AddSender(node_index, Codec::kVp8,
                   {{{320, 180, 30, 3, DataRate::FromKbps(150)}},
                    {{640, 360, 30, 3, DataRate::FromKbps(500)}},
                    {{1280, 720, 30, 3, DataRate::FromKbps(1500)}}});
}

TestSender& EncodingCluster::AddSender(size_t node_index, Codec codec, std::vector<SimulcastLayer> layers) {
  simulation::FakeNode& node = nodes.GetNode(node_index);
  const SourceId id{ParticipantId{senders.size() + 1}, SourceKind::kCamera};
  return senders.emplace_back(node.host, routers.at(node_index),
                              VideoSource{id, codec, node.record.identity, 1, std::move(layers)});
}

TestViewer& EncodingCluster::AddViewer(size_t node_index, const StreamLocation& location) {
  return viewers.emplace_back(nodes.GetNode(node_index).host, routers.at(node_index), location);
}

StartRenditionRequest EncodingCluster::CreateCompositeRequest() const {
  StartRenditionRequest request{.call_id = kTestCallId, .key = kMainComposite};
  for (const TestSender& sender : senders) request.tiles.push_back(sender.source);
  return request;
}

StreamLocation EncodingCluster::StartRendition(size_t node_index, const StartRenditionRequest& request) {
  const StartRenditionResponse response = *CallNode(node_index, request);
  RONDE_CHECK(response.outcome == StartOutcome::kStarted);
  return response.location;
}

size_t EncodingCluster::CountOwnershipKeys() {
  return world.GetMetadataService()
      .ReadRange({.key = std::string(kOwnershipPrefix), .is_prefix = true})
      .size();
}

}  // namespace ronde
