#include "tests/integration/api_test_support.h"
#include "tests/integration/sip_room_test_support.h"

namespace ronde::tools {
namespace {

using SpeakerOrderTest = ApiTest;

TEST_F(SpeakerOrderTest, OutlastsCrashOfTheOnlyNodeOfACall) {
  ScriptedParticipant& alice = Join("alice", 0);
  const int controller_index = FindController();
  alice.Connect(controller_index);
  const auto is_alice_first = [&] {
    const boost::json::value call = alice.FindLastMessage("call");
    EXPECT_EQ(call.at("sources").as_array().size(), 2);
    return call.at_pointer("/sources/0/identity") == "alice";
  };
  ScriptedRoom speaker(world_, cluster_, CreateSdp());
  ASSERT_EQ(speaker.Dial(controller_index, "call").status, 200);
  speaker.StartCamera();
  speaker.StartMicrophone();
  world_.RunFor(3s);
  speaker.StopMicrophone();
  world_.RunFor(5s);
  ASSERT_FALSE(is_alice_first());
  cluster_.KillNode(controller_index);
  alice.Connect((controller_index + 1) % kNodeCount);
  world_.RunFor(10s);
  EXPECT_FALSE(is_alice_first());
}

}  // namespace
}  // namespace ronde::tools
