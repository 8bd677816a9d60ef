#pragma once

#include "tools/simulator/simulated_cluster.h"

namespace ronde::tools {

// Once a second until the end of the run, updates each node's background load, and records the load of the
// nodes and of etcd in the history. The world must be sharded.
class LoadModel {
 public:
  // The references must outlive this object.
  LoadModel(simulation::SimulatedWorld& world, SimulatedCluster& cluster, const MediaSample& sample,
            RunHistory& history);
  // Moves the nodes' records to the history.
  ~LoadModel();

 private:
  // Used by the node's thread.
  struct NodeMeter {
    simulation::HostUsage usage;
    uint64_t message_count = 0;
    std::vector<NodeLoadRecord> records;
  };

  void ScheduleSecond(RunTime end_time);
  void MeasureNode(int node_index, RunTime end_time);
  void RecordSecond(RunTime end_time);

  simulation::SimulatedWorld& world_;
  SimulatedCluster& cluster_;
  const MediaSample& sample_;
  RunHistory& history_;
  std::vector<NodeMeter> meters_;
  // Of each cell, and then of the directory, with the load at the previous second.
  std::vector<std::pair<simulation::SimulatedMetadataService*, simulation::SimulatedMetadataService::Load>>
      metadata_meters_;
  CallbackGuard guard_;
};

}  // namespace ronde::tools
