// Where calls get their homes in a deployment, and when they lose them.

#include "call/home/claim_sweeper.h"
#include "server/node/node_incarnation.h"
#include "tests/integration/cells/cell_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using testing::AnyOf;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class CellHomesTest : public CellTest {
 protected:
  using CellTest::CellTest;

  bool HasClaim(const CallId& call_id) {
    return !cluster_.FindDirectoryService()->ReadRange({GetClaimKey(call_id)}).empty();
  }
  void RestoreDirectory(const simulation::SimulatedMetadataService::Snapshot& backup) {
    cluster_.FindDirectoryService()->SetAvailable(false);
    cluster_.FindDirectoryService()->RestoreSnapshot(backup);
    cluster_.FindDirectoryService()->SetAvailable(true);
  }
  void Leave(ScriptedParticipant& participant) {
    participant.SendMessage(R"({"type": "leave"})");
    ASSERT_TRUE(world_.RunUntil([&] { return !participant.is_open; }, 3s));
  }
};

TEST_F(CellHomesTest, StartsACallInTheRegionOfItsFirstParticipant) {
  Join("first", kUsNode);
  Join("second", 0);
  EXPECT_THAT(ListHomes("call"), ElementsAre(2));
  const json::value call = RequestFrom(kAsiaNode, "GET", "/v1/calls/call");
  EXPECT_EQ(call.at("cell"), "us-0");
  EXPECT_EQ(call.at("participant_count"), 2);
}

TEST_F(CellHomesTest, SpreadsNewCallsOverTheCellsOfARegion) {
  std::map<int, int> counts;
  for (int index = 0; index < 30; ++index) {
    CreateCall(0, fmt::format("call-{}", index));
    ++counts[ListHomes(fmt::format("call-{}", index)).at(0)];
  }
  EXPECT_THAT(counts, ElementsAre(testing::Pair(0, testing::Ge(8)), testing::Pair(1, testing::Ge(8))));
}

TEST_F(CellHomesTest, PinsACallToItsHomeRegion) {
  EXPECT_EQ(RequestFrom(0, "POST", "/v1/calls", R"({"call_id": "call", "home_region": "asia"})").at("region"),
            "asia");
  Join("first", kUsNode);
  EXPECT_THAT(ListHomes("call"), ElementsAre(3));
  RequestFrom(0, "POST", "/v1/calls", R"({"call_id": "call", "home_region": "eu"})", 409);
  RequestFrom(0, "POST", "/v1/calls", R"({"home_region": "mars"})", 400);
  RequestFrom(0, "POST", "/v1/calls", R"({"home_region": 7})", 400);
  RequestFrom(0, "POST", "/v1/calls", R"({"call_id": "region-us.call", "home_region": "eu"})", 400);
  CreateCall(0, "region-mars.call", 400);
  cluster_.KillCell(2);
  EXPECT_EQ(
      GetCause(RequestFrom(0, "POST", "/v1/calls", R"({"call_id": "other", "home_region": "us"})", 503)),
      "no_cell_available");
  EXPECT_THAT(ListHomes("other"), IsEmpty());
}

TEST_F(CellHomesTest, ReleasesTheHomeOfAFinishedCallAndKeepsThatOfOneWithARemoval) {
  token_lifetime_ = 1h;
  Leave(Join("first", kUsNode));
  Join("first", kUsNode, "moderated");
  RequestFrom(0, "POST", "/v1/calls/moderated/participants/first/remove");
  ASSERT_TRUE(
      world_.RunUntil([&] { return !HasClaim("call"); }, 10s + kHeadRetention + ClaimSweeper::kInterval));
  EXPECT_TRUE(HasClaim("moderated"));
  RequestFrom(0, "GET", "/v1/calls/call", "", 404);
  const size_t event_count = events_.size();
  Join("first", kAsiaNode);
  EXPECT_THAT(ListHomes("call"), ElementsAre(3));
  ScriptedParticipant removed(client_host_, cluster_.GetEndpoints(), "moderated", "first");
  removed.Connect(kAsiaNode);
  EXPECT_EQ(WaitForEviction(removed), "removed");
  world_.RunFor(1s);
  EXPECT_EQ(events_.size(), event_count + 2);
  EXPECT_EQ(repeated_event_count_, 0);
}

TEST_F(CellHomesTest, KeepsTheHomeForALongTokenUntilItsCellDrains) {
  Leave(Join("first", kUsNode));
  world_.RunFor(10s + kHeadRetention + ClaimSweeper::kInterval);
  ASSERT_THAT(ListHomes("call"), testing::Not(IsEmpty()));
  RequestFrom(0, "POST", "/v1/cells/us-0/drain");
  EXPECT_TRUE(world_.RunUntil([&] { return ListHomes("call").empty(); }, 11min));
}

