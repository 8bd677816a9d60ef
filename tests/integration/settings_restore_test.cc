#include "call/controller/settings_store.h"
#include "cluster/membership/membership_keys.h"
#include "cluster/membership/rendezvous_hash.h"
#include "testing/known_issue.h"
#include "tests/integration/api_test_support.h"

namespace ronde::tools {
namespace {

class SettingsRestoreTest : public ApiTest {
 protected:
  void SaveBackup() { backup_ = world_.GetMetadataService().ReadRange({"call-settings/", true}); }
  // Only the disks keep anything.
  void RestoreMetadata() {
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
  }
  void RestoreBackup(TimeDelta disk_latency = 0s) {
    RestoreMetadata();
    for (int index = 0; index < kNodeCount; ++index) {
      if (disk_latency > 0s) cluster_.GetNodeHost(index).GetDisk().SetLatency(disk_latency);
      ASSERT_TRUE(cluster_.RestartNode(index, index < 2 ? EventDisk::kEmpty : EventDisk::kKept));
    }
    ASSERT_TRUE(cluster_.WaitUntilReady());
    if (disk_latency == 0s) world_.RunFor(3s);
  }
  // Stores a removal as a node of 0.2.0 does, and restarts a node as its upgrade does.
  void RemoveWithoutChangeTime(const std::string& identity) {
    simulation::SimulatedMetadataService& metadata = world_.GetMetadataService();
    const std::string key = "call-settings/call";
    CallSettings settings{.expiry_time = client_host_.GetWallTime() + 1h};
    for (const MetadataEntry& entry : metadata.ReadRange({key}))
      settings = *SettingsFormat::Decode(entry.value, key);
    settings.removed_identities.insert(identity);
    ASSERT_TRUE(metadata.ApplyTransaction({.writes = {{key, SettingsFormat::Encode(settings)}}}));
    cluster_.KillNode(0);
    ASSERT_TRUE(cluster_.RestartNode(0, EventDisk::kKept));
    world_.RunFor(5s);
  }
  std::string GetRefusalReason(const CallId& call_id, const std::string& identity) {
    ScriptedParticipant& participant =
        participants_.emplace_back(client_host_, cluster_.GetEndpoints(), call_id, identity);
    participant.Connect(0);
    return WaitForEviction(participant);
  }
  // Later changes of other calls, and the latency of the store, delay the write-back of "call" by over 20 s.
  void RestoreBackupWithBacklog() {
    for (int index = 0; index < 400; ++index)
      RequestJson("POST", fmt::format("/v1/calls/other{}/end", index));
    RestoreMetadata();
    world_.GetMetadataService().SetLatency(30ms);
    for (int index = 0; index < kNodeCount; ++index)
      ASSERT_TRUE(cluster_.RestartNode(index, EventDisk::kKept));
    ASSERT_TRUE(cluster_.WaitUntilReady());
  }
  // The backup has the removal of alice, and the disks have that of mallory instead.
  void ReplaceRemovalAfterBackup() {
    RequestJson("POST", "/v1/calls/call/participants/alice/remove");
    SaveBackup();
    RequestJson("POST", "/v1/calls/call/participants/alice/readmit");
    RequestJson("POST", "/v1/calls/call/participants/mallory/remove");
  }
  bool IsCallWrittenBack() {
    return world_.GetMetadataService().ReadRange({"call-settings/call"}).at(0).value != backup_.at(0).value;
  }
  void ExpectOnlyLaterRemoval() {
    EXPECT_EQ(GetRefusalReason("call", "mallory"), "removed");
    EXPECT_TRUE(Join("alice", 0).IsInCall());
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

TEST_F(SettingsRestoreTest, MuteBeforeTheCopiesAreWrittenBackKeepsAReadmission) {
  RequestJson("POST", "/v1/calls/call/participants/alice/remove");
  SaveBackup();
  RequestJson("POST", "/v1/calls/call/participants/alice/readmit");
  RestoreBackup(/*disk_latency=*/1s);
  const HttpRequest mute{"POST", "/v1/calls/call/participants/bob/mute",
                         "Bearer " + cluster_.GetEndpoints().keys.api_key};
  for (int attempt_count = 0; SendRequest(mute).status != 200; ++attempt_count) ASSERT_LT(attempt_count, 10);
  world_.RunFor(15s);
  EXPECT_TRUE(Join("alice", 0).IsInCall());
}

TEST_F(SettingsRestoreTest, SweepDuringWriteBackDoesNotApplyTheBackup) {
  ReplaceRemovalAfterBackup();
  RestoreBackupWithBacklog();
  world_.RunFor(14s);
  ASSERT_FALSE(IsCallWrittenBack());
  ExpectOnlyLaterRemoval();
}

TEST_F(SettingsRestoreTest, PendingChangeOfTheBackupIsPublishedWithTheCopies) {
  ReplaceRemovalAfterBackup();
  backup_.push_back({.key = "pending-settings/call"});
  RestoreBackupWithBacklog();
  world_.RunFor(4s);
  ASSERT_FALSE(IsCallWrittenBack());
  ExpectOnlyLaterRemoval();
}

TEST_F(SettingsRestoreTest, MuteDuringLongWriteBackDoesNotApplyTheBackup) {
  ReplaceRemovalAfterBackup();
  RestoreBackupWithBacklog();
  world_.RunFor(12s);
  ASSERT_FALSE(IsCallWrittenBack());
  RequestJson("POST", "/v1/calls/call/participants/bob/mute");
  ExpectOnlyLaterRemoval();
}

TEST_F(SettingsRestoreTest, CachesServeAnOutageOfTheStoreAfterTheWriteBack) {
  ReplaceRemovalAfterBackup();
  RestoreBackup();
  world_.RunFor(12s);
  world_.GetMetadataService().SetAvailable(false);
  EXPECT_EQ(GetRefusalReason("call", "mallory"), "removed");
}

TEST_F(SettingsRestoreTest, DecommissionWaitsForTheWriteBack) {
  ReplaceRemovalAfterBackup();
  Join("bob", 0);
  const int holder_index = FindController();
  api_node_index_ = (holder_index + 1) % kNodeCount;
  RestoreBackupWithBacklog();
  RequestJson("POST", fmt::format("/v1/nodes/{}/decommission", holder_index));
  for (int poll_count = 0;
       RequestJson("GET", "/v1/nodes").at("nodes").at(holder_index).at("state") != "decommissioned";
       ++poll_count) {
    ASSERT_LT(poll_count, 90);
    world_.RunFor(1s);
  }
  EXPECT_TRUE(IsCallWrittenBack());
}

TEST_F(SettingsRestoreTest, KeepsRemovalWhileItsThreeHoldersAreLate) {
  SaveBackup();
  RequestJson("POST", "/v1/calls/call/participants/alice/remove");
  RestoreMetadata();
  std::vector<NodeRecord> nodes(kNodeCount);
  for (uint32_t index = 0; index < nodes.size(); ++index) nodes[index].identity.id = NodeId{index};
  const std::vector<const NodeRecord*> ranked_nodes = RankNodesByHash(nodes, "call");
  for (const NodeRecord* node : std::span(ranked_nodes).last(2)) {
    api_node_index_ = static_cast<int>(ToInteger(node->identity.id));
    ASSERT_TRUE(cluster_.RestartNode(api_node_index_, EventDisk::kKept));
  }
  world_.RunFor(15s);
  ScriptedParticipant& alice =
      participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "alice");
  alice.Connect(api_node_index_);
  world_.RunFor(3s);
  ExpectKnownIssue("OP-36", !alice.IsInCall());
}

TEST_F(SettingsRestoreTest, KeepsRemovalThatThePreviousReleaseStored) {
  SaveBackup();
  RemoveWithoutChangeTime("alice");
  RestoreBackup();
  EXPECT_EQ(GetRefusalReason("call", "alice"), "removed");
}

TEST_F(SettingsRestoreTest, KeepsRemovalThatThePreviousReleaseAddedDuringAnUpgrade) {
  SaveBackup();
  RequestJson("POST", "/v1/calls/call/participants/bob/remove");
  RemoveWithoutChangeTime("alice");
  RestoreBackup();
  EXPECT_EQ(GetRefusalReason("call", "alice"), "removed");
}

TEST_F(SettingsRestoreTest, KeepsRemovalThatHasTheChangeTimeOfTheBackup) {
  RequestJson("POST", "/v1/calls/call/participants/bob/remove");
  SaveBackup();
  RemoveWithoutChangeTime("alice");
  RestoreBackup();
  const MetadataEntry entry = world_.GetMetadataService().ReadRange({"call-settings/call"}).at(0);
  ExpectKnownIssue("OP-35",
                   SettingsFormat::Decode(entry.value, entry.key)->removed_identities.contains("alice"));
}

}  // namespace
}  // namespace ronde::tools
