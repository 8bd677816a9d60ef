#pragma once

#include "base/io/client_network.h"
#include "base/io/scheduler.h"
#include "base/lifetime.h"
#include "tools/loadgen/cluster_driver.h"

namespace ronde::tools {

// Creates the calls that have a `home_region`, as their application does before it issues their tokens. A run
// starts once it has finished.
class CallPinner {
 public:
  // The references must outlive this object.
  CallPinner(Scheduler& scheduler, ClientNetwork& network, const ClusterEndpoints& endpoints,
             const RunHistory& history);

  // Absent while requests are under way.
  std::optional<Status> FindResult() const;

 private:
  void CreateNextCall();

  Scheduler& scheduler_;
  ClientNetwork& network_;
  const ClusterEndpoints& endpoints_;
  std::vector<std::pair<CallId, std::string>> remaining_calls_;  // With the names of their regions.
  int pending_request_count_ = 0;
  Status status_ = kOk;
  CallbackGuard guard_;
};

}  // namespace ronde::tools
