#include "call/controller/rendition_supervisor.h"

#include <gtest/gtest.h>

#include "call/controller/slot_shortage.h"
#include "call/protocol/call_state.h"
#include "testing/fake_cluster/fake_cluster.h"

namespace ronde {
namespace {

// A recorded composite that prefers node 1. Only nodes 0 and 3 are upgraded.
class MixedReleasePlacementTest : public testing::Test {
 protected:
  MixedReleasePlacementTest() {
    for (const size_t index : {0, 3}) {
      cluster.CrashNode(index);
      cluster.GetNode(index).record.keeps_predecessor_buffer = true;
      cluster.RestartNode(index);
      world.RunFor(1s);
    }
    for (size_t index = 0; index < cluster.GetNodeCount(); ++index) {
      handlers.push_back(cluster.GetNode(index).messenger->RegisterRequestHandler<StartRenditionRequest>(
          [this, index](const MessageSender&, const StartRenditionRequest&, const auto& responder) {
            responder(StartRenditionResponse{.location = GetLocation(index)});
          }));
    }
  }
  StreamLocation GetLocation(size_t index) { return {.origin = cluster.GetNode(index).record.identity}; }
  // Returns the composite's node. The controller is on node 3.
  NodeId PlaceComposite(std::optional<StreamLocation> location, bool has_recording_fault) {
    simulation::FakeNode& node = cluster.GetNode(3);
    for (const uint32_t index : {0, 2}) node.membership->SetDrainState(NodeId{index}, DrainState::kDraining);
    const SlotShortage slot_shortage(node.host, *node.membership);
    ControllerContext context{node.host, *node.messenger, *node.membership, node.counters};
    context.slot_shortage = &slot_shortage;
    const CallId call_id = "call";
    RenditionSupervisor supervisor(context, call_id, kMainComposite, location, /*is_failover=*/false, [] {});
    supervisor.SetSpecification({.overlay = {.has_recording_fault = has_recording_fault},
                                 .recording_id = "call-1",
                                 .preferred_node = NodeId{1}});
    world.RunFor(1500ms);
    return supervisor.GetStatus().value().location.value().origin.id;
  }

  simulation::SimulatedWorld world;
  simulation::FakeCluster cluster{world, 4};
  std::vector<Registration> handlers;
};

TEST_F(MixedReleasePlacementTest, UpgradedWriterGetsUpgradedSuccessor) {
  EXPECT_EQ(PlaceComposite(GetLocation(0), /*has_recording_fault=*/false), NodeId{3});
}

TEST_F(MixedReleasePlacementTest, RecordingThatIsNotSavingRestartsOnUpgradedNode) {
  EXPECT_EQ(PlaceComposite(std::nullopt, /*has_recording_fault=*/true), NodeId{3});
}

TEST_F(MixedReleasePlacementTest, OtherRecordingsAreNotConcentratedOnUpgradedNodes) {
  EXPECT_EQ(PlaceComposite(std::nullopt, /*has_recording_fault=*/false), NodeId{1});
  EXPECT_EQ(PlaceComposite(GetLocation(2), /*has_recording_fault=*/false), NodeId{1});
}

}  // namespace
}  // namespace ronde
