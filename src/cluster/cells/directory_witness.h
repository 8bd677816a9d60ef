#pragma once

#include "base/io/metadata_store.h"
#include "base/io/task.h"
#include "cluster/cells/last_directory_write.h"

namespace ronde {

// Detects that the directory has lost data, as after a restore from a backup. Each monitor raises the cell's
// counter in the directory every few seconds, and then records it in the cell's etcd. Each write also
// rewrites a marker key, whose revision the monitors pass on. A lower counter or revision in the directory
// shows a loss. The monitor then writes the damage key, which stops the directory for all cells.
class DirectoryWitness {
 public:
  // The references must outlive this object. `messenger` is the monitor's.
  DirectoryWitness(std::string_view cell_name, Scheduler& scheduler, Messenger& messenger,
                   MetadataStore& cell_store, MetadataStore& directory);

  // Each transaction of the directory passes through it. Returns the callback for `transaction`, which passes
  // the response on to `callback` without what was added, or an error if the directory has lost data.
  MetadataStore::Callback AddChecks(MetadataTransaction& transaction, MetadataStore::Callback callback);
  void SetCells(const std::vector<CellRecord>& cells) { last_write_.SetCells(cells); }

 private:
  // Never that of the last write, which a rewrite could raise above the lost revision.
  std::string SelectMarkerKey();
  Task<bool> RunUpdates();
  Task<Status> RaiseCounter();

  const std::string cell_name_;
  const std::string key_;
  Scheduler& scheduler_;
  MetadataStore& cell_store_;
  MetadataStore& directory_;
  std::optional<uint64_t> counter_;  // Absent until the cell's etcd has been read.
  uint64_t marker_count_;
  LastDirectoryWrite last_write_;
  const Registration watch_;
  const Task<bool> updates_;
};

}  // namespace ronde
