#include "recording/repair/surplus_copies.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "recording/repair/zone_rebalancer.h"

namespace ronde {
namespace {

using Change = RecordingCatalog::Change;

struct Surplus {
  LedgerId ledger_id;
  bool is_whole_ledger = false;
  std::vector<SegmentInfo> segments;  // Otherwise.
};

bool HasNode(NodeId node_id, const Fragment& fragment) {
  return std::ranges::count(fragment.nodes, node_id) > 0;
}

Task<Result<Surplus>> FindSurplus(RecordingContext& context, LedgerFiles& files, LedgerId ledger_id,
                                  Ledger ledger) {
  const auto is_needed = [&](const Fragment& fragment) {
    return HasNode(context.GetSelfId(), fragment) || AwaitsLocalZone(context, fragment);
  };
  Surplus surplus{ledger_id};
  surplus.is_whole_ledger = ledger.IsFinal() && std::ranges::none_of(ledger.fragments, is_needed);
  if (surplus.is_whole_ledger) co_return surplus;
  for (const Fragment& fragment : ledger.fragments) {
    if (is_needed(fragment)) continue;
    for (uint32_t index = fragment.begin_index; index < fragment.end_index;
         index += LedgerFiles::kMaxListedSegments) {
      const Result<std::vector<SegmentInfo>> page =
          co_await files.ReadIndex(ledger_id, index, fragment.end_index);
      if (!page) co_return page.GetError();
      surplus.segments.insert(surplus.segments.end(), page->begin(), page->end());
    }
  }
  co_return surplus;
}

Task<Status> RaiseTrimCount(RecordingContext& context, StoredRecording recording,
                            std::vector<Surplus> surpluses) {
  const RecordingCatalog::Mutation raise_trim_count = [&](RecordingRecord& record) -> Result<Change> {
    if (record.lost_segment_count > 0)
      return Error{ErrorCode::kConflict, "the check has found a lost segment"};
    for (const Surplus& surplus : surpluses) {
      const Ledger* ledger = record.FindLedger(surplus.ledger_id);
      if (ledger == nullptr || ledger->fragments != recording.record.FindLedger(surplus.ledger_id)->fragments)
        return Error{ErrorCode::kConflict, "the segments have moved since the check"};
    }
    ++record.trim_count;
    return Change::kWrite;
  };
  const Result<StoredRecording> stored =
      co_await context.catalog.UpdateRecording(recording.id, raise_trim_count);
  if (!stored) co_return stored.GetError();
  co_return kOk;
}

}  // namespace

void LogRemoval(const LedgerId& ledger_id, std::string_view segments, std::string_view reason) {
  spdlog::info("event=recording_files_removed recording_id={} ledger={} segments={} reason={}",
               ledger_id.recording_id, ledger_id.number, segments, reason);
}

bool IsFullReplica(const RecordingRecord& record, const LedgerId& ledger_id, NodeId node_id) {
  if (ledger_id.number >= record.ledgers.size()) return true;
  const Ledger& ledger = record.ledgers[ledger_id.number];
  return ledger.fragments.empty() ? !ledger.IsFinal()
                                  : std::ranges::all_of(ledger.fragments, std::bind_front(HasNode, node_id));
}

Task<Result<std::vector<LedgerId>>> RemoveSurplusCopies(RecordingContext& context, LedgerFiles& files,
                                                        SegmentStore& store, StoredRecording recording,
                                                        std::set<LedgerId> ledger_ids) {
  if (recording.record.lost_segment_count > 0 && !recording.record.AreReplicasDropped()) ledger_ids.clear();
  std::vector<Surplus> surpluses;
  for (const LedgerId& ledger_id : ledger_ids) {
    const Ledger* ledger = recording.record.FindLedger(ledger_id);
    if (ledger == nullptr || IsFullReplica(recording.record, ledger_id, context.GetSelfId())) continue;
    Result<Surplus> surplus = co_await FindSurplus(context, files, ledger_id, *ledger);
    if (!surplus) co_return surplus.GetError();
    if (surplus->is_whole_ledger || !surplus->segments.empty()) surpluses.push_back(*std::move(surplus));
  }
  std::vector<LedgerId> removed_ids;
  if (surpluses.empty()) co_return removed_ids;

  const Registration hiding = store.HideFromRepair(recording.id);
  Status status = kOk;
  // No repair assigns a segment that is only in object storage.
  if (!recording.record.AreReplicasDropped()) status = co_await RaiseTrimCount(context, recording, surpluses);
  for (const Surplus& surplus : surpluses) {
    if (!status) break;
    context.counters.Increment("recording_ledgers_trimmed");
    LogRemoval(surplus.ledger_id, surplus.is_whole_ledger ? "all" : std::to_string(surplus.segments.size()),
               recording.record.AreReplicasDropped() ? "uploaded" : "three_other_copies");
    if (surplus.is_whole_ledger) {
      status = co_await files.RemoveLedger(surplus.ledger_id);
      removed_ids.push_back(surplus.ledger_id);
    } else {
      status = co_await files.RemoveSegments(surplus.ledger_id, surplus.segments);
    }
  }
  if (!status) co_return status.GetError();
  co_return removed_ids;
}

}  // namespace ronde
