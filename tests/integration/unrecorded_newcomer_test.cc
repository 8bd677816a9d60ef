// A newcomer who speaks on the edge of a recorded meeting whose only participant is lost, while etcd is down.

#include "base/auth/tokens.h"
#include "tests/integration/api_test_support.h"

namespace ronde::tools {
namespace {

// The call's controller, edge and encoder are on three nodes.
class UnrecordedNewcomerTest : public ApiTest {
 protected:
  UnrecordedNewcomerTest() {
    ScriptedParticipant& probe = Join("probe", 0);
    controller_index_ = FindController();
    api_node_index_ = edge_index_ = (controller_index_ + 1) % kNodeCount;
    encoder_index_ = (controller_index_ + 2) % kNodeCount;
    probe.SendMessage(R"({"type": "leave"})");
    world_.RunFor(15s);
    ScriptedParticipant& alice =
        participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "alice");
    alice.join_token = CreateJoinToken({.call_id = "call",
                                        .identity = "alice",
                                        .encoder_node = NodeId(encoder_index_),
                                        .expiry_time = client_host_.GetWallTime() + 1h},
                                       cluster_.GetEndpoints().keys.token_key);
    alice.Connect(edge_index_);
    RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
    world_.RunFor(5s);
    EXPECT_GT(CountRecordedPackets(alice), 0);
    alice.CloseConnection();
    world_.GetMetadataService().SetAvailable(false);
  }

  // Sends 1 s of speech, and returns how many of its packets reach the recording.
  int64_t CountRecordedPackets(ScriptedParticipant& speaker) {
    const auto get_total_count = [&] {
      auto counters = cluster_.GetNodeCounters(encoder_index_).GetValues();
      return counters["audio_mix_packets_passed"];
    };
    const int64_t previous_count = get_total_count();
    for (int index = 0; index < 50; ++index) {
      speaker.SendAudioPacket();
      world_.RunFor(20ms);
    }
    world_.RunFor(500ms);
    return get_total_count() - previous_count;
  }

  int controller_index_ = 0;
  int edge_index_ = 0;
  int encoder_index_ = 0;
};

TEST_F(UnrecordedNewcomerTest, IsNotRecordedUnderControllerWithoutLease) {
  cluster_.SetNodePaused(controller_index_, true);
  world_.RunFor(1500ms);
  cluster_.SetNodePaused(controller_index_, false);
  world_.RunFor(6s);
  ScriptedParticipant& newcomer = Join("newcomer", edge_index_);
  world_.RunFor(100ms);
  EXPECT_EQ(newcomer.FindLastMessage("call").at("recording"), false);
  EXPECT_EQ(CountRecordedPackets(newcomer), 0);

  world_.GetMetadataService().SetAvailable(true);
  world_.RunFor(10s);
  EXPECT_EQ(newcomer.FindLastMessage("call").at("recording"), false);
  EXPECT_EQ(CountRecordedPackets(newcomer), 0);
}

}  // namespace
}  // namespace ronde::tools
