#include "media/policy/video_shedding.h"

#include <gmock/gmock.h>

#include "media/policy/source_test_support.h"

namespace ronde {
namespace {

using testing::ElementsAre;
using Format = std::pair<int, double>;  // The height and the frame rate.

std::vector<Format> ShedGrid(SheddingLevel level) {
  const std::vector sources = {CreateBrowserCamera(1), CreateBrowserCamera(2), CreateRoomCamera(3)};
  const CallMedia media{sources};
  const std::vector requests = SelectSubscriptions({}, sources, ParticipantId{9}, 9);
  const DeliveryPlan full_plan =
      PlanDelivery(requests, media, {DataRate::FromKbps(20'000)}, ParticipantId{9});
  DeliveryPlan plan = full_plan;
  ShedVideo(level, media, plan);
  std::vector<Format> formats;
  for (size_t index = 0; index < plan.decisions.size(); ++index) {
    const DeliveryDecision& decision = plan.decisions[index];
    EXPECT_EQ(decision.reason == DeliveryReason::kNodeOverloaded,
              decision.option != full_plan.decisions[index].option);
    formats.push_back(decision.option ? Format(decision.option->height, decision.option->frame_rate)
                                      : Format());
  }
  return formats;
}

TEST(VideoSheddingTest, ReducesFrameRateThenSizeThenTilesAndStatesTheReason) {
  EXPECT_THAT(ShedGrid(SheddingLevel::kNone), ElementsAre(Format(360, 30), Format(360, 30), Format(720, 30)));
  EXPECT_THAT(ShedGrid(SheddingLevel::kHalfFrameRate),
              ElementsAre(Format(360, 15), Format(360, 15), Format(720, 30)));
  EXPECT_THAT(ShedGrid(SheddingLevel::kSmallestLayer),
              ElementsAre(Format(180, 15), Format(180, 15), Format(720, 30)));
  EXPECT_THAT(ShedGrid(SheddingLevel::kMainViewOnly), ElementsAre(Format(180, 7.5), Format(), Format()));
  EXPECT_THAT(ShedGrid(SheddingLevel::kAudioOnly), ElementsAre(Format(), Format(), Format()));
}

TEST(VideoSheddingTest, ShedsEveryViewerByOneLevelBeforeAnyByTwo) {
  EXPECT_EQ(SelectSheddingLevel(0, 0), SheddingLevel::kNone);
  EXPECT_EQ(SelectSheddingLevel(0.25, 0.2), SheddingLevel::kHalfFrameRate);
  EXPECT_EQ(SelectSheddingLevel(0.25, 0.3), SheddingLevel::kNone);
  EXPECT_EQ(SelectSheddingLevel(1.25, 0.2), SheddingLevel::kSmallestLayer);
  EXPECT_EQ(SelectSheddingLevel(1.25, 0.99), SheddingLevel::kHalfFrameRate);
  EXPECT_EQ(SelectSheddingLevel(4, 0.99), SheddingLevel::kAudioOnly);
}

}  // namespace
}  // namespace ronde
