#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "base/io/client_network.h"
#include "base/io/timer.h"
#include "base/lifetime.h"
#include "tools/loadgen/cluster_driver.h"
#include "tools/loadgen/run_clock.h"
#include "tools/workload/deployment_layout.h"

namespace ronde::tools {

// One answer to GET /v1/node.
struct SampledNodeStatus {
  struct Call {
    CallId call_id;
    int participant_count = 0;
    int sender_count = 0;
  };

  NodeSampleRecord sample;
  std::optional<ProcessUsage> process;  // Absent for a simulated node.
  int participant_count = 0;
  std::vector<CallId> controlled_calls;
  std::vector<Call> calls;
};

Result<SampledNodeStatus> ParseNodeStatus(std::string_view text);

// Polls the nodes of `history.share`, keeps the latest answers and appends them to the history.
class NodeSampler {
 public:
  // The references must outlive this object.
  NodeSampler(Scheduler& scheduler, ClientNetwork& network, const RunClock& clock,
              const ClusterEndpoints& endpoints, RunHistory& history);

  // Indexed by node. Absent if the node's latest request failed.
  const std::vector<std::optional<SampledNodeStatus>>& GetStatuses() const { return statuses_; }
  const DeploymentLayout& GetLayout() const { return layout_; }

 private:
  void SendRequests();
  std::string CreateTarget(int node_index) const;
  void RecordControlledCalls(size_t node_index, const SampledNodeStatus& status);
  void HandleResponse(size_t node_index, const Result<HttpResponse>& response);

  ClientNetwork& network_;
  const RunClock& clock_;
  const ClusterEndpoints& endpoints_;
  RunHistory& history_;
  std::vector<std::optional<SampledNodeStatus>> statuses_;
  const DeploymentLayout layout_;
  // By node: the calls that it controlled in its latest sample, as indexes of `RegionHistory::call_controls`.
  std::vector<std::unordered_map<CallId, size_t>> open_controls_;
  std::vector<bool> has_pending_request_;
  bool has_reported_error_ = false;
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ronde::tools
