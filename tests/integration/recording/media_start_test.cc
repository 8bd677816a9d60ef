#include "tests/integration/api/api_test_support.h"

namespace ronde::tools {
namespace {

using MediaStartTest = ApiTest;

TEST_F(MediaStartTest, OmitsTheWaitForTheMeeting) {
  const boost::json::value start = RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  EXPECT_EQ(start.at("media_started_at_us"), nullptr);
  world_.RunFor(60s);
  const int64_t join_time_us = client_host_.GetWallTime().time_since_epoch().count();
  Join("alice", 0);
  world_.RunFor(5s);
  const boost::json::value stop =
      RequestJson("POST", "/v1/recordings/" + std::string(start.at("recording_id").as_string()) + "/stop");
  EXPECT_GE(stop.at("media_started_at_us").as_int64(), join_time_us);
  EXPECT_LT(stop.at("media_started_at_us").as_int64(), join_time_us + 2'000'000);
}

}  // namespace
}  // namespace ronde::tools
