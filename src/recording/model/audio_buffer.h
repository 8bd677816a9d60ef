#pragma once

#include <deque>
#include <map>

#include "recording/model/segment.h"

namespace ronde {

// Holds a recording's audio until its segment is complete, at multiples of kAudioPacketDuration.
class AudioBuffer {
 public:
  // Drops the packet if its position is taken.
  void AddPacket(CaptureTime time, const FramePointer& packet);
  // See `RecordingSink::WriteLateAudio`. Returns false if the buffer is full.
  [[nodiscard]] bool AddLatePacket(CaptureTime time, const FramePointer& packet);
  // Returns the mix that starts in this half-open interval and the late packets before its end, and discards
  // the earlier mix. With `is_last`, all later packets are returned too, as late ones.
  SegmentAudio TakeAudio(CaptureTime start_time, CaptureTime end_time, bool is_last);

 private:
  std::deque<std::pair<CaptureTime, FramePointer>> packets_;
  // Of the latest packet.
  CaptureTime end_time_;
  std::multimap<CaptureTime, FramePointer> late_packets_;
  size_t late_byte_count_ = 0;
};

}  // namespace ronde
