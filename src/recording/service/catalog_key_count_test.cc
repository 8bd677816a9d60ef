#include <fmt/format.h>
#include <gtest/gtest.h>

#include "recording/catalog/catalog_format.h"
#include "recording/service/recording_test_support.h"

namespace ronde {
namespace {

// The soak workload has too few recordings to reach the limits of 256 fences and 6,144 stop markers.
TEST(CatalogKeyCountTest, FencesAndStopMarkersAreBounded) {
  RecordingCluster cluster(3);
  for (int index = 0; index < 2200; ++index)
    cluster.StopRecording(0, cluster.StartRecording(0, fmt::format("call-{}", index)));
  const size_t key_count =
      cluster.GetWorld().GetMetadataService().ReadRange({std::string(kStartFencePrefix), true}).size();
  EXPECT_GT(key_count, 256);
  EXPECT_LE(key_count, 256 + 6144);
}

}  // namespace
}  // namespace ronde
