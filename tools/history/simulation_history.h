#pragma once

// What only a large simulation knows: its media sample, and the load on its modelled resources.

#include <vector>

#include "media/model/rendition.h"
#include "tools/workload/run_plan.h"

namespace ronde::tools {

// A call whose media started shortly before a fault. Its clients' histories begin at that time.
struct LateMediaRecord {
  uint32_t call_index = 0;
  RunTime start_time{};

  RONDE_SERIALIZE(call_index, start_time)
};

// One node in the second that ends at `time`. It includes an estimate for the calls without media.
struct NodeLoadRecord {
  RunTime time{};
  NodeId node_id{};
  uint32_t participant_count = 0;
  // Sent to other nodes and to monitors, and sent and received over TCP.
  uint64_t control_message_count = 0;
  TimeDelta main_thread_time{};
  TimeDelta media_thread_time{};
  TimeDelta encoder_time{};
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;

  RONDE_SERIALIZE(time, node_id, participant_count, control_message_count, main_thread_time,
                  media_thread_time, encoder_time, sent_bytes, received_bytes)
};

// One etcd cluster in the second that ends at `time`.
struct MetadataLoadRecord {
  RunTime time{};
  uint64_t read_count = 0;   // Transactions without writes.
  uint64_t write_count = 0;  // The other transactions.
  uint64_t watch_event_count = 0;
  TimeDelta busy_time{};  // That the transactions which arrived need. Above 1 s, a queue builds up.
  uint64_t key_count = 0;
  int cell_index = 0;  // The number of cells stands for the directory.

  RONDE_SERIALIZE(time, read_count, write_count, watch_event_count, busy_time, key_count, cell_index)
};

struct SimulationHistory {
  std::vector<LateMediaRecord> late_media_calls;
  // The calls that had a role on a node when a fault hit it, ascending. Empty if every call has media.
  std::vector<uint32_t> faulted_call_indexes;
  std::vector<NodeLoadRecord> node_loads;
  std::vector<MetadataLoadRecord> metadata_loads;
  // Of the RTP packets that have reached a node from a client in another region, ascending.
  std::optional<std::vector<uint32_t>> distant_rtp_timestamps;

  RONDE_SERIALIZE(late_media_calls, faulted_call_indexes, node_loads, metadata_loads, distant_rtp_timestamps)
};

}  // namespace ronde::tools
