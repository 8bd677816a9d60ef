#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "media/model/source.h"

namespace ronde {

// Values are sent between nodes: append only.
enum class TimelineEventType : uint8_t {
  kDowngraded,
  kRestored,
  kTileLate,
  kTileRecovered,
  kParticipantResumed,
  kNodeFailed,
  kControllerMoved,
  kRenditionStarted,
  kRenditionMoved,
  kRenditionRefused,
  kRenditionStopped,
};

std::string_view GetName(TimelineEventType type);

// Something that happened to a call, for `ronde call explain`.
struct TimelineEvent {
  WallTime time;
  TimelineEventType type = TimelineEventType::kDowngraded;
  NodeId node_id{};
  std::string identity;  // Of the subscriber or of the participant who resumed. Otherwise empty.
  std::optional<SourceId> source;
  std::string detail;

  auto operator<=>(const TimelineEvent&) const = default;
  RONDE_SERIALIZE(time, type, node_id, identity, source, detail)
};

// The newest events of each type, so that a flood of downgrades does not displace a failover. An event that
// is added twice is kept once.
class CallTimeline {
 public:
  explicit CallTimeline(size_t capacity_per_type) : capacity_per_type_(capacity_per_type) {}

  void AddEvent(TimelineEvent event);
  // In order of time.
  std::vector<TimelineEvent> ListEvents() const;

 private:
  size_t capacity_per_type_;
  std::map<TimelineEventType, std::set<TimelineEvent>> events_by_type_;
};

}  // namespace ronde
