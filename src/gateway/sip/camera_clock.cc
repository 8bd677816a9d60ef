#include "gateway/sip/camera_clock.h"

namespace ronde {
namespace {

constexpr int64_t kRtpClockRate = 90'000;

}  // namespace

bool CameraClock::AddFrame(uint32_t frame_rtp_timestamp, WallTime frame_arrival_time) {
  const TimeDelta age = frame_arrival_time - arrival_time;
  const TimeDelta interval =
      TimeDelta(1s) * static_cast<int32_t>(frame_rtp_timestamp - rtp_timestamp) / kRtpClockRate;
  // A room that restarts its RTP clock is almost always outside this range.
  if (std::max(age, std::chrono::abs(age - interval)) > TransitWindow::kDuration) {
    *this = {frame_rtp_timestamp, frame_arrival_time, true};
    return false;
  }
  if (capture_time == CaptureTime())
    transit_window.AddFrame({.capture_time = capture_time}, Timestamp(arrival_time.time_since_epoch()));
  capture_time += interval;
  const bool is_late = transit_window.AddFrame({.capture_time = capture_time},
                                               Timestamp(frame_arrival_time.time_since_epoch()));
  rtp_timestamp = frame_rtp_timestamp;
  arrival_time = frame_arrival_time - transit_window.GetExcess();
  return is_late && !is_measured_locally;
}

}  // namespace ronde
