// A recorded meeting whose last participant has a PIN, and redials while the cluster is overloaded.

#include "server/node/node_incarnation.h"
#include "tests/integration/api/api_test_support.h"
#include "tests/integration/sip/scripted_room_test_support.h"

namespace ronde::tools {
namespace {

// The parameters tell whether the PIN is short, and whether the same caller redials.
class SipOverloadedRedialTest : public ApiTest, public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  void PublishLoad(int load_percent) {
    for (int index = 0; index < kNodeCount; ++index)
      cluster_.FindIncarnation(index)->GetEdge().GetContext().membership.SetLocalLoadPercent(load_percent, 0,
                                                                                             0, 0);
    world_.RunFor(2s);
  }
};

TEST_P(SipOverloadedRedialTest, ContinuesTheMeetingOnlyForTheSameCaller) {
  const bool is_short = std::get<0>(GetParam());
  const bool is_same_caller = std::get<1>(GetParam());
  const std::string short_pin(
      RequestJson("POST", "/v1/sip/pins", R"({"call_id": "call"})").at("pin").as_string());
  const auto dial_call = [&](ScriptedRoom& phone) {
    return phone
        .Dial(0, "call",
              [&](SipMessage& invite) {
                if (is_short) invite.request_uri.text = "sip:*" + short_pin + "@node";
              })
        .status;
  };
  const std::string sdp = "v=0\nc=IN IP4 {ip}\nm=audio {audio} RTP/AVP 0\n";
  ScriptedRoom phone(world_, cluster_, sdp);
  ScriptedRoom stranger(world_, cluster_, sdp);
  ASSERT_EQ(dial_call(phone), 200);
  world_.RunFor(2s);
  const std::string recording_id(
      RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})").at("recording_id").as_string());
  world_.RunFor(3s);
  ASSERT_EQ(phone.SendRequest(phone.CreateRequest("BYE")).status, 200);

  ScriptedRoom& caller = is_same_caller ? phone : stranger;
  PublishLoad(100);
  for (int attempt_count = 0; attempt_count < 6; ++attempt_count) {
    ASSERT_EQ(dial_call(caller), 503);
    world_.RunFor(5s);
  }
  PublishLoad(0);
  ASSERT_EQ(dial_call(caller), 200);
  world_.RunFor(15s);
  EXPECT_EQ(RequestJson("GET", "/v1/recordings/" + recording_id).at("state"),
            is_same_caller ? "recording" : "stopped");
}

INSTANTIATE_TEST_SUITE_P(Callers, SipOverloadedRedialTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace ronde::tools
