#include "recording/repair/record_copy_audit.h"

#include <spdlog/spdlog.h>

#include "recording/repair/record_copies.h"
#include "recording/repair/recording_repair.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr TimeDelta kPollInterval = 1min;
constexpr TimeDelta kPassInterval = 24h;
constexpr TimeDelta kRetryInterval = 10min;
constexpr TimeDelta kRangeInterval = 1s;
constexpr int kMaxRangeKeyCount = 1000;

bool NeedsAudit(const StoredRecording& stored, WallTime now) {
  const RecordingRecord& record = stored.record;
  return !IsArchivePage(stored.id) && !record.deletion_time && record.stop_time &&
         now - *record.stop_time >= kMaxBackupAge && ListInvolvedNodes(record).empty();
}

// Continues after a failed record or page, and returns the last error.
Task<Status> AuditCatalog(RecordingContext& context) {
  const std::string prefix(kRecordingPrefix);
  Status result = kOk;
  for (std::string cursor = prefix;;) {
    const Result<CatalogRange> range = co_await context.catalog.ReadRange(prefix, cursor, kMaxRangeKeyCount);
    if (!range) co_return range.GetError();
    if (!range->page) result = range->page.GetError();
    for (const StoredRecording& stored : range->recordings) {
      if (!NeedsAudit(stored, context.scheduler.GetWallTime())) continue;
      ReplicaSelector selector(stored.id);
      const Status status = co_await ReplicateRecord(context, stored, selector);
      if (!status) result = status;
    }
    if (range->is_last) co_return result;
    cursor = range->end_key;
    co_await SleepFor(context.scheduler, kRangeInterval);
  }
}

}  // namespace

Task<Status> AuditRecordCopies(RecordingContext& context) {
  while (true) {
    co_await SleepFor(context.scheduler, kPollInterval);
    const std::vector<NodeRecord>& nodes = context.membership.GetSchedulableNodes();
    if (nodes.size() < kReplicaCount || nodes.front().identity != context.membership.GetSelf().identity ||
        !context.membership.HasLease() || !context.catalog.IsKnownComplete())
      continue;
    const Status status = co_await AuditCatalog(context);
    if (!status) spdlog::warn("event=recording_copy_audit_failed error={:?}", status.GetError().message);
    co_await SleepFor(context.scheduler, status ? kPassInterval : kRetryInterval);
  }
}

}  // namespace ronde
