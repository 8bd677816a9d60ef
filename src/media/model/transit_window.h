#pragma once

#include <deque>

#include "media/model/frame.h"

namespace ronde {

// Tells whether a frame took much longer to arrive than the fastest recent frame of its stream.
class TransitWindow {
 public:
  static constexpr TimeDelta kMaxExcess = 200ms;
  static constexpr TimeDelta kDuration = 30s;

  // Returns true if the frame's transit time exceeds the minimum of the last `kDuration` by over
  // `kMaxExcess`.
  bool AddFrame(FramePosition position, Timestamp now);

 private:
  struct Arrival {
    Timestamp time;
    // Includes the unknown offset between the source's timeline and the local clock.
    TimeDelta transit_time;
  };

  uint32_t generation_ = 0;
  // A sliding-window minimum: transit times ascend, so the front has the lowest.
  std::deque<Arrival> arrivals_;
};

}  // namespace ronde
