#pragma once

#include <set>
#include <unordered_map>
#include <vector>

#include "tools/history/run_history.h"
#include "tools/workload/deployment_layout.h"

namespace ronde::tools {

// A closed interval in which a call has a part in a cell.
struct CellPresence {
  int cell_index = 0;
  RunTime start{};
  RunTime end{};
};

// The part of a deployment on which a call depends. No fault elsewhere excuses anything in the call.
struct CallScope {
  // Returns the call's home at `time`. Before its first home, that is the first.
  std::optional<int> FindHomeCell(RunTime time) const;
  bool IsPresentInCell(int cell_index, RunTime start, RunTime end) const;

  // In time order and without holes, each from the last sample that showed its predecessor.
  std::vector<CellPresence> homes;
  std::vector<CellPresence> edges;
  std::set<int> region_indexes;  // Of its clients, homes and edges.
  RunTime start_time{};
  // When its first client was admitted. From then on it needs no directory.
  RunTime admission_time = RunTime::max();
  bool has_regional_id = false;  // It never needs the directory.
  bool spans_deployment = false;
};

// Returns the scope of everything. It has a home only if there is a single cell.
CallScope CreateDeploymentScope(const DeploymentLayout& layout);

// The samples' controllers, by call. It refers to the constructor's arguments.
class CallScopeIndex {
 public:
  CallScopeIndex(const RunHistory& history, const DeploymentLayout& layout);

  CallScope CreateScope(const PlannedCall& call) const;
  // For observations that any node can have answered, such as those of API requests.
  CallScope CreateScopeOfAllNodes(const CallId& call_id) const;
  // Each list is ordered by `first_time`.
  const auto& GetControls() const { return controls_; }

 private:
  std::vector<CellPresence> ListHomes(const CallId& call_id) const;

  const RunHistory& history_;
  const DeploymentLayout& layout_;
  std::unordered_map<std::string_view, std::vector<const CallControlRecord*>> controls_;
};

}  // namespace ronde::tools
