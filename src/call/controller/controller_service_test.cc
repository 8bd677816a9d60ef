#include "call/controller/controller_service.h"

#include <gmock/gmock.h>

#include "call/protocol/controller_link.h"
#include "call/protocol/session_link.h"
#include "media/policy/placement.h"
#include "media/policy/source_test_support.h"
#include "testing/fake_cluster/fake_cluster.h"

namespace ronde {
namespace {

const CallId kCallId = "call";
constexpr size_t kNodeCount = 4;

// The encoders of all nodes, with one shared table of owners in place of the metadata store.
struct FakeEncoders {
  std::map<RenditionKey, std::pair<StreamLocation, StartRenditionRequest>> running;
  uint64_t start_count = 0;
};

struct TestNode {
  TestNode(simulation::FakeNode& fake_node, FakeEncoders& encoders)
      : node(fake_node),
        recording({node.host, node.host.GetMetadataStore(), node.host.GetDisk(), *node.messenger,
                   *node.membership, node.counters}),
        controllers({node.host, *node.messenger, *node.membership, node.counters}, recording,
                    node.host.GetMetadataStore()),
        link(kCallId, node.host, *node.messenger, *node.membership,
             {[this](EdgeReport& report) {
                report.participants = participants;
                report.demanded_renditions = demands;
              },
              [this](const CallState&) {
                min_publisher_count = std::min(min_publisher_count, link.GetState().publishers.size());
              },
              [](ParticipantId, uint32_t) {}}) {
    registrations.push_back(node.messenger->RegisterHandler<CallStateUpdate>(
        [this](const MessageSender&, const CallStateUpdate& update) { link.HandleState(update.state); }));
    const auto handle_change = [this](const auto&) { link.HandleMembershipChange(); };
    registrations.push_back(node.membership->AddObserver({handle_change, handle_change}));
    registrations.push_back(node.messenger->RegisterRequestHandler<StartRenditionRequest>(
        [this, &encoders](const MessageSender&, const StartRenditionRequest& request, const auto& responder) {
          auto& [location, last_request] = encoders.running[request.key];
          if (!node.membership->IsLive(location.origin)) {
            location = {request.key.GetStreamId(kCallId), node.record.identity,
                        Epoch{++encoders.start_count}};
          }
          const bool is_local = location.origin == node.record.identity;
          if (is_local) last_request = request;
          responder(StartRenditionResponse{is_local ? StartOutcome::kStarted : StartOutcome::kOwnedElsewhere,
                                           location});
        }));
    registrations.push_back(node.messenger->RegisterRequestHandler<StopRenditionRequest>(
        [&encoders](const MessageSender&, const StopRenditionRequest& request, const auto& responder) {
          encoders.running.erase(request.key);
          responder(kOk);
        }));
  }

  void AddParticipant(uint64_t id, std::optional<NodeId> encoder_node = {}) {
    const Participant participant{.id = ParticipantId{id},
                                  .generation = 1,
                                  .edge_node = node.record.identity,
                                  .identity = std::to_string(id),
                                  .sources = {CreateRoomCamera(id)},
                                  .encoder_node_hint = encoder_node};
    registrations.push_back(
        sessions.CommitJoin({participant, true}, 1s, [this, participant](const Result<JoinOutcome>& outcome) {
          participants.emplace_back(participant).session_number = outcome->session_number;
          link.ScheduleReport();
        }));
  }
  void Execute(CommandRequest::Action action) {
    tasks.AddTask(ExecuteCommand(controllers.GetContext(), kCallId, std::move(action)),
                  [](const Result<CommandResponse>& response) { EXPECT_TRUE(response); });
  }

  simulation::FakeNode& node;
  RecordingService recording;
  ControllerService controllers;
  ControllerLink link;
  SessionLink sessions{kCallId, node.host, *node.messenger, *node.membership};
  TaskSet tasks{node.host};
  std::vector<Participant> participants;
  std::set<RenditionKey> demands;
  size_t min_publisher_count = 0;
  std::vector<Registration> registrations;
};

class ControllerServiceTest : public testing::Test {
 protected:
  ControllerServiceTest() {
    for (size_t index = 0; index < kNodeCount; ++index)
      nodes_.push_back(std::make_unique<TestNode>(cluster_.GetNode(index), encoders_));
    world_.RunFor(100ms);
    controller_index_ = ToInteger(nodes_[0]->link.GetControllerId());
  }