TEST_F(CellHomesTest, KeepsTheHomeUntilItsEventsAreDelivered) {
  token_lifetime_ = 1h;
  get_receiver_status_ = [] { return 500; };
  Leave(Join("first", kUsNode));
  world_.RunFor(10s + kHeadRetention + ClaimSweeper::kInterval);
  EXPECT_THAT(ListHomes("call"), IsEmpty());
  Join("second", kAsiaNode);
  EXPECT_THAT(ListHomes("call"), ElementsAre(2));
}

TEST_F(CellHomesTest, AvoidsACellThatIsDownOrWithoutItsQuorum) {
  cluster_.KillCell(1);
  for (const int index : {10, 11, 12}) cluster_.KillControlHost(index);
  for (int index = 0; index < 8; ++index) {
    const Timestamp start_time = world_.GetNow();
    EXPECT_EQ(CreateCall(0, fmt::format("call-{}", index)).at("cell"), "eu-0");
    EXPECT_LT(world_.GetNow() - start_time, 1s);
  }
  cluster_.KillCell(0);
  cluster_.RestartCell(2);
  EXPECT_EQ(GetCause(RequestFrom(kAsiaNode, "GET", "/v1/calls/call-0", "", 503)), "cell_unavailable");
  EXPECT_EQ(GetCause(CreateCall(kAsiaNode, "call-0", 503)), "cell_unavailable");
  EXPECT_THAT(ListHomes("call-0"), ElementsAre(0));
}

TEST_F(CellHomesTest, ServesRunningCallsAndRegionalIdsWithoutTheDirectory) {
  Join("first", kUsNode);
  cluster_.SetDirectoryKilled(true);
  Join("second", kAsiaNode);
  RequestFrom(7, "POST", "/v1/calls/call/participants/second/remove");
  EXPECT_EQ(GetCause(CreateCall(0, "new", 503)), "directory_unavailable");
  EXPECT_EQ(GetCause(RequestFrom(0, "GET", "/v1/calls/new", "", 503)), "directory_unavailable");
  Join("first", kUsNode, "region-eu.new");
  EXPECT_THAT(ListHomes("region-eu.new"), ElementsAre(AnyOf(0, 1)));
  ASSERT_TRUE(cluster_.RestartNode(3, EventDisk::kKept));
  ASSERT_TRUE(cluster_.WaitUntilReady());
  EXPECT_EQ(RequestFrom(3, "GET", "/v1/cells").at("is_directory_reachable"), false);
}

TEST_F(CellHomesTest, StartsCallsOnBothSidesOfAPartition) {
  Join("first", 0);
  cluster_.SetRegionPartitioned(kEu, true);
  world_.RunFor(4s);
  Join("second", 6);
  Join("first", 2, "region-eu.new");
  Join("second", 8, "region-eu.new");
  EXPECT_THAT(RequestFrom(1, "POST", "/v1/calls").at("call_id").as_string().c_str(),
              testing::StartsWith("region-eu."));
  CreateCall(1, "new", 503);
  Join("first", kUsNode, "new");
  CreateCall(kUsNode, "call", 503);
  CreateCall(kUsNode, "region-eu.other", 503);
  cluster_.SetRegionPartitioned(kEu, false);
  world_.RunFor(2s);
  Join("second", 1, "new");
  for (const CallId call_id : {"call", "new", "region-eu.new"})
    EXPECT_THAT(ListHomes(call_id), SizeIs(1)) << call_id;
}

TEST_F(CellHomesTest, GrantsNoHomeAfterTheDirectoryHasLostItsData) {
  CreateCall(kUsNode, "call");
  simulation::SimulatedMetadataService& directory = *cluster_.FindDirectoryService();
  for (const MetadataEntry& entry : directory.ReadRange({"/", true}))
    ASSERT_TRUE(directory.ApplyTransaction({.writes = {{entry.key}}}));
  EXPECT_EQ(CreateCall(0, "call").at("cell"), "us-0");
  EXPECT_EQ(GetCause(CreateCall(0, "new", 503)), "directory_unavailable");
  EXPECT_THAT(ListHomes("call"), ElementsAre(2));
}

