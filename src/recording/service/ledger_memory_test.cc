#include "recording/model/messages.h"
#include "recording/service/recording_fault_test_support.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

// The store answers a fence of its own incarnation from memory.
TEST_F(RecordingFaultTest, KnownIssueStoreFreesTheStateOfADeletedLedger) {
  StopAndCheckRecording();
  ASSERT_TRUE(cluster.CallService<std::monostate>(reader, &RecordingService::DeleteRecording, id));
  world.RunFor(1min);
  ASSERT_TRUE(cluster.ReadLedgerFiles(replicas[0]).empty());
  const NodeIdentity replica = cluster.GetNode(replicas[0]).record.identity;
  bool has_state = false;
  cluster.GetNode(writer).messenger->Call(
      replica.id, FenceLedgerRequest{{id, Epoch{1}}, replica}, 1s,
      [&](const Result<FenceLedgerResponse>& response) { has_state = response && response->end_index > 0; });
  world.RunFor(1100ms);
  ExpectKnownIssue("3.12", !has_state);
}

}  // namespace
}  // namespace ronde
