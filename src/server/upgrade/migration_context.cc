#include "server/upgrade/migration_context.h"

#include <spdlog/spdlog.h>

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr TimeDelta kRetryDelay = 200ms;
constexpr TimeDelta kWarningInterval = 10s;
// Migrates about 2,000 calls a second.
constexpr size_t kMaxConcurrentTaskCount = 64;

Task<bool> RunTasksInSequence(size_t& next_index, size_t count,
                              std::function<Task<bool>(size_t)> create_task) {
  while (next_index < count) co_await create_task(next_index++);
  co_return true;
}

}  // namespace

Task<bool> MigrationContext::WaitAfterError(Error error) {
  if (scheduler.GetNow() >= next_warning_time) {
    next_warning_time = scheduler.GetNow() + kWarningInterval;
    spdlog::warn("event=upgrade_step_retried error={:?}", error.message);
  }
  co_return co_await SleepFor(scheduler, kRetryDelay);
}

Task<MetadataResponse> MigrationContext::ExecuteTransaction(MetadataTransaction transaction) {
  while (true) {
    Channel<Result<MetadataResponse>> responses;
    metadata_store.ExecuteTransaction(transaction, responses.CreateCallback());
    Result<MetadataResponse> response = co_await responses.Receive();
    if (response) co_return *std::move(response);
    co_await WaitAfterError(response.GetError());
  }
}

Task<std::vector<MetadataEntry>> MigrationContext::ReadRange(MetadataRange range) {
  const MetadataTransaction transaction{.reads = {std::move(range)}};
  MetadataResponse response = co_await ExecuteTransaction(transaction);
  co_return std::move(response.reads.at(0));
}

Task<std::vector<MetadataEntry>> MigrationContext::ReadPrefix(std::string prefix, int page_size) {
  std::vector<MetadataEntry> entries;
  for (MetadataRange range{prefix, true, "", page_size};; range.start_after = entries.back().key) {
    std::vector<MetadataEntry> page = co_await ReadRange(range);
    std::ranges::move(page, std::back_inserter(entries));
    if (std::ssize(page) < page_size) co_return entries;
  }
}

Task<bool> MigrationContext::DeletePrefix(std::string prefix) {
  // The values can be large, and a range has no form without them.
  const MetadataRange range{prefix, true, "", 32};
  while (true) {
    const std::vector<MetadataEntry> entries = co_await ReadRange(range);
    if (entries.empty()) co_return true;
    MetadataTransaction transaction;
    for (const MetadataEntry& entry : entries) transaction.writes.push_back({entry.key});
    co_await ExecuteTransaction(transaction);
  }
}

Task<bool> RunConcurrently(size_t count, std::function<Task<bool>(size_t)> create_task) {
  size_t next_index = 0;
  std::vector<Task<bool>> tasks;
  while (tasks.size() < std::min(count, kMaxConcurrentTaskCount))
    tasks.push_back(RunTasksInSequence(next_index, count, create_task));
  for (const Task<bool>& task : tasks) co_await task;
  co_return true;
}

Result<CallEdit> CallEdit::Create(MigrationContext& context, const CallId& call_id,
                                  const MetadataResponse& response) {
  Result<CallRecord> record = DecodeCallReads(response);
  if (!record) return record.GetError();
  CallEdit edit;
  edit.call_id = call_id;
  edit.record = *std::move(record);
  CallHead& head = edit.changes.head = edit.record.head;
  const Revision head_revision = response.reads[0].empty() ? 0 : response.reads[0].front().revision;
  const Membership& membership = context.recording.membership;
  if (head_revision == 0) head.controller = membership.GetSelf().identity;
  head.sequence = std::max(head.sequence + 1, GetMinSequence(membership.MakeEpoch(response.revision)));
  head.expiry_time = std::max(head.expiry_time, context.scheduler.GetWallTime() + kHeadRetention);
  edit.transaction_.conditions = {{GetCallKey(kCallHeadPrefix, call_id), head_revision}};
  return edit;
}

void CallEdit::AddOutboxEntry(const OutboxEntry& entry) {
  transaction_.writes.push_back(
      {GetOutboxKey(call_id, ++changes.head.sequence), OutboxFormat::Encode(entry)});
}

MetadataTransaction CallEdit::CreateTransaction() {
  std::ranges::move(CreateCallWrites(call_id, record, changes), std::back_inserter(transaction_.writes));
  return std::move(transaction_);
}

}  // namespace ronde
