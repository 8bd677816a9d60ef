#pragma once

#include "call/protocol/call_state.h"
#include "call/protocol/call_timeline.h"

namespace ronde {

// Adds an event for each rendition that started, moved, was refused or stopped between two states.
void AddRenditionEvents(const CallState& previous, const CallState& next, WallTime now,
                        CallTimeline& timeline);

}  // namespace ronde
