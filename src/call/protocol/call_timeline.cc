#include "call/protocol/call_timeline.h"

#include <algorithm>

namespace ronde {

std::string_view GetName(TimelineEventType type) {
  constexpr std::array<std::string_view, 11> kNames = {
      "downgraded",          "restored",          "tile_late",        "tile_recovered",
      "participant_resumed", "node_failed",       "controller_moved", "rendition_started",
      "rendition_moved",     "rendition_refused", "rendition_stopped"};
  return kNames.at(ToInteger(type));
}

void CallTimeline::AddEvent(TimelineEvent event) {
  std::set<TimelineEvent>& events = events_by_type_[event.type];
  events.insert(std::move(event));
  if (events.size() > capacity_per_type_) events.erase(events.begin());
}

std::vector<TimelineEvent> CallTimeline::ListEvents() const {
  std::vector<TimelineEvent> all_events;
  for (const auto& [type, events] : events_by_type_)
    all_events.insert(all_events.end(), events.begin(), events.end());
  std::ranges::sort(all_events);
  return all_events;
}

}  // namespace ronde
