#pragma once

// A restore of a cell's etcd loses removals, and a credential does not show which cell its call was in. So
// the restored cell enters its cutoff in the cell table, which revokes the earlier credentials in all cells,
// and suspends the directory's short PINs.

#include "call/home/home_context.h"

namespace ronde {

// Whether this node's cell table includes the cell's last restore. True without a restore.
bool IsRestorePublished(const HomeContext& context);

// Idempotent. `context` must outlive the task.
Task<Status> PublishRestore(const HomeContext& context);

// Repeats `PublishRestore` on one node of the cell until `IsRestorePublished`.
class RestorePublication {
 public:
  // `context` must outlive this object.
  explicit RestorePublication(const HomeContext& context);

  // Succeeds once the directory has the restore. After a few seconds, it fails with the directory's error.
  void AwaitPublication(std::function<void(const Status&)> callback);

 private:
  const HomeContext& context_;
  TaskSet tasks_;
};

}  // namespace ronde
