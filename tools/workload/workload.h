#pragma once

// A validated workload file; see docs/develop/workloads.md. Times count from the start of the run.

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "media/model/rendition.h"
#include "media/policy/placement_strategy.h"
#include "tools/workload/call_script.h"
#include "tools/workload/client_profile.h"
#include "tools/workload/host_script.h"

namespace ronde::tools {

inline constexpr int kWorkloadControlHostCount = 5;

// The nodes' placement strategy, and how a client finds its node.
enum class WorkloadPlacement : uint8_t {
  kTogether,  // The application server looks the node up.
  kRedirect,  // As kTogether, but a random node redirects the client.
  kSpread,    // The application server looks the node up.
  kRandom,    // As kSpread, but the client stays on a random node.
};
inline constexpr std::array<std::string_view, 4> kWorkloadPlacementNames = {"together", "redirect", "spread",
                                                                            "random"};

enum class WorkloadEncoder : uint8_t {
  kSynthetic,
  kSoftware,  // Senders replay encoded footage, and nodes decode, compose and encode real pixels.
};

struct WorkloadRegion {
  std::string name;
  int cell_count = 1;
  int node_count = 0;  // Of all its cells.

  RONDE_SERIALIZE(name, cell_count, node_count)
};

struct RegionLink {
  int first_region = 0;
  int second_region = 0;
  TimeDelta round_trip{};
  double loss_percent = 0;  // In each direction.

  RONDE_SERIALIZE(first_region, second_region, round_trip, loss_percent)
};

// DeploymentLayout derives the position of each host.
struct WorkloadCluster {
  int node_count = 0;  // Of all regions.
  int zone_count = 3;
  int encoder_slots = 24;  // Per node.
  double burn_ns_per_pixel = 9.5;
  // Not serialized: no check of a history depends on it.
  WorkloadPlacement placement = WorkloadPlacement::kTogether;
  bool has_client_standby = true;
  std::optional<int> node_core_count;      // Absent: the nodes share the machine's cores.
  std::optional<DataRate> node_link_rate;  // Limits each node's output.
  WorkloadEncoder encoder = WorkloadEncoder::kSynthetic;
  bool has_explicit_encoder_slots = false;       // The file sets `encoder_slots`.
  int stored_recording_count = 0;                // Closed before a simulation starts.
  std::optional<int> node_packet_rate;           // Sent and received per second, in a simulation.
  std::optional<TimeDelta> recording_retention;  // For tests.
  std::vector<WorkloadRegion> regions;           // Empty for a single cell.
  std::vector<RegionLink> region_links;          // One for each pair of regions.
  // The most by which a simulation starts the cells' wall clocks apart. Their etcd revisions then differ too.
  std::optional<TimeDelta> cell_skew;

  int CountCells() const {
    int count = regions.empty() ? 1 : 0;
    for (const WorkloadRegion& region : regions) count += region.cell_count;
    return count;
  }
  PlacementStrategy GetNodePlacement() const {
    return placement < WorkloadPlacement::kSpread ? PlacementStrategy::kTogether : PlacementStrategy::kSpread;
  }

  RONDE_SERIALIZE(node_count, zone_count, encoder_slots, burn_ns_per_pixel, node_core_count, node_link_rate,
                  encoder, has_explicit_encoder_slots, stored_recording_count, node_packet_rate, regions,
                  region_links, cell_skew)
};

struct TimeDeltaRange {
  TimeDelta min{};
  TimeDelta max{};

  RONDE_SERIALIZE(min, max)
};

// Indexed by ClientKind.
using MemberCounts = std::array<int, kClientKinds.size()>;

struct CallGroup {
  std::string name;
  int call_count = 1;
  // If absent, the size is drawn with P(n) ~ n^-size_exponent and each member's kind from `mix`.
  std::optional<MemberCounts> members;
  int min_size = 0;
  int max_size = 0;
  double size_exponent = 0;
  std::array<double, kClientKinds.size()> mix = {1, 0, 0};
  std::optional<MemberCounts> senders;
  double camera_share = 1;
  double screen_share = 0;
  double recorded_share = 0;
  CompositeLayout view = CompositeLayout::kGrid;
  TimeDelta mean_speaker_turn = 8s;
  TimeDeltaRange start;
  TimeDelta join_spread = 5s;
  std::optional<TimeDeltaRange> length;
  double churn_per_minute = 0;
  std::optional<int> encoder_node;  // An index below `node_count`.
  int screen_layer_count = 1;       // With 2, a screen share also has the SDK's low-rate layer.
  bool stops_recordings = true;     // If false, the cluster must stop each recording when its call ends.
  // An earlier group. Each call is a later meeting under the ID of that group's call with the same number.
  std::optional<uint32_t> repeated_group_index;
  // What the rooms offer besides receiver reports and keyframe requests.
  bool has_room_nack = true;
  bool has_room_transport_feedback = true;
  // If set, a screen share is static: it sends a frame at this interval, and keyframes on request.
  std::optional<TimeDelta> slide_interval;
  std::vector<double> region_shares;  // Of the members, by region. Empty: all are in the first region.
  std::optional<int> home_region;     // The region to which the calls are pinned.
  bool has_regional_ids = false;  // Each ID names `home_region`, so its call starts without the directory.

