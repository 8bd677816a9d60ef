#pragma once

#include "tools/simulator/simulated_cluster.h"

namespace ronde::tools {

// Of the stored recordings' call IDs.
inline constexpr std::string_view kStoredCallPrefix = "stored.recording.";

// Runs the world until the nodes have recorded and closed `config.stored_recording_count` recordings. Each
// has one small segment, so its checks and repair cost the messages of a real one, but not its bytes.
Status StoreRecordings(simulation::SimulatedWorld& world, SimulatedCluster& cluster,
                       const WorkloadCluster& config);

}  // namespace ronde::tools
