#pragma once

#include <deque>
#include <set>

#include "cluster/membership/membership_agent.h"
#include "cluster/membership/monitor.h"
#include "testing/simulated_io/simulated_world.h"

namespace ronde {

// Real agents and monitors on simulated hosts. A revoked node registers again, as in production. After each
// task, the test fails if a node holds a lease while the store no longer has its incarnation.
class MembershipTestCluster {
 public:
  static constexpr size_t kMonitorCount = 5;

  struct Process {
    simulation::SimulatedHost& host;
    Counters counters;
    std::unique_ptr<DatagramSocket> socket;
    std::unique_ptr<Messenger> messenger;
    std::unique_ptr<Monitor> monitor;
    std::unique_ptr<MembershipAgent> agent;
    bool is_registered = false;
    bool is_idle = false;  // As the monitor has last reported.
    bool should_rejoin = true;
    std::optional<NodeId> node_id;  // By default, the index.
  };

  // Node i is in zone i % 3. Returns when the first grace period has ended.
  explicit MembershipTestCluster(size_t node_count, uint64_t seed = 1);

  void RunFor(TimeDelta duration);
  bool RunUntil(const std::function<bool()>& condition, TimeDelta timeout);

  void CrashProcess(Process& process);
  void StartNode(size_t index);
  void StartMonitor(size_t index) { StartMonitorWithStore(index, monitors[index].host.GetMetadataStore()); }
  void StartMonitorWithStore(size_t index, MetadataStore& metadata_store);
  // Cuts the nodes from the other nodes, the monitors and the store.
  void SetNodesIsolated(const std::set<size_t>& indices, bool is_isolated);
  // Cuts node 0 from the monitors at `monitor_indices`, and blocks the links that could forward its
  // heartbeats to them, so they vote against it.
  void SetHeartbeatsBlocked(const std::set<size_t>& monitor_indices, bool is_blocked);
  // Crashes or starts all monitors and the store.
  void SetControlPlaneRunning(bool is_running);

  bool HasLease(size_t index) const { return nodes[index].agent && nodes[index].agent->HasLease(); }
  // Whether each node has its lease and lists every node's current incarnation.
  bool IsConverged() const;
  NodeIdentity GetIdentity(size_t index) const { return nodes[index].agent->GetSelf().identity; }
  bool IsInStore(const NodeIdentity& node);
  uint64_t SumCounter(std::string_view name);

  simulation::SimulatedWorld world;
  std::deque<Process> monitors;
  std::deque<Process> nodes;
  bool should_check_leases = true;

 private:
  void StartMessenger(Process& process);
  void CheckLeases();

  std::vector<SocketAddress> monitor_addresses_;
  uint64_t cached_transaction_count_ = 0;
  std::set<NodeIdentity> cached_store_nodes_;
};

}  // namespace ronde
