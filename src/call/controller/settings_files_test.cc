#include "call/controller/settings_files.h"

#include <gmock/gmock.h>

#include "testing/fake_cluster/fake_cluster.h"

namespace ronde {
namespace {

using testing::ElementsAre;

class SettingsFilesTest : public testing::Test {
 protected:
  void AddMute(const std::string& identity) {
    copy.muted_kinds_by_identity[identity] = {SourceKind::kMicrophone};
    copy.MarkChanged(0, now);
    files->AddCopy("call", copy);
    world.RunFor(1s);
  }
  void ReloadFiles() {
    host.GetDisk().LosePower();
    files.emplace(host, host.GetDisk());
    world.RunFor(1s);
  }

  simulation::SimulatedWorld world;
  simulation::SimulatedHost& host = world.AddHost();
  const WallTime now = host.GetWallTime();
  std::optional<SettingsFiles> files{std::in_place, host, host.GetDisk()};
  CallSettings copy{.expiry_time = now + 3h};
};

TEST_F(SettingsFilesTest, WritesCopyOnceTheDiskHasSpaceAndRemovesItAtItsExpiry) {
  AddMute("alice");
  host.GetDisk().SetFull(true);
  AddMute("bob");
  host.GetDisk().SetFull(false);
  world.RunFor(5s);
  EXPECT_EQ(host.GetDisk().TakeSnapshot().size(), 1);
  ReloadFiles();
  CallSettings settings;
  EXPECT_FALSE(files->MergeCopies("call", 0, now, settings));
  EXPECT_TRUE(files->MergeCopies("call", 1, now, settings));
  EXPECT_EQ(settings, copy);
  files->RemoveExpiredCopies(now + 3h);
  world.RunFor(1s);
  EXPECT_THAT(host.GetDisk().TakeSnapshot(), testing::IsEmpty());
}

TEST_F(SettingsFilesTest, LateCopyIsAddedOnceToSettingsThatChangedAfterTheRestore) {
  AddMute("alice");
  CallSettings settings{.expiry_time = now + 3h, .removed_identities = {"bob"}};
  settings.MarkChanged(1, now + 1min);
  EXPECT_TRUE(files->MergeCopies("call", 1, now, settings));
  EXPECT_THAT(settings.removed_identities, ElementsAre("bob"));
  EXPECT_THAT(settings.GetMutedKinds("alice", now), ElementsAre(SourceKind::kMicrophone));
  settings.muted_kinds_by_identity.clear();
  settings.MarkChanged(1, now + 2min);
  EXPECT_FALSE(files->MergeCopies("call", 1, now, settings));
}

}  // namespace
}  // namespace ronde
