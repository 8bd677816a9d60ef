#include "tools/loadgen/media_selection.h"

#include <cmath>

namespace ronde::tools {

std::vector<size_t> RemoveMediaOutsideSample(double media_share, RunHistory& history,
                                             const std::set<uint32_t>& kept_calls, size_t max_client_count) {
  const RunPlan& plan = history.plan;
  std::vector<size_t> call_indexes;
  std::vector<int> call_counts(plan.workload.groups.size());
  for (size_t call_index = 0; call_index < plan.calls.size(); ++call_index) {
    const PlannedCall& call = plan.calls[call_index];
    const int rank = call_counts[call.group_index]++;
    if (kept_calls.contains(call_index) ||
        (call.client_indexes.size() <= max_client_count &&
         std::ceil((rank + 1) * media_share) > std::ceil(rank * media_share)))
      continue;
    call_indexes.push_back(call_index);
    for (const ClientIndex index : call.client_indexes) history.clients[index].has_media = false;
  }
  return call_indexes;
}

}  // namespace ronde::tools
