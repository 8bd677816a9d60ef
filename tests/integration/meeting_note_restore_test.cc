// Meeting notes after a restore of the metadata store.

#include "cluster/membership/membership_keys.h"
#include "recording/catalog/catalog_format.h"
#include "tests/integration/api_test_support.h"

namespace ronde::tools {
namespace {

using MeetingNoteRestoreTest = ApiTest;

TEST_F(MeetingNoteRestoreTest, MeetingCountsIfItsRecordReturnsLate) {
  simulation::SimulatedMetadataService& metadata = world_.GetMetadataService();
  Join("probe", 0).SendMessage(R"({"type": "leave"})");
  world_.RunFor(15s);
  const WallTime start_time = client_host_.GetWallTime();
  const RecordingId id = CreateRecordingId("call", start_time, 1);
  const MetadataTransaction insertion{
      .writes = {{GetRecordKey(id), EncodeRecord({.start_time = start_time, .armed_time = start_time})},
                 {"active-recordings/call", id}}};
  ASSERT_TRUE(metadata.ApplyTransaction(insertion));
  metadata.SetAvailable(false);
  ASSERT_TRUE(Join("alice", 0).IsInCall());
  world_.RunFor(1s);

  for (int index = 0; index < kNodeCount; ++index) cluster_.KillNode(index);
  metadata.SetAvailable(true);
  MetadataTransaction restore{.writes = {{std::string(kClusterGenerationKey), "1"}}};
  for (const char* prefix : {"recordings/", "active-recordings/", "/ronde/membership/nodes/"}) {
    for (const MetadataEntry& entry : metadata.ReadRange({prefix, true}))
      restore.writes.push_back({entry.key});
  }
  ASSERT_TRUE(metadata.ApplyTransaction(restore));
  for (int index = 0; index < kNodeCount; ++index) ASSERT_TRUE(cluster_.RestartNode(index, EventDisk::kKept));
  ASSERT_TRUE(cluster_.WaitUntilReady());
  world_.RunFor(10s);
  // The write of a late node that has a copy of the record.
  ASSERT_TRUE(metadata.ApplyTransaction(insertion));
  world_.RunFor(20s);

  const ScriptedParticipant& newcomer = Join("newcomer", 1);
  EXPECT_FALSE(
      world_.RunUntil([&] { return newcomer.FindLastMessage("call").at("recording").as_bool(); }, 5s));
}

}  // namespace
}  // namespace ronde::tools
