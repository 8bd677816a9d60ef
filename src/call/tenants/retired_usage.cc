#include "call/tenants/retired_usage.h"

#include <fmt/format.h>

#include "base/io/await_transaction.h"
#include "base/tenant.h"
#include "cluster/membership/generation_marker.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// The directory's gateway can still batch such a transaction.
constexpr size_t kMaxCopiedBlockCount = 50;

struct CompletionRecord {
  std::vector<WallTime> restore_times;

  RONDE_SERIALIZE(restore_times)
};
using CompletionFormat = RecordFormat<CompletionRecord, 1>;

std::string GetCopyPrefix(std::string_view tenant, CellId cell_id) {
  return fmt::format("/ronde/directory/usage/{}/{}/", tenant, ToInteger(cell_id));
}

std::string GetCopyKey(std::string_view block_key, CellId cell_id) {
  const size_t offset = block_key.rfind('/');
  const std::string_view tenant =
      block_key.substr(kUsageTotalsPrefix.size(), offset - kUsageTotalsPrefix.size());
  return GetCopyPrefix(tenant, cell_id).append(block_key.substr(offset + 1));
}

std::string GetCompletionKey(CellId cell_id) {
  return fmt::format("/ronde/directory/usage-complete/{}", ToInteger(cell_id));
}

// A delayed copy of a node that has served the tenant earlier then changes nothing.
Result<std::string> MergeBlocks(const MetadataEntry& entry, const std::vector<MetadataEntry>& copies) {
  if (copies.empty()) return entry.value;
  const Result<UsageBlock> block = UsageBlockFormat::Decode(entry.value, entry.key);
  Result<UsageBlock> copy = block ? UsageBlockFormat::Decode(copies[0].value, copies[0].key) : block;
  if (!copy) return copy.GetError();
  for (const auto& [day_number, amounts] : block->days) {
    UsageAmounts& copied = copy->days[day_number];
    copied = {std::max(copied.participant_time, amounts.participant_time),
              std::max(copied.encoder_time, amounts.encoder_time),
              std::max(copied.recording_time, amounts.recording_time)};
  }
  return UsageBlockFormat::Encode(*copy);
}

// An open or unreadable meter is an error unless `is_closed_only`.
Task<Status> AddAllMetersToTotals(MetadataStore& store, bool is_closed_only) {
  const std::string prefix = GetMeterPrefix("");
  Result<std::vector<MetadataEntry>> meters = co_await ReadPrefix(store, prefix);
  if (!meters) co_return meters.GetError();
  std::erase_if(*meters, [&](const MetadataEntry& entry) {
    const Result<UsageMeter> meter = UsageMeterFormat::Decode(entry.value, entry.key);
    return is_closed_only && (!meter || !meter->is_closed);
  });
  for (auto next = meters->begin(); next != meters->end();) {
    const std::string tenant(GetTenant(GetCallOfMeter(next->key)));
    std::vector<MetadataEntry> batch;
    while (next != meters->end() && next->key.starts_with(GetMeterPrefix(tenant)) &&
           batch.size() < kMaxAddedMeterCount)
      batch.push_back(*next++);
    const Result<std::vector<MetadataEntry>> blocks = co_await AddMetersToTotals(store, tenant, batch);
    if (!blocks) co_return blocks.GetError();
  }
  co_return kOk;
}

Task<Status> CopyAllTotals(const HomeContext& context) {
  const std::string prefix(kUsageTotalsPrefix);
  const Result<std::vector<MetadataEntry>> blocks = co_await ReadPrefix(context.metadata_store, prefix);
  if (!blocks) co_return blocks.GetError();
  co_return co_await CopyTotalsToDirectory(context, *blocks);
}

}  // namespace

