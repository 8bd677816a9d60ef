// Which PINs the removal of a caller in a main call refuses there and in its breakouts.

#include "tests/integration/api/api_test_support.h"
#include "tests/integration/sip/sip_room_test_support.h"

namespace ronde::tools {
namespace {

const CallId kMain = "call";
const CallId kBreakout = "call.breakout-1";

class BreakoutPinTest : public ApiTest {
 protected:
  struct Caller {
    ScriptedRoom& room;
    std::string identity;
  };

  // No link's filter excludes any identity, so each removal reaches the breakout.
  BreakoutPinTest() {
    for (int index = 0; index < 400; ++index) {
      RequestJson("PATCH", fmt::format("/v1/calls/{}/participants/guest-{}", kBreakout, index),
                  R"({"is_moderator": true})");
    }
  }

  std::string IssuePin(const CallId& call_id) {
    const std::string body = fmt::format(R"({{"call_id": "{}"}})", call_id);
    return std::string(RequestJson("POST", "/v1/sip/pins", body).at("pin").as_string());
  }
  // Each call comes from another address.
  Caller DialPin(const std::string& pin) {
    ScriptedRoom& room =
        rooms_.emplace_back(world_, cluster_, "v=0\nc=IN IP4 {ip}\nm=audio {audio} RTP/AVP 0\n");
    const SipMessage answer = room.Dial(
        1, kMain, [&](SipMessage& invite) { invite.request_uri.text = fmt::format("sip:*{}@node", pin); });
    EXPECT_TRUE(answer.IsSuccess());
    world_.RunFor(500ms);
    return {room, fmt::format("sip-{}", answer.FindHeader(kParticipantIdHeader))};
  }
  bool IsAdmitted(const std::string& pin) { return DialPin(pin).room.CountRequests("BYE") == 0; }
  void HangUp(const Caller& caller) {
    ASSERT_EQ(caller.room.SendRequest(caller.room.CreateRequest("BYE")).status, 200);
    world_.RunFor(1s);
  }
  // Uses two PINs of each call, and removes the caller with the first PIN of `call_id` in the main call.
  // Returns the PINs that are refused afterwards, as the call's ID and the PIN's index.
  std::vector<std::pair<CallId, int>> ListRefusedPins(const CallId& call_id, bool is_connected) {
    std::map<std::pair<CallId, int>, std::string> pins;
    for (const CallId& id : {kMain, kBreakout}) {
      for (const int index : {0, 1}) pins[{id, index}] = IssuePin(id);
    }
    for (const auto& [key, pin] : pins) {
      if (key == std::pair(call_id, 0)) continue;
      EXPECT_TRUE(IsAdmitted(pin));
    }
    const Caller caller = DialPin(pins.at({call_id, 0}));
    if (!is_connected) HangUp(caller);
    RequestJson("POST", fmt::format("/v1/calls/{}/participants/{}/remove", kMain, caller.identity));
    world_.RunFor(500ms);
    EXPECT_EQ(caller.room.CountRequests("BYE"), is_connected ? 1 : 0);
    std::vector<std::pair<CallId, int>> refused_pins;
    for (const auto& [key, pin] : pins) {
      if (!IsAdmitted(pin)) refused_pins.push_back(key);
    }
    return refused_pins;
  }

  std::deque<ScriptedRoom> rooms_;
};

using testing::ElementsAre;
using testing::Pair;

TEST_F(BreakoutPinTest, RemovalOfAConnectedCallerOfTheMainCallRefusesOnlyItsPin) {
  EXPECT_THAT(ListRefusedPins(kMain, /*is_connected=*/true), ElementsAre(Pair(kMain, 0)));
}

TEST_F(BreakoutPinTest, RemovalOfAConnectedCallerOfABreakoutRefusesOnlyItsPin) {
  EXPECT_THAT(ListRefusedPins(kBreakout, /*is_connected=*/true), ElementsAre(Pair(kBreakout, 0)));
}

TEST_F(BreakoutPinTest, RemovalOfADisconnectedCallerOfTheMainCallRefusesOnlyThePinsOfThatCall) {
  EXPECT_THAT(ListRefusedPins(kMain, /*is_connected=*/false), ElementsAre(Pair(kMain, 0), Pair(kMain, 1)));
}

TEST_F(BreakoutPinTest, RemovalOfADisconnectedCallerOfABreakoutRefusesOnlyThePinsOfThatCall) {
  EXPECT_THAT(ListRefusedPins(kBreakout, /*is_connected=*/false),
              ElementsAre(Pair(kBreakout, 0), Pair(kBreakout, 1)));
}

}  // namespace
}  // namespace ronde::tools
