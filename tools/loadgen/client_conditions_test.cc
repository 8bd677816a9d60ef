#include "tools/loadgen/client_conditions.h"

#include <gtest/gtest.h>

namespace ronde::tools {
namespace {

ClientConditions ComputePhoneConditions(const std::vector<const WorkloadEvent*>& events, RunTime time) {
  return ComputeClientConditions(GetClientProfile(ClientKind::kPhone), events, time);
}

TEST(ClientConditionsTest, RestoresOuterLimitWhenInnerLimitEnds) {
  const WorkloadEvent outer{.time = 10s,
                            .duration = 20s,
                            .action = EventAction::kLimitLink,
                            .downlink_rate = DataRate::FromKbps(200)};
  const WorkloadEvent inner{.time = 15s,
                            .duration = 5s,
                            .action = EventAction::kLimitLink,
                            .downlink_rate = DataRate::FromKbps(140)};
  for (const auto& [time, expected_kbps] :
       {std::pair{9s, 300}, {10s, 200}, {15s, 140}, {20s, 200}, {30s, 300}}) {
    const ClientConditions conditions = ComputePhoneConditions({&outer, &inner}, time);
    EXPECT_EQ(conditions.downlink.rate.GetKbps(), expected_kbps) << time.count();
    EXPECT_EQ(conditions.uplink.rate.GetKbps(), 300);
  }
}

TEST(ClientConditionsTest, ImpairsOnlyTheNamedDirection) {
  const WorkloadEvent event{.action = EventAction::kImpairLink,
                            .direction = ImpairedDirection::kUp,
                            .jitter = 400ms,
                            .loss_percent = 2};
  const ClientConditions conditions = ComputePhoneConditions({&event}, 1h);
  EXPECT_EQ(conditions.uplink.jitter, 400ms);
  EXPECT_DOUBLE_EQ(conditions.uplink.loss_share, 0.02);
  EXPECT_EQ(conditions.downlink.jitter, 0ms);
  EXPECT_EQ(conditions.downlink.loss_share, 0);
}

TEST(ClientConditionsTest, AddsClockOffsets) {
  const WorkloadEvent forward{.action = EventAction::kSkewClock, .clock_offset = 5s};
  const WorkloadEvent backward{.action = EventAction::kSkewClock, .clock_offset = -7s};
  EXPECT_EQ(ComputePhoneConditions({&forward, &backward}, 0s).wall_clock_offset, -2s);
}

}  // namespace
}  // namespace ronde::tools
