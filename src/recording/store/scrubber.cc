#include "recording/store/scrubber.h"

namespace ronde {
namespace {

// About 4 MB/s of a 1,500 kbps composite, or one terabyte in three days.
constexpr TimeDelta kSegmentInterval = 100ms;
// A disk with one corrupt copy is likely to have more, so the scrub is this fast until a whole pass is clean.
constexpr TimeDelta kSuspectSegmentInterval = 10ms;
// Only a disk that is nearly empty finishes a pass sooner.
constexpr TimeDelta kMinPassDuration = 5s;
// Each check reads the metadata store and asks the other replicas.
constexpr TimeDelta kMinCheckInterval = 60s;

}  // namespace

Task<Status> ScrubSegments(RecordingContext& context, LedgerFiles& files, SegmentStore& store,
                           std::function<void(const RecordingId&)> on_ledger_scrubbed) {
  Timestamp pass_time = context.scheduler.GetNow();
  Timestamp check_time = pass_time;
  bool has_found_corruption = false;
  while (true) {
    co_await SleepFor(context.scheduler,
                      std::max(0us, pass_time + kMinPassDuration - context.scheduler.GetNow()));
    pass_time = context.scheduler.GetNow();
    const Result<std::map<LedgerId, uint32_t>> ledgers = co_await files.ListLedgers();
    if (!ledgers) continue;
    const bool should_check = pass_time - check_time >= kMinCheckInterval;
    if (should_check) check_time = pass_time;
    const bool was_suspect = std::exchange(has_found_corruption, false);
    for (const auto& ledger : *ledgers) {
      for (uint32_t index = 0; index < ledger.second; ++index) {
        const bool was_corrupt = files.IsKnownCorrupt(ledger.first, index);
        const Result<Segment> segment = co_await store.ReadSegment(ledger.first, index);
        if (!segment && segment.GetError().code == ErrorCode::kNotFound) continue;
        // A copy that cannot be repaired must not keep the scrub fast forever.
        has_found_corruption |= !segment && !was_corrupt;
        context.counters.Increment("recording_copies_scrubbed");
        co_await SleepFor(context.scheduler,
                          was_suspect || has_found_corruption ? kSuspectSegmentInterval : kSegmentInterval);
      }
      if (should_check) on_ledger_scrubbed(ledger.first.recording_id);
    }
  }
}

}  // namespace ronde
