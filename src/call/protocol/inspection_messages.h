#pragma once

// What the node that answers an API request asks of controllers and edges.

#include "call/protocol/call_settings.h"
#include "call/protocol/connection_quality.h"
#include "cluster/membership/message.h"
#include "cluster/membership/node_record.h"

namespace ronde {

struct CallSummary {
  CallId call_id;
  NodeId controller_node{};
  uint32_t participant_count = 0;
  uint32_t edge_count = 0;
  uint32_t rendition_count = 0;
  uint32_t refused_rendition_count = 0;
  std::optional<std::string> recording_id;
  // Of the composite that the recording needs. Absent while it is refused or starting.
  std::optional<NodeId> composite_node;

  RONDE_SERIALIZE(call_id, controller_node, participant_count, edge_count, rendition_count,
                  refused_rendition_count, recording_id, composite_node)
};

struct CallDescription {
  CallSummary summary;
  std::optional<ParticipantId> active_speaker;
  std::vector<Participant> publishers;
  std::vector<RenditionStatus> renditions;
  // One page, in order of identity.
  std::vector<Participant> participants;
  bool has_more_participants = false;
  CallSettings settings;
  // The call has or may have an active recording, also if `summary` names none.
  bool may_be_recorded = false;
  uint32_t listed_count = 0;                    // Excludes hidden and waiting participants.
  std::optional<uint32_t> active_stream_count;  // See `CallHead`. Without the record, it is one for any.
  std::optional<WallTime> audio_feed_start_time;

  RONDE_SERIALIZE(summary, active_speaker, publishers, renditions, participants, has_more_participants,
                  settings, may_be_recorded, listed_count, active_stream_count, audio_feed_start_time)
};

struct DescribeCallRequest {
  static constexpr MessageType kType{"call.describe", PriorityChannel::kBulk};
  using Response = std::optional<CallDescription>;  // Absent if the call is not active.

  CallId call_id;
  std::string start_after;  // An identity.
  uint32_t participant_limit = 0;
  std::string identity;  // If not empty, the page has only this one.

  RONDE_SERIALIZE(call_id, start_after, participant_limit, identity)
};

struct SettingsOutcome {
  // Edges with participants of the call that have not confirmed the settings.
  std::vector<NodeId> unreachable_nodes;
  // The controller has taken the call over, and any node may be an edge that has not reported since.
  bool may_have_unknown_edges = false;
  // The nodes of the call's composites, which must confirm too.
  std::vector<NodeId> composite_nodes;
  // An edge of another cell has not confirmed them, and its lease may be running.
  bool has_remote_leases = false;

  RONDE_SERIALIZE(unreachable_nodes, may_have_unknown_edges, composite_nodes, has_remote_leases)
};

// The response is true if the receiver has `view_version`, and has reported each of its calls that the sender
// controls.
struct EdgeConfirmationRequest {
  static constexpr MessageType kType{"call.edge_coverage", PriorityChannel::kControl};
  using Response = bool;

  ViewVersion view_version{};

  RONDE_SERIALIZE(view_version)
};

// Tells a node of settings that are committed. Only the call's controller answers without an error.
struct CallSettingsNotice {
  static constexpr MessageType kType{"call.settings_notice", PriorityChannel::kControl};
  using Response = SettingsOutcome;

  CallId call_id;
  CallSettings settings;  // Empty if `excerpt` has a value.
  // Of the changed identities. It suffices for a composite, and for a controller that has the settings.
  std::optional<CallSettings> excerpt;

  RONDE_SERIALIZE(call_id, settings, excerpt)
};

// The decision for one video slot.
struct SlotDescription {
  SourceId source;
  uint16_t requested_height = 0;
  DeliveryMode mode = DeliveryMode::kPause;
  DeliveryReason reason = DeliveryReason::kBandwidthLimited;
  // The following describe what is sent, if `origin_node` is set.
  std::optional<NodeId> origin_node;
  SourceId sent_source;
  std::optional<int> layer_index;
  std::optional<RenditionKey> rendition;
  uint16_t height = 0;
  double frame_rate = 0;
  int64_t rate_kbps = 0;
  // What was sent in the last sampling interval.
  double measured_frame_rate = 0;
  int64_t measured_rate_kbps = 0;

  RONDE_SERIALIZE(source, requested_height, mode, reason, origin_node, sent_source, layer_index, rendition,
                  height, frame_rate, rate_kbps, measured_frame_rate, measured_rate_kbps)
};

struct SubscriberDescription {
  int64_t downlink_estimate_kbps = 0;
  std::vector<SlotDescription> slots;
  ConnectionQuality recent_quality;
  ConnectionQuality total_quality;

  RONDE_SERIALIZE(downlink_estimate_kbps, slots, recent_quality, total_quality)
};

struct DescribeSubscribersRequest {
  static constexpr MessageType kType{"call.describe_subscribers", PriorityChannel::kBulk};
  // Without those who are not connected to the edge.
  using Response = std::map<ParticipantId, SubscriberDescription>;

  CallId call_id;
  std::vector<ParticipantId> participant_ids;

  RONDE_SERIALIZE(call_id, participant_ids)
};

}  // namespace ronde
