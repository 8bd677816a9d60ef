#include <gmock/gmock.h>

#include "testing/simulated_io/simulated_world.h"

namespace ronde::simulation {
namespace {

void ExpectSuccess(const Status& status) { EXPECT_TRUE(status.IsOk()); }

TEST(SimulatedDiskTest, CrashKeepsSyncedDataAndKeepsTearsOrLosesTheRest) {
  std::set<Bytes> outcomes;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    SimulatedWorld world(seed);
    SimulatedHost& host = world.AddHost();
    host.GetDisk().WriteFile("file", 0, {1, 2}, ExpectSuccess);
    host.GetDisk().SyncFile("file", ExpectSuccess);
    host.GetDisk().WriteFile("file", 1, {8, 9}, ExpectSuccess);
    world.RunFor(1s);
    host.Crash();
    outcomes.insert(host.GetDisk().TakeSnapshot().at("file"));
  }
  EXPECT_THAT(outcomes, testing::ElementsAre(Bytes{1, 2}, Bytes{1, 8}, Bytes{1, 8, 9}));
}

TEST(SimulatedDiskTest, FailedSyncIsReportedOnceAndLosesWhatIsNotWrittenAgain) {
  SimulatedWorld world;
  SimulatedDisk& disk = world.AddHost().GetDisk();
  disk.SetSyncFailing(true);
  disk.WriteFile("file", 0, {1, 2}, ExpectSuccess);
  disk.SyncFile("file", [](const Status& status) { EXPECT_FALSE(status.IsOk()); });
  disk.SyncFile("file", ExpectSuccess);
  disk.WriteFile("file", 1, {3}, ExpectSuccess);
  world.RunFor(1s);
  EXPECT_EQ(disk.TakeSnapshot().at("file"), (Bytes{1, 3}));
  disk.SetSyncFailing(false);
  EXPECT_EQ(disk.TakeSnapshot().at("file"), (Bytes{0, 3}));
}

TEST(SimulatedDiskTest, ReportsFullDiskAndMissingFile) {
  SimulatedWorld world;
  SimulatedDisk& disk = world.AddHost().GetDisk();
  std::vector<ErrorCode> codes;
  const auto record_error = [&](const auto& result) { codes.push_back(result.GetError().code); };
  disk.SetFull(true);
  disk.WriteFile("file", 0, {1}, record_error);
  disk.ReadFile("missing", 0, 1, record_error);
  world.RunFor(1s);
  EXPECT_THAT(codes, testing::ElementsAre(ErrorCode::kResourceExhausted, ErrorCode::kNotFound));
}

TEST(SimulatedDiskTest, ReadsRestoredAndCorruptedContentsUpToTheEnd) {
  SimulatedWorld world;
  SimulatedDisk& disk = world.AddHost().GetDisk();
  disk.RestoreSnapshot({{"file", {1, 2, 3}}});
  disk.CorruptByte("file", 2);
  Bytes contents;
  disk.ReadFile("file", 1, 100, [&](const Result<Bytes>& result) { contents = *result; });
  world.RunFor(1s);
  EXPECT_EQ(contents, (Bytes{2, 0xfc}));
}

}  // namespace
}  // namespace ronde::simulation
