#pragma once

#include <boost/json/fwd.hpp>

#include "base/io/client_network.h"
#include "base/io/timer.h"
#include "base/lifetime.h"
#include "tools/history/usage_history.h"
#include "tools/loadgen/run_clock.h"

namespace ronde::tools {

// Appends the size of etcd to `samples` every few seconds. It asks one member until that one fails.
class MetadataSampler {
 public:
  // The references must outlive this object. Does nothing if `etcd_addresses` is empty.
  MetadataSampler(Scheduler& scheduler, ClientNetwork& network, Timestamp start_time,
                  std::vector<SocketAddress> etcd_addresses, std::vector<MetadataUsageRecord>& samples);

 private:
  void RequestSample();
  // Calls `reader` with the response, or moves to the next member.
  void SendRequest(const HttpRequest& request, std::function<void(const boost::json::value&)> reader);

  ClientNetwork& network_;
  const RunClock clock_;
  const std::vector<SocketAddress> etcd_addresses_;
  std::vector<MetadataUsageRecord>& samples_;
  size_t member_index_ = 0;
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ronde::tools
