#include "call/controller/refused_joins.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

TEST(RefusedJoinsTest, SeriesLastsWhileItsClientWasToldToWait) {
  RefusedJoins joins;
  joins.AddAttempt("alice", WallTime(100s), /*retry_after=*/30s);
  for (WallTime now(100s); now < WallTime(160s); now += 250ms) joins.RunMaintenance(now);
  EXPECT_EQ(joins.FindSeries("alice", WallTime(131s)).value().first_time, WallTime(100s));
  EXPECT_FALSE(joins.FindSeries("alice", WallTime(141s)));
}

}  // namespace
}  // namespace ronde
