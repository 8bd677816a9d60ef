#include "call/home/restore_publication.h"

#include "base/io/await_transaction.h"
#include "cluster/cells/directory_keys.h"
#include "cluster/cells/table_update.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr std::string_view kRoleKey = "restore_publication";
constexpr TimeDelta kRetryInterval = 200ms;
// Covers the start of the monitors, which relay the requests to the directory.
constexpr TimeDelta kRequestTimeout = 3s;

Task<bool> PublishOnResponsibleNode(const HomeContext& context) {
  while (!IsRestorePublished(context)) {
    co_await SleepFor(context.scheduler, kRetryInterval);
    if (context.membership.IsResponsibleFor(kRoleKey)) std::ignore = co_await PublishRestore(context);
  }
  co_return true;
}

Task<Status> PublishUntilTimeout(const HomeContext& context) {
  const Timestamp deadline = context.scheduler.GetNow() + kRequestTimeout;
  while (true) {
    const Status status = co_await PublishRestore(context);
    // The node's copy of the cell table then has everything that preceded the restore.
    if (IsRestorePublished(context)) co_return kOk;
    if (context.scheduler.GetNow() >= deadline) co_return status;
    co_await SleepFor(context.scheduler, kRetryInterval);
  }
}

}  // namespace

bool IsRestorePublished(const HomeContext& context) {
  const std::optional<RestoreRecord>& restore = context.membership.GetRestore();
  return !restore || !restore->token_cutoff.covers_all_credentials ||
         context.GetSelf().published_generation == context.GetGeneration();
}

Task<Status> PublishRestore(const HomeContext& context) {
  if (IsRestorePublished(context)) co_return kOk;
  const std::string table_key(kDirectoryTableKey);
  const Result<MetadataResponse> read = co_await ReadKey(context.directory, table_key);
  if (!read) co_return read.GetError();
  const CellId self = context.GetSelf().id;
  const TableEdit edit = [&](StoredCellTable& table) -> Status {
    CellRecord& row = table.cells[ToInteger(self)];
    CellRecord& first_row = table.cells.front();
    if (std::exchange(row.published_generation, context.GetGeneration()) == context.GetGeneration())
      return kOk;
    TokenCutoff cutoff = context.membership.GetRestore()->token_cutoff;
    // A joining cell was restored before it had any call or PIN of the deployment.
    if (row.state != CellState::kJoining) {
      first_row.rebuild_revision = std::max(first_row.rebuild_revision, read->revision + 1);
      // The clocks of two cells can differ.
      if (first_row.token_cutoff) cutoff.time = std::max(cutoff.time, first_row.token_cutoff->time + 1us);
    }
    if (!first_row.token_cutoff || first_row.token_cutoff->time < cutoff.time)
      first_row.token_cutoff = std::move(cutoff);
    return kOk;
  };
  const Result<CellRecord> row = co_await UpdateCellTable(context.directory, self, edit);
  co_return row ? Status(kOk) : row.GetError();
}

RestorePublication::RestorePublication(const HomeContext& context)
    : context_(context), tasks_(context.scheduler) {
  if (!IsRestorePublished(context)) tasks_.AddTask(PublishOnResponsibleNode(context));
}

void RestorePublication::AwaitPublication(std::function<void(const Status&)> callback) {
  tasks_.AddTask(PublishUntilTimeout(context_), std::move(callback));
}

}  // namespace ronde