Task<Status> CopyTotalsToDirectory(const HomeContext& context, std::vector<MetadataEntry> blocks) {
  for (size_t offset = 0; offset < blocks.size(); offset += kMaxCopiedBlockCount) {
    MetadataTransaction read;
    for (size_t index = offset; index < std::min(blocks.size(), offset + kMaxCopiedBlockCount); ++index)
      read.reads.push_back({GetCopyKey(blocks[index].key, context.GetSelf().id)});
    const Result<MetadataResponse> copies = co_await AwaitTransaction(context.directory, read);
    if (!copies) co_return copies.GetError();
    MetadataTransaction write;
    for (size_t index = 0; index < read.reads.size(); ++index) {
      const std::vector<MetadataEntry>& copy = copies->reads.at(index);
      const Result<std::string> value = MergeBlocks(blocks[offset + index], copy);
      if (!value) co_return value.GetError();
      if (!copy.empty() && copy[0].value == *value) continue;
      write.conditions.push_back({read.reads[index].key, copy.empty() ? 0 : copy[0].revision});
      write.writes.push_back({read.reads[index].key, *value});
    }
    if (write.writes.empty()) continue;
    const Result<bool> is_committed = co_await CommitTransaction(context.directory, write);
    if (!is_committed) co_return is_committed.GetError();
    if (!*is_committed)
      co_return Error{ErrorCode::kUnavailable, "another node is copying the cell's usage", 1s};
  }
  co_return kOk;
}

Task<Status> CopyFinalUsageToDirectory(const HomeContext& context) {
  // A tenant's node can add a meter first, which must not delay the copy of the other usage.
  const Status addition = co_await AddAllMetersToTotals(context.metadata_store, /*is_closed_only=*/true);
  const Status copy = co_await CopyAllTotals(context);
  co_return copy ? addition : copy;
}

Task<Status> CopyAllUsageToDirectory(const HomeContext& context) {
  Status status = co_await AddAllMetersToTotals(context.metadata_store, /*is_closed_only=*/false);
  if (status) status = co_await CopyAllTotals(context);
  if (!status) co_return status;
  const Result<std::vector<WallTime>> restore_times = co_await ReadRestoreTimes(context.metadata_store);
  if (!restore_times) co_return restore_times.GetError();
  const std::string completion = restore_times->empty() ? "" : CompletionFormat::Encode({*restore_times});
  const MetadataTransaction write{.writes = {{GetCompletionKey(context.GetSelf().id), completion}}};
  const Result<bool> is_committed = co_await CommitTransaction(context.directory, write);
  co_return is_committed ? Status(kOk) : is_committed.GetError();
}

Task<Status> MarkUsageIncomplete(const HomeContext& context, CellId cell_id) {
  const MetadataTransaction deletion{.writes = {{GetCompletionKey(cell_id)}}};
  const Result<bool> is_committed = co_await CommitTransaction(context.directory, deletion);
  co_return is_committed ? Status(kOk) : is_committed.GetError();
}

Task<Result<RetiredUsage>> ReadRetiredUsage(const HomeContext& context, std::string tenant,
                                            std::vector<CellRecord> cells) {
  std::vector<Task<Result<MetadataResponse>>> reads;
  reads.reserve(cells.size());
  for (const CellRecord& cell : cells) {
    reads.push_back(AwaitTransaction(
        context.directory, {.reads = {{GetCopyPrefix(tenant, cell.id), true}, {GetCompletionKey(cell.id)}}}));
  }
  RetiredUsage usage;
  for (size_t index = 0; index < cells.size(); ++index) {
    const Task<Result<MetadataResponse>>& read = reads[index];
    const Result<MetadataResponse> response = co_await read;
    if (!response) co_return response.GetError();
    for (const MetadataEntry& entry : response->reads.at(0)) {
      if (const Status status = AddBlock(entry, usage.days); !status) co_return status.GetError();
    }
    for (const MetadataEntry& entry : response->reads.at(1)) {
      if (entry.value.empty()) continue;
      const Result<CompletionRecord> completion = CompletionFormat::Decode(entry.value, entry.key);
      if (!completion) co_return completion.GetError();
      std::ranges::copy(completion->restore_times, std::back_inserter(usage.restore_times));
    }
    if (response->reads.at(1).empty() || cells[index].protection.IsLost())
      usage.incomplete_cells.push_back(cells[index].name);
  }
  co_return usage;
}

}  // namespace ronde
