#include "call/controller/state_timeline.h"

#include <fmt/format.h>

#include <algorithm>

namespace ronde {
namespace {

const RenditionStatus* FindRendition(const CallState& state, const RenditionKey& key) {
  const auto status = std::ranges::find(state.renditions, key, &RenditionStatus::key);
  return status != state.renditions.end() ? &*status : nullptr;
}

}  // namespace

std::vector<TimelineEvent> ListRenditionEvents(const CallState& previous, const CallState& next,
                                               WallTime now) {
  std::vector<TimelineEvent> events;
  const auto add_event = [&](TimelineEventType type, const RenditionStatus& status, std::string_view suffix) {
    events.push_back({.time = now,
                      .type = type,
                      .node_id = status.location ? status.location->origin.id : next.controller.id,
                      .detail = fmt::format("{}{}", status.key.ToString(), suffix)});
  };
  for (const RenditionStatus& status : next.renditions) {
    const RenditionStatus* earlier = FindRendition(previous, status.key);
    if (earlier != nullptr && *earlier == status) continue;
    if (!status.location) {
      add_event(TimelineEventType::kRenditionRefused, status, fmt::format(": {}", GetName(status.refusal)));
    } else if (earlier != nullptr && earlier->location) {
      add_event(TimelineEventType::kRenditionMoved, status,
                fmt::format(" from node {}", ToInteger(earlier->location->origin.id)));
    } else {
      add_event(TimelineEventType::kRenditionStarted, status, "");
    }
  }
  for (const RenditionStatus& status : previous.renditions) {
    if (status.location && FindRendition(next, status.key) == nullptr)
      add_event(TimelineEventType::kRenditionStopped, status, "");
  }
  return events;
}

}  // namespace ronde
