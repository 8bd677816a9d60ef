#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tools/checker/cluster_timeline.h"
#include "tools/checker/link_timeline.h"

namespace ronde::tools {

// A source by its sender's index, which unlike a participant ID survives a rejoin.
struct PlannedSource {
  ClientIndex client_index = 0;  // Zero for the composite.
  SourceKind kind = SourceKind::kComposite;

  bool IsComposite() const { return kind == SourceKind::kComposite; }
  auto operator<=>(const PlannedSource&) const = default;
};

// Returns the formats that a camera or screen sends, smallest first, or the composite's.
std::span<const VideoFormat> GetSourceLayers(const RunPlan& plan, PlannedSource source);

// A moderation request whose outcome is unknown.
struct PendingModeration {
  ClientIndex client_index = 0;
  const WorkloadEvent* event = nullptr;

  bool operator==(const PendingModeration&) const = default;
};

// What a call offers to its viewers from `time` to the time of the next state.
struct CallState {
  bool HasCamera(ClientIndex client_index) const;
  // Returns the main view of `viewer_index`, unless the definition leaves the choice to the cluster.
  std::optional<PlannedSource> FindMainView(ClientIndex viewer_index) const;

  RunTime time{};
  std::vector<ClientIndex> cameras;  // Ascending.
  std::optional<ClientIndex> screen;
  // The latest two distinct speakers that have a camera, latest first. They may have left.
  std::vector<ClientIndex> recent_speakers;
  // The other members describe the call as if these had succeeded.
  std::vector<PendingModeration> pending_moderations;
};

std::optional<RunTime> FindFirstJoinTime(const ClientHistory& client);
std::vector<const ModerationRecord*> ListModerations(const RunHistory& history, const PlannedCall& call);

// Both return the states in time order; the first is the empty call at time zero. In the observed states, a
// source is on from its sender's first accepted join, and a turn starts with its first packet.
std::vector<CallState> CreatePlannedCallStates(const RunPlan& plan, const PlannedCall& call);
std::vector<CallState> CreateObservedCallStates(const RunHistory& history, const LinkTimeline& links,
                                                const ClusterTimeline& cluster, const PlannedCall& call);

// Returns the state in effect at `time`.
std::vector<CallState>::const_iterator FindCallState(const std::vector<CallState>& states, RunTime time);

}  // namespace ronde::tools
