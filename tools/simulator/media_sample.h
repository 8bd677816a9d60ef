#pragma once

#include <functional>
#include <map>
#include <unordered_set>

#include "testing/simulated_io/simulated_host.h"
#include "tools/history/run_history.h"

namespace ronde::tools {

// What a node knows of a client without media, in place of the packets that they would exchange.
struct PacketlessClient {
  simulation::SimulatedHost* host = nullptr;
  // Runs on `host` when a client with media would stop receiving packets on the connection of `generation`.
  std::function<void(uint32_t generation)> on_silence;
};

// The calls of a simulation that have no media, and their clients. It changes only on the serial shard.
struct MediaSample {
  const RunPlan& plan;
  Timestamp start_time;  // Of the run.
  std::unordered_set<CallId> calls_without_media;
  std::vector<PacketlessClient> clients;  // Indexed by ClientIndex.
  // When each call gets media that an event names, but that is too large to have it from its start.
  std::map<uint32_t, RunTime> late_start_times;
  double remaining_bytes = 0;  // Of the memory budget.
};

// The time that a call with late media has for its connections, bandwidth estimates and first saved segments.
inline constexpr TimeDelta kMediaLeadTime = 10s;
inline constexpr double kDefaultMediaBudget = 12.0 * (1 << 30);

// Returns the default, or as much less as lets a plan with a large control plane fit 32 GiB.
double GetMaxMediaBudget(const RunPlan& plan);

// Estimates the memory for the media and history of a call from `start_time` on.
double EstimateMediaBytes(const RunPlan& plan, uint32_t call_index, RunTime start_time = {});

// Returns 1, unless the plan is too large to simulate all its media.
double GetDefaultMediaShare(const RunPlan& plan);

// Selects `media_share` of each group's calls, and the calls that events name. If those exceed
// `budget_bytes`, their media starts shortly before the event. If they still do, an evenly spaced part of
// them gets media, or of the viewers of a single call.
MediaSample SelectMediaSample(double media_share, RunHistory& history,
                              double budget_bytes = kDefaultMediaBudget);

}  // namespace ronde::tools
