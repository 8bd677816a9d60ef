#pragma once

// What the real processes of a cluster reported about their own size. A simulation has none.

#include <vector>

#include "base/io/process_usage.h"
#include "media/model/rendition.h"
#include "tools/workload/run_plan.h"

namespace ronde::tools {

// From one answer to GET /v1/node.
struct NodeUsageRecord {
  RunTime time{};
  NodeId node_id{};
  ProcessUsage process;
  uint32_t participant_count = 0;
  uint32_t slots_used = 0;

  RONDE_SERIALIZE(time, node_id, process, participant_count, slots_used)
};

// From one etcd member.
struct MetadataUsageRecord {
  RunTime time{};
  uint64_t database_bytes = 0;  // The file's size, which counts against etcd's quota.
  uint64_t key_count = 0;
  uint64_t revision = 0;  // Increases by one with each transaction that writes.

  RONDE_SERIALIZE(time, database_bytes, key_count, revision)
};

struct UsageHistory {
  // Both in time order.
  std::vector<NodeUsageRecord> node_samples;
  std::vector<MetadataUsageRecord> metadata_samples;

  RONDE_SERIALIZE(node_samples, metadata_samples)
};

}  // namespace ronde::tools
