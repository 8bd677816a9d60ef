#pragma once

#include <vector>

#include "base/io/timer.h"
#include "pipeline/relay/stream_router.h"
#include "testing/fake_cluster/fake_cluster.h"

namespace ronde {

inline constexpr StreamId kTestStreamId{7};
inline constexpr size_t kTestPayloadSize = 5000;

// Publishes 30 frames/s whose capture time is the simulated time, with a keyframe on request.
class TestPublisher {
 public:
  TestPublisher(Scheduler& scheduler, StreamRouter& router, Epoch epoch);
  StreamLocation GetLocation() const { return publication->GetLocation(); }

  std::unique_ptr<Publication> publication;
  Timer frame_timer;
  // The callbacks, in order: "position", "demand", "no demand" and "keyframe".
  std::vector<std::string> events;
  std::optional<FramePosition> reported_position;
  uint32_t frame_count = 0;

 private:
  void SendFrame();

  Scheduler& scheduler_;
  bool needs_keyframe_ = false;
};

struct TestSubscriber {
  TestSubscriber(StreamRouter& router, const StreamLocation& location);
  // True if the epochs never decrease, and the sequence numbers of each epoch strictly increase.
  bool AreFramesOrdered() const;
  // Returns the capture time of the first keyframe after `time`, or Timestamp::max().
  Timestamp FindKeyframeTime(Timestamp time) const;

  std::vector<FramePointer> frames;
  std::unique_ptr<Subscription> subscription;
};

// Simulated nodes with a router each.
class RelayCluster {
 public:
  explicit RelayCluster(size_t node_count, StreamRouterOptions options = {}, uint64_t seed = 1);

  // The results live as long as the cluster.
  TestPublisher& AddPublisher(size_t node_index, Epoch epoch = Epoch{1});
  TestSubscriber& AddSubscriber(size_t node_index, const StreamLocation& location);

  void CrashNode(size_t node_index);
  void SetPartitioned(size_t first_index, size_t second_index, bool is_partitioned);
  uint64_t GetCounter(size_t node_index, std::string_view name);
  // Runs for a second, and returns how many copies of a test stream each node sent.
  std::vector<int> MeasureSentCopies();

  simulation::SimulatedWorld world;
  simulation::FakeCluster nodes;
  std::vector<std::unique_ptr<StreamRouter>> routers;
  std::deque<TestPublisher> publishers;
  std::deque<TestSubscriber> subscribers;
};

}  // namespace ronde