TEST_F(CellHomesTest, ClosesARestoredDirectoryUntilItIsRebuiltFromTheCells) {
  token_lifetime_ = 1h;
  simulation::SimulatedMetadataService& directory = *cluster_.FindDirectoryService();
  RequestFrom(0, "POST", "/v1/cells/rebuild-directory", "", 409);
  Leave(Join("first", 0, "finished"));
  const std::string pin(
      RequestFrom(0, "POST", "/v1/sip/pins", R"({"call_id": "call"})").at("pin").as_string());
  const auto backup = directory.TakeSnapshot();
  ASSERT_EQ(CreateCall(kUsNode, "call").at("cell"), "us-0");
  RequestFrom(0, "DELETE", "/v1/sip/pins/" + pin);
  ASSERT_TRUE(
      world_.RunUntil([&] { return !HasClaim("finished"); }, 10s + kHeadRetention + ClaimSweeper::kInterval));
  ASSERT_EQ(CreateCall(kAsiaNode, "finished").at("cell"), "asia-0");
  RestoreDirectory(backup);

  EXPECT_EQ(CreateCall(0, "call").at("cell"), "us-0");
  EXPECT_EQ(CreateCall(1, "finished").at("cell"), "asia-0");
  EXPECT_EQ(GetCause(CreateCall(0, "new", 503)), "directory_unavailable");
  world_.RunFor(3s);
  // The calls of a cell that does not answer are unknown.
  cluster_.KillCell(2);
  EXPECT_EQ(GetCause(RequestFrom(0, "POST", "/v1/cells/rebuild-directory", "", 503)), "cell_unavailable");
  cluster_.RestartCell(2);
  ASSERT_TRUE(cluster_.WaitUntilReady());
  world_.RunFor(1s);
  EXPECT_EQ(RequestFrom(0, "POST", "/v1/cells/rebuild-directory").at("call_count"), 2);

  world_.RunFor(3s);
  EXPECT_EQ(CreateCall(5, "call").at("cell"), "us-0");
  EXPECT_EQ(CreateCall(6, "finished").at("cell"), "asia-0");
  EXPECT_EQ(CreateCall(kUsNode, "new").at("cell"), "us-0");
  EXPECT_THAT(ListHomes("call"), ElementsAre(2));
  EXPECT_THAT(ListHomes("finished"), ElementsAre(3));
  // The backup has the revoked PIN.
  std::optional<Error> refusal;
  cluster_.FindIncarnation(0)->GetPinStore().FindCall(pin, "client", 10, [&](const auto& call_id) {
    if (!call_id) refusal = call_id.GetError();
  });
  ASSERT_TRUE(world_.RunUntil([&] { return refusal.has_value(); }, 1s));
  EXPECT_THAT(refusal->message, testing::HasSubstr("suspended"));
}

// The first restore follows the backup by seconds, and the second leaves no key.
TEST_F(CellHomesTest, DetectsAndRepairsRepeatedLossesOfTheDirectory) {
  simulation::SimulatedMetadataService& directory = *cluster_.FindDirectoryService();
  for (const CallId call_id : {"first", "second"}) {
    auto backup = directory.TakeSnapshot();
    ASSERT_EQ(CreateCall(kUsNode, call_id).at("cell"), "us-0");
    world_.RunFor(3s);
    if (call_id == "second") backup = {};
    RestoreDirectory(backup);
    CreateCall(0, call_id);
    EXPECT_THAT(ListHomes(call_id), ElementsAre(2));
    world_.RunFor(3s);
    RequestFrom(kAsiaNode, "POST", "/v1/cells/rebuild-directory");
    world_.RunFor(3s);
    EXPECT_TRUE(HasClaim(call_id));
    EXPECT_EQ(CreateCall(0, call_id + "-later").at("region"), "eu");
  }
}

class ConcurrentClaimsTest : public CellHomesTest, public testing::WithParamInterface<int> {
 protected:
  ConcurrentClaimsTest() : CellHomesTest(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, ConcurrentClaimsTest, testing::Range(1, 4));

// Placements give a call only a short-lived head, so homes are also released while others are claimed.
TEST_P(ConcurrentClaimsTest, NeverGivesACallTwoHomes) {
  std::vector<CallId> call_ids;
  call_ids.reserve(40);
  for (int index = 0; index < 40; ++index)
    call_ids.push_back(fmt::format("{}call-{}", index % 2 == 0 ? "" : "region-eu.", index));
  const auto draw = [&](size_t count) { return static_cast<int>(client_host_.GenerateRandom() % count); };
  const auto send = [&](int node_index, const std::string& target) {
    client_host_.SendHttpRequest(cluster_.GetEndpoints().http_addresses.at(node_index),
                                 {"POST", target, "Bearer " + cluster_.GetEndpoints().keys.api_key}, 5s,
                                 [](const auto&) {});
  };
  std::map<CallId, std::set<int>> homes_by_call;
  for (int round = 0; round < 120; ++round) {
    const CallId& call_id = call_ids[draw(call_ids.size())];
    for (int cell_index = 0; cell_index < kCellCount; ++cell_index)
      send(5 * cell_index + draw(5), "/v1/calls/" + call_id + "/placement");
    send(kUsNode, fmt::format("/v1/cells/eu-{}/{}", draw(2), draw(3) == 0 ? "drain" : "activate"));
    if (draw(8) == 0) {
      ASSERT_TRUE(cluster_.RestartNode(draw(20), EventDisk::kKept));
    }
    if (draw(10) == 0) cluster_.SetRegionPartitioned(kEu + draw(3), round % 3 == 0);
    for (int step = 0; step < 10; ++step) {
      world_.RunFor(150ms);
      for (const CallId& id : call_ids) {
        const std::vector<int> homes = ListHomes(id);
        ASSERT_THAT(homes, SizeIs(testing::Le(1))) << id;
        homes_by_call[id].insert(homes.begin(), homes.end());
      }
    }
  }
  EXPECT_GE(std::ranges::count_if(homes_by_call, [](const auto& entry) { return !entry.second.empty(); }),
            20);
}

}  // namespace
}  // namespace ronde::tools
