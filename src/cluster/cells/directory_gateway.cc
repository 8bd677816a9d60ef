#include "cluster/cells/directory_gateway.h"

#include <spdlog/spdlog.h>

#include "base/io/await_transaction.h"
#include "cluster/cells/claim_guard.h"
#include "cluster/cells/directory_protocol.h"
#include "cluster/membership/membership_keys.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr TimeDelta kRetryDelay = 200ms;
// Finds a loss of the directory's data, which the watch does not report.
constexpr TimeDelta kPollInterval = 2s;
// A commit takes up to two round trips between regions. With this many batches in flight, none waits.
constexpr size_t kWindowSize = 32;
constexpr size_t kMaxCellCount = 256;

// Returns the rows without what no claim depends on.
std::vector<CellRecord> RemoveTerms(std::vector<CellRecord> cells) {
  for (CellRecord& cell : cells) {
    if (!cell.protection.IsLost()) cell.protection = {.loss_count = cell.protection.loss_count};
  }
  return cells;
}

}  // namespace

Result<bool> RegisterCell(StoredCellTable& table, CellRecord cell) {
  const auto refuse = [&](const std::string& cause) {
    return Error{ErrorCode::kConflict, fmt::format("cell={} cannot register: {}", cell.name, cause)};
  };
  for (const CellRecord& other : table.cells) {
    if (other.name != cell.name && other.first_node_id <= cell.last_node_id &&
        cell.first_node_id <= other.last_node_id) {
      return refuse(fmt::format("its node IDs overlap those of cell={}, which are {} to {}", other.name,
                                ToInteger(other.first_node_id), ToInteger(other.last_node_id)));
    }
  }
  const auto row = std::ranges::find(table.cells, cell.name, &CellRecord::name);
  cell.id = static_cast<CellId>(row - table.cells.begin());
  if (row == table.cells.end()) {
    if (table.cells.size() == kMaxCellCount)
      return refuse(fmt::format("the deployment already has {} cells", kMaxCellCount));
    cell.state = CellState::kJoining;
    table.cells.push_back(std::move(cell));
  } else {
    if (row->region != cell.region) return refuse(fmt::format("it has region={}", row->region));
    if (!cell.HasNode(row->first_node_id) || !cell.HasNode(row->last_node_id)) {
      return refuse(fmt::format("its node IDs must include {} to {}", ToInteger(row->first_node_id),
                                ToInteger(row->last_node_id)));
    }
    cell.state = row->state;
    cell.protection = row->protection;
    cell.rebuild_revision = row->rebuild_revision;
    cell.token_cutoff = row->token_cutoff;
    cell.published_generation = row->published_generation;
    if (*row == cell) return false;
    *row = std::move(cell);
  }
  ++table.version;
  return true;
}

DirectoryGateway::DirectoryGateway(CellRecord cell, Scheduler& scheduler, Messenger& messenger,
                                   MetadataStore& cell_store, BatchMetadataStore& directory,
                                   Counters& counters)
    : cell_(std::move(cell)),
      cell_store_(cell_store),
      directory_(directory),
      batcher_(scheduler, directory, counters, kWindowSize),
      witness_(cell_.name, scheduler, messenger, cell_store, directory),
      timer_(scheduler, [this] { StartSynchronization(); }),
      probe_handler_(messenger.RegisterRequestHandler<DirectoryProbe>(
          [this](const MessageSender&, const DirectoryProbe& probe, const auto& responder) {
            responder(probe.is_rebuild ? kOk : status_);
          })),
      request_handler_(messenger.RegisterRequestHandler<DirectoryRequest>(
          [this](const MessageSender&, DirectoryRequest request, const auto& responder) {
            if (request.is_rebuild) return batcher_.AddTransaction(std::move(request.transaction), responder);
            ForwardTransaction(std::move(request.transaction), responder);
          })),
      tasks_(scheduler) {
  WatchTable();
  timer_.StartAfter({});
}

void DirectoryGateway::WatchTable() {
  watch_ = directory_.WatchPrefix(std::string(kDirectoryTableKey), [this](const MetadataChanges& changes) {
    if (!changes.IsEmpty()) timer_.StartAfter({});
  });
}

void DirectoryGateway::ForwardTransaction(MetadataTransaction transaction, MetadataStore::Callback callback) {
  if (!status_) return callback(status_.GetError());
  ExecuteChecked(std::move(transaction), std::move(callback));
}

void DirectoryGateway::ExecuteChecked(MetadataTransaction transaction, MetadataStore::Callback callback) {
  callback = witness_.AddChecks(transaction, std::move(callback));
  batcher_.AddTransaction(std::move(transaction), std::move(callback));
}

