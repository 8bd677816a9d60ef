#pragma once

#include <optional>
#include <string>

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
  kLinkDegraded,
  kLinkRecovered,
  kVideoFroze,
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
  std::string source_identity;  // Empty if it is unknown.

  auto operator<=>(const TimelineEvent&) const = default;
  RONDE_SERIALIZE(time, type, node_id, identity, source, detail, source_identity)
};

}  // namespace ronde
