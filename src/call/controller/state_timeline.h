#pragma once

#include "call/protocol/call_state.h"
#include "call/protocol/call_timeline.h"

namespace ronde {

// Returns an event for each rendition that started, moved, was refused or stopped between two states.
std::vector<TimelineEvent> ListRenditionEvents(const CallState& previous, const CallState& next,
                                               WallTime now);

}  // namespace ronde
