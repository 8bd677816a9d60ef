#include "recording/repair/evacuation.h"

#include "recording/repair/recording_repair.h"

namespace ronde {
namespace {

// Also lets the other nodes see the mark before the first pass.
constexpr TimeDelta kPassInterval = 1s;

}  // namespace

Task<Status> EvacuateSegments(RepairContext& repair_context, LedgerFiles& files, size_t& remaining_count) {
  RecordingContext& context = repair_context.recording;
  const NodeId self = context.membership.GetSelf().identity.id;
  std::map<RecordingId, ReplicaSelector> selectors;
  const RepairOptions options;
  while (true) {
    co_await SleepFor(context.scheduler, kPassInterval);
    const Result<std::map<LedgerId, uint32_t>> ledgers = co_await files.ListLedgers();
    if (!ledgers) continue;
    for (const auto& ledger : *ledgers)
      selectors.try_emplace(ledger.first.recording_id, ledger.first.recording_id);
    remaining_count = selectors.size();
    bool is_pass_clean = true;
    for (auto& entry : selectors) {
      // The first attempt copies, and the second confirms.
      for (int attempt_index = 0; attempt_index < 2; ++attempt_index) {
        const Result<StoredRecording> stored = co_await context.catalog.ReadRecording(entry.first);
        RepairResult result{.is_healthy = !stored && stored.GetError().code == ErrorCode::kNotFound};
        if (stored) result = co_await RepairRecording(repair_context, *stored, entry.second, options);
        if (result.is_healthy && !result.nodes.contains(self)) {
          --remaining_count;
          break;
        }
        is_pass_clean = false;
      }
    }
    if (is_pass_clean) co_return kOk;
  }
}

}  // namespace ronde
