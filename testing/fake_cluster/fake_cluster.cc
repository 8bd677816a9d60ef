#include "testing/fake_cluster/fake_cluster.h"

#include <fmt/format.h>

#include "cluster/membership/membership_keys.h"

namespace ronde::simulation {
namespace {

constexpr uint16_t kPeerPort = 7001;
constexpr uint16_t kHttpPort = 7000;
constexpr std::string_view kClusterKey = "key of a simulated cluster";

}  // namespace

FakeCluster::FakeCluster(SimulatedWorld& world, size_t node_count, int encoder_slots) : world_(world) {
  for (size_t index = 0; index < node_count; ++index)
    AddNode(fmt::format("zone-{}", index % 3), encoder_slots);
}

FakeNode& FakeCluster::AddNode(std::string zone, int encoder_slots) {
  SimulatedHost& host = world_.AddHost();
  const NodeId node_id{static_cast<uint32_t>(nodes_.size())};
  nodes_.push_back({host,
                    {{node_id},
                     std::move(zone),
                     host.GetAddress(kPeerPort),
                     "http://" + host.GetAddress(kHttpPort).ToString(),
                     encoder_slots}});
  FakeNode& node = nodes_.back();
  StartIncarnation(node);
  for (FakeNode& other : nodes_) {
    if (other.membership) other.membership->AddNode(node.record);
  }
  return node;
}

void FakeCluster::CrashNode(size_t index) {
  FakeNode& node = GetNode(index);
  node.host.Crash();
  node.messenger.reset();
  node.membership.reset();
  node.socket.reset();
}

void FakeCluster::RestartNode(size_t index) {
  FakeNode& node = GetNode(index);
  RONDE_CHECK(!node.messenger);
  node.host.Restart();
  revoked_nodes_.insert(node.record.identity);
  StartIncarnation(node);
  UpdateOtherViews(node, [record = node.record](FakeMembership& membership) { membership.AddNode(record); });
}

void FakeCluster::RevokeNode(size_t index) {
  const NodeIdentity identity = GetNode(index).record.identity;
  revoked_nodes_.insert(identity);
  RONDE_CHECK(world_.GetMetadataService().ApplyTransaction({.writes = {{GetNodeKey(identity.id)}}}).IsOk());
  UpdateOtherViews(GetNode(index),
                   [identity](FakeMembership& membership) { membership.RevokeNode(identity); });
}

void FakeCluster::StartIncarnation(FakeNode& node) {
  const MetadataWrite write{GetNodeKey(node.record.identity.id), EncodeNodeRecord(node.record, generation_)};
  const Revision revision = world_.GetMetadataService().ApplyTransaction({.writes = {write}})->revision;
  node.record.identity.incarnation = Incarnation{CombineGenerationAndRevision(generation_, revision)};

  node.socket = node.host.BindDatagramSocket(kPeerPort);
  node.membership = std::make_unique<FakeMembership>(node.record);
  node.membership->SetRestore(restore_);
  node.messenger = std::make_unique<Messenger>(node.host, *node.socket, AsBytes(kClusterKey), node.counters);
  node.membership_attachment = node.messenger->AttachMembership(*node.membership);
  for (const FakeNode& other : nodes_) node.membership->AddNode(other.record);
  for (const NodeIdentity& revoked : revoked_nodes_) node.membership->RevokeNode(revoked);
}

void FakeCluster::UpdateOtherViews(const FakeNode& node, const std::function<void(FakeMembership&)>& update) {
  for (FakeNode& other : nodes_) {
    if (&other == &node || !other.membership) continue;
    other.host.ScheduleTask(world_.GetNow(), [&other, update] { update(*other.membership); });
  }
}

}  // namespace ronde::simulation
