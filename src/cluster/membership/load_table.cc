#include "cluster/membership/load_table.h"

#include <cstdlib>

#include "base/serialization.h"

namespace ronde {
namespace {

// Admission compares only high loads with its limits.
int GetLoadTolerance(int load_percent) { return load_percent < 35 ? 10 : 2; }

}  // namespace

void LoadTable::UpdateLoad(NodeId node_id, NodeLoad load) {
  uint64_t& version = versions_[node_id];
  if (const auto entry = loads_by_version_.find(version); entry != loads_by_version_.end()) {
    const NodeLoad& published = entry->second.second;
    const int64_t difference = int64_t{load.participant_count} - published.participant_count;
    if (load.slots_used == published.slots_used && load.capacity == published.capacity &&
        load.is_refusing_clients == published.is_refusing_clients &&
        load.is_refusing_renditions == published.is_refusing_renditions &&
        load.unusable_slot_count == published.unusable_slot_count &&
        load.provisional_slot_count == published.provisional_slot_count &&
        std::abs(int64_t{load.client_cost_percent} - published.client_cost_percent) <=
            published.client_cost_percent / 4 &&
        std::abs(difference) <= published.participant_count / 8 &&
        std::abs(load.load_percent - published.load_percent) <= GetLoadTolerance(published.load_percent) &&
        std::abs(int64_t{load.reserved_percent} - published.reserved_percent) <=
            GetLoadTolerance(published.load_percent)) {
      return;
    }
    loads_by_version_.erase(entry);
  }
  version = ++last_version_;
  loads_by_version_[version] = {node_id, load};
}

void LoadTable::RemoveNode(NodeId node_id) {
  if (const auto entry = versions_.extract(node_id)) loads_by_version_.erase(entry.mapped());
}

LoadChanges LoadTable::GetChanges(const LoadCursor& cursor) const {
  LoadChanges changes{cursor, {table_id_, cursor.table_id == table_id_ ? cursor.version : 0}};
  Bytes encoded;
  for (auto entry = loads_by_version_.upper_bound(changes.next_cursor.version);
       entry != loads_by_version_.end(); ++entry) {
    AppendSerialized(encoded, std::tie(entry->second));
    if (encoded.size() > kMaxChangesSize) break;
    changes.next_cursor.version = entry->first;
    changes.loads.push_back(entry->second);
  }
  return changes;
}

}  // namespace ronde
