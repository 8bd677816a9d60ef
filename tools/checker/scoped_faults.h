#pragma once

#include "tools/checker/call_scope.h"

namespace ronde::tools {

// An interval in which no recovery is due, although the call's cells have their quorums and nodes.
struct DeploymentOutage {
  RunTime start{};
  RunTime end{};
  EventAction action{};
};

// The faults of a run that can reach one call.
struct ScopedFaults {
  // In the order of their application. An event on a link between regions lists the nodes beyond that link,
  // seen from the call's home.
  std::vector<NodeEventRecord> events;
  std::vector<DeploymentOutage> outages;
};

ScopedFaults SelectFaults(const RunHistory& history, const DeploymentLayout& layout, const CallScope& scope);

}  // namespace ronde::tools