Task<Result<MetadataResponse>> DirectoryGateway::AwaitChecked(MetadataTransaction transaction) {
  Channel<Result<MetadataResponse>> responses;
  ExecuteChecked(std::move(transaction), responses.CreateCallback());
  co_return co_await responses.Receive();
}

void DirectoryGateway::StartSynchronization() {
  needs_synchronization_ = tasks_.GetTaskCount() > 0;
  if (needs_synchronization_) return;
  tasks_.AddTask(SynchronizeTable(), [this](const Result<bool>& is_complete) {
    const std::string problem = is_complete ? "" : is_complete.GetError().message;
    if (!problem.empty() && problem != logged_problem_)
      spdlog::warn("event=cell_table_not_synchronized cause={:?}", problem);
    // After a restore of the directory, a watch waits for a revision that is not reached for long.
    if (!std::exchange(logged_problem_, problem).empty() && problem.empty()) WatchTable();
    if (!is_complete) return timer_.StartAfter(kRetryDelay);
    timer_.StartAfter(*is_complete && !needs_synchronization_ ? kPollInterval : 0us);
  });
}

Task<bool> DirectoryGateway::CopyUncheckedTable() {
  const std::string table_key(kDirectoryTableKey);
  const Result<MetadataResponse> read = co_await ReadKey(directory_, table_key);
  const Result<StoredCellTable> table = read ? DecodeCellTable(read->reads.at(0)) : read.GetError();
  if (!table || std::ranges::count(table->cells, cell_.name, &CellRecord::name) == 0) co_return false;
  const std::string copy_key(kCellTableCopyKey);
  const MetadataTransaction write{.conditions = {{copy_key, 0}},
                                  .writes = {{copy_key, CellTableFormat::Encode(*table)}}};
  const Result<bool> is_written = co_await CommitTransaction(cell_store_, write);
  co_return is_written && *is_written;
}

Task<Result<bool>> DirectoryGateway::SynchronizeTable() {
  const std::string copy_key(kCellTableCopyKey);
  const std::string table_key(kDirectoryTableKey);
  const Result<MetadataResponse> copy_read = co_await ReadKey(cell_store_, copy_key);
  if (!copy_read) co_return copy_read.GetError();
  const Result<StoredCellTable> copy = DecodeCellTable(copy_read->reads.at(0));
  if (!copy) co_return copy.GetError();
  witness_.SetCells(copy->cells);
  MetadataTransaction transaction{.reads = {{table_key}}};
  const Result<MetadataResponse> table_read = co_await AwaitChecked(transaction);
  if (!table_read) {
    if (copy->cells.empty()) co_await CopyUncheckedTable();
    co_return table_read.GetError();
  }
  Result<StoredCellTable> table = DecodeCellTable(table_read->reads.at(0));
  if (!table) co_return table.GetError();
  if (table->version < copy->version) {
    status_ = Error{ErrorCode::kUnavailable,
                    fmt::format("the directory has lost data: its cell table has version={}, and this cell "
                                "has seen version={}",
                                table->version, copy->version)};
    co_return status_.GetError();
  }
  // A rebuilt table lacks a cell that had registered just before the loss.
  if (!is_registered_ || std::ranges::count(table->cells, cell_.name, &CellRecord::name) == 0) {
    const size_t cell_count = table->cells.size();
    const Result<bool> has_changed = RegisterCell(*table, cell_);
    if (!has_changed) co_return (status_ = has_changed.GetError()).GetError();
    // The other cells must ask each cell of the table, so one without a node would block them.
    if (*has_changed && copy->cells.empty() && table->cells.size() > cell_count) {
      const MetadataTransaction node_read{.reads = {{std::string(kNodePrefix), true, "", 1}}};
      const Result<MetadataResponse> nodes = co_await AwaitTransaction(cell_store_, node_read);
      if (!nodes) co_return nodes.GetError();
      if (nodes->reads.at(0).empty())
        co_return Error{ErrorCode::kUnavailable, "the cell registers once its first node has started"};
    }
    if (*has_changed) {
      transaction.conditions.push_back({table_key, GetKeyRevision(table_read->reads[0])});
      transaction.writes.push_back({table_key, CellTableFormat::Encode(*table)});
      const Result<MetadataResponse> response = co_await AwaitChecked(transaction);
      if (!response) co_return response.GetError();
      if (!response->conditions_held) co_return false;
    }
    is_registered_ = true;
  }
  status_ = kOk;
  if (table->version == copy->version && table->cells == copy->cells) co_return true;
  transaction = {.conditions = {{copy_key, GetKeyRevision(copy_read->reads[0])}},
                 .writes = {{copy_key, CellTableFormat::Encode(*table)}}};
  if (RemoveTerms(table->cells) != RemoveTerms(copy->cells))
    transaction.writes.push_back({std::string(kClaimGuardKey), ""});
  co_return co_await CommitTransaction(cell_store_, transaction);
}

}  // namespace ronde
