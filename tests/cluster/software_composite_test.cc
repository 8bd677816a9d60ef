#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "base/auth/tokens.h"
#include "media/stamp/frame_stamp.h"
#include "media/video_codec/image_decoder.h"
#include "media/video_codec/test_pattern.h"
#include "platform/files.h"
#include "platform/system_client_network.h"
#include "platform/thread_worker_pool.h"
#include "server/local_cluster/local_cluster.h"
#include "tools/demo/demo_participant.h"

namespace ronde::tools {
namespace {

constexpr TimeDelta kTimeout = 30s;
constexpr int kPublisherCount = 3;

// Demo participants and a viewer of their composite, on a cluster with the default encoder.
class SoftwareCompositeTest : public testing::Test {
 protected:
  void SetUp() override {
    auto result = LocalCluster::Start(
        {.data_directory = directory_.GetPath(), .node_count = 3, .ronde_executable = RONDE_EXECUTABLE});
    ASSERT_TRUE(result) << result.GetError().message;
    cluster = *std::move(result);
    environment_.servers = cluster->GetHttpAddresses();
  }

  void AddParticipant(DemoParticipantOptions options) {
    options.token = CreateJoinToken({.call_id = "demo",
                                     .identity = std::to_string(participants.size()),
                                     .expiry_time = loop_.GetWallTime() + 1h},
                                    cluster->GetKeys().token_key);
    options.on_rejected = [](const Error& cause) { FAIL() << cause.message; };
    participants.emplace_back(environment_, std::move(options));
  }

  void InspectFrame(const Frame& frame) {
    const Result<FrameStamp> stamp = ReadFrameStamp(frame.codec, frame.payload);
    ASSERT_TRUE(stamp) << stamp.GetError().message;
    last_stamp = *stamp;
    const auto image = decoder_->DecodeFrame(frame.payload);
    ASSERT_TRUE(image && *image);
    visible_patterns_.clear();
    for (int y = 20; y < (*image)->GetView().height; y += 40) {
      for (int x = 20; x < (*image)->GetView().width; x += 40)
        AddVisiblePattern((*image)->GetView().GetPixel(x, y));
    }
    if (std::ranges::any_of(stamp->tiles, &TileStamp::is_late)) visible_patterns_.clear();
  }

  // Waits for a new frame that shows exactly these patterns, none of them frozen.
  bool WaitForPatterns(
      const std::set<int>& expected_patterns, const std::function<bool()>& condition = [] { return true; }) {
    visible_patterns_.clear();
    return loop_.RunUntil([&] { return visible_patterns_ == expected_patterns && condition(); }, kTimeout);
  }

 private:
  void AddVisiblePattern(Color color) {
    for (int index = 0; index < kPublisherCount; ++index) {
      const Color expected = GetPatternColor(index);
      if (std::abs(color.u - expected.u) + std::abs(color.v - expected.v) < 10)
        visible_patterns_.insert(index);
    }
  }

  const TemporaryDirectory directory_;
  EventLoop loop_;
  Counters counters_;
  const DtlsContext dtls_context_;
  ThreadWorkerPool worker_pool_{loop_, 2};
  const std::unique_ptr<ClientNetwork> network_ = CreateClientNetwork(loop_, counters_);
  DemoEnvironment environment_{loop_, *network_, worker_pool_, dtls_context_, counters_};
  const std::unique_ptr<ImageDecoder> decoder_ = CreateH264Decoder();
  std::set<int> visible_patterns_;

 protected:
  std::unique_ptr<LocalCluster> cluster;
  std::deque<DemoParticipant> participants;
  FrameStamp last_stamp;
};

TEST_F(SoftwareCompositeTest, ShowsEveryCameraBeforeAndAfterItsNodeIsKilled) {
  for (int index = 0; index < kPublisherCount; ++index)
    AddParticipant({.index = index, .publisher_count = kPublisherCount});
  AddParticipant({.on_composite_frame = [this](const Frame& frame) { InspectFrame(frame); }});
  ASSERT_TRUE(WaitForPatterns({0, 1, 2}));

  const NodeId encoder_node = last_stamp.writer.id;
  cluster->KillNode(static_cast<int>(encoder_node));
  ASSERT_TRUE(WaitForPatterns({0, 1, 2}, [&] { return last_stamp.writer.id != encoder_node; }));

  participants[1].Leave();
  EXPECT_TRUE(WaitForPatterns({0, 2}));
}

}  // namespace
}  // namespace ronde::tools
