#include "recording/repair/lost_pages.h"

#include <spdlog/spdlog.h>

#include "recording/repair/replica_client.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// Returns false if it is unknown whether the page is lost.
Task<Result<bool>> DropPageIfLost(RecordingContext& context, PageReference reference, StoredRecording page,
                                  const std::set<NodeId>& nodes) {
  if (page.record.ledgers.empty()) co_return true;
  // The page may have moved since the backup.
  Fragment fragment = page.record.ledgers[0].fragments.at(0);
  const std::vector<NodeId> replicas = std::exchange(fragment.nodes, {nodes.begin(), nodes.end()});
  std::ranges::stable_partition(fragment.nodes,
                                [&](NodeId node_id) { return std::ranges::count(replicas, node_id) > 0; });
  const LedgerId ledger_id = page.record.GetLedgerId(page.id, 0);
  LedgerListing listing;
  co_await ListFragment(context, ledger_id, fragment, listing);
  if (!listing.segments.empty()) co_return true;
  if (!listing.unreachable_fragments.empty()) co_return false;

  // Like a replaced page, it expires on a node that returns.
  page.record.stop_time = context.scheduler.GetWallTime();
  MetadataTransaction transaction;
  transaction.conditions = {reference.GetCondition(), {GetRecordKey(page.id), page.revision}};
  transaction.writes = {{reference.GetCondition().key}, {GetRecordKey(page.id), EncodeRecord(page.record)}};
  const Result<MetadataResponse> response = co_await context.catalog.ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  if (response->conditions_held)
    spdlog::warn("event=recording_archive_page_lost page_id={} end_key={:?}", page.id, reference.end_key);
  co_return response->conditions_held;
}

}  // namespace

Task<Result<bool>> DropLostPages(RecordingContext& context, std::set<NodeId> nodes) {
  MetadataTransaction transaction;
  transaction.reads = {{std::string(kPageIndexPrefix), true, "", RecordingCatalog::kMaxBatchSize}};
  for (bool is_final = true;;) {
    const Result<MetadataResponse> response = co_await context.catalog.ExecuteTransaction(transaction);
    if (!response) co_return response.GetError();
    const std::vector<MetadataEntry>& entries = response->reads.at(0);
    if (entries.empty()) co_return is_final;
    transaction.reads[0].start_after = entries.back().key;
    std::vector<PageReference> references;
    std::vector<RecordingId> page_ids;
    for (const MetadataEntry& entry : entries) {
      const Result<PageReference> reference = DecodePageLookup({entry});
      if (reference) page_ids.push_back(*references.emplace_back(*reference).page_id);
    }
    const std::vector<Result<StoredRecording>> pages = co_await context.catalog.ReadRecordings(page_ids);
    std::vector<Task<Result<bool>>> drops;
    for (size_t index = 0; index < pages.size(); ++index) {
      if (pages[index]) {
        drops.push_back(DropPageIfLost(context, references[index], *pages[index], nodes));
      } else if (pages[index].GetError().code == ErrorCode::kUnavailable) {
        co_return pages[index].GetError();
      }
    }
    for (const Task<Result<bool>>& drop : drops) {
      const Result<bool> is_decided = co_await drop;
      if (!is_decided) co_return is_decided;
      is_final &= *is_decided;
    }
  }
}

}  // namespace ronde
