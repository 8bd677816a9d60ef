#include "cluster/metadata/metadata_limiter.h"

#include <gmock/gmock.h>

#include "testing/simulated_io/simulated_world.h"

namespace ronde {
namespace {

using testing::ElementsAre;

class MetadataLimiterTest : public testing::Test {
 protected:
  void Write(MetadataPriority priority, const std::string& key) {
    limiter_.ExecuteTransaction(
        {.writes = {{key, "value of " + key}}, .priority = priority}, [this, key](const auto& response) {
          outcomes_.push_back(response ? key : std::string(GetName(response.GetError().code)));
        });
  }
  void Read(const std::string& key) {
    limiter_.ExecuteTransaction({.reads = {{key}}}, [this](const auto& response) {
      const std::vector<MetadataEntry>& entries = response->reads.at(0);
      outcomes_.push_back(entries.empty() ? "absent" : entries.front().value);
    });
  }
  uint64_t CountTransactions() { return world_.GetMetadataService().GetTransactionCount(); }

  simulation::SimulatedWorld world_;
  simulation::SimulatedHost& host_ = world_.AddHost();
  Counters counters_;
  size_t node_count_ = MetadataLimiter::kClusterWindow;
  MetadataLimiter limiter_{host_, host_.GetMetadataStore(), counters_, [this] { return node_count_; }};
  std::vector<std::string> outcomes_;
};

TEST_F(MetadataLimiterTest, NodeOfSmallClusterKeepsFewTransactionsInFlight) {
  node_count_ = 5;
  for (int count = 0; count < 200; ++count) Write(MetadataPriority::kNormal, "a");
  world_.RunFor(2ms);
  EXPECT_EQ(outcomes_.size(), MetadataLimiter::kMaxWindow);
  world_.RunFor(100ms);
  EXPECT_EQ(outcomes_, std::vector<std::string>(200, "a"));
}

TEST_F(MetadataLimiterTest, BackgroundWritesWaitForUrgentOnesAndForReads) {
  Write(MetadataPriority::kNormal, "a");
  Write(MetadataPriority::kNormal, "b");
  Write(MetadataPriority::kUrgent, "c");
  for (const char* key : {"a", "b", "c"}) Read(key);
  world_.RunFor(1s);
  EXPECT_THAT(outcomes_, ElementsAre("a", "c", "value of a", "absent", "value of c", "b"));
  EXPECT_EQ(CountTransactions(), 4);
}

TEST_F(MetadataLimiterTest, MergesSixteenDistinctReads) {
  Write(MetadataPriority::kUrgent, "19");
  for (int count = 0; count < 200; ++count) Read(std::to_string(count % 20));
  world_.RunFor(1s);
  EXPECT_EQ(std::ranges::count(outcomes_, "absent"), 190);
  EXPECT_EQ(std::ranges::count(outcomes_, "value of 19"), 10);
  EXPECT_EQ(CountTransactions(), 3);
}

TEST_F(MetadataLimiterTest, TimeoutFreesWindowAndExpiredTransactionIsNeverSent) {
  world_.GetMetadataService().SetAvailable(false);
  for (const char* key : {"a", "b"}) Write(MetadataPriority::kUrgent, key);
  world_.RunFor(700ms);
  EXPECT_THAT(outcomes_, ElementsAre("unavailable"));
  world_.GetMetadataService().SetAvailable(true);
  Write(MetadataPriority::kUrgent, "c");
  world_.RunFor(1s);
  EXPECT_THAT(outcomes_, ElementsAre("unavailable", "timeout", "c"));
  EXPECT_EQ(CountTransactions(), 1);
}

}  // namespace
}  // namespace ronde
