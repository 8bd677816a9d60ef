#pragma once

#include "base/io/metadata_store.h"
#include "base/io/task.h"
#include "call/state/call_commands.h"

namespace ronde {

// What a controller needs of a deployment. A call's home is the cell that has its head, so only the creation
// of a head involves other cells.
class HomeClaimer {
 public:
  virtual ~HomeClaimer() = default;

  // Adds to `transaction` what ensures that it commits only while no other cell has the call's head. Fails
  // with `MakeWrongHomeError` if another cell is the home. `transaction` must outlive the task.
  virtual Task<Status> ClaimHome(CallId call_id, MetadataTransaction& transaction) = 0;
  virtual void ReportUploadAtHome(ReportUpload upload, std::function<void(Status)> callback) = 0;
};

}  // namespace ronde