  // Offset 0 is the node that controls the call at first.
  TestNode& GetNode(size_t offset) { return *nodes_[(controller_index_ + offset) % kNodeCount]; }
  NodeId GetNodeId(size_t offset) const { return NodeId((controller_index_ + offset) % kNodeCount); }
  void FailNode(size_t offset) {
    const size_t index = ToInteger(GetNodeId(offset));
    nodes_[index].reset();
    cluster_.CrashNode(index);
    cluster_.RevokeNode(index);
  }
  void SetSlotsUsed(int slots_used) {
    for (size_t index = 0; index < kNodeCount; ++index)
      GetNode(0).node.membership->SetLoad(NodeId(index), {slots_used});
  }
  const std::vector<RenditionStatus>& GetRenditions() { return GetNode(1).link.GetState().renditions; }

  simulation::SimulatedWorld world_;
  simulation::FakeCluster cluster_{world_, kNodeCount};
  FakeEncoders encoders_;
  std::vector<std::unique_ptr<TestNode>> nodes_;
  size_t controller_index_ = 0;
};

TEST_F(ControllerServiceTest, DoesNotListARemovedSessionThatItsEdgeDoesNotEvict) {
  GetNode(1).AddParticipant(1);
  world_.RunFor(500ms);
  ASSERT_TRUE(GetNode(1).link.IsTracked());
  GetNode(2).Execute(ChangeSettings{SettingsAction::kRemove, "1", 1h});
  GetNode(2).Execute(ChangeSettings{SettingsAction::kReadmit, "1", 1h});
  world_.RunFor(3s);
  EXPECT_THAT(GetNode(1).link.GetState().publishers, testing::IsEmpty());
  EXPECT_THAT(GetNode(0).controllers.ListActiveCalls("", 1), testing::IsEmpty());
}

TEST_F(ControllerServiceTest, SharesOneCompositeBetweenEdgesAndRecordingUntilNobodyNeedsIt) {
  for (const size_t offset : {1, 2}) {
    GetNode(offset).AddParticipant(offset);
    GetNode(offset).demands = {kMainComposite};
  }
  GetNode(3).Execute(RecordingStartRequest());
  world_.RunFor(500ms);
  EXPECT_EQ(encoders_.start_count, 1);
  const StartRenditionRequest request = encoders_.running.at(kMainComposite).second;
  EXPECT_EQ(request.tiles.size(), 2);
  ASSERT_TRUE(request.recording_id);

  for (const size_t offset : {1, 2}) GetNode(offset).demands.clear();
  world_.RunFor(5s);
  EXPECT_EQ(encoders_.running.size(), 1);
  GetNode(3).Execute(RecordingStopRequest{request.recording_id});
  world_.RunFor(2s);
  EXPECT_TRUE(encoders_.running.empty());
}

TEST_F(ControllerServiceTest, StateThatPredatesFirstAdoptionIsNotReturnedToEdge) {
  GetNode(1).AddParticipant(1);
  GetNode(2).AddParticipant(2);
  GetNode(3).AddParticipant(3);
  world_.RunFor(500ms);
  simulation::FakeNode& node = GetNode(3).node;
  const ControllerContext& context = GetNode(3).controllers.GetContext();
  const CallStoreContext store_context{node.host, *node.membership, node.host.GetMetadataStore(),
                                       GetNode(3).recording.GetCatalog(), node.counters};
  CallCoordinator coordinator(context, store_context, GetNode(3).recording, kCallId);
  CallController successor(context, coordinator, kCallId);
  const auto send_report = [&](NodeIdentity edge_node, const EdgeReport& report) {
    std::optional<EdgeReportResponse> response;
    successor.HandleReport(edge_node, report, [&](const auto& result) { response = *result; });
    EXPECT_TRUE(world_.RunUntil([&] { return response.has_value(); }, 10ms));
    return response.value_or(EdgeReportResponse());
  };
  // The first report comes from the edge of a resumed participant, which has no earlier state.
  Participant resumed = GetNode(3).participants.at(0);
  resumed.generation = 2;
  resumed.sources.clear();
  send_report(node.record.identity, {.participants = {resumed}});
  world_.RunFor(1ms);

  const EdgeReport report{.participants = GetNode(1).participants,
                          .previous_state = GetNode(1).link.GetState()};
  EXPECT_FALSE(send_report(GetNode(1).node.record.identity, report).state);
  world_.RunFor(10ms);
  EXPECT_THAT(send_report(GetNode(1).node.record.identity, report).state,
              testing::Optional(testing::Field(&CallState::publishers, testing::SizeIs(2))));
}

TEST_F(ControllerServiceTest, LossOfControllerKeepsPublishersAndRendition) {
  GetNode(1).AddParticipant(1, GetNodeId(3));
  GetNode(2).AddParticipant(2);
  GetNode(2).demands = {kMainComposite};
  world_.RunFor(500ms);
  const std::vector<RenditionStatus> expected_renditions = GetRenditions();
  GetNode(1).min_publisher_count = 2;
  FailNode(0);
  world_.RunFor(15s);
  EXPECT_NE(GetNode(1).link.GetState().controller.id, GetNodeId(0));
  EXPECT_EQ(GetNode(1).min_publisher_count, 2);
  EXPECT_EQ(GetRenditions(), expected_renditions);
  EXPECT_EQ(encoders_.start_count, 1);
}

TEST_F(ControllerServiceTest, RestartsRenditionThatFailedTogetherWithController) {
  GetNode(1).AddParticipant(1, GetNodeId(0));
  GetNode(1).demands = {kMainComposite};
  world_.RunFor(500ms);
  ASSERT_EQ(GetRenditions().at(0).location->origin.id, GetNodeId(0));
  FailNode(0);
  world_.RunFor(200ms);
  EXPECT_EQ(GetRenditions().at(0).location->epoch, Epoch{2});
  EXPECT_EQ(encoders_.running.at(kMainComposite).second.admission_class, AdmissionClass::kFailover);
}

TEST_F(ControllerServiceTest, RefusesWithinReserveAndServesOnceSlotIsFree) {
  SetSlotsUsed(18);
  GetNode(1).AddParticipant(1);
  GetNode(1).demands = {kMainComposite};
  world_.RunFor(2s);
  EXPECT_THAT(GetRenditions(), testing::ElementsAre(RenditionStatus{
                                   kMainComposite, {}, DeliveryReason::kEncoderBudgetExhausted}));
  SetSlotsUsed(17);
  world_.RunFor(1s);
  EXPECT_TRUE(GetRenditions().at(0).location);
}

TEST_F(ControllerServiceTest, StartsRenditionAsSoonAsLeaseArrives) {
  GetNode(0).node.membership->SetLease(false);
  GetNode(1).AddParticipant(1);
  GetNode(1).demands = {kMainComposite};
  world_.RunFor(100ms);
  ASSERT_EQ(encoders_.start_count, 0);
  GetNode(0).node.membership->SetLease(true);
  world_.RunFor(50ms);
  EXPECT_EQ(encoders_.start_count, 1);
}

TEST_F(ControllerServiceTest, CapsRenditionsOfOneCall) {
  for (uint64_t id = 1; id <= kMaxExtraRenditionsPerCall + 2; ++id) {
    GetNode(1).AddParticipant(id);
    GetNode(1).demands.insert({{ParticipantId{id}}, Codec::kH264, Rung::k180p});
  }
  world_.RunFor(2s);
  EXPECT_EQ(encoders_.running.size(), kMaxExtraRenditionsPerCall);
  EXPECT_EQ(std::ranges::count_if(GetRenditions(), std::logical_not(), &RenditionStatus::location), 2);
}

TEST_F(ControllerServiceTest, RemovesParticipantsOfRevokedEdgeAfterGracePeriod) {
  GetNode(1).AddParticipant(1);
  GetNode(2).AddParticipant(2);
  world_.RunFor(500ms);
  FailNode(2);
  world_.RunFor(kResumeGracePeriod - 1s);
  EXPECT_EQ(GetNode(1).link.GetState().participant_count, 2);
  world_.RunFor(2s);
  EXPECT_EQ(GetNode(1).link.GetState().participant_count, 1);
}

}  // namespace
}  // namespace ronde
