#include "cluster/overload/excess_estimator.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

// A node of one core with 100 clients, which has sent 100 Mbit/s at a load of 40%.
class ExcessEstimatorTest : public testing::Test {
 protected:
  void AddNormalSamples(double load = 0.4) {
    for (int index = 0; index < 100; ++index) AddSample(load, 100, 0ms);
  }
  void AddSample(double load, double sent_mbps, TimeDelta queue_delay) {
    estimator_.AddSample({.usage = {.packet_path_load = load,
                                    .queue_delay = queue_delay,
                                    .encoder_core_share = encoder_core_share_,
                                    .packet_path_core_share = load},
                          .bit_rate = sent_mbps * 1e6,
                          .client_weight = 100,
                          .lacks_encoder_time = lacks_encoder_time_});
  }

  ExcessEstimator estimator_;
  double encoder_core_share_ = 0;
  bool lacks_encoder_time_ = false;
};

TEST_F(ExcessEstimatorTest, InfersTheDemandFromTheSentRate) {
  AddNormalSamples();
  AddSample(1, 50, 30ms);
  AddSample(1, 50, 80ms);
  EXPECT_FALSE(estimator_.FindExcess());
  AddSample(1, 50, 130ms);
  const std::optional<Excess> excess = estimator_.FindExcess();
  ASSERT_TRUE(excess);
  EXPECT_NEAR(excess->demand, 2, 0.01);
  EXPECT_NEAR(excess->saturating_weight, 50, 0.5);
  EXPECT_NEAR(excess->max_client_weight, 25, 0.5);
  EXPECT_TRUE(excess->is_urgent);
}

TEST_F(ExcessEstimatorTest, IgnoresAStallAndItsBacklog) {
  AddNormalSamples(0.7);
  AddSample(1, 10, 250ms);
  for (const TimeDelta queue_delay : {240ms, 190ms, 140ms, 90ms, 40ms}) {
    EXPECT_FALSE(estimator_.FindExcess());
    AddSample(1, 140, queue_delay);
  }
  EXPECT_FALSE(estimator_.FindExcess());
}

TEST_F(ExcessEstimatorTest, IgnoresFullCoresWithoutAQueue) {
  AddNormalSamples(0.9);
  for (int index = 0; index < 10; ++index) AddSample(0.99, 100, 5ms);
  EXPECT_FALSE(estimator_.FindExcess());
}

TEST_F(ExcessEstimatorTest, KeepsMostClientsAndAllRenditionsForASlightExcess) {
  AddNormalSamples(0.9);
  for (int index = 0; index < 3; ++index) AddSample(1, 97, 30ms);
  const std::optional<Excess> excess = estimator_.FindExcess();
  ASSERT_TRUE(excess);
  EXPECT_GT(excess->max_client_weight, 70);
  EXPECT_EQ(excess->rendition_share, 0);
  EXPECT_FALSE(excess->is_urgent);
}

TEST_F(ExcessEstimatorTest, CountsTheEncodersOfAMachineThatHasSlowedDown) {
  encoder_core_share_ = 0.25;
  AddNormalSamples(0.25);
  for (int index = 0; index < 3; ++index) AddSample(1, 100, 30ms);
  const std::optional<Excess> excess = estimator_.FindExcess();
  ASSERT_TRUE(excess);
  EXPECT_NEAR(excess->demand, 2, 0.01);
  EXPECT_NEAR(excess->rendition_share, 0.65, 0.01);
}

TEST_F(ExcessEstimatorTest, MovesRenditionsBeforeClientsWhilePicturesAreSkipped) {
  AddNormalSamples();
  lacks_encoder_time_ = true;
  for (int index = 0; index < 4; ++index) AddSample(0.4, 100, 0ms);
  EXPECT_FALSE(estimator_.FindExcess());
  AddSample(0.4, 100, 0ms);
  const Excess first_excess = estimator_.FindExcess().value_or(Excess{});
  EXPECT_GT(first_excess.rendition_share, 0);
  EXPECT_EQ(first_excess.max_client_weight, 100);
  for (int index = 0; index < 20; ++index) AddSample(0.4, 100, 0ms);
  EXPECT_LT(estimator_.FindExcess().value_or(first_excess).max_client_weight, 100);
}

}  // namespace
}  // namespace ronde
