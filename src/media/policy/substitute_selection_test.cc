#include <gtest/gtest.h>

#include "media/policy/delivery_policy.h"
#include "media/policy/source_test_support.h"

namespace ronde {
namespace {

class SubstituteSelectionTest : public testing::Test {
 protected:
  // Refuses whichever rendition the request demands.
  DeliveryDecision DecideWithoutSlots(const std::vector<SubscriptionRequest>& requests, int budget_kbps) {
    link.budget = DataRate::FromKbps(budget_kbps);
    const auto decide = [&](const std::vector<RenditionStatus>& renditions) {
      return PlanDelivery(requests, {sources, renditions}, link, ParticipantId{99}).decisions.at(0);
    };
    return decide({{decide({}).demanded_rendition.value()}});
  }

  const SubscriptionRequest composite{kCompositeSource, 720, 30, true};
  std::vector<VideoSource> sources = {CreateBrowserCamera(1), CreateBrowserCamera(2)};
  SubscriberLink link;
};

TEST_F(SubstituteSelectionTest, RoomGetsMostRecentSpeakerThatSendsH264) {
  link.supports_vp8 = false;
  const DeliveryDecision refusal = DecideWithoutSlots({composite}, 4000);
  EXPECT_EQ(refusal.mode, DeliveryMode::kRefuse);
  EXPECT_TRUE(refusal.needs_h264_cameras);

  sources[1].codec = Codec::kH264;
  EXPECT_EQ(DecideWithoutSlots({composite}, 4000).option.value().source, sources[1].id);
  sources[0].codec = Codec::kH264;
  const DeliveryDecision downgrade = DecideWithoutSlots({composite}, 4000);
  EXPECT_EQ(downgrade.mode, DeliveryMode::kDowngrade);
  EXPECT_EQ(downgrade.reason, DeliveryReason::kEncoderBudgetExhausted);
  EXPECT_EQ(downgrade.option.value().source, sources[0].id);
  EXPECT_TRUE(downgrade.demanded_rendition);

  link.held_substitute = sources[1].id;
  EXPECT_EQ(DecideWithoutSlots({composite}, 4000).option.value().source, sources[1].id);
}

TEST_F(SubstituteSelectionTest, RoomGetsNothingBeyondItsLevelProfileOrPacketizationMode) {
  link.supports_vp8 = false;
  sources = {CreateRoomCamera(1)};
  EXPECT_EQ(DecideWithoutSlots({composite}, 4000).mode, DeliveryMode::kDowngrade);
  EXPECT_EQ(DecideWithoutSlots({{kCompositeSource, 360, 30, true}}, 4000).mode, DeliveryMode::kRefuse);
  link.supports_fragments = false;
  EXPECT_EQ(DecideWithoutSlots({composite}, 4000).mode, DeliveryMode::kRefuse);
  EXPECT_FALSE(DecideWithoutSlots({composite}, 4000).needs_h264_cameras);
  link.supports_fragments = true;
  sources[0].profile = StreamProfile::kHigh;
  EXPECT_EQ(DecideWithoutSlots({composite}, 4000).mode, DeliveryMode::kRefuse);
}

TEST_F(SubstituteSelectionTest, PhoneGetsSmallLayerOfSpeakerForScreenUnlessItHasThatCamera) {
  sources.push_back(CreateScreenShare(2));
  const SubscriptionRequest screen{sources[2].id, 180, 15, true};
  const DeliveryDecision downgrade = DecideWithoutSlots({screen}, 200);
  EXPECT_EQ(downgrade.mode, DeliveryMode::kDowngrade);
  EXPECT_EQ(downgrade.option.value().source, sources[0].id);
  EXPECT_EQ(downgrade.option.value().height, 180);
  EXPECT_EQ(DecideWithoutSlots({screen, {sources[0].id, 180, 15}}, 200).mode, DeliveryMode::kRefuse);
}

TEST_F(SubstituteSelectionTest, PhoneGetsPreviousSpeakerForRoomCameraUnlessItNamedThatCamera) {
  sources.insert(sources.begin(), CreateRoomCamera(3));
  const DeliveryDecision downgrade = DecideWithoutSlots({{sources[0].id, 180, 15, true}}, 200);
  EXPECT_EQ(downgrade.mode, DeliveryMode::kDowngrade);
  EXPECT_EQ(downgrade.option.value().source, sources[1].id);
  EXPECT_EQ(DecideWithoutSlots({{sources[0].id, 180, 15, false}}, 200).mode, DeliveryMode::kRefuse);
}

}  // namespace
}  // namespace ronde
