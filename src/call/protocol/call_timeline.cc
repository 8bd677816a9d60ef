#include "call/protocol/call_timeline.h"

#include <array>

namespace ronde {

std::string_view GetName(TimelineEventType type) {
  constexpr std::array<std::string_view, 14> kNames = {
      "downgraded",        "restored",         "tile_late",         "tile_recovered",  "participant_resumed",
      "node_failed",       "controller_moved", "rendition_started", "rendition_moved", "rendition_refused",
      "rendition_stopped", "link_degraded",    "link_recovered",    "video_froze"};
  return kNames.at(ToInteger(type));
}

}  // namespace ronde
