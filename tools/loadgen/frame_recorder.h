#pragma once

#include <optional>

#include "rtc/rtp/received_frame.h"
#include "tools/history/client_history.h"

namespace ronde::tools {

// How a frame reached a client.
struct FrameDelivery {
  RunTime exit_time{};
  RunTime delivery_time{};
  uint16_t connection_index = 0;
};

// Verifies the stamp of a video frame or an audio packet, and appends it to `history`, as a corrupt frame
// if need be. Returns the source of a valid video frame.
std::optional<SourceId> RecordReceivedFrame(const ReceivedFrame& received, const FrameDelivery& delivery,
                                            ClientHistory& history);

}  // namespace ronde::tools
