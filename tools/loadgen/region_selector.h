#pragma once

#include <functional>
#include <list>
#include <set>
#include <span>

#include "base/io/client_network.h"
#include "base/io/timer.h"
#include "tools/loadgen/emulated_web_socket.h"

namespace ronde::tools {

// Finds a client's nearest region as the SDK does: the first to complete a WebSocket handshake. It probes
// two nodes of each region, which are evenly spaced as in `ListRegionUrls`, and so in different cells.
class RegionSelector {
 public:
  using Nodes = std::span<const SocketAddress>;

  // The references and the nodes must outlive this object.
  RegionSelector(Scheduler& scheduler, ClientNetwork& network, const AccessLink& link,
                 std::vector<Nodes> regions);

  // Calls back from a later task. If no region answers, the selection stays.
  void SelectRegion(std::function<void()> callback);
  void CancelSelection();
  // Selects the region of a node to which the client has connected.
  void HandleConnection(const SocketAddress& node);
  // Call with a node of the client's session. While that is outside a region which was unavailable, that
  // region is probed. Once it has answered and is the nearest, `on_nearer_node` gets one of its nodes, again
  // and again.
  void HandleSession(const SocketAddress& node, std::function<void(const SocketAddress&)> on_nearer_node);
  // After two refusals for load, a region is left out until all are.
  void HandleRefusal();
  Nodes GetNodes() const { return regions_[region_index_]; }

 private:
  void StartProbe(size_t region_index, size_t node_index);
  void FinishSelection();
  void ProbeUnavailableRegions();
  void CompareRegions(size_t returned_index);
  void ScheduleReturnProbe();

  Scheduler& scheduler_;
  ClientNetwork& network_;
  const AccessLink& link_;
  const std::vector<Nodes> regions_;
  size_t region_index_ = 0;
  std::multiset<size_t> refusing_region_indexes_;
  std::list<EmulatedWebSocket> probes_;
  bool has_winner_ = false;
  SocketAddress winning_node_;
  std::multiset<size_t> failed_probe_indexes_;  // The regions of the refused probes of one selection.
  std::function<void()> callback_;
  Timer timer_;

  std::optional<size_t> session_index_;
  std::set<size_t> unavailable_indexes_;
  std::set<size_t> answering_indexes_;  // Those of them that have answered their last probe.
  std::list<EmulatedWebSocket> return_probes_;
  std::function<void(const SocketAddress&)> on_nearer_node_;
  Timer return_timer_{scheduler_, [this] { ProbeUnavailableRegions(); }};
};

}  // namespace ronde::tools
