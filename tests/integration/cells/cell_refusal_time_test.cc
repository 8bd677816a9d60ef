// The timeouts of the cells that a request passes through must not add up.

#include "tests/integration/cells/cell_test_support.h"

namespace ronde::tools {
namespace {

class CellRefusalTimeTest : public CellTest {
 protected:
  void StopEachEtcd() {
    for (int index = 0; index < kCellCount; ++index) cluster_.GetMetadataService(index).SetAvailable(false);
  }
  // Returns the simulated time until the refusal.
  TimeDelta RequestRefusedChange(const std::string& target, const std::string& body = "") {
    const Timestamp start_time = world_.GetNow();
    RequestFrom(kAsiaNode, "POST", target, body, 503);
    return world_.GetNow() - start_time;
  }
};

TEST_F(CellRefusalTimeTest, SearchesAllCellsAtOnceForAStop) {
  CreateCall(kUsNode, "call");
  const std::string id(RequestFrom(kUsNode, "POST", "/v1/recordings", R"({"call_id": "call"})")
                           .at("recording_id")
                           .as_string());
  StopEachEtcd();
  cluster_.SetDirectoryKilled(true);
  world_.RunFor(6s);
  EXPECT_LT(RequestRefusedChange("/v1/recordings/" + id + "/stop"), 5s);
}

// The lookup of the home can take 1.5 s more, and a distant home 0.6 s.
TEST_F(CellRefusalTimeTest, HomeRefusesAChangeAfterTwoFailedReads) {
  CreateCall(kUsNode, "call");
  RequestFrom(kAsiaNode, "GET", "/v1/calls/call");
  StopEachEtcd();
  world_.RunFor(2s);
  EXPECT_LT(RequestRefusedChange("/v1/calls/call/participants/rex/remove"), 2900ms);
  EXPECT_LT(RequestRefusedChange("/v1/recordings", R"({"call_id": "call"})"), 2900ms);
}

}  // namespace
}  // namespace ronde::tools
