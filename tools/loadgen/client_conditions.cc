#include "tools/loadgen/client_conditions.h"

#include <algorithm>

namespace ronde::tools {
namespace {

void ImpairLink(const WorkloadEvent& event, AccessLinkConditions& link) {
  link.jitter = std::max(link.jitter, event.jitter);
  link.loss_share = std::max(link.loss_share, event.loss_percent / 100);
  link.reorder_share = std::max(link.reorder_share, event.reorder_percent / 100);
}

}  // namespace

ClientConditions ComputeClientConditions(const ClientProfile& profile,
                                         std::span<const WorkloadEvent* const> events, RunTime time) {
  ClientConditions conditions{.uplink = {profile.uplink_rate, profile.round_trip_time / 2},
                              .downlink = {profile.downlink_rate, profile.round_trip_time / 2}};
  for (const WorkloadEvent* event : events) {
    if (time < event->time || (event->duration && time >= event->time + *event->duration)) continue;
    switch (event->action) {
      case EventAction::kLimitLink:
        conditions.uplink.rate = event->uplink_rate.value_or(conditions.uplink.rate);
        conditions.downlink.rate = event->downlink_rate.value_or(conditions.downlink.rate);
        break;
      case EventAction::kImpairLink:
        if (event->direction != ImpairedDirection::kDown) ImpairLink(*event, conditions.uplink);
        if (event->direction != ImpairedDirection::kUp) ImpairLink(*event, conditions.downlink);
        break;
      case EventAction::kDropLink:
        conditions.uplink.is_down = conditions.downlink.is_down = true;
        break;
      case EventAction::kSkewClock:
        conditions.wall_clock_offset += event->clock_offset;
        break;
      case EventAction::kDriftClock:
        conditions.sender.clock_rate = event->clock_rate;
        break;
      case EventAction::kIgnoreKeyframeRequests:
        conditions.sender.keyframe_interval = event->keyframe_interval;
        break;
      default:
        RONDE_CHECK(event->action == EventAction::kRequestKeyframes);
        conditions.keyframe_requests_per_second += event->requests_per_second;
    }
  }
  return conditions;
}

}  // namespace ronde::tools
