#pragma once

#include "base/io/task.h"
#include "cluster/cells/directory_keys.h"
#include "cluster/cells/directory_witness.h"
#include "cluster/membership/messenger.h"
#include "cluster/metadata/transaction_batcher.h"

namespace ronde {

// Adds `cell` to `table`, or updates the row with its name. Returns whether the table has changed. The ID,
// the state and the protection of `cell` are ignored.
Result<bool> RegisterCell(StoredCellTable& table, CellRecord cell);

// A monitor's link to the directory. It registers the cell, copies the cell table to the cell's etcd, and
// passes the nodes' transactions on in batches. So the directory has no connection per node.
class DirectoryGateway {
 public:
  // The references must outlive this object. `messenger` is the monitor's.
  DirectoryGateway(CellRecord cell, Scheduler& scheduler, Messenger& messenger, MetadataStore& cell_store,
                   BatchMetadataStore& directory, Counters& counters);

 private:
  void ForwardTransaction(MetadataTransaction transaction, MetadataStore::Callback callback);
  // Fails if the directory has lost data, which must neither grant a claim nor report one as absent.
  void ExecuteChecked(MetadataTransaction transaction, MetadataStore::Callback callback);
  Task<Result<MetadataResponse>> AwaitChecked(MetadataTransaction transaction);
  void WatchTable();
  void StartSynchronization();
  // For a cell whose etcd has no table, while the directory is closed. The rebuild needs this cell's nodes,
  // and those need a table. One that is outdated does no more harm than that of a backup.
  Task<bool> CopyUncheckedTable();
  // Returns false if another monitor has written first.
  Task<Result<bool>> SynchronizeTable();

  const CellRecord cell_;
  MetadataStore& cell_store_;
  BatchMetadataStore& directory_;
  TransactionBatcher batcher_;
  DirectoryWitness witness_;
  bool is_registered_ = false;
  bool needs_synchronization_ = false;
  // An error until the directory is known to have the cell's latest table, and so its claims.
  Status status_ = Error{ErrorCode::kUnavailable, "the monitor has not reached the directory yet"};
  std::string logged_problem_;
  Timer timer_;
  Registration watch_;
  Registration probe_handler_;
  Registration request_handler_;
  TaskSet tasks_;
};

}  // namespace ronde
