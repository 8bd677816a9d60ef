#pragma once

#include <optional>

#include "media/model/frame.h"

namespace ronde {

// Lets the capture times of a video stream follow its arrival times while its RTP clock is constant, or
// counts in a far larger unit than 90 kHz. Its frames would otherwise look ever later, and freeze their tile.
// So would those after a step back, which `DecodingClock` also takes when it learns of B-frames.
class StalledClockCorrector {
 public:
  // Takes each frame of one RTP stream in order. Returns what to add to its capture time, which never falls.
  TimeDelta AddFrame(uint32_t rtp_timestamp, CaptureTime capture_time, Timestamp arrival_time);

 private:
  struct Arrival {
    uint32_t rtp_timestamp = 0;
    CaptureTime corrected_time;
    Timestamp time;
  };

  // `CaptureClock` repeats its time until the timestamps have made up for a step back.
  void BridgeBackwardStep(TimeDelta step, TimeDelta interval, CaptureTime capture_time);

  std::optional<Arrival> previous_;
  // The last frame with a plausible timestamp, and the number of frames since.
  Arrival reference_;
  int64_t stalled_frame_count_ = 0;
  TimeDelta offset_{};
  TimeDelta previous_step_{};
  bool follows_backward_step_ = false;
};

}  // namespace ronde
