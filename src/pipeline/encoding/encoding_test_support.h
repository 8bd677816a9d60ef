#pragma once

#include "media/stamp/synthetic_video_stream.h"
#include "pipeline/encoding/rendition_host.h"
#include "testing/fake_cluster/fake_cluster.h"

namespace ronde {

inline const CallId kTestCallId = "standup";

// A sender with the given layers, as its ingress node publishes it.
class TestSender {
 public:
  TestSender(Scheduler& scheduler, StreamRouter& router, VideoSource video_source);
  bool HasSubscribers(int layer_index) const { return layers_.at(layer_index).publication->HasSubscribers(); }
  Publication& GetPublication(int layer_index) { return *layers_.at(layer_index).publication; }

  const VideoSource source;
  // Frames are delayed by `delay` plus up to `jitter`, in order.
  TimeDelta delay{};
  TimeDelta jitter{};
  bool is_sending = true;
  int keyframe_request_count = 0;

 private:
  struct Layer {
    SyntheticVideoStream stream;
    std::unique_ptr<Publication> publication;
    bool needs_keyframe = false;
  };
  void CaptureFrames();

  Scheduler& scheduler_;
  std::deque<Layer> layers_;
  Timestamp last_send_time_;
  Timer frame_timer_;
  CallbackGuard guard_;
};

struct ViewedFrame {
  Timestamp arrival_time;
  FramePointer frame;
  FrameStamp stamp;
};

// Keeps every frame of a stream that the router delivers.
struct TestViewer {
  TestViewer(Scheduler& scheduler, StreamRouter& router, const StreamLocation& location);
  bool AreFramesDecodable() const;

  std::vector<ViewedFrame> frames;
  std::unique_ptr<Subscription> subscription;
};

struct TestRecording {
  std::string recording_id;
  Epoch epoch{};
  std::vector<FramePointer> frames;
  std::optional<CaptureTime> undecodable_time;
  bool is_finished = false;
};

// Simulated nodes with a router and a rendition host each. Node 0 sends the requests.
class EncodingCluster {
 public:
  explicit EncodingCluster(size_t node_count, int encoder_slots = 24, uint64_t seed = 1,
                           EncoderKind encoder_kind = EncoderKind::kSynthetic);

  // The results live as long as the cluster.
  TestSender& AddBrowser(size_t node_index);
  TestSender& AddSender(size_t node_index, Codec codec, std::vector<SimulcastLayer> layers);
  TestViewer& AddViewer(size_t node_index, const StreamLocation& location);

  // Returns a request for the main composite of all senders.
  StartRenditionRequest CreateCompositeRequest() const;
  // Runs the world until the response arrives.
  template <typename Request>
  Result<typename Request::Response> CallNode(size_t node_index, const Request& request) {
    std::optional<Result<typename Request::Response>> response;
    nodes.GetNode(0).messenger->Call(NodeId(node_index), request, 5s,
                                     [&](const auto& result) { response = result; });
    RONDE_CHECK(world.RunUntil([&] { return response.has_value(); }, 6s));
    return *response;
  }
  // The rendition must start.
  StreamLocation StartRendition(size_t node_index, const StartRenditionRequest& request);
  size_t CountOwnershipKeys();

  simulation::SimulatedWorld world;
  simulation::FakeCluster nodes;
  std::deque<TestRecording> recordings;
  std::deque<StreamRouter> routers;
  std::deque<RenditionHost> hosts;
  std::deque<TestSender> senders;
  std::deque<TestViewer> viewers;
};

}  // namespace ronde
