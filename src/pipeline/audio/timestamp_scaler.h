#pragma once

#include <optional>

#include "media/model/frame.h"

namespace ronde {

// Corrects the capture times of a microphone whose RTP clock counts faster than its codec specifies, as G.722
// at 16 kHz does (RFC 3551, section 4.5.2). Each of its packets would otherwise seem to follow a pause.
class TimestampScaler {
 public:
  // Takes each packet in order. `lost_packet_count` packets are missing before it.
  CaptureTime ScaleTime(CaptureTime time, TimeDelta duration, int lost_packet_count, Timestamp arrival_time);

 private:
  struct Packet {
    CaptureTime time;
    CaptureTime scaled_time;
    TimeDelta duration;
    Timestamp arrival_time;
  };
  // Consecutive packets, each of which starts after its predecessor's end.
  struct Run {
    int step_count = 0;
    double max_scale = 0;  // From the shortest step, which has no pause.
    TimeDelta timestamp_duration{};
    TimeDelta arrival_duration{};
  };

  void UpdateScale(TimeDelta step, TimeDelta arrival_interval);

  std::optional<Packet> previous_;
  Run run_;
  double scale_ = 1;
};

}  // namespace ronde
