#pragma once

#include <vector>

#include "call/protocol/call_timeline.h"
#include "call/protocol/connection_quality.h"

namespace ronde {

// What is remembered of one call.
struct CallRecords {
  // Per type, so that a flood of downgrades does not displace a failover.
  static constexpr size_t kMaxEventsPerType = 100;
  static constexpr size_t kMaxConnectionCount = 200;

  std::vector<TimelineEvent> events;
  std::vector<ConnectionReport> connections;

  // Adds `other`, sorts by time, removes duplicates, and keeps the newest records up to the limits.
  void Merge(CallRecords other);

  RONDE_SERIALIZE(events, connections)
};

struct CallRecordQuery {
  CallId call_id;
  // If not empty, the records of other participants are left out.
  std::string identity;

  RONDE_SERIALIZE(call_id, identity)
};

}  // namespace ronde
