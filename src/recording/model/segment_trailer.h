#pragma once

// A composite outlives its participants. A segment that ends well after their last activity says so at the
// end of its data, which other readers ignore:
//
//   | tracks | padding | idle duration in ms: 4 | hash of all preceding bytes: 8 |

#include "recording/model/segment.h"

namespace ronde {

// Does nothing if `last_activity_time` is close to the end of `segment`.
void AppendIdleTrailer(CaptureTime last_activity_time, Segment& segment);
// Returns the time from the last activity to the end of the segment, or zero if `data` has no trailer.
TimeDelta ReadIdleDuration(ByteView data);

}  // namespace ronde
