#include "tools/loadgen/link_model.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "testing/simulated_io/simulated_world.h"

namespace ronde::tools {
namespace {

constexpr Timestamp kStartTime(100s);

int CountAdmittedPackets(LinkModel& link, int packet_count, int64_t ip_size, TimeDelta spacing) {
  int admitted_count = 0;
  for (int index = 0; index < packet_count; ++index) {
    if (link.AdmitPacket(kStartTime + spacing * index, ip_size)) ++admitted_count;
  }
  return admitted_count;
}

class LinkModelTest : public testing::Test {
 protected:
  simulation::SimulatedWorld world_;
  Scheduler& scheduler_ = world_.AddHost();
};

TEST_F(LinkModelTest, SpacesBurstAtLinkRate) {
  LinkModel link(scheduler_, {DataRate::FromKbps(1024), 15ms});
  EXPECT_EQ(link.AdmitPacket(kStartTime, 1280), kStartTime + 15ms);
  EXPECT_EQ(link.AdmitPacket(kStartTime, 1280), kStartTime + 25ms);
  EXPECT_EQ(link.AdmitPacket(kStartTime, 640), kStartTime + 30ms);
}

TEST_F(LinkModelTest, QueuesTheLargerOf250MillisecondsAnd12Kilobytes) {
  // The first packet of a burst uses the bucket, not the queue.
  LinkModel slow_link(scheduler_, {DataRate::FromKbps(300)});
  EXPECT_EQ(CountAdmittedPackets(slow_link, 1000, 1000, {}), 1 + 12);
  LinkModel fast_link(scheduler_, {DataRate::FromKbps(4000)});
  EXPECT_EQ(CountAdmittedPackets(fast_link, 1000, 1000, {}), 1 + 125);
}

TEST_F(LinkModelTest, LosesTheConfiguredShare) {
  LinkModel link(scheduler_, {.rate = DataRate::FromKbps(20'000), .loss_share = 0.1});
  EXPECT_NEAR(CountAdmittedPackets(link, 10'000, 100, 1ms), 9000, 100);
  link.SetConditions({.rate = DataRate::FromKbps(20'000), .is_down = true});
  EXPECT_FALSE(link.AdmitPacket(kStartTime + 1min, 100));
}

TEST_F(LinkModelTest, ReordersTheConfiguredShare) {
  LinkModel link(scheduler_, {.rate = DataRate::FromKbps(20'000), .reorder_share = 0.05});
  int delayed_count = 0;
  for (Timestamp time = kStartTime; time < kStartTime + 10s; time += 1ms) {
    if (link.AdmitPacket(time, 100) == time + LinkModel::kReorderDelay) ++delayed_count;
  }
  EXPECT_NEAR(delayed_count, 500, 80);
}

RC_GTEST_FIXTURE_PROP(LinkModelTest, KeepsOrderAndRateWithJitter, ()) {
  const auto rate = DataRate::FromKbps(*rc::gen::inRange(100, 20'000));
  const TimeDelta jitter = 1ms * *rc::gen::inRange(0, 400);
  LinkModel link(scheduler_, {.rate = rate, .delay = 15ms, .jitter = jitter});
  Timestamp entry_time = kStartTime;
  Timestamp last_delivery_time;
  TimeDelta transmission_time{};
  for (int index = 0; index < 200; ++index) {
    entry_time += 1us * *rc::gen::inRange(0, 5000);
    const int ip_size = *rc::gen::inRange(60, 1280);
    const std::optional<Timestamp> delivery_time = link.AdmitPacket(entry_time, ip_size);
    if (!delivery_time) continue;
    transmission_time += rate.GetTransmissionTime(ip_size);
    const Timestamp earliest_departure_time = std::max(
        entry_time, kStartTime + transmission_time - rate.GetTransmissionTime(LinkModel::kBucketSize));
    RC_ASSERT(*delivery_time > last_delivery_time);
    RC_ASSERT(*delivery_time >= earliest_departure_time + 15ms);
    last_delivery_time = *delivery_time;
  }
}

}  // namespace
}  // namespace ronde::tools
