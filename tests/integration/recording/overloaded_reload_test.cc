// A recorded meeting whose last participant reloads while the cluster is overloaded.

#include <boost/json/serialize.hpp>

#include "server/node/node_incarnation.h"
#include "tests/integration/api/api_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

class OverloadedReloadTest : public ApiTest {
 protected:
  OverloadedReloadTest() {
    ScriptedParticipant& alice = Join("alice", 0);
    const json::value summary = RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
    path_ = "/v1/recordings/" + std::string(summary.at("recording_id").as_string());
    world_.RunFor(3s);
    alice.SendMessage(R"({"type": "leave"})");
    world_.RunFor(100ms);
  }

  void PublishLoad(int load_percent) {
    for (int index = 0; index < kNodeCount; ++index)
      cluster_.FindIncarnation(index)->GetEdge().GetContext().membership.SetLocalLoadPercent(load_percent, 0,
                                                                                             0, 0);
    world_.RunFor(2s);
  }

  // The cluster refuses the joins of `identity` for 30 s, and then admits it. Returns the recording's state.
  json::value JoinAfterOverload(const std::string& identity) {
    PublishLoad(100);
    for (int attempt_count = 0; attempt_count < 6; ++attempt_count) {
      ScriptedParticipant& participant =
          participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", identity);
      participant.Connect(0);
      world_.RunFor(5s);
      EXPECT_THAT(json::serialize(participant.FindLastMessage("error")), testing::HasSubstr("no capacity"));
    }
    PublishLoad(0);
    const ScriptedParticipant& participant = Join(identity, 0);
    world_.RunFor(15s);
    const json::value recording = RequestJson("GET", path_);
    EXPECT_EQ(participant.FindLastMessage("call").at("recording"), recording.at("state") == "recording");
    return recording.at("state");
  }

  std::string path_;
};

TEST_F(OverloadedReloadTest, ContinuesTheMeeting) { EXPECT_EQ(JoinAfterOverload("alice"), "recording"); }

TEST_F(OverloadedReloadTest, RefusedJoinsOfAnotherIdentityProlongNothing) {
  EXPECT_EQ(JoinAfterOverload("stranger"), "stopped");
}

}  // namespace
}  // namespace ronde::tools
