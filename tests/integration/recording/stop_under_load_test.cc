// Stops and removals while the leaves of all other calls overload etcd.

#include "server/node/node_incarnation.h"
#include "tests/integration/api/api_test_support.h"

namespace ronde::tools {
namespace {

class StopUnderLoadTest : public ApiTest {
 protected:
  // Writes like a call that commits the leaves of 20 participants, again and again.
  void WriteLeaves(int call_index) {
    MetadataTransaction transaction;
    for (int index = 0; index < 20; ++index)
      transaction.writes.push_back({fmt::format("/load/{}/{}", call_index, index)});
    transaction.writes.push_back({fmt::format("/load/{}", call_index), std::string(300, 'h')});
    const ControllerContext& context =
        cluster_.FindIncarnation(call_index % kNodeCount)->GetControllerService().GetContext();
    context.metadata_store->ExecuteTransaction(transaction, [=, this, &context](const auto&) {
      context.scheduler.ScheduleTask(context.scheduler.GetNow() + 100ms,
                                     [=, this] { WriteLeaves(call_index); });
    });
  }
};

TEST_F(StopUnderLoadTest, StopsAndRemovalsGoBeforeLeaves) {
  std::vector<std::string> recording_ids;
  for (int index = 0; index < 10; ++index) {
    const CallId call_id = fmt::format("call-{}", index);
    Join("alice", index % kNodeCount, call_id);
    const std::string body = fmt::format(R"({{"call_id": "{}"}})", call_id);
    recording_ids.emplace_back(RequestJson("POST", "/v1/recordings", body).at("recording_id").as_string());
  }
  for (int count = 0; count < 100; ++count) {
    for (ScriptedParticipant& participant : participants_) participant.SendAudioPacket();
    world_.RunFor(20ms);
  }
  world_.GetMetadataService().LimitThroughput();
  for (int index = 0; index < 8000; ++index) WriteLeaves(index);
  world_.RunFor(2s);
  for (int index = 0; const std::string& recording_id : recording_ids) {
    const Timestamp start_time = world_.GetNow();
    ASSERT_EQ(RequestJson("POST", "/v1/recordings/" + recording_id + "/stop").at("state"), "stopped");
    RequestJson("POST", fmt::format("/v1/calls/call-{}/participants/alice/remove", index++));
    ASSERT_LT(world_.GetNow() - start_time, 4s);
  }
}

}  // namespace
}  // namespace ronde::tools
