#include "recording/repair/evacuation.h"

#include "recording/repair/recording_repair.h"

namespace ronde {
namespace {

// Also lets the other nodes see the mark before the first pass.
constexpr TimeDelta kPassInterval = 1s;

}  // namespace

Task<Status> EvacuateSegments(RecordingContext& context, LedgerFiles& files, size_t& remaining_count) {
  const NodeId self = context.membership.GetSelf().identity.id;
  std::map<RecordingId, ReplicaSelector> selectors;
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
        const RepairResult result = co_await RepairRecording(context, entry.first, entry.second, false);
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
