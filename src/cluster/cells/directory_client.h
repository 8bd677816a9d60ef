#pragma once

#include "base/io/metadata_store.h"
#include "base/io/task.h"
#include "cluster/cells/cell_table.h"
#include "cluster/membership/messenger.h"

namespace ronde {

// A node's access to the directory, through the first monitor of its cell that has it. All nodes of a cell
// therefore fill the same batches. While all those monitors are silent, an urgent transaction goes through
// another cell, so that a cell without control hosts can still end its protection.
class DirectoryClient {
 public:
  // The references must outlive this object.
  DirectoryClient(Scheduler& scheduler, Messenger& messenger, std::vector<SocketAddress> monitor_addresses,
                  const CellTable& table, Counters& counters);

  // Like that of MetadataStore. Each error has the cause "directory_unavailable". See
  // DirectoryRequest for `is_rebuild`.
  void ExecuteTransaction(MetadataTransaction transaction, MetadataStore::Callback callback,
                          bool is_rebuild = false);

 private:
  Task<Result<MetadataResponse>> SendTransaction(MetadataTransaction transaction, bool is_rebuild);
  Task<bool> AreMonitorsSilent();
  // Sends `read` to one monitor of each other cell. The first that succeeds becomes `remote_monitor_`.
  Task<Result<MetadataResponse>> ReadThroughOtherCells(MetadataTransaction read);
  Task<Result<MetadataResponse>> SendThroughOtherCell(MetadataTransaction transaction);

  Scheduler& scheduler_;
  Messenger& messenger_;
  const std::vector<SocketAddress> monitor_addresses_;
  const CellTable& table_;
  Counters& counters_;
  size_t monitor_index_ = 0;
  Timestamp reset_time_;
  SocketAddress remote_monitor_;
  Timestamp remote_monitor_expiry_time_ = Timestamp::min();
  TaskSet tasks_;
};

// The outcome is unknown.
Error MakeDirectoryError(const std::string& detail);

}  // namespace ronde
