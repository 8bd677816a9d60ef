#include "tools/checker/speech_evidence.h"

#include <algorithm>

#include "tools/checker/thresholds.h"

namespace ronde::tools {
namespace {

// Covers a client's link inside a region, and the pacing of a keyframe before the packet.
constexpr TimeDelta kMaxLocalTransitTime = 100ms;
// An edge holds a late packet for up to 5.5 s.
constexpr TimeDelta kMaxSaveDelay = 6s;

bool CanLoseMemory(const ClusterTimeline& cluster, NodeId node_id, RunTime start, RunTime end) {
  return cluster.CanLoseNodeState(node_id, start, end) || cluster.CanStopNode(node_id, start, end);
}

// A restore restarts every node, and a node without a lease discards its speakers' packets.
bool CanFailAllNodes(const ClusterTimeline& cluster, RunTime start, RunTime end) {
  return cluster.IsLeaseUnobtainable(start, end) ||
         std::ranges::any_of(cluster.GetEvents(), [&](const NodeEventRecord& event) {
           const WorkloadEvent& definition = cluster.GetDefinition(event);
           return (definition.backup_time || definition.action == EventAction::kKillCell) &&
                  event.apply_time <= end &&
                  start <= event.rebuild_time.value_or(event.undo_time.value_or(kNeverTime));
         });
}

// The speech of a remote edge passes a link between regions, and a node of the home that no client can name.
bool CanLoseForwardedSpeech(const ClusterTimeline& cluster, NodeId edge_id, RunTime start, RunTime end) {
  const DeploymentLayout& layout = cluster.GetLayout();
  return std::ranges::any_of(cluster.GetScope().homes, [&](const CellPresence& home) {
    if (home.cell_index == layout.GetCellOfNode(edge_id)) return false;
    return cluster.CanDelayPackets(edge_id, start, end) ||
           std::ranges::any_of(layout.GetCell(home.cell_index).node_indexes,
                               [&](int index) { return CanLoseMemory(cluster, NodeId(index), start, end); });
  });
}

}  // namespace

TimeDelta GetMaxSpeechTransitTime(const ClusterTimeline& cluster) {
  return std::min(kInFlightAllowance, kMaxLocalTransitTime + cluster.GetMaxRoundTrip());
}

bool IsSpeechDelivered(const ClusterTimeline& cluster, const ClientHistory& client, RunTime time) {
  const RunTime arrival_time = time + GetMaxSpeechTransitTime(cluster);
  return std::ranges::any_of(client.connections, [&](const ConnectionRecord& connection) {
    if (!connection.admitted_time || !connection.connected_time ||
        time < std::max(*connection.admitted_time, *connection.connected_time))
      return false;
    for (const std::optional<RunTime>& end_time :
         {connection.end_time, connection.failure_time, connection.error_time, connection.leave_time}) {
      if (end_time && *end_time <= arrival_time + GetMaxSpeechTransitTime(cluster)) return false;
    }
    // A client is not told when its edge admits it again.
    if (!connection.interruption_times.empty() && connection.interruption_times.front() <= arrival_time)
      return false;
    // A node that has failed is gone for this connection, although its client may not have noticed.
    return !cluster.CanStopNode(connection.node_id, connection.attempt_time, arrival_time) &&
           !CanFailAllNodes(cluster, connection.attempt_time, arrival_time) &&
           (!cluster.CanDelayPackets(connection.node_id, time - kResumeDeadline, arrival_time) ||
            !cluster.CanLoseNodeState(connection.node_id, time - kResumeDeadline, arrival_time)) &&
           std::ranges::none_of(cluster.GetEvents(), [&](const NodeEventRecord& event) {
             const EventAction action = cluster.GetDefinition(event).action;
             return (action == EventAction::kImpairNetwork || AffectsRegionLinks(action)) &&
                    event.apply_time <= arrival_time && time <= event.undo_time.value_or(kNeverTime);
           });
  });
}

bool CanLoseSpeech(const ClusterTimeline& cluster, const ClientHistory& client, RunTime time) {
  const RunTime start = time - kResumeDeadline;
  // Until the faults end, the packet can be only in memory.
  const RunTime end = std::max(time + kMaxSaveDelay, cluster.FindRecoveryTime(time, kMaxSaveDelay));
  return CanFailAllNodes(cluster, start, end) ||
         std::ranges::any_of(client.connections, [&](const ConnectionRecord& connection) {
           return connection.joined_time && connection.attempt_time <= time &&
                  start <= connection.end_time.value_or(kNeverTime) &&
                  (CanLoseMemory(cluster, connection.node_id, start, end) ||
                   CanLoseForwardedSpeech(cluster, connection.node_id, start, end));
         });
}

bool CanCauseSpeechGap(const ClusterTimeline& cluster, RunTime start, RunTime end) {
  // An outage can delay the admission of a speaker, and a fault between regions its packets.
  return CanFailAllNodes(cluster, start, end) || cluster.FindOutageEnd(start, end) ||
         std::ranges::any_of(cluster.GetEvents(), [&](const NodeEventRecord& event) {
           return std::ranges::any_of(event.node_ids, [&](NodeId node_id) {
             return CanLoseMemory(cluster, node_id, start, end) ||
                    (AffectsRegionLinks(cluster.GetDefinition(event).action) &&
                     cluster.HasFault(node_id, start, end));
           });
         });
}

void SavedSpeech::AddPart(const TrackHistory& part) {
  gaps_.insert(gaps_.end(), part.gaps.begin(), part.gaps.end());
}

void SavedSpeech::AddPacket(const RecordedSpeechRecord& packet, RunTime capture_time) {
  const TimeDelta offset = packet.time - capture_time;
  min_offset_ = std::min(offset, min_offset_.value_or(offset));
  offsets_.emplace(std::pair(packet.participant_id, packet.packet_number), offset);
}

std::string_view SavedSpeech::FindProblem(ParticipantId participant_id, const SentSpeechRecord& packet,
                                          bool is_regional, const std::function<bool()>& can_be_lost) const {
  const auto next = offsets_.lower_bound({participant_id, packet.packet_number});
  if (next != offsets_.end() && next->first == std::pair(participant_id, packet.packet_number)) return {};
  // A speaker in another region is recorded later than those of the home, by its link's delay.
  const bool has_own_offset =
      is_regional && next != offsets_.begin() && std::prev(next)->first.first == participant_id;
  const TimeDelta time = packet.capture_time +
                         (has_own_offset ? std::prev(next)->second : min_offset_.value_or(fallback_offset_));
  if (std::ranges::none_of(gaps_,
                           [&](const ListedGapRecord& gap) { return gap.start <= time && time < gap.end; }))
    return "was delivered, and is missing without a speech gap";
  // A marker makes a loss explicit, not acceptable.
  return can_be_lost() ? "" : "was delivered, and is under a speech gap that no fault explains";
}

}  // namespace ronde::tools
