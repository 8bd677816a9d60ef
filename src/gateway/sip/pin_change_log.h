#pragma once

#include "call/protocol/expiring_log.h"
#include "cluster/membership/membership.h"
#include "cluster/membership/messenger.h"
#include "cluster/membership/write_back_progress.h"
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
  // Applies the changes of `keys` that live nodes have yet to repeat. Fails if such a node does not answer.
  void RestoreKeys(std::vector<std::string> keys, std::function<void(Status)> callback);
  // Copies the log of this node, which must be unschedulable, to three others.
  void EvacuateLog(std::function<void(Status)> callback);

 private:
  struct Copy;

  // Returns the number of nodes that have synced `copy`.
  Task<size_t> SyncCopy(Copy copy, bool may_use_own_disk);
  Task<Status> SyncLoggedCopies();
  void LoadRecord(ByteView record);
  Task<bool> RepeatChanges();
  // Can include transactions of other keys, whose repetition is harmless.
  std::vector<MetadataTransaction> FindPendingTransactions(const std::vector<std::string>& keys) const;
  Task<Status> RepeatChangesOfKeys(std::vector<std::string> keys);

  Scheduler& scheduler_;
  Messenger& messenger_;
  Membership& membership_;
  MetadataStore& metadata_store_;
  Disk& disk_;
  const uint32_t cluster_generation_;
  // The last is the newest, and so the likeliest to be missing from the backup.
  std::map<size_t, MetadataTransaction> pending_transactions_;
  size_t next_transaction_index_ = 0;
  // The indexes in `pending_transactions_`, by the hash of each written key.
  std::multimap<uint64_t, size_t> indexes_by_key_hash_;
  WriteBackProgress write_back_progress_;
  bool is_repeating_ = false;
  TaskSet tasks_;
  ExpiringLog log_;
  Registration copy_handler_;
  Registration pending_changes_handler_;
};

}  // namespace ronde
