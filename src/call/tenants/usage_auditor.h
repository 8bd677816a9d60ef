#pragma once

#include "base/io/timer.h"
#include "call/home/home_context.h"

namespace ronde {

// Copies all final usage of the cell to the directory. `TenantService` copies only what it has just folded,
// and remembers that in memory. So one node audits the cell after each change of the membership, which can
// have lost that memory, and after each rebuild of the directory.
class UsageAuditor {
 public:
  explicit UsageAuditor(const HomeContext& context);

 private:
  void ScheduleAudit();
  void RunDueAudit();

  const HomeContext& context_;
  int64_t rebuild_revision_;
  std::optional<Timestamp> audit_time_;
  Timer timer_;
  Registration membership_observer_;
  TaskSet tasks_;
};

}  // namespace ronde
