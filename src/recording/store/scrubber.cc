#include "recording/store/scrubber.h"

#include <algorithm>

#include "recording/catalog/pacer.h"

namespace ronde {
namespace {

// Segments per second. The minimum is about 4 MB/s of a 1,500 kbps composite.
constexpr double kMinRate = 10;
// A disk with one corrupt copy is likely to have more, so the scrub is this fast until a whole pass is clean.
constexpr double kSuspectRate = 100;
// A disk with more than 6 million segments (2.3 TB) is read faster than kMinRate.
constexpr TimeDelta kMaxPassDuration = 7 * 24h;
constexpr TimeDelta kIngestWindow = 10s;
// A read that takes this long does not lower the rate.
constexpr TimeDelta kMaxReadTime = 20ms;
// Only a disk that is nearly empty finishes a pass sooner.
constexpr TimeDelta kMinPassDuration = 5s;
// Each check reads the metadata store and asks the other replicas.
constexpr TimeDelta kMinCheckInterval = 60s;

// Measures the rate at which the node stores segments.
class IngestMeter {
 public:
  explicit IngestMeter(RecordingContext& context)
      : context_(context), window_start_(context.scheduler.GetNow()), start_count_(GetStoredCount()) {}

  double MeasureRate() {
    const Timestamp now = context_.scheduler.GetNow();
    if (now - window_start_ < kIngestWindow) return rate_;
    const uint64_t count = GetStoredCount() - std::exchange(start_count_, GetStoredCount());
    return rate_ = static_cast<double>(count) / ToSeconds(now - std::exchange(window_start_, now));
  }

 private:
  uint64_t GetStoredCount() const { return context_.counters.GetCounter("recording_copies_appended"); }

  RecordingContext& context_;
  Timestamp window_start_;
  uint64_t start_count_;
  double rate_ = 0;
};

}  // namespace

Task<Status> ScrubSegments(RecordingContext& context, LedgerFiles& files, SegmentStore& store,
                           std::function<void(const RecordingId&)> on_ledger_scrubbed) {
  Timestamp pass_time = context.scheduler.GetNow();
  Timestamp check_time = pass_time;
  bool has_found_corruption = false;
  IngestMeter ingest(context);
  Pacer pacer(context.scheduler);
  while (true) {
    co_await SleepFor(context.scheduler,
                      std::max(0us, pass_time + kMinPassDuration - context.scheduler.GetNow()));
    pass_time = context.scheduler.GetNow();
    const Result<std::map<LedgerId, uint32_t>> ledgers = co_await files.ListLedgers();
    if (!ledgers) continue;
    const bool should_check = pass_time - check_time >= kMinCheckInterval;
    if (should_check) check_time = pass_time;
    const bool was_suspect = std::exchange(has_found_corruption, false);
    double segment_count = 0;
    for (const auto& ledger : *ledgers) segment_count += ledger.second;
    const double pass_rate = segment_count / ToSeconds(kMaxPassDuration);
    for (const auto& ledger : *ledgers) {
      for (uint32_t index = 0; index < ledger.second; ++index) {
        const bool was_corrupt = files.IsKnownCorrupt(ledger.first, index);
        const Result<Segment> segment = co_await store.ReadSegment(ledger.first, index);
        if (!segment && segment.GetError().code == ErrorCode::kNotFound) continue;
        // A copy that cannot be repaired must not keep the scrub fast forever.
        has_found_corruption |= !segment && !was_corrupt;
        context.counters.Increment("recording_copies_scrubbed");
        const double rate = std::max({was_suspect || has_found_corruption ? kSuspectRate : kMinRate,
                                      pass_rate, 2 * ingest.MeasureRate()});
        const TimeDelta interval = std::chrono::round<TimeDelta>(1s / rate);
        co_await pacer.WaitForTurn(interval, kMaxReadTime);
      }
      if (should_check) on_ledger_scrubbed(ledger.first.recording_id);
    }
  }
}

}  // namespace ronde
