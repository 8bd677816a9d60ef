#pragma once

#include "base/serializable.h"
#include "base/units.h"

namespace ronde {

// One use of a call ID: a chain of participants whose presences overlap, or follow within the rejoin timeout.
// The controller names it in the call's state, and each participant carries it in its resume token or room
// record. So a resume continues its meeting, and nothing else does.
struct Meeting {
  // Identifies the meeting: when its first participant joined. Two meetings whose participants come together
  // become the earlier one. So a meeting is the one that was in progress at a time, or has merged with it,
  // only if it started by then.
  WallTime start_time;
  // What the participants were last told. A new controller repeats it until it has read the recording.
  bool is_recorded = false;
  // A controller has found that the active recording belongs to an earlier meeting. Its successors keep that.
  bool is_excluded = false;

  bool operator==(const Meeting&) const = default;
  RONDE_SERIALIZE(start_time, is_recorded, is_excluded)
};

}  // namespace ronde
