// A cell that no longer has a call or a recording does not answer for it.

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "tests/integration/cells/protected_cells_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

class FormerHomeTest : public ProtectedCellsTest {
 protected:
  FormerHomeTest() : call_id_(CreateCallInFirstCell()), participant_(Join("first", kAsiaNode, call_id_)) {
    const json::value recording =
        RequestFrom(0, "POST", "/v1/recordings", fmt::format(R"({{"call_id": "{}"}})", call_id_));
    recording_path_ = fmt::format("/v1/recordings/{}", recording.at("recording_id").as_string().c_str());
    world_.RunFor(3s);
  }

  json::value FetchPreview(int node_index) {
    std::unique_ptr<WebSocket> web_socket;
    json::value preview;
    client_host_.ConnectWebSocket(
        cluster_.GetEndpoints().http_addresses.at(node_index), "/v1/signal", 500ms,
        [&](Result<std::unique_ptr<WebSocket>> result) {
          web_socket = *std::move(result);
          web_socket->SetCallbacks({[&](std::string_view text) { preview = json::parse(text); }, [] {}});
          web_socket->SendMessage(
              json::serialize(json::object{{"type", "preview"}, {"token", participant_.join_token}}));
        });
    EXPECT_TRUE(world_.RunUntil([&] { return !preview.is_null(); }, 10s));
    return preview;
  }

  const CallId call_id_;
  ScriptedParticipant& participant_;
  std::string recording_path_;
};

TEST_F(FormerHomeTest, StopsDuringATakeoverDoNotHideTheRecording) {
  cluster_.KillCell(0);
  // Each node's stop first fails at the home, and one of them then finds the partner's continuation.
  for (int index = 0; index < 100; ++index) {
    client_host_.SendHttpRequest(
        cluster_.GetEndpoints().http_addresses.at(kUsNode + index % 5),
        {"POST", recording_path_ + "/stop", "Bearer " + cluster_.GetEndpoints().keys.api_key}, 10s,
        [](const auto&) {});
    world_.RunFor(50ms);
  }
  ASSERT_TRUE(WaitForTakeover(0));
  for (int offset = 0; offset < 5; ++offset) RequestFrom(kUsNode + offset, "GET", recording_path_, "", 503);
  cluster_.RestartCell(0);
  ASSERT_TRUE(WaitForProtection());
  for (int offset = 0; offset < 5; ++offset) RequestFrom(kUsNode + offset, "GET", recording_path_);
}

TEST_F(FormerHomeTest, PreviewWithACachedHomeReportsTheRecording) {
  ASSERT_EQ(FetchPreview(kUsNode).at("recording"), true);
  cluster_.KillCell(0);
  ASSERT_TRUE(WaitForTakeover(0));
  cluster_.RestartCell(0);
  ASSERT_TRUE(WaitForProtection());
  const json::value preview = FetchPreview(kUsNode);
  EXPECT_EQ(preview.at("recording"), true);
  EXPECT_EQ(preview.at("participant_count"), 1);
  EXPECT_EQ(preview.at("is_complete"), true);
}

class DrainedRegionTest : public CellTest {};

TEST_F(DrainedRegionTest, RefusesAMoveToACallThatCannotGetAHome) {
  const ScriptedParticipant& guest = Join("guest", kUsNode, "region-us.class");
  Join("other", kUsNode, "region-us.running");
  RequestFrom(kUsNode, "POST", "/v1/cells/us-0/drain");
  WaitForState("draining", {2});
  const std::string path = "/v1/calls/region-us.class/participants/guest/move";
  EXPECT_EQ(GetCause(RequestFrom(kUsNode, "POST", path, R"({"call_id": "region-us.class.breakout-1"})", 503)),
            "no_cell_available");
  world_.RunFor(1s);
  EXPECT_TRUE(guest.IsInCall());
  EXPECT_EQ(RequestJson("GET", "/v1/calls/region-us.class").at("participant_count"), 1);

  RequestJson("POST", path, R"({"call_id": "region-us.running"})");
  world_.RunFor(1s);
  EXPECT_EQ(RequestJson("GET", "/v1/calls/region-us.running").at("participant_count"), 2);
}

}  // namespace
}  // namespace ronde::tools