  RONDE_SERIALIZE(name, call_count, members, min_size, max_size, size_exponent, mix, senders, camera_share,
                  screen_share, recorded_share, view, mean_speaker_turn, start, join_spread, length,
                  churn_per_minute, encoder_node, screen_layer_count, stops_recordings, repeated_group_index,
                  has_room_nack, has_room_transport_feedback, slide_interval, region_shares, home_region,
                  has_regional_ids)
};

enum class EventAction : uint8_t {
  kLimitLink,
  kImpairLink,
  kDropLink,
  kSkewClock,
  kRequestKeyframes,
  kKillNode,
  kPauseNode,
  kPartitionNode,
  kDrainNode,
  kFillDisk,
  kCorruptDisk,
  kSkewNodeClock,
  kKillMetadata,
  kStopMetadata,
  kImpairMetadata,
  kImpairNetwork,
  kPartitionLink,
  kPartitionControl,
  kPartitionZone,
  kSlowDisk,
  kPartitionMetadata,
  kSlowNode,
  kStallWatch,
  kStallMetadata,
  kFailSync,
  kRemoveParticipant,
  kMuteParticipant,
  kEndCall,
  kDriftClock,
  kIgnoreKeyframeRequests,
  kKillCell,
  kPartitionRegion,
  kImpairRegionLink,
  kKillDirectory,
};

enum class EventTarget : uint8_t {
  kRandom,
  kMostEncodes,
  kMostParticipants,
  kZone,
  // Roles in the first call of the event's group.
  kEncoder,
  kController,
  kSource,
  kRelay,
  kReplica,
  kOldest,  // The node that registered first.
};

enum class ImpairedDirection : uint8_t { kUp, kDown, kBoth };
enum class EventDisk : uint8_t { kKept, kEmpty, kOld };

// The names of the file format, indexed by the enums above.
inline constexpr std::array<std::string_view, 34> kEventActionNames = {
    "limit_link",     "impair_link",        "drop_link",
    "skew_clock",     "request_keyframes",  "kill_node",
    "pause_node",     "partition_node",     "drain_node",
    "fill_disk",      "corrupt_disk",       "skew_node_clock",
    "kill_metadata",  "stop_metadata",      "impair_metadata",
    "impair_network", "partition_link",     "partition_control",
    "partition_zone", "slow_disk",          "partition_metadata",
    "slow_node",      "stall_watch",        "stall_metadata",
    "fail_sync",      "remove_participant", "mute_participant",
    "end_call",       "drift_clock",        "ignore_keyframe_requests",
    "kill_cell",      "partition_region",   "impair_region_link",
    "kill_directory"};
inline constexpr std::array<std::string_view, 10> kEventTargetNames = {
    "random", "most_encodes", "most_participants", "zone",  "encoder", "controller",
    "source", "relay",        "replica",           "oldest"};

inline std::string_view GetName(EventAction action) { return kEventActionNames.at(ToInteger(action)); }
inline std::string_view GetName(EventTarget target) { return kEventTargetNames.at(ToInteger(target)); }
// A request to the server API about the selected clients, or their calls.
constexpr bool IsModeration(EventAction action) {
  return action >= EventAction::kRemoveParticipant && action <= EventAction::kEndCall;
}
// True for each action that needs regions or several cells.
constexpr bool IsDeploymentAction(EventAction action) { return action >= EventAction::kKillCell; }
constexpr bool AffectsRegionLinks(EventAction action) {
  return action == EventAction::kPartitionRegion || action == EventAction::kImpairRegionLink;
}
// True for each action that selects clients.
constexpr bool IsClientAction(EventAction action) {
  return action < EventAction::kKillNode ||
         (action >= EventAction::kRemoveParticipant && !IsDeploymentAction(action));
}
constexpr bool SelectsControlHosts(EventAction action) {
  return action == EventAction::kKillMetadata || action == EventAction::kStallMetadata;
}
constexpr bool NeedsSimulation(EventAction action) {
  return action >= EventAction::kStopMetadata && action <= EventAction::kSlowDisk;
}
constexpr bool SelectsNoHost(EventAction action) {
  return action == EventAction::kStopMetadata || action == EventAction::kImpairMetadata ||
         AffectsRegionLinks(action) || action == EventAction::kKillDirectory;
}

struct WorkloadEvent {
  std::string location;  // "FILE:LINE", for error messages.
  TimeDelta time{};
  std::optional<TimeDelta> duration;  // Absent: never undone.
  EventAction action{};
  std::optional<uint32_t> group_index;
  // Clients, nodes or control hosts to select. Always set for a node action.
  std::optional<int> count;

