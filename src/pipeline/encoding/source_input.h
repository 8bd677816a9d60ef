#pragma once

#include "media/model/rendition.h"
#include "pipeline/forwarding/stream_switcher.h"

namespace ronde {

// Selects the cheapest available layer of `source` that fills `height` at `frame_rate`, or else the largest.
StreamTarget SelectInputLayer(const VideoSource& source, int height, int frame_rate);

// Returns the capture time that the sender stamped on `frame`, or that of its position if it has no stamp.
// Returns nothing if the stamp's checksum does not match.
std::optional<TimeDelta> ReadSourceCaptureTime(const Frame& frame);

}  // namespace ronde
