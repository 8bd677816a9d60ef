// What a client is sent when the participants change.

#include "tests/integration/calls/host_controls_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

class ParticipantListTest : public HostControlsFixture<ApiTest> {
 protected:
  ScriptedParticipant& JoinWithList(const std::string& identity, bool accepts_changes) {
    ScriptedParticipant& participant =
        participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", identity);
    participant.other_join_fields = {{"list_participants", true}, {"list_changes", accepts_changes}};
    Reconnect(participant, 0, /*uses_join_token=*/true);
    return participant;
  }
};

TEST_F(ParticipantListTest, ChangeCostsOnlyItsEntryUnlessTheClientNeedsWholeLists) {
  ScriptedParticipant& alice = JoinWithList("alice", /*accepts_changes=*/false);
  const ScriptedParticipant& bob = JoinWithList("bob", /*accepts_changes=*/true);
  const json::value first_list = bob.FindLastMessage("participants");
  ScriptedParticipant& carol = JoinAs(Role::kViewer, "carol", 1);
  const json::array entries = alice.FindLastMessage("participants").at("participants").as_array();
  ASSERT_EQ(entries.size(), 3);
  EXPECT_EQ(bob.FindLastMessage("participant_changes").at("changed"), json::array(1, entries[2]));

  carol.SendMessage(R"({"type": "leave"})");
  world_.RunFor(1s);
  EXPECT_EQ(bob.FindLastMessage("participant_changes").at("removed"),
            json::array(1, entries[2].at("participant_id")));
  EXPECT_EQ(bob.FindLastMessage("participant_changes").at("changed"), json::array());
  EXPECT_EQ(bob.FindLastMessage("participants"), first_list);
  EXPECT_EQ(alice.FindLastMessage("participants").at("participants").as_array().size(), 2);
  EXPECT_EQ(alice.FindLastMessage("participant_changes"), nullptr);
}

TEST_F(ParticipantListTest, ClientThatHasMissedAChangeGetsTheWholeList) {
  JoinWithList("alice", /*accepts_changes=*/true);
  const ScriptedParticipant& bob = JoinWithList("bob", /*accepts_changes=*/true);
  RequestJson("PATCH", "/v1/calls/call/participants/bob", R"({"is_waiting": true})");
  JoinAs(Role::kViewer, "carol", 1);
  RequestJson("POST", "/v1/calls/call/participants/bob/admit");
  world_.RunFor(1s);
  EXPECT_THAT(json::serialize(bob.FindLastMessage("participants")), testing::HasSubstr("carol"));
}

TEST_F(ParticipantListTest, RosterPageStartsAfterAnIdThatHasLeft) {
  for (const char* identity : {"alice", "bob", "carol"}) JoinAs(Role::kViewer, identity, 0);
  ScriptedParticipant& alice = participants_.front();
  ASSERT_EQ(SendAndWait(alice, {{"type", "roster"}}), "done");
  const json::array entries = alice.FindLastMessage("roster").at("participants").as_array();
  const size_t index = entries.at(0).at("identity") == "alice" ? 1 : 0;
  RequestJson("POST", fmt::format("/v1/calls/call/participants/{}/remove",
                                  entries[index].at("identity").as_string().c_str()));
  ASSERT_EQ(SendAndWait(alice, {{"type", "roster"}, {"start_after", entries[index].at("participant_id")}}),
            "done");
  EXPECT_EQ(alice.FindLastMessage("roster").at("participants"),
            json::array(entries.begin() + index + 1, entries.end()));
}

}  // namespace
}  // namespace ronde::tools
