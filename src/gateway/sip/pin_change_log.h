#pragma once

#include "call/protocol/expiring_log.h"
#include "cluster/membership/membership.h"
#include "cluster/membership/messenger.h"
#include "gateway/sip/short_pin_store.h"

namespace ronde {

// Keeps each change of a short PIN on the disks of three nodes, which repeat it after a restore of the
// metadata store.
class PinChangeLog {
 public:
  // The arguments must outlive this object.
  PinChangeLog(Scheduler& scheduler, Messenger& messenger, Membership& membership,
               MetadataStore& metadata_store, Disk& disk);

  // `callback` runs once three nodes have synced the change, or else within 2 s. It fails if none has.
  void AddChange(const PinChange& change, std::function<void(Status)> callback);
  // Copies the log of this node, which must be unschedulable, to three others.
  void EvacuateLog(std::function<void(Status)> callback);

 private:
  struct Copy;

  // Returns the number of nodes that have synced `copy`.
  Task<size_t> SyncCopy(Copy copy, bool may_use_own_disk);
  Task<Status> SyncLoggedCopies();
  void LoadRecord(ByteView record);
  Task<bool> RepeatChanges();

  Scheduler& scheduler_;
  Messenger& messenger_;
  Membership& membership_;
  MetadataStore& metadata_store_;
  Disk& disk_;
  const uint32_t cluster_generation_;
  // The last is the newest, and so the likeliest to be missing from the backup.
  std::vector<MetadataTransaction> pending_transactions_;
  bool is_repeating_ = false;
  TaskSet tasks_;
  ExpiringLog log_;
  Registration copy_handler_;
};

}  // namespace ronde
