#pragma once

#include <optional>

#include "base/bytes.h"

namespace ronde {

// Returns the loop_filter_level of a VP8 inter frame, from 0 to 63 (RFC 6386, section 19.2). Returns nothing
// for a keyframe, a truncated header, or a frame that sets the levels of its segments.
std::optional<int> ReadVp8FilterLevel(ByteView frame);

}  // namespace ronde
