#pragma once

#include <functional>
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
};

// Returns 1, unless the plan is too large to simulate all its media.
double GetDefaultMediaShare(const RunPlan& plan);

// See `RemoveMediaOutsideSample`.
MediaSample SelectMediaSample(double media_share, RunHistory& history);

}  // namespace ronde::tools
