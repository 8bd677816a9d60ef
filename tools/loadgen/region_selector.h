#pragma once

#include <functional>
#include <list>
#include <set>
#include <span>

#include "base/io/client_network.h"
#include "base/io/timer.h"
#include "tools/loadgen/emulated_web_socket.h"

namespace ronde::tools {

// Finds a client's nearest region as the SDK does: the first to complete a WebSocket handshake. Two random
// nodes stand for each region's load balancer.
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
  // After two refusals for load, a region is left out until all are.
  void HandleRefusal();
  Nodes GetNodes() const { return regions_[region_index_]; }

 private:
  void StartProbe(size_t region_index);
  void FinishSelection();

  Scheduler& scheduler_;
  ClientNetwork& network_;
  const AccessLink& link_;
  const std::vector<Nodes> regions_;
  size_t region_index_ = 0;
  std::multiset<size_t> refusing_region_indexes_;
  std::list<EmulatedWebSocket> probes_;
  bool has_winner_ = false;
  std::function<void()> callback_;
  Timer timer_;
};

}  // namespace ronde::tools
