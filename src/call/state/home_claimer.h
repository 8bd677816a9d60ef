#pragma once

#include "base/io/metadata_store.h"
#include "base/io/task.h"
#include "call/state/call_commands.h"
#include "cluster/cells/cell_lease.h"

namespace ronde {

// What a controller needs of a deployment. A call's home is the cell that has its head, so only the creation
// of a head and the call's copy involve other cells.
class HomeClaimer {
 public:
  virtual ~HomeClaimer() = default;

  virtual const CellTable& GetTable() const = 0;
  virtual CellLease& GetLease() = 0;

  // Adds to `transaction` what ensures that it commits only while no other cell has the call's head. Fails
  // with `MakeWrongHomeError` if another cell is the home. `copy_revision` is that of the inherited copy from
  // which the head is made, or zero. `transaction` must outlive the task.
  virtual Task<Status> ClaimHome(CallId call_id, Revision copy_revision,
                                 MetadataTransaction& transaction) = 0;

  // Like `ClaimHome`, for a head that a restore of this cell's etcd has brought back. Returns false if
  // another cell is the home.
  virtual Task<Result<bool>> ReclaimHome(CallId call_id, MetadataTransaction& transaction) = 0;

  // Runs `transaction` in the partner's etcd. Its conditions fail once the term has a verdict.
  virtual void ExecuteInPartner(const CellProtection& protection, MetadataTransaction transaction,
                                MetadataStore::Callback callback) = 0;

  virtual void ReportUploadAtHome(ReportUpload upload, std::function<void(Status)> callback) = 0;
  virtual void ReportRestoredStopAtHome(const RecordingId& recording_id,
                                        std::function<void(Status)> callback) = 0;
};

}  // namespace ronde
