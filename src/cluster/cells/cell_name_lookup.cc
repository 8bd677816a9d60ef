#include "cluster/cells/cell_name_lookup.h"

#include "base/io/await_transaction.h"
#include "cluster/cells/directory_keys.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr TimeDelta kRetryInterval = 200ms;

// `response` has the copy of the cell table, and the sweep key.
Result<std::string> SelectCellName(const MetadataResponse& response,
                                   const std::vector<SocketAddress>& monitor_addresses) {
  const Result<StoredCellTable> table = DecodeCellTable(response.reads.at(0));
  if (!table) return table.GetError();
  if (table->cells.empty()) return std::string();
  const auto cell = std::ranges::find_if(table->cells, [&](const CellRecord& row) {
    return std::ranges::find_first_of(row.monitor_addresses, monitor_addresses) !=
           row.monitor_addresses.end();
  });
  if (cell == table->cells.end()) {
    return Error{ErrorCode::kInvalidArgument,
                 "the cluster is a cell of a deployment, and no cell has this node's monitor_addresses: add "
                 "the setting cell"};
  }
  // Until its first sweep, a joining cell works as a cluster of its own, and can remain one.
  return cell->state == CellState::kJoining && response.reads.at(1).empty() ? "" : cell->name;
}

}  // namespace

Task<Result<std::string>> LookUpCellName(Scheduler& scheduler, MetadataStore& metadata_store,
                                         const std::vector<SocketAddress>& monitor_addresses) {
  const MetadataTransaction read{.reads = {{std::string(kCellTableCopyKey)}, {std::string(kSweepKey)}}};
  while (true) {
    const Result<MetadataResponse> response = co_await AwaitTransaction(metadata_store, read);
    if (response) co_return SelectCellName(*response, monitor_addresses);
    co_await SleepFor(scheduler, kRetryInterval);
  }
}

}  // namespace ronde
