#include "cluster/membership/membership_test_support.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

constexpr uint16_t kPort = 7001;

}  // namespace

MembershipTestCluster::MembershipTestCluster(size_t node_count, uint64_t seed) : world(seed) {
  spdlog::set_level(spdlog::level::off);
  for (size_t index = 0; index < kMonitorCount; ++index) {
    monitors.push_back({world.AddHost()});
    monitor_addresses_.push_back(monitors.back().host.GetAddress(kPort));
  }
  // The delays give each process its own timer phase.
  for (size_t index = 0; index < kMonitorCount; ++index) {
    StartMonitor(index);
    world.RunFor(world.GetRandomSource().GenerateDelay(25ms));
  }
  for (size_t index = 0; index < node_count; ++index) {
    nodes.push_back({world.AddHost()});
    StartNode(index);
    world.RunFor(world.GetRandomSource().GenerateDelay(TimeDelta(500ms) / node_count));
  }
  world.RunFor(1500ms + world.GetRandomSource().GenerateDelay(100ms));
  EXPECT_TRUE(IsConverged());
}

void MembershipTestCluster::RunFor(TimeDelta duration) {
  RunUntil([] { return false; }, duration);
}

bool MembershipTestCluster::RunUntil(const std::function<bool()>& condition, TimeDelta timeout) {
  return world.RunUntil(
      [&] {
        if (should_check_leases) CheckLeases();
        return condition();
      },
      timeout);
}

void MembershipTestCluster::CheckLeases() {
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!HasLease(index) || IsInStore(GetIdentity(index))) continue;
    ADD_FAILURE() << "node_id=" << index << " holds a lease after its revocation";
    should_check_leases = false;
  }
}

bool MembershipTestCluster::IsInStore(const NodeIdentity& node) {
  simulation::SimulatedMetadataService& store = world.GetMetadataService();
  if (std::exchange(cached_transaction_count_, store.GetTransactionCount()) != store.GetTransactionCount()) {
    cached_store_nodes_.clear();
    for (const MetadataEntry& entry : store.ReadRange({std::string(kMembershipPrefix), true})) {
      if (ParseNodeKey(entry.key)) cached_store_nodes_.insert(DecodeNodeRecord(entry)->identity);
    }
  }
  return cached_store_nodes_.contains(node);
}

void MembershipTestCluster::CrashProcess(Process& process) {
  process.host.Crash();
  process.is_registered = false;
  process.agent.reset();
  process.monitor.reset();
  process.messenger.reset();
  process.socket.reset();
}

void MembershipTestCluster::StartMessenger(Process& process) {
  process.host.Restart();
  if (!process.socket) process.socket = process.host.BindDatagramSocket(kPort);
  process.messenger = std::make_unique<Messenger>(process.host, *process.socket,
                                                  AsBytes("key of the test cluster"), process.counters);
}

void MembershipTestCluster::StartNode(size_t index) {
  Process& node = nodes[index];
  StartMessenger(node);
  const NodeRecord record{{node.node_id.value_or(NodeId{static_cast<uint32_t>(index)})},
                          std::to_string(index % 3),
                          node.host.GetAddress(kPort),
                          "http://" + node.host.GetAddress(80).ToString(),
                          24};
  const auto on_revoked = [this, &node, index] {
    node.is_registered = false;
    node.agent.reset();
    node.messenger.reset();
    if (node.should_rejoin) StartNode(index);
  };
  node.agent = std::make_unique<MembershipAgent>(
      MembershipAgent::Config{record, monitor_addresses_}, node.host, *node.messenger,
      node.host.GetMetadataStore(), node.counters,
      MembershipAgent::Callbacks{[&node] { node.is_registered = true; }, on_revoked});
}

void MembershipTestCluster::StartMonitorWithStore(size_t index, MetadataStore& metadata_store) {
  Process& process = monitors[index];
  StartMessenger(process);
  process.is_idle = false;
  const auto set_idle = [&process](bool is_idle) { process.is_idle = is_idle; };
  process.monitor =
      std::make_unique<Monitor>(Monitor::Config{monitor_addresses_[index], monitor_addresses_, set_idle},
                                process.host, *process.messenger, metadata_store, process.counters);
}

void MembershipTestCluster::SetNodesIsolated(const std::set<size_t>& indices, bool is_isolated) {
  for (const size_t index : indices) {
    const simulation::SimulatedHost& host = nodes[index].host;
    world.GetMetadataService().SetReachable(host, !is_isolated);
    for (const Process& monitor : monitors)
      world.GetNetwork().SetPartitioned(host, monitor.host, is_isolated);
    for (size_t other = 0; other < nodes.size(); ++other) {
      if (!indices.contains(other)) world.GetNetwork().SetPartitioned(host, nodes[other].host, is_isolated);
    }
  }
}

void MembershipTestCluster::SetHeartbeatsBlocked(const std::set<size_t>& monitor_indices, bool is_blocked) {
  for (const size_t index : monitor_indices) {
    const simulation::SimulatedHost& host = monitors[index].host;
    world.GetNetwork().SetPartitioned(nodes[0].host, host, is_blocked);
    for (size_t other = 0; other < kMonitorCount; ++other) {
      if (!monitor_indices.contains(other))
        world.GetNetwork().SetBlocked(monitors[other].host, host, is_blocked);
    }
  }
}

void MembershipTestCluster::SetControlPlaneRunning(bool is_running) {
  world.GetMetadataService().SetAvailable(is_running);
  for (size_t index = 0; index < kMonitorCount; ++index) {
    is_running ? StartMonitor(index) : CrashProcess(monitors[index]);
  }
}

bool MembershipTestCluster::IsConverged() const {
  const auto has_lease = [](const Process& node) { return node.is_registered && node.agent->HasLease(); };
  return std::ranges::all_of(nodes, has_lease) && std::ranges::all_of(nodes, [this](const Process& node) {
           return std::ranges::equal(node.agent->GetLiveNodes(), nodes, {}, {},
                                     [](const Process& other) { return other.agent->GetSelf(); });
         });
}

uint64_t MembershipTestCluster::SumCounter(std::string_view name) {
  uint64_t sum = 0;
  for (Process& process : monitors) sum += process.counters.GetCounter(name);
  for (Process& process : nodes) sum += process.counters.GetCounter(name);
  return sum;
}

}  // namespace ronde
