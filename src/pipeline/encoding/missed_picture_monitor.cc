#include "pipeline/encoding/missed_picture_monitor.h"

#include <algorithm>

#include "media/model/rendition.h"

namespace ronde {
namespace {

// One stall is a freeze, which a recording marks as a gap, and not a lower rate unless it lasts this long.
constexpr TimeDelta kMaxStallDuration = 1s;

}  // namespace

MissedPictureMonitor::MissedPictureMonitor(Scheduler& scheduler, int frame_rate,
                                           std::function<void()> on_change)
    : scheduler_(scheduler),
      frame_rate_(frame_rate),
      on_change_(std::move(on_change)),
      recovery_timer_(scheduler, on_change_) {}

void MissedPictureMonitor::AddMissedPictures(int64_t count) {
  const Timestamp now = scheduler_.GetNow();
  const int64_t max_count = GetMaxMissingFrameCount(frame_rate_, kFrameRateWindow);
  const int64_t previous_count = std::exchange(consecutive_count_, consecutive_count_ + count);
  const int64_t added_count = consecutive_count_ > kMaxStallDuration * frame_rate_ / 1s
                                  ? max_count + 1
                                  : std::clamp<int64_t>(max_count - 1 - previous_count, 0, count);
  if (added_count == 0) return;
  miss_times_.insert(miss_times_.end(), added_count, now);
  while (std::ssize(miss_times_) > max_count + 1 || miss_times_.front() < now - kFrameRateWindow)
    miss_times_.pop_front();
  if (std::ssize(miss_times_) <= max_count) return;
  const bool was_reduced = IsRateReduced();
  recovery_timer_.StartAfter(kFrameRateWindow);
  if (!was_reduced) on_change_();
}

}  // namespace ronde
