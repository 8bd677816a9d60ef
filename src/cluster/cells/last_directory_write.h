#pragma once

#include "base/io/metadata_store.h"
#include "base/io/timer.h"
#include "cluster/cells/cell_table.h"
#include "cluster/membership/messenger.h"

namespace ronde {

// The proof of one confirmed write of the directory. It is sent between monitors, and stored in a cell's
// etcd.
struct DirectoryWrite {
  static constexpr MessageType kType{"directory.write", PriorityChannel::kControl};

  // Increases with each rebuild, which voids earlier proofs and can lower the revision.
  uint64_t rebuild_number = 0;
  // A directory that has the write has `marker_key` with at least this revision. Zero means no write.
  Revision revision = 0;
  std::string marker_key;

  bool IsLaterThan(const DirectoryWrite& other) const {
    return std::pair(rebuild_number, revision) > std::pair(other.rebuild_number, other.revision);
  }
  RONDE_SERIALIZE(rebuild_number, revision, marker_key)
};

// The latest write of any cell that a monitor knows of. A directory that has it has all earlier ones.
class LastDirectoryWrite {
 public:
  // The references must outlive this object. `messenger` is the monitor's.
  LastDirectoryWrite(std::string cell_name, Scheduler& scheduler, Messenger& messenger,
                     MetadataStore& cell_store);

  const DirectoryWrite& GetWrite() const { return write_; }
  void SetCells(const std::vector<CellRecord>& cells);
  // For a write of this monitor. It schedules a publication.
  void RecordWrite(const DirectoryWrite& write);
  // Stores the write in the cell's etcd, and sends it to the monitors of the other cells.
  void SchedulePublication();

 private:
  void MergeWrite(const DirectoryWrite& write);
  void PublishWrite();

  const std::string cell_name_;
  Scheduler& scheduler_;
  Messenger& messenger_;
  MetadataStore& cell_store_;
  DirectoryWrite write_;
  std::vector<SocketAddress> monitor_addresses_;  // Of the other cells.
  Timestamp next_publication_time_;
  Timer publication_timer_;
  const Registration handler_;
  const Registration watch_;
};

}  // namespace ronde
