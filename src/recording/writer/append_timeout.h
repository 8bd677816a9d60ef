#pragma once

#include <map>

#include "cluster/membership/node_record.h"
#include "recording/repair/replica_client.h"

namespace ronde {

// Tells one writer how long to wait for a replica. If disks are slow, replacing one only adds load, so the
// timeout follows their latency, from kStoreTimeout to kSlowStoreTimeout.
class AppendTimeout {
 public:
  TimeDelta GetTimeout() const { return timeout_; }
  // Doubles the timeout, since the replacement can be as slow, and must also create its files.
  void ReportTimeout();
  // `latencies` are those of the replicas that all acknowledged one append. Returns the replicas that
  // persistently cannot keep up with the recording although another is much faster.
  std::vector<NodeIdentity> ReportLatencies(const std::map<NodeIdentity, TimeDelta>& latencies);

 private:
  TimeDelta timeout_ = kStoreTimeout;
  std::map<NodeIdentity, int> slow_append_counts_;  // Consecutive ones.
};

}  // namespace ronde
