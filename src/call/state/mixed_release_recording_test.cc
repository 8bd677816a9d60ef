// A recording that starts during a rolling upgrade.

#include "call/state/call_store_test_support.h"
#include "recording/model/recording_id.h"

namespace ronde {
namespace {

TEST_F(CallStoreTest, RecordingPlaysAllSpeechOnlyIfEachNodeCanAtItsStart) {
  simulation::FakeNode& node = first_.node;
  simulation::FakeMembership membership(
      {.identity = node.membership->GetSelf().identity, .can_play_all_speech = true});
  CallStoreContext context{node.host, membership, first_.metadata_store, first_.catalog, node.counters, true};
  const auto start_recording = [&](const CallId& call_id) {
    CallStore store{
        context,
        call_id,
        {[](const CallRecord&) { return std::vector<CallCommand>(); }, [](const CallChanges*) {}}};
    const WallTime now = node.host.GetWallTime();
    const RecordingId id = CreateRecordingId(call_id, now, 1);
    store.AddRequest({[&](const CallRecord&) { return CallCommand{BeginRecording{id, now}}; },
                      node.host.GetNow() + 5s,
                      [](const Result<CommandResult>& result) { EXPECT_TRUE(result); }});
    world_.RunFor(1s);
    const Task<Result<StoredRecording>> read = first_.catalog.ReadRecording(id);
    world_.RunFor(1s);
    return read.operator co_await().await_resume()->record;
  };
  EXPECT_TRUE(start_recording("upgraded").plays_all_speech);
  membership.AddNode({.identity = {NodeId{9}, Incarnation{9}}});
  EXPECT_FALSE(start_recording("mixed").plays_all_speech);
}

}  // namespace
}  // namespace ronde
