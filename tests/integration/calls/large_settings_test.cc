// A change of large settings costs its own size, and keeps the guarantee of a removal.

#include "call/state/call_keys.h"
#include "tests/integration/calls/host_controls_test_support.h"

namespace ronde::tools {
namespace {

class LargeSettingsTest : public HostControlsFixture<ApiTest> {
 protected:
  // Sends all requests at once, through all nodes. Returns the number of answers with status 200.
  int AdmitGuests(int first_index, int count) {
    int answer_count = 0;
    int success_count = 0;
    const ClusterEndpoints& endpoints = cluster_.GetEndpoints();
    for (int index = first_index; index < first_index + count; ++index) {
      client_host_.SendHttpRequest(
          endpoints.http_addresses.at(index % kNodeCount),
          {"POST", fmt::format("/v1/calls/call/participants/guest-{:030}/admit", index),
           "Bearer " + endpoints.keys.api_key},
          30s, [&](const Result<HttpResponse>& response) {
            ++answer_count;
            success_count += response && response->status == 200 ? 1 : 0;
          });
    }
    RONDE_CHECK(world_.RunUntil([&] { return answer_count == count; }, 31s));
    return success_count;
  }

  uint64_t CountPeerBytes() const {
    uint64_t byte_count = 0;
    for (int index = 0; index < kNodeCount; ++index)
      byte_count += Counters(cluster_.GetNodeCounters(index)).GetCounter("peer_bytes_sent");
    return byte_count;
  }

  void JoinEachNode() {
    for (int index = 0; index < kNodeCount; ++index) Join(fmt::format("member-{}", index), index);
    world_.RunFor(10s);
  }
};

TEST_F(LargeSettingsTest, ConcurrentAdmissionsCostLinearTraffic) {
  JoinEachNode();
  const uint64_t start_count = CountPeerBytes();
  EXPECT_EQ(AdmitGuests(0, 2000), 2000);
  EXPECT_LT(CountPeerBytes() - start_count, 2000 * 3000);
}

TEST_F(LargeSettingsTest, RemovalReachesEachEdgeWithoutTheOtherEntries) {
  JoinEachNode();
  for (int index = 0; index < 2000; index += 50) ASSERT_EQ(AdmitGuests(index, 50), 50);
  world_.RunFor(1s);
  api_node_index_ = (FindController() + 1) % kNodeCount;
  const auto read_settings = [this] {
    return world_.GetMetadataService().ReadRange({GetCallKey(kCallSettingsPrefix, "call")}).at(0);
  };
  for (int index = 0; ScriptedParticipant & participant : participants_) {
    const Revision revision = read_settings().revision;
    const uint64_t start_count = CountPeerBytes();
    const boost::json::value response =
        RequestJson("POST", fmt::format("/v1/calls/call/participants/member-{}/remove", index++));
    EXPECT_EQ(response.at("is_removed"), true);
    EXPECT_EQ(WaitForEviction(participant), "removed");
    // The count includes the writes to the metadata proxy.
    const MetadataEntry stored = read_settings();
    EXPECT_LT(CountPeerBytes() - start_count,
              40'000 + (stored.revision != revision ? stored.value.size() : 0));
  }
}

TEST_F(LargeSettingsTest, ChangesSurviveTheControllerAndReachEdgesThatHaveNotReportedSince) {
  JoinEachNode();
  for (int index = 0; index < 2000; index += 20) ASSERT_EQ(AdmitGuests(index, 20), 20);
  RequestJson("POST", "/v1/calls/call/participants/rex/remove");
  const int controller_index = FindController();
  api_node_index_ = (controller_index + 1) % kNodeCount;
  const int edge_index = (controller_index + 2) % kNodeCount;
  cluster_.KillNode(controller_index);
  RequestJson("POST", fmt::format("/v1/calls/call/participants/member-{}/remove", edge_index));
  EXPECT_EQ(WaitForEviction(*std::next(participants_.begin(), edge_index)), "removed");
  EXPECT_EQ(WaitForEviction(JoinAs(Role::kViewer, "rex", edge_index)), "removed");
}

}  // namespace
}  // namespace ronde::tools
