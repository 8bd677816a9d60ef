#include "call/controller/settings_store.h"

#include <gmock/gmock.h>

#include "call/controller/settings_loader.h"
#include "testing/fake_cluster/fake_cluster.h"

namespace ronde {
namespace {

class SettingsStoreTest : public testing::Test {
 protected:
  void RemoveIdentity(const CallId& call_id, const std::string& identity, TimeDelta ttl) {
    store_.UpdateSettings(
        call_id,
        [=, now = node_.host.GetWallTime()](CallSettings& settings) {
          settings.creation_time = now;
          settings.expiry_time = now + ttl;
          settings.removed_identities.insert(identity);
          return Status(kOk);
        },
        [=, this](const Result<CallSettings>& settings) {
          if (settings) confirmed_identities_.insert(identity);
        });
  }
  size_t CountKeys(const std::string& prefix) {
    return world_.GetMetadataService().ReadRange({prefix, true}).size();
  }

  simulation::SimulatedWorld world_;
  simulation::FakeCluster cluster_{world_, 1};
  simulation::FakeNode& node_ = cluster_.GetNode(0);
  const ControllerContext context_{node_.host, *node_.messenger, *node_.membership, node_.counters};
  SettingsStore store_{context_, node_.host.GetMetadataStore()};
  std::set<std::string> confirmed_identities_;
};

TEST_F(SettingsStoreTest, KeepsEveryConfirmedUpdateDespiteConflictsAndUnknownOutcomes) {
  world_.GetMetadataService().SetUnknownOutcomeProbability(0.1);
  for (int index = 0; index < 50; ++index) RemoveIdentity("call", std::to_string(index), 3h);
  world_.RunFor(10s);
  world_.GetMetadataService().SetUnknownOutcomeProbability(0);
  CallSettings actual_settings;
  store_.ReadSettings("call", [&](const Result<CallSettings>& settings) { actual_settings = *settings; });
  world_.RunFor(1s);
  EXPECT_GT(confirmed_identities_.size(), 25);
  EXPECT_THAT(actual_settings.removed_identities, testing::IsSupersetOf(confirmed_identities_));
}

TEST_F(SettingsStoreTest, DeletesOnlyExpiredSettings) {
  for (int index = 0; index < 300; ++index)
    RemoveIdentity(std::to_string(index), "a", index % 3 == 0 ? 24h : 3h);
  world_.RunFor(179min);
  EXPECT_EQ(CountKeys("call-settings/"), 300);
  world_.RunFor(12min);
  EXPECT_EQ(CountKeys("call-settings/"), 100);
  EXPECT_EQ(CountKeys("created-calls/"), 100);
}

TEST_F(SettingsStoreTest, UnknownEnumValueAdmitsNobodyAndFailsOnlyItsOwnCall) {
  CallSettings settings;
  settings.expiry_time = node_.host.GetWallTime() + 1h;
  settings.muted_kinds_by_identity["a"] = {static_cast<SourceKind>(7)};
  node_.host.GetMetadataStore().ExecuteTransaction(
      {.writes = {{"call-settings/later", SettingsFormat::Encode(settings)}}}, [](const auto&) {});
  const SettingsCache cache(context_);
  world_.RunFor(10s);
  SettingsLoader loader(node_.host, store_, cache, "later", [](const CallSettings&) { ADD_FAILURE(); });
  SettingsLoader other_loader(node_.host, store_, cache, "other", [](const CallSettings&) {});
  world_.RunFor(10s);
  EXPECT_FALSE(loader.IsReady());
  EXPECT_TRUE(other_loader.IsReady());
}

}  // namespace
}  // namespace ronde
