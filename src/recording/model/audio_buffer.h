#pragma once

#include <deque>

#include "recording/model/segment.h"

namespace ronde {

// Holds a recording's audio until its segment is complete, at multiples of kAudioPacketDuration.
class AudioBuffer {
 public:
  // Drops the packet if its position is taken.
  void AddPacket(CaptureTime time, const FramePointer& packet);
  // Returns the packets that start in this half-open interval, and discards all earlier audio.
  SegmentTrack TakeTrack(CaptureTime start_time, CaptureTime end_time);

 private:
  std::deque<std::pair<CaptureTime, FramePointer>> packets_;
  // Of the latest packet.
  CaptureTime end_time_;
};

}  // namespace ronde
