#include "recording/scrubber.h"

namespace ronde {
namespace {

// About 4 MB/s of a 1,500 kbps composite, or one terabyte in three days.
constexpr TimeDelta kSegmentInterval = 100ms;
constexpr TimeDelta kPassInterval = 60s;

}  // namespace

Task<Status> ScrubSegments(RecordingContext& context, LedgerFiles& files, SegmentStore& store,
                           std::function<void(const RecordingId&)> on_ledger_scrubbed) {
  while (true) {
    co_await SleepFor(context.scheduler, kPassInterval);
    const Result<std::map<LedgerId, uint32_t>> ledgers = co_await files.ListLedgers();
    if (!ledgers) continue;
    for (const auto& ledger : *ledgers) {
      for (uint32_t index = 0; index < ledger.second; ++index) {
        const Result<Segment> segment = co_await store.ReadSegment(ledger.first, index);
        if (!segment) continue;
        context.counters.Increment("recording_copies_scrubbed");
        co_await SleepFor(context.scheduler, kSegmentInterval);
      }
      on_ledger_scrubbed(ledger.first.recording_id);
    }
  }
}

}  // namespace ronde
