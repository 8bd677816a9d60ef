#pragma once

#include <map>
#include <vector>

#include "cluster/membership/node_record.h"

namespace ronde {

// A position in the change sequence of one LoadTable.
struct LoadCursor {
  uint64_t table_id = 0;
  uint64_t version = 0;

  bool operator==(const LoadCursor&) const = default;
  RONDE_SERIALIZE(table_id, version)
};

struct LoadChanges {
  LoadCursor requested_cursor;
  LoadCursor next_cursor;
  std::vector<std::pair<NodeId, NodeLoad>> loads;
  RONDE_SERIALIZE(requested_cursor, next_cursor, loads)
};

// A monitor's table of the nodes' loads. Readers fetch changes, so their work does not depend on the node
// count. A participant count is published only when it has moved by more than an eighth.
class LoadTable {
 public:
  // The encoded changes of one reply, in bytes. A forwarded heartbeat reply then fits one datagram.
  static constexpr size_t kMaxChangesSize = 900;

  // `table_id` differs from that of every other table, those of earlier processes included.
  explicit LoadTable(uint64_t table_id) : table_id_(table_id) {}

  void UpdateLoad(NodeId node_id, NodeLoad load);
  void RemoveNode(NodeId node_id);
  // Returns the oldest changes after `cursor`. A cursor of another table starts at the beginning.
  LoadChanges GetChanges(const LoadCursor& cursor) const;

 private:
  const uint64_t table_id_;
  uint64_t last_version_ = 0;
  std::map<NodeId, uint64_t> versions_;
  std::map<uint64_t, std::pair<NodeId, NodeLoad>> loads_by_version_;
};

}  // namespace ronde
