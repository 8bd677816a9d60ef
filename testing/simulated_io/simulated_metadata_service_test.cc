#include <gmock/gmock.h>

#include "testing/simulated_io/simulated_world.h"

namespace ronde::simulation {
namespace {

class SimulatedMetadataServiceTest : public testing::Test {
 protected:
  Result<MetadataResponse> Execute(MetadataTransaction transaction) {
    std::vector<Result<MetadataResponse>> results;
    host.GetMetadataStore().ExecuteTransaction(std::move(transaction), [&](Result<MetadataResponse> result) {
      results.push_back(std::move(result));
    });
    world.RunFor(3s);
    EXPECT_EQ(results.size(), 1);
    return results.at(0);
  }

  SimulatedWorld world;
  SimulatedHost& host = world.AddHost();
  SimulatedMetadataService& service = world.GetMetadataService();
};

TEST_F(SimulatedMetadataServiceTest, ComparesAndSwapsAndReadsEitherWay) {
  const MetadataResponse first = *Execute({.conditions = {{"key", 0}}, .writes = {{"key", "first"}}});
  const MetadataResponse second =
      *Execute({.conditions = {{"key", 0}}, .writes = {{"key", "second"}}, .reads = {{"key"}}});
  EXPECT_TRUE(first.conditions_held);
  EXPECT_FALSE(second.conditions_held);
  EXPECT_EQ(second.reads.at(0).at(0).value, "first");
  EXPECT_EQ(second.reads.at(0).at(0).revision, first.revision);
}

TEST_F(SimulatedMetadataServiceTest, PagesThroughPrefix) {
  ASSERT_TRUE(Execute({.writes = {{"a/1", ""}, {"a/2", ""}, {"a/3", ""}, {"b", ""}}}));
  EXPECT_EQ(service.ReadRange({"a/", true, "", 2}).back().key, "a/2");
  EXPECT_EQ(service.ReadRange({"a/", true, "a/2", 2}).size(), 1);
}

TEST_F(SimulatedMetadataServiceTest, RejectsDuplicateWrite) {
  EXPECT_EQ(Execute({.writes = {{"key", ""}, {"key", ""}}}).GetError().code, ErrorCode::kInvalidArgument);
}

TEST_F(SimulatedMetadataServiceTest, UnknownOutcomeIsSometimesApplied) {
  service.SetUnknownOutcomeProbability(1);
  for (int index = 0; index < 60; ++index) EXPECT_FALSE(Execute({.writes = {{std::to_string(index), ""}}}));
  EXPECT_NEAR(service.ReadRange({.is_prefix = true}).size(), 40, 12);
}

TEST_F(SimulatedMetadataServiceTest, WatchReceivesSnapshotAfterMissedChanges) {
  std::vector<MetadataChanges> events;
  const Registration watch = host.GetMetadataStore().WatchPrefix(
      "a/", [&](const MetadataChanges& changes) { events.push_back(changes); });
  ASSERT_TRUE(Execute({.writes = {{"a/1", ""}, {"b", ""}}}));
  service.SetReachable(host, false);
  EXPECT_EQ(Execute({}).GetError().code, ErrorCode::kTimeout);
  ASSERT_TRUE(service.ApplyTransaction({.writes = {{"a/2", ""}}}));
  world.RunFor(1s);
  ASSERT_EQ(events.size(), 2);
  EXPECT_EQ(events[1].updated.size(), 1);
  service.SetReachable(host, true);
  world.RunFor(1s);
  EXPECT_TRUE(events.back().is_snapshot);
  EXPECT_EQ(events.back().updated.size(), 2);
}

}  // namespace
}  // namespace ronde::simulation
