#include "gateway/sip/camera_clock.h"

#include "media/model/transit_window.h"

namespace ronde {
namespace {

constexpr int64_t kRtpClockRate = 90'000;
// A frame this close to the minimum renews it.
constexpr TimeDelta kRenewalTolerance = 20ms;

}  // namespace

bool CameraClock::AddFrame(uint32_t frame_rtp_timestamp, WallTime frame_arrival_time) {
  const TimeDelta age = frame_arrival_time - arrival_time;
  const TimeDelta excess =
      age - TimeDelta(1s) * static_cast<int32_t>(frame_rtp_timestamp - rtp_timestamp) / kRtpClockRate;
  // A room that restarts its RTP clock is almost always outside this range.
  const bool is_valid = std::max(age, excess) <= TransitWindow::kDuration;
  if (is_valid && excess > kRenewalTolerance)
    return !is_measured_locally && excess > TransitWindow::kMaxExcess;
  *this = {frame_rtp_timestamp, frame_arrival_time - (is_valid ? std::max(excess, 0us) : 0us), true};
  return false;
}

}  // namespace ronde
