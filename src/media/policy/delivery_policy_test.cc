#include "media/policy/delivery_policy.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

#include "media/policy/delivery_options.h"
#include "media/policy/source_test_support.h"

namespace ronde {
namespace {

class DeliveryPolicyTest : public testing::Test {
 protected:
  DeliveryPlan Plan(ViewLayout layout, int budget_kbps) {
    link.budget = DataRate::FromKbps(budget_kbps);
    const ParticipantId viewer{99};
    return PlanDelivery(SelectSubscriptions({layout}, sources, viewer, 9), {sources, renditions}, link,
                        viewer);
  }
  DeliveryDecision Decide(ViewLayout layout, int budget_kbps) {
    return Plan(layout, budget_kbps).decisions.at(0);
  }
  RenditionKey GetKey(Rung rung) const { return {sources[0].id, Codec::kH264, rung}; }

  std::vector<VideoSource> sources = {CreateBrowserCamera(1)};
  std::vector<RenditionStatus> renditions;
  SubscriberLink link;
  const StreamLocation location{StreamId{5}, {NodeId{2}, Incarnation{1}}, Epoch{8}};
};

TEST_F(DeliveryPolicyTest, PhoneGetsTemporalLayersOfSmallestPictureWithoutSlot) {
  const DeliveryDecision decision = Decide(ViewLayout::kMain, 200);
  EXPECT_EQ(decision.reason, DeliveryReason::kLayerFits);
  EXPECT_EQ(decision.option->frame_rate, 15);
  EXPECT_FALSE(decision.demanded_rendition);

  const DeliveryDecision limited = Decide(ViewLayout::kMain, 70);
  EXPECT_EQ(limited.mode, DeliveryMode::kForward);
  EXPECT_EQ(limited.reason, DeliveryReason::kBandwidthLimited);
  EXPECT_EQ(limited.option->max_temporal_layer, 0);
}

TEST_F(DeliveryPolicyTest, PhoneGetsMeasuredSlidesBesideSpeakerAndNoFurtherCamera) {
  sources = {CreateBrowserCamera(1), CreateBrowserCamera(2), CreateScreenShare(2)};
  sources[2].layers[0].measured_bitrate = DataRate::FromKbps(16);
  const std::vector<DeliveryDecision> decisions = Plan(ViewLayout::kSpeaker, 200).decisions;
  EXPECT_EQ(decisions.at(0).option.value().height, 1080);
  EXPECT_EQ(decisions.at(1).option.value().frame_rate, 30);
  EXPECT_EQ(decisions.at(2).mode, DeliveryMode::kPause);

  sources[0] = CreateRoomCamera(1);
  EXPECT_EQ(Plan(ViewLayout::kSpeaker, 200).decisions.at(1).demanded_rendition, GetKey(Rung::k180p));

  sources[0].layers = {{{320, 180, 30, 1, DataRate::FromKbps(150)}}};
  const DeliveryDecision waiting = Plan(ViewLayout::kSpeaker, 200).decisions.at(1);
  EXPECT_EQ(waiting.mode, DeliveryMode::kForward);
  renditions = {{waiting.demanded_rendition.value(), location}};
  EXPECT_EQ(Plan(ViewLayout::kSpeaker, 200).decisions.at(1).mode, DeliveryMode::kTranscode);
  renditions[0].location.reset();
  EXPECT_EQ(Plan(ViewLayout::kSpeaker, 200).decisions.at(1).mode, DeliveryMode::kRefuse);
}

TEST_F(DeliveryPolicyTest, LowRateScreenLayerServesOnlySlowLinksAndSmallViews) {
  sources = {CreateScreenShare(1)};
  sources[0].layers.insert(sources[0].layers.begin(),
                           SimulcastLayer{{800, 450, 5, 1, DataRate::FromKbps(100)}});
  sources[0].layers[1].measured_bitrate = DataRate::FromKbps(16);
  EXPECT_EQ(Decide(ViewLayout::kSpeaker, 700).option.value().height, 450);
  EXPECT_EQ(Decide(ViewLayout::kMain, 5000).option.value().height, 450);
  EXPECT_EQ(ListForwardOptions(sources[0], {sources[0].id, 360, 30}).back().height, 1080);
}

TEST_F(DeliveryPolicyTest, LinkBelowEveryLayerAsksForSmallestRendition) {
  EXPECT_EQ(Decide(ViewLayout::kMain, 45).demanded_rendition, GetKey(Rung::k90p));
  const DeliveryDecision decision = Decide(ViewLayout::kMain, 10);
  EXPECT_EQ(decision.mode, DeliveryMode::kPause);
  EXPECT_FALSE(decision.demanded_rendition);
}

TEST_F(DeliveryPolicyTest, RenditionIsPendingThenRefusedThenServed) {
  sources = {CreateRoomCamera(1)};
  EXPECT_EQ(Decide(ViewLayout::kMain, 200).mode, DeliveryMode::kPending);

  renditions = {{GetKey(Rung::k180p)}};
  const DeliveryDecision refused = Decide(ViewLayout::kMain, 200);
  EXPECT_EQ(refused.mode, DeliveryMode::kRefuse);
  EXPECT_EQ(refused.reason, DeliveryReason::kEncoderBudgetExhausted);
  EXPECT_EQ(refused.demanded_rendition, GetKey(Rung::k180p));

  renditions[0].location = location;
  const DeliveryDecision served = Decide(ViewLayout::kMain, 200);
  EXPECT_EQ(served.mode, DeliveryMode::kTranscode);
  EXPECT_EQ(served.option->location, location);
}

TEST_F(DeliveryPolicyTest, UnmeasuredLinkSpendsNoSlotOnFullSizeView) {
  sources = {CreateRoomCamera(1)};
  link.is_budget_measured = false;
  EXPECT_FALSE(Decide(ViewLayout::kSpeaker, 200).demanded_rendition);
  EXPECT_EQ(Decide(ViewLayout::kMain, 200).demanded_rendition, GetKey(Rung::k180p));
  EXPECT_EQ(Decide(ViewLayout::kComposite, 200).demanded_rendition, kMainComposite);
}

TEST_F(DeliveryPolicyTest, RefusedCompositeIsDowngradedToDecodableCamera) {
  link.supports_vp8 = false;
  renditions = {{kMainComposite}};
  EXPECT_EQ(Decide(ViewLayout::kComposite, 3000).mode, DeliveryMode::kRefuse);

  sources = {CreateRoomCamera(1)};
  const DeliveryDecision decision = Decide(ViewLayout::kComposite, 3000);
  EXPECT_EQ(decision.mode, DeliveryMode::kDowngrade);
  EXPECT_EQ(decision.option->source, sources[0].id);
  EXPECT_EQ(decision.demanded_rendition, kMainComposite);
}

TEST_F(DeliveryPolicyTest, SkipsUnavailableLayer) {
  sources[0].layers[1].is_available = false;
  sources.push_back(CreateBrowserCamera(2));
  const DeliveryPlan plan = Plan(ViewLayout::kGrid, 10'000);
  EXPECT_EQ(plan.decisions[0].option->layer_index, 2);
  EXPECT_EQ(plan.decisions[1].option->layer_index, 1);
}

RC_GTEST_FIXTURE_PROP(DeliveryPolicyTest, StaysWithinBudgetAndDemandsAtMostOneRendition, ()) {
  const int source_count = *rc::gen::inRange(1, 12);
  for (int index = 2; index <= source_count; ++index) {
    sources.push_back(*rc::gen::arbitrary<bool>() ? CreateRoomCamera(index) : CreateBrowserCamera(index));
  }
  const DeliveryPlan plan = Plan(*rc::gen::element(ViewLayout::kGrid, ViewLayout::kSpeaker),
                                 *rc::gen::resize(100, rc::gen::inRange(0, 8000)));
  RC_ASSERT(plan.allocated_rate <= link.budget);
  RC_ASSERT(std::ranges::count_if(plan.decisions, [](const auto& decision) {
              return decision.demanded_rendition.has_value();
            }) <= 1);
}

}  // namespace
}  // namespace ronde
