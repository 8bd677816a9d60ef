#include "cluster/membership/generation_marker.h"

#include <gtest/gtest.h>

#include "cluster/membership/membership_keys.h"
#include "testing/simulated_io/simulated_world.h"

namespace ronde {
namespace {

// A store of release 0.1.0, which has neither markers nor known nodes.
class GenerationMarkerTest : public testing::Test {
 protected:
  void WriteKey(const MetadataWrite& write) { ASSERT_TRUE(store_.ApplyTransaction({.writes = {write}})); }
  void RaiseGeneration(uint32_t generation) {
    WriteKey({std::string(kClusterGenerationKey), std::to_string(generation)});
  }
  bool IsRestore(uint32_t generation) {
    const Result<MetadataResponse> response =
        store_.ApplyTransaction({.reads = ListGenerationMarkerReads(generation)});
    return PrepareGenerationMarker(generation, *response, RestoreRecord())->restore.has_value();
  }

  simulation::SimulatedWorld world_;
  simulation::SimulatedMetadataService& store_ = world_.GetMetadataService();
};

TEST_F(GenerationMarkerTest, GenerationInWhichTheFirstReleaseRanIsNoRestore) {
  uint32_t generation = 0;
  const auto expect_evidence = [&](const MetadataWrite& write) {
    // The earlier writes are those of a backup now.
    RaiseGeneration(++generation);
    EXPECT_TRUE(IsRestore(generation)) << write.key;
    WriteKey(write);
    EXPECT_FALSE(IsRestore(generation)) << write.key;
  };
  expect_evidence({"active-recordings/call", "call-1"});
  expect_evidence({"call-settings/call", "\x01"});
  expect_evidence({GetNodeKey(NodeId{3}), EncodeNodeRecord({.identity = {NodeId{3}}}, generation + 1)});
  const Incarnation incarnation{CombineGenerationAndRevision(generation + 1, 7)};
  expect_evidence(MakeDrainWrite({{NodeId{4}, incarnation}, DrainState::kDraining}));
  RaiseGeneration(++generation);
  EXPECT_TRUE(IsRestore(generation));
}

}  // namespace
}  // namespace ronde
