#pragma once

#include <vector>

#include "rtc/rtp/received_frame.h"

namespace ronde {

// Drops the frames that one source captured while a host forbade it, and that a stalled uplink delivers after
// that restriction. A frame is due at its capture time plus the source's least recent transit time. See
// journal/bugs/privacy/promise_1_muted_speech_released.md.
class RestrictionFilter {
 public:
  void SetRestricted(bool is_restricted, Timestamp now);
  // Takes each frame of the source, also during a restriction. Returns false unless the frame is known to be
  // allowed. Late audio is held until later packets show whether it ends a stall, or follows a pause of the
  // RTP clock.
  bool AdmitFrame(const ReceivedFrame& received);
  // Returns the held packets that have proved to be allowed. They precede the last frame of `AdmitFrame`.
  std::vector<ReceivedFrame> TakeReleasedPackets();
  bool MayHaveForbiddenFrames() const { return !intervals_.empty(); }

 private:
  struct Interval {
    Timestamp start_time;
    Timestamp end_time;
  };
  // The frames since the last restriction, while all of them were due before its end.
  struct Backlog {
    TimeDelta min_transit_time;
    TimeDelta last_transit_time;
    // Since then, the transit time has neither fallen below `steady_transit_time` nor stepped up.
    Timestamp steady_time;
    TimeDelta steady_transit_time;
    int stall_count = 0;
  };

  bool IsRestricted() const { return !intervals_.empty() && intervals_.back().end_time == Timestamp::max(); }
  // Returns true if the frames arrive in real time, so that their lateness is no backlog.
  bool UpdateBacklog(const ReceivedFrame& received);
  // Ends the backlog. Returns whether `received` is allowed.
  bool ApplyTransitTime(TimeDelta transit_time, const ReceivedFrame& received);

  std::optional<TimeDelta> transit_time_;
  CaptureTime capture_time_;         // Of the newest frame.
  std::vector<Interval> intervals_;  // Of the restrictions whose frames may still arrive.
  std::optional<Backlog> backlog_;
  std::vector<ReceivedFrame> packets_;  // Held with `backlog_`, and released without it.
};

}  // namespace ronde
