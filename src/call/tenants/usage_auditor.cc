#include "call/tenants/usage_auditor.h"

#include <spdlog/spdlog.h>

#include "call/tenants/retired_usage.h"

namespace ronde {
namespace {

// Keeps the audit's reads out of a failover, and collects the changes of a rolling restart.
constexpr TimeDelta kAuditDelay = 10s;
constexpr TimeDelta kCheckInterval = 2s;
constexpr std::string_view kRoleKey = "usage-audit";

int64_t GetRebuildRevision(const HomeContext& context) {
  return context.GetTable().GetCells().front().rebuild_revision;
}

}  // namespace

UsageAuditor::UsageAuditor(const HomeContext& context)
    : context_(context),
      rebuild_revision_(GetRebuildRevision(context)),
      timer_(context.scheduler, [this] { RunDueAudit(); }),
      membership_observer_(context.membership.AddObserver({.on_view_changed = [this] { ScheduleAudit(); }})),
      tasks_(context.scheduler) {
  ScheduleAudit();
  timer_.StartPeriodic(kCheckInterval);
}

void UsageAuditor::ScheduleAudit() {
  if (!audit_time_) audit_time_ = context_.scheduler.GetNow() + kAuditDelay;
}

void UsageAuditor::RunDueAudit() {
  const int64_t revision = GetRebuildRevision(context_);
  if (std::exchange(rebuild_revision_, revision) != revision) ScheduleAudit();
  if (!audit_time_ || context_.scheduler.GetNow() < *audit_time_ || tasks_.GetTaskCount() > 0) return;
  audit_time_.reset();
  if (!context_.membership.IsResponsibleFor(kRoleKey)) return;
  tasks_.AddTask(CopyFinalUsageToDirectory(context_), [this](const Status& status) {
    if (status) return;
    spdlog::warn("event=usage_audit_failed error={:?}", status.GetError().message);
    ScheduleAudit();
  });
}

}  // namespace ronde
