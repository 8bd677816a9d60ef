#include <gmock/gmock.h>

#include "call/edge/remote_speech.h"
#include "recording/model/recording_id.h"
#include "testing/fake_cluster/fake_cluster.h"

namespace ronde {
namespace {

// Keeps the age of each written packet.
class AgeSink : public SpeechSink {
 public:
  explicit AgeSink(std::vector<TimeDelta>& ages) : ages_(ages) {}

  void SetRecording(const std::optional<std::string>&) override {}
  void WritePacket(const std::string&, const FramePointer&, bool, TimeDelta queue_delay) override {
    ages_.push_back(queue_delay);
  }
  void MarkDroppedPacket(const Frame&) override {}
  void MarkDroppedInterval(TimeDelta, TimeDelta) override {}
  std::optional<TrackStatus> GetTrackStatus() const override { return std::nullopt; }
  void ObserveTrackStatus(std::function<void()>) override {}

 private:
  std::vector<TimeDelta>& ages_;
};

TEST(RemoteSpeechReceiverTest, AddsTheWaitInTheTransportToThePacketsAge) {
  simulation::SimulatedWorld world;
  simulation::FakeCluster cluster(world, 2);
  simulation::FakeNode& home = cluster.GetNode(0);
  simulation::FakeNode& edge = cluster.GetNode(1);
  StreamRouter router(home.host, *home.messenger, *home.membership, home.counters);
  std::vector<TimeDelta> ages;
  EdgeContext context{home.host, *home.messenger, *home.membership, router, home.counters};
  context.create_speech_sink = [&](bool) { return std::make_unique<AgeSink>(ages); };
  const RemoteSpeechReceiver receiver(context);
  SpeechBatch batch{.stream_id = 1,
                    .recording_id = CreateRecordingId("call", home.host.GetWallTime(), 0),
                    .packets = {{.identity = "a", .packet = std::make_shared<Frame>(), .queue_delay = 30ms}}};
  for (const TimeDelta transport_delay : {0ms, 1900ms, 0ms}) {
    // The two monotonic clocks have unrelated origins.
    batch.send_time = edge.host.GetNow() + 5h;
    world.RunFor(transport_delay);
    edge.messenger->Call(home.membership->GetSelf().identity.id, batch, 1s, [](const auto&) {});
    world.RunFor(40ms);
    ++batch.first_index;
  }
  ASSERT_EQ(ages.size(), 3);
  EXPECT_NEAR(ages[0] / 1ms, 30, 5);
  EXPECT_NEAR(ages[1] / 1ms, 1930, 25);
  EXPECT_NEAR(ages[2] / 1ms, 30, 5);
}

}  // namespace
}  // namespace ronde
