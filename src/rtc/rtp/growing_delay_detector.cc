#include "rtc/rtp/growing_delay_detector.h"

#include <algorithm>

#include "rtc/rtp/rtp_time.h"

namespace ronde {
namespace {

// 0.5%, ten times what NTP slews a clock by.
constexpr int kMaxDriftDivisor = 200;
// The reports of simulcast layers arrive together, and count as one.
constexpr TimeDelta kMinReportInterval = 400ms;
// The flag ends at most five of these after the growth.
constexpr TimeDelta kFrameWindowInterval = 250ms;

}  // namespace

bool GrowingDelayDetector::Arrival::IsDelayedSince(const Arrival& earlier) const {
  return transit_time - earlier.transit_time > (time - earlier.time) / kMaxDriftDivisor;
}

// A step of the delay or of the sender's wall clock raises only one report above its predecessor.
void GrowingDelayDetector::AddSenderReport(uint64_t ntp_time, Timestamp arrival_time) {
  const Arrival report{arrival_time, arrival_time.time_since_epoch() - SubtractNtp(ntp_time, 0)};
  if (reports_ && arrival_time - reports_->back().time < kMinReportInterval) return;
  auto& [first, second, third] = reports_ ? *reports_ : reports_.emplace(std::array{report, report, report});
  first = std::exchange(second, std::exchange(third, report));
  steady_transit_time_ =
      third.IsDelayedSince(first) ? std::min(steady_transit_time_, third.transit_time) : third.transit_time;
  has_delayed_reports_ = second.IsDelayedSince(first) && third.IsDelayedSince(second) &&
                         third.transit_time - steady_transit_time_ > TransitWindow::kMaxExcess;
}

// Reports can be 5 s apart, so the frames tell when the growth has ended.
bool GrowingDelayDetector::AddFrame(CaptureTime capture_time, Timestamp arrival_time) {
  const Arrival frame{arrival_time, arrival_time.time_since_epoch() - capture_time.time_since_epoch()};
  if (arrival_time >= interval_end_time_) {
    *std::shift_left(fastest_frames_.begin(), fastest_frames_.end(), 1) = frame;
    interval_end_time_ = arrival_time + kFrameWindowInterval;
  } else if (frame.transit_time < fastest_frames_.back().transit_time) {
    fastest_frames_.back() = frame;
  }
  return has_delayed_reports_ && fastest_frames_.rbegin()[1].IsDelayedSince(fastest_frames_.front());
}

}  // namespace ronde
