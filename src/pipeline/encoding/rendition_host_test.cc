#include <gmock/gmock.h>

#include "pipeline/encoding/encoding_test_support.h"
#include "pipeline/encoding/request_validation.h"

namespace ronde {
namespace {

using testing::HasSubstr;

const StartRenditionRequest kStartRequest{.call_id = kTestCallId, .key = kMainComposite};
const StopRenditionRequest kStopRequest{kTestCallId, kMainComposite};

StartRenditionRequest CreateRequest(const CallId& call_id) {
  return {.call_id = call_id, .key = kMainComposite};
}

template <typename Request>
void SendRequest(EncodingCluster& cluster, size_t node_index, const Request& request) {
  cluster.nodes.GetNode(0).messenger->Call(NodeId(node_index), request, 5s, [](const auto&) {});
}

// Only a failover may take a node's last slot.
StartRenditionRequest CreateFailoverRequest(const CallId& call_id) {
  return {.call_id = call_id, .key = kMainComposite, .admission_class = AdmissionClass::kFailover};
}

TEST(RenditionHostTest, KeepsItsPartOfTheReserveForFailovers) {
  EncodingCluster cluster(2, 2);
  cluster.StartRendition(1, kStartRequest);
  EXPECT_EQ(cluster.CallNode(1, CreateRequest("second"))->outcome, StartOutcome::kNoSlot);
  EXPECT_EQ(cluster.CallNode(1, CreateFailoverRequest("second"))->outcome, StartOutcome::kStarted);
}

TEST(RenditionHostTest, SlotsWithoutCpuTimeAreNoReserve) {
  EncodingCluster cluster(2, 24);
  for (const NodeId node_id : {NodeId{0}, NodeId{1}})
    cluster.nodes.GetNode(1).membership->SetLoad(node_id, {.unusable_slot_count = 22});
  cluster.StartRendition(1, kStartRequest);
  EXPECT_EQ(cluster.CallNode(1, CreateRequest("second"))->outcome, StartOutcome::kNoSlot);
  EXPECT_EQ(cluster.CallNode(1, CreateFailoverRequest("second"))->outcome, StartOutcome::kStarted);
}

TEST(RenditionHostTest, RefreshesRunningRenditionWithoutMetadataTransaction) {
  EncodingCluster cluster(2);
  const StreamLocation location = cluster.StartRendition(1, kStartRequest);
  const uint64_t transaction_count = cluster.world.GetMetadataService().GetTransactionCount();
  EXPECT_EQ(cluster.StartRendition(1, kStartRequest), location);
  EXPECT_EQ(cluster.world.GetMetadataService().GetTransactionCount(), transaction_count);
  EXPECT_EQ(cluster.nodes.GetNode(1).membership->GetLoad(NodeId{1}).slots_used, 1);
}

TEST(RenditionHostTest, RefusesBeyondSlotCountUntilSlotIsFreed) {
  EncodingCluster cluster(2, 2);
  SendRequest(cluster, 1, CreateFailoverRequest(kTestCallId));
  SendRequest(cluster, 1, CreateFailoverRequest("second"));
  EXPECT_EQ(cluster.CallNode(1, CreateFailoverRequest("third"))->outcome, StartOutcome::kNoSlot);
  cluster.world.RunFor(100ms);
  EXPECT_EQ(cluster.hosts[1].ListRenditions().size(), 2);
  ASSERT_TRUE(cluster.CallNode(1, kStopRequest));
  EXPECT_EQ(cluster.CallNode(1, CreateFailoverRequest("third"))->outcome, StartOutcome::kStarted);
}

TEST(RenditionHostTest, TakesOverOnlyAfterReleaseOrRevocation) {
  EncodingCluster cluster(4);
  const StreamLocation first = cluster.StartRendition(1, kStartRequest);
  // The view of node 2 is wrong, and the store decides.
  cluster.nodes.GetNode(2).membership->RevokeNode(first.origin);
  const StartRenditionResponse response = *cluster.CallNode(2, kStartRequest);
  EXPECT_EQ(response.outcome, StartOutcome::kOwnedElsewhere);
  EXPECT_EQ(response.location, first);
  EXPECT_EQ(cluster.hosts[2].GetUsedSlotCount(), 0);

  ASSERT_TRUE(cluster.CallNode(1, kStopRequest));
  cluster.world.RunFor(10ms);
  const StreamLocation second = cluster.StartRendition(2, kStartRequest);
  EXPECT_GT(second.epoch, first.epoch);

  cluster.nodes.RevokeNode(2);
  EXPECT_GT(cluster.StartRendition(3, kStartRequest).epoch, second.epoch);
}

TEST(RenditionHostTest, ReplacesNamedOwnerInOneTransactionOnlyIfItIsRevoked) {
  EncodingCluster cluster(4);
  StartRenditionRequest request = kStartRequest;
  request.failed_location = cluster.StartRendition(1, kStartRequest);
  EXPECT_EQ(cluster.CallNode(2, request)->outcome, StartOutcome::kOwnedElsewhere);
  cluster.nodes.RevokeNode(1);
  const uint64_t transaction_count = cluster.world.GetMetadataService().GetTransactionCount();
  const StreamLocation location = cluster.StartRendition(2, request);
  EXPECT_EQ(cluster.world.GetMetadataService().GetTransactionCount(), transaction_count + 1);
  EXPECT_EQ(cluster.CallNode(3, request)->location, location);
}

TEST(RenditionHostTest, EdgeThatSubscribesJustAfterFirstKeyframeNeedsNoSecondOne) {
  for (const TimeDelta delay : {100ms, 300ms}) {
    EncodingCluster cluster(2);
    const StreamLocation location = cluster.StartRendition(1, kStartRequest);
    cluster.world.RunFor(delay);
    const TestViewer& viewer = cluster.AddViewer(0, location);
    viewer.subscription->RequestKeyframe();
    cluster.world.RunFor(500ms);
    if (delay == 100ms) {
      EXPECT_TRUE(viewer.AreFramesDecodable());
    }
    EXPECT_EQ(cluster.nodes.GetNode(1).counters.GetCounter("encoding_keyframes"), delay == 100ms ? 1 : 2);
  }
}

TEST(RenditionHostTest, StartsNothingOnceRevoked) {
  EncodingCluster cluster(2);
  cluster.nodes.RevokeNode(1);
  cluster.world.RunFor(1ms);
  std::optional<StartOutcome> outcome;
  cluster.nodes.GetNode(1).messenger->Call(NodeId{1}, kStartRequest, 1s,
                                           [&](const auto& response) { outcome = response->outcome; });
  cluster.world.RunFor(100ms);
  EXPECT_EQ(outcome, StartOutcome::kControlPlaneUnavailable);
  EXPECT_EQ(cluster.CountOwnershipKeys(), 0);
}

TEST(RenditionHostTest, IgnoresRevokedRequester) {
  EncodingCluster cluster(2);
  cluster.StartRendition(1, kStartRequest);
  cluster.nodes.RevokeNode(0);
  EXPECT_EQ(cluster.CallNode(1, kStopRequest).GetError().code, ErrorCode::kStaleEpoch);
  EXPECT_EQ(cluster.hosts[1].GetUsedSlotCount(), 1);
}

TEST(RenditionHostTest, RejectsControllerThatItsOwnViewHasSuperseded) {
  EncodingCluster cluster(2);
  cluster.StartRendition(1, kStartRequest);
  simulation::FakeMembership& view = *cluster.nodes.GetNode(1).membership;
  view.SetDrainState(NodeId{0}, DrainState::kDraining);
  view.SetViewVersion(ViewVersion{7});
  const Status status =
      cluster.CallNode(1, StopRenditionRequest{kTestCallId, kMainComposite, ViewVersion{6}});
  EXPECT_EQ(cluster.hosts[1].GetUsedSlotCount(), 1);
  EXPECT_TRUE(!status && status.GetError().code == ErrorCode::kStaleEpoch);
  // The requester's view is the newer one.
  EXPECT_TRUE(cluster.CallNode(1, StopRenditionRequest{kTestCallId, kMainComposite, ViewVersion{8}}));
}

TEST(RenditionHostTest, RejectsControllerWithOlderViewThanLastRequester) {
  EncodingCluster cluster(3);
  StartRenditionRequest request = kStartRequest;
  request.view_version = ViewVersion{7};
  cluster.nodes.GetNode(2).messenger->Call(NodeId{1}, request, 1s, [](const auto&) {});
  cluster.world.RunFor(100ms);
  request.view_version = ViewVersion{6};
  EXPECT_FALSE(cluster.CallNode(1, request));
}

TEST(RenditionHostTest, ReplacesKeyOfLiveOwnerOnlyForStoppedEpoch) {
  EncodingCluster cluster(3);
  const StreamLocation location = cluster.StartRendition(1, kStartRequest);
  cluster.world.GetMetadataService().SetReachable(cluster.nodes.GetNode(1).host, false);
  ASSERT_TRUE(cluster.CallNode(1, kStopRequest));
  StartRenditionRequest request = kStartRequest;
  request.stopped_epoch = Epoch{ToInteger(location.epoch) - 1};
  EXPECT_EQ(cluster.CallNode(2, request)->outcome, StartOutcome::kOwnedElsewhere);
  request.stopped_epoch = location.epoch;
  EXPECT_GT(cluster.StartRendition(2, request).epoch, location.epoch);
}

TEST(RenditionHostTest, KeepsRunningWhenSuccessorIsCutFromStore) {
  EncodingCluster cluster(3);
  StartRenditionRequest request = kStartRequest;
  request.predecessor = cluster.StartRendition(1, kStartRequest);
  cluster.world.GetMetadataService().SetReachable(cluster.nodes.GetNode(2).host, false);
  EXPECT_EQ(cluster.CallNode(2, request)->outcome, StartOutcome::kControlPlaneUnavailable);
  EXPECT_EQ(cluster.hosts[1].ListRenditions().size(), 1);
}

TEST(RenditionHostTest, HandoverRedirectsSubscribersAndSpacesKeyframesForSlowLinks) {
  EncodingCluster cluster(3);
  const VideoSource source = cluster.AddBrowser(0).source;
  StartRenditionRequest request{
      .call_id = kTestCallId, .key = {source.id, Codec::kH264, Rung::k180p}, .tiles = {source}};
  request.predecessor = cluster.StartRendition(1, request);
  const TestViewer& viewer = cluster.AddViewer(0, *request.predecessor);
  ASSERT_TRUE(cluster.world.RunUntil([&] { return !viewer.frames.empty(); }, 1s));
  const Epoch epoch = cluster.StartRendition(2, request).epoch;
  cluster.world.RunFor(200ms);
  const auto first_new =
      std::ranges::find(viewer.frames, epoch, [](const auto& viewed) { return viewed.frame->epoch; });
  ASSERT_NE(first_new, viewer.frames.end());
  EXPECT_GE(first_new->arrival_time - viewer.frames.front().arrival_time, 290ms);
}

TEST(RenditionHostTest, HandoverDoesNotPauseCompositeForSilentSender) {
  EncodingCluster cluster(3);
  cluster.AddBrowser(0);
  cluster.AddBrowser(0);
  StartRenditionRequest request = cluster.CreateCompositeRequest();
  request.predecessor = cluster.StartRendition(1, request);
  const TestViewer& viewer = cluster.AddViewer(0, *request.predecessor);
  cluster.world.RunFor(1s);
  cluster.senders[1].is_sending = false;
  SendRequest(cluster, 2, request);
  cluster.world.RunFor(3s);
  const auto first_new = std::ranges::find_if(
      viewer.frames, [&](const auto& viewed) { return viewed.frame->epoch > request.predecessor->epoch; });
  ASSERT_NE(first_new, viewer.frames.end());
  EXPECT_LT(first_new->arrival_time - first_new[-1].arrival_time, 80ms);
}

TEST(RenditionHostTest, KeepsRunningAndRefusesNewRenditionsDuringMetadataOutage) {
  EncodingCluster cluster(2);
  const TestViewer& viewer = cluster.AddViewer(0, cluster.StartRendition(1, kStartRequest));
  cluster.world.GetMetadataService().SetAvailable(false);
  EXPECT_EQ(cluster.CallNode(1, CreateRequest("second"))->outcome, StartOutcome::kControlPlaneUnavailable);
  EXPECT_EQ(cluster.hosts[1].GetUsedSlotCount(), 1);
  EXPECT_GE(viewer.frames.size(), 29);

  ASSERT_TRUE(cluster.CallNode(1, kStopRequest));
  cluster.world.RunFor(5s);
  cluster.world.GetMetadataService().SetAvailable(true);
  cluster.world.RunFor(2s);
  EXPECT_EQ(cluster.CountOwnershipKeys(), 0);
}

TEST(RenditionHostTest, ReleasesOwnershipWhenStoppedWhileStarting) {
  EncodingCluster cluster(2);
  cluster.world.GetMetadataService().SetLatency(50ms);
  SendRequest(cluster, 1, kStartRequest);
  ASSERT_TRUE(cluster.CallNode(1, kStopRequest));
  cluster.world.RunFor(1s);
  EXPECT_EQ(cluster.hosts[1].GetUsedSlotCount(), 0);
  EXPECT_EQ(cluster.CountOwnershipKeys(), 0);
}

TEST(RenditionHostTest, ReleasesLeftoverKeyWhenItHasNoSlot) {
  EncodingCluster cluster(2, 1);
  cluster.world.GetMetadataService().SetAvailable(false);
  SendRequest(cluster, 1, CreateFailoverRequest(kTestCallId));
  cluster.world.RunFor(1500ms);
  cluster.world.GetMetadataService().SetAvailable(true);
  cluster.world.RunFor(2s);
  cluster.StartRendition(1, CreateFailoverRequest("other"));
  const MetadataWrite late_write{RenditionId{kTestCallId, kMainComposite}.GetOwnershipKey(),
                                 EncodeOwner(cluster.nodes.GetNode(1).record.identity)};
  ASSERT_TRUE(cluster.world.GetMetadataService().ApplyTransaction({.writes = {late_write}}));
  EXPECT_EQ(cluster.CallNode(0, CreateFailoverRequest(kTestCallId))->outcome, StartOutcome::kOwnedElsewhere);
  EXPECT_EQ(cluster.CallNode(1, CreateFailoverRequest(kTestCallId))->outcome, StartOutcome::kNoSlot);
  cluster.world.RunFor(10ms);
  EXPECT_EQ(cluster.CallNode(0, CreateFailoverRequest(kTestCallId))->outcome, StartOutcome::kStarted);
}

TEST(RenditionHostTest, RefusalCostsNoTransactionWithoutUnansweredWrite) {
  EncodingCluster cluster(2, 1);
  cluster.StartRendition(1, CreateFailoverRequest("other"));
  const uint64_t expected_count = cluster.world.GetMetadataService().GetTransactionCount();
  EXPECT_EQ(cluster.CallNode(1, CreateFailoverRequest(kTestCallId))->outcome, StartOutcome::kNoSlot);
  cluster.world.RunFor(10ms);
  EXPECT_EQ(cluster.world.GetMetadataService().GetTransactionCount(), expected_count);
}

TEST(RenditionHostTest, IgnoresContentOfOutdatedRequest) {
  EncodingCluster cluster(2);
  cluster.StartRendition(
      1, {.call_id = kTestCallId, .key = kMainComposite, .recording_id = "standup-1", .version = 2});
  cluster.StartRendition(1, {.call_id = kTestCallId, .key = kMainComposite, .version = 1});
  EXPECT_EQ(cluster.hosts[1].ListRenditions().at(0).recording_id, "standup-1");
}

TEST(RenditionHostTest, StopsOnlyRenditionsThatNobodyUses) {
  EncodingCluster cluster(2);
  TestSender& sender = cluster.AddBrowser(0);
  StartRenditionRequest recorded_request = cluster.CreateCompositeRequest();
  recorded_request.recording_id = "standup-1";
  cluster.StartRendition(1, recorded_request);
  cluster.AddViewer(0, cluster.StartRendition(1, CreateRequest("watched")));
  cluster.StartRendition(1, CreateRequest("abandoned"));
  cluster.world.RunFor(RenditionHost::kIdleTimeout + 2s);
  EXPECT_EQ(cluster.hosts[1].GetUsedSlotCount(), 2);

  sender.is_sending = false;
  cluster.viewers.clear();
  cluster.world.RunFor(RenditionHost::kIdleTimeout + 2s);
  EXPECT_EQ(cluster.hosts[1].GetUsedSlotCount(), 0);
  EXPECT_EQ(cluster.CountOwnershipKeys(), 0);
  EXPECT_TRUE(cluster.recordings.at(0).is_finished);
}

TEST(RenditionHostTest, SweepsKeysOfRevokedOwnersOnly) {
  EncodingCluster cluster(3);
  for (int index = 0; index < 250; ++index) {
    const MetadataWrite write{RenditionId{"call" + std::to_string(index), kMainComposite}.GetOwnershipKey(),
                              EncodeOwner(cluster.nodes.GetNode(1 + index % 2).record.identity)};
    ASSERT_TRUE(cluster.world.GetMetadataService().ApplyTransaction({.writes = {write}}));
  }
  cluster.nodes.RevokeNode(2);
  cluster.world.RunFor(OwnershipSweeper::kSweepInterval + 1s);
  EXPECT_EQ(cluster.CountOwnershipKeys(), 125);
}

TEST(RenditionHostTest, RejectsMalformedRequestsByFieldAndValue) {
  EncodingCluster cluster(1);
  cluster.AddBrowser(0);
  using Request = StartRenditionRequest;
  const std::vector<std::pair<std::string, std::function<void(Request&)>>> cases = {
      {"call_id", [](Request& request) { request.call_id = "a/b"; }},
      {"rung=9", [](Request& request) { request.key.rung = Rung{9}; }},
      {"codec=0", [](Request& request) { request.key.codec = Codec::kOpus; }},
      {"kind=7", [](Request& request) { request.key.source.kind = SourceKind{7}; }},
      {"layout=5", [](Request& request) { request.layout = CompositeLayout{5}; }},
      {"tile_count=10", [](Request& request) { request.tiles.resize(10); }},
      {"is repeated", [](Request& request) { request.tiles.push_back(request.tiles[0]); }},
      {"layer_count=0", [](Request& request) { request.tiles[0].layers.clear(); }},
      {"frame_rate=0", [](Request& request) { request.tiles[0].layers[1].format.frame_rate = 0; }},
      {"is not the source",
       [](Request& request) { request.key.source = {ParticipantId{9}, SourceKind::kCamera}; }},
      {"recording_id",
       [](Request& request) {
         request.key.codec = Codec::kVp8;
         request.recording_id = "standup-1";
       }},
  };
  for (const auto& [expected_text, corrupt_request] : cases) {
    Request request = cluster.CreateCompositeRequest();
    corrupt_request(request);
    const Result<StartRenditionResponse> response = cluster.CallNode(0, request);
    ASSERT_FALSE(response) << expected_text;
    // An unknown enum value is refused already when the message is decoded.
    const bool has_unknown_enum =
        std::set<std::string>{"rung=9", "kind=7", "layout=5"}.contains(expected_text);
    const Error error = has_unknown_enum ? ValidateStartRequest(request).GetError() : response.GetError();
    EXPECT_EQ(response.GetError().code,
              has_unknown_enum ? ErrorCode::kDataCorrupted : ErrorCode::kInvalidArgument);
    EXPECT_EQ(error.code, ErrorCode::kInvalidArgument);
    EXPECT_THAT(error.message, HasSubstr(expected_text));
  }
  EXPECT_EQ(cluster.hosts[0].GetUsedSlotCount(), 0);
}

class RandomOwnershipTest : public testing::TestWithParam<uint64_t> {};

// Nodes race to start and stop one rendition, while transactions overtake each other, time out and apply
// late.
TEST_P(RandomOwnershipTest, RunsOnlyOnTheRegisteredOwnerUnderItsEpoch) {
  constexpr size_t kNodeCount = 5;
  EncodingCluster cluster(kNodeCount, 1, GetParam());
  simulation::SimulatedMetadataService& store = cluster.world.GetMetadataService();
  simulation::RandomSource& random = cluster.world.GetRandomSource();
  store.SetLatency(1ms, 40ms);
  store.SetUnknownOutcomeProbability(0.2);
  const std::string key = RenditionId{kTestCallId, kMainComposite}.GetOwnershipKey();

  std::set<Epoch> epochs;
  const auto has_unregistered_writer = [&] {
    for (size_t index = 0; index < kNodeCount; ++index) {
      const NodeIdentity node = cluster.nodes.GetNode(index).record.identity;
      const std::vector<HostedRendition> renditions = cluster.hosts[index].ListRenditions();
      if (renditions.empty() || !store.ApplyTransaction({{MakeRegisteredCondition(node)}})->conditions_held)
        continue;
      const std::vector<MetadataEntry> entries = store.ReadRange({.key = key});
      if (entries.empty()) return true;
      const Ownership ownership = *DecodeOwnership(entries[0]);
      if (ownership.owner != node || ownership.epoch != renditions[0].epoch) return true;
      epochs.insert(ownership.epoch);
    }
    return false;
  };
  for (size_t step = 1; step <= 400; ++step) {
    const size_t node_index = random.GenerateInteger() % kNodeCount;
    if (step % 150 == 0) cluster.nodes.RevokeNode(step / 150);
    if (random.GenerateInteger() % 2 == 0) SendRequest(cluster, node_index, kStopRequest);
    if (random.GenerateInteger() % 2 == 0) SendRequest(cluster, node_index, kStartRequest);
    ASSERT_FALSE(cluster.world.RunUntil(has_unregistered_writer, random.GenerateDelay(100ms)))
        << "step=" << step;
  }
  EXPECT_GT(epochs.size(), 5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomOwnershipTest, testing::Range<uint64_t>(1, 41));

}  // namespace
}  // namespace ronde
