#include "cluster/membership/membership_keys.h"
#include "tests/integration/api_test_support.h"

namespace ronde::tools {
namespace {

class SettingsRestoreTest : public ApiTest {
 protected:
  void SaveBackup() { backup_ = world_.GetMetadataService().ReadRange({"call-settings/", true}); }
  // Only the disks keep anything.
  void RestoreBackup() {
    simulation::SimulatedMetadataService& metadata = world_.GetMetadataService();
    world_.RunFor(3s);
    for (int index = 0; index < kNodeCount; ++index) cluster_.KillNode(index);
    std::map<std::string, std::optional<std::string>> values;
    for (const char* prefix : {"call-settings/", "/ronde/membership/nodes/"}) {
      for (const MetadataEntry& entry : metadata.ReadRange({prefix, true})) values.try_emplace(entry.key);
    }
    for (const MetadataEntry& entry : backup_) values[entry.key] = entry.value;
    values[std::string(kClusterGenerationKey)] = std::to_string(++generation_);
    for (const auto& [key, value] : values)
      ASSERT_TRUE(metadata.ApplyTransaction({.writes = {{key, value}}}));
    for (int index = 0; index < kNodeCount; ++index)
      ASSERT_TRUE(cluster_.RestartNode(index, index < 2 ? EventDisk::kEmpty : EventDisk::kKept));
    ASSERT_TRUE(cluster_.WaitUntilReady());
    world_.RunFor(3s);
  }
  std::string GetRefusalReason(const CallId& call_id, const std::string& identity) {
    ScriptedParticipant& participant =
        participants_.emplace_back(client_host_, cluster_.GetEndpoints(), call_id, identity);
    participant.Connect(0);
    return WaitForEviction(participant);
  }

  std::vector<MetadataEntry> backup_;
  int generation_ = 0;
};

TEST_F(SettingsRestoreTest, KeepsChangesAfterTheBackupThroughTwoRestores) {
  RequestJson("POST", "/v1/calls/call/participants/alice/remove");
  SaveBackup();
  RequestJson("POST", "/v1/calls/call/participants/alice/readmit");
  RequestJson("POST", "/v1/calls/call/participants/bob/remove");
  RequestJson("POST", "/v1/calls/ended/end");
  RestoreBackup();
  EXPECT_EQ(GetRefusalReason("call", "bob"), "removed");
  RequestJson("POST", "/v1/calls/call/participants/bob/readmit");
  RequestJson("POST", "/v1/calls/call/participants/carol/remove");
  RestoreBackup();
  EXPECT_EQ(GetRefusalReason("call", "carol"), "removed");
  EXPECT_EQ(GetRefusalReason("ended", "alice"), "call_ended");
  EXPECT_TRUE(Join("alice", 0).IsInCall());
  EXPECT_TRUE(Join("bob", 1).IsInCall());
}

}  // namespace
}  // namespace ronde::tools
