#include "cluster/membership/generation_fence.h"

#include <gtest/gtest.h>

#include "cluster/membership/membership_keys.h"
#include "cluster/membership/membership_test_support.h"

namespace ronde {
namespace {

class GenerationFenceTest : public testing::Test {
 protected:
  Revision WriteGeneration(const std::string& value) {
    return service_.ApplyTransaction({.writes = {{std::string(kClusterGenerationKey), value}}})->revision;
  }
  Result<MetadataResponse> ExecuteTransaction(MetadataStore& store, const MetadataTransaction& transaction) {
    std::optional<Result<MetadataResponse>> result;
    store.ExecuteTransaction(transaction,
                             [&](const Result<MetadataResponse>& response) { result = response; });
    cluster_.RunFor(50ms);
    return result.value();
  }
  MetadataStore& GetNodeStore() { return cluster_.nodes[0].agent->GetMetadataStore(); }

  MembershipTestCluster cluster_{1};
  simulation::SimulatedMetadataService& service_ = cluster_.world.GetMetadataService();
  const MetadataTransaction write_{.writes = {{"key", "value"}}};
  const MetadataTransaction largest_read_{
      .reads = std::vector<MetadataRange>(MetadataTransaction::kMaxOperationCount, {"key"})};
};

TEST_F(GenerationFenceTest, NodeThatHasNotSeenARestoreNeitherWritesNorReads) {
  EXPECT_TRUE(ExecuteTransaction(GetNodeStore(), largest_read_));
  for (auto& monitor : cluster_.monitors) cluster_.CrashProcess(monitor);
  service_.SetWatchesStalled(cluster_.nodes[0].host, true);
  WriteGeneration("1");
  EXPECT_FALSE(ExecuteTransaction(GetNodeStore(), write_));
  EXPECT_TRUE(service_.ReadRange({"key"}).empty());
  EXPECT_FALSE(ExecuteTransaction(GetNodeStore(), {.reads = {{"key"}}}));
  EXPECT_FALSE(ExecuteTransaction(GetNodeStore(), largest_read_));
}

TEST_F(GenerationFenceTest, RefusesWriteIfALaterGenerationHasTheSameRevision) {
  GenerationFence fence(cluster_.nodes[0].host.GetMetadataStore(), 1, WriteGeneration("2"));
  cluster_.should_check_leases = false;
  EXPECT_FALSE(ExecuteTransaction(fence, write_));
  EXPECT_TRUE(service_.ReadRange({"key"}).empty());
}

TEST_F(GenerationFenceTest, RewriteOfTheSameGenerationFailsOnlyOneTransaction) {
  WriteGeneration("0");
  EXPECT_FALSE(ExecuteTransaction(GetNodeStore(), write_));
  EXPECT_TRUE(ExecuteTransaction(GetNodeStore(), write_));
  EXPECT_EQ(service_.ReadRange({"key"}).size(), 1);
}

}  // namespace
}  // namespace ronde