  // Selection of clients.
  std::optional<ClientKind> kind;
  double share = 1;
  bool senders_only = false;

  // Parameters of client actions.
  std::optional<DataRate> downlink_rate;
  std::optional<DataRate> uplink_rate;
  ImpairedDirection direction = ImpairedDirection::kBoth;
  TimeDelta jitter{};
  double loss_percent = 0;
  double reorder_percent = 0;
  double requests_per_second = 0;

  TimeDelta clock_offset{};  // Of kSkewClock and kSkewNodeClock.

  // Parameters of node actions.
  EventTarget target = EventTarget::kRandom;
  EventDisk disk = EventDisk::kKept;
  bool is_one_way = false;
  bool is_optional = false;  // The event is skipped if it selects nothing.

  // Parameters of the actions that need a simulation, which also use `jitter` and the percentages above.
  TimeDelta delay{};
  double duplicate_percent = 0;
  EventTarget peer_target = EventTarget::kRandom;
  int peer_count = 1;  // Nodes for kPartitionLink, control hosts for kPartitionControl.

  double slowdown_factor = 1;                         // Of kSlowNode.
  SourceKind muted_source = SourceKind::kMicrophone;  // Of kMuteParticipant.
  double clock_rate = 1;                              // Of kDriftClock: the RTP time per second of real time.
  TimeDelta keyframe_interval{};                      // Of kIgnoreKeyframeRequests.
  // Of kStopMetadata: etcd returns from a backup of this time.
  std::optional<TimeDelta> backup_time;

  // A node action selects only there. `cell_index` counts in the region.
  std::optional<int> region_index;
  std::optional<int> cell_index;
  int peer_region_index = 0;  // Of kImpairRegionLink.

  bool AffectsRegionLink(int first, int second) const {
    if (first == second || (region_index != first && region_index != second)) return false;
    return action == EventAction::kPartitionRegion ||
           (action == EventAction::kImpairRegionLink &&
            (peer_region_index == first || peer_region_index == second));
  }

  RONDE_SERIALIZE(location, time, duration, action, group_index, count, kind, share, senders_only,
                  downlink_rate, uplink_rate, direction, jitter, loss_percent, reorder_percent,
                  requests_per_second, clock_offset, target, disk, is_one_way, is_optional, delay,
                  duplicate_percent, peer_target, peer_count, slowdown_factor, muted_source, clock_rate,
                  keyframe_interval, backup_time, region_index, cell_index, peer_region_index)
};

// Bounds on a figure of the report. A run that misses them fails.
struct FigureExpectation {
  std::string location;  // "FILE:LINE", for error messages.
  std::string figure;    // Keys of the report, joined by dots.
  std::optional<double> minimum;
  std::optional<double> maximum;
  // If set, `figure` is a column of the timeline, and the bounds apply to each second in [min, max).
  std::optional<TimeDeltaRange> interval;

  RONDE_SERIALIZE(location, figure, minimum, maximum, interval)
};

struct Workload {
  std::string name;
  uint64_t seed = 1;
  TimeDelta duration{};
  TimeDelta warmup{};
  std::optional<TimeDelta> recovery_deadline;  // From this time on, the cluster must work in full.
  bool has_overlapping_faults = false;  // A fault during a recovery restarts the deadline of that recovery.
  WorkloadCluster cluster;
  std::vector<CallGroup> groups;
  std::vector<WorkloadEvent> events;  // In file order.
  std::vector<FigureExpectation> expectations;
  std::optional<double> media_share;  // The default of `simulate --media-share`.
  std::vector<CallScript> scripts;
  std::optional<WebhookReceiverConfig> webhook_receiver;  // Absent: the nodes send no webhooks.
  std::vector<HostScript> host_scripts;

  RONDE_SERIALIZE(name, seed, duration, warmup, recovery_deadline, has_overlapping_faults, cluster, groups,
                  events, expectations, media_share, scripts, webhook_receiver, host_scripts)
};

}  // namespace ronde::tools
