#pragma once

#include "base/serializable.h"
#include "media/model/transit_window.h"

namespace ronde {

// Relates a room's RTP clock to the cluster's clock at its recent transit time. A new owner starts a new
// capture timeline, so without this it would take a camera that is already delayed for one that is on time.
struct CameraClock {
  // Returns true if the frame is late by the previous owner's measurement.
  bool AddFrame(uint32_t frame_rtp_timestamp, WallTime frame_arrival_time);

  uint32_t rtp_timestamp = 0;
  WallTime arrival_time;
  // Not serialized, so it is false in a standby's copy.
  bool is_measured_locally = false;
  TransitWindow transit_window;
  // The RTP time of the newest frame, on a timeline that does not wrap around.
  CaptureTime capture_time;

  RONDE_SERIALIZE(rtp_timestamp, arrival_time)
};

}  // namespace ronde
