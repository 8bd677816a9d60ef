#pragma once

// What a run with several cells observes about where calls, streams and data are.

#include <string>
#include <vector>

#include "tools/workload/run_plan.h"

namespace ronde::tools {

// Consecutive samples in which one node had its lease and listed the call as one that it controls.
struct CallControlRecord {
  CallId call_id;
  NodeId node_id{};
  RunTime first_time{};
  RunTime last_time{};

  RONDE_SERIALIZE(call_id, node_id, first_time, last_time)
};

// A stream that a node receives from a node of another cell.
struct InboundStreamRecord {
  uint64_t stream_id = 0;
  NodeId parent_id{};

  RONDE_SERIALIZE(stream_id, parent_id)
};

// The IP bytes that have crossed any link between regions since the start of the cluster.
struct RegionTrafficRecord {
  RunTime time{};
  uint64_t byte_count = 0;

  RONDE_SERIALIZE(time, byte_count)
};

// An etcd key or a file that names a pinned call. Only a simulation looks for them.
struct StoredCallDataRecord {
  RunTime time{};  // When it was first found.
  uint32_t call_index = 0;
  int cell_index = 0;
  std::string name;

  RONDE_SERIALIZE(time, call_index, cell_index, name)
};

struct RegionHistory {
  std::vector<CallControlRecord> call_controls;
  std::vector<RegionTrafficRecord> traffic_samples;  // In time order.
  std::vector<StoredCallDataRecord> stored_call_data;

  RONDE_SERIALIZE(call_controls, traffic_samples, stored_call_data)
};

}  // namespace ronde::tools
