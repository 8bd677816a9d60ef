#include "tools/bench/local_cluster_driver.h"

namespace ronde::tools {

Status LocalClusterDriver::RestartNode(int node_index, EventDisk disk) {
  if (disk == EventDisk::kOld) return cluster_.RestartNode(node_index, RestartDisk::kSnapshot);
  return cluster_.RestartNode(node_index,
                              disk == EventDisk::kEmpty ? RestartDisk::kEmpty : RestartDisk::kKept);
}

void LocalClusterDriver::SetNodePaused(int node_index, bool is_paused) {
  is_paused ? cluster_.PauseNode(node_index) : cluster_.ResumeNode(node_index);
}

Status LocalClusterDriver::SetNodePartition(int node_index, bool is_output_blocked, bool is_input_blocked) {
  return cluster_.UpdateNodeFaults(node_index, [&](FaultSettings& faults) {
    faults.drop_outgoing = is_output_blocked;
    faults.drop_incoming = is_output_blocked && is_input_blocked;
  });
}

Status LocalClusterDriver::SetNodeSlowdown(int node_index, double factor) {
  throttles_.erase(node_index);
  const pid_t process_id = cluster_.GetNodeProcessId(node_index);
  if (factor > 1 && process_id != 0) throttles_.try_emplace(node_index, process_id, factor);
  return kOk;
}

Status LocalClusterDriver::CorruptNodeDisk(int node_index, uint64_t seed) {
  const Result<int> file_count = cluster_.CorruptNodeDisk(node_index, seed);
  return file_count ? Status(kOk) : file_count.GetError();
}

std::optional<int> LocalClusterDriver::FindMetadataLeader(int cell_index) {
  const Result<int> host_index = cluster_.FindEtcdLeader(cell_index);
  return host_index ? std::optional(*host_index) : std::nullopt;
}

void LocalClusterDriver::SetControlHostPaused(int host_index, bool is_paused) {
  is_paused ? cluster_.PauseControlHost(host_index) : cluster_.ResumeControlHost(host_index);
}

Status LocalClusterDriver::SetDeploymentFault(const WorkloadEvent& event, uint32_t event_index,
                                              bool is_active) {
  if (AffectsRegionLinks(event.action)) {
    network_->SetFault(event_index, event, is_active);
    return kOk;
  }
  directory_fault_count_ += is_active ? 1 : -1;
  if (directory_fault_count_ == 0) return cluster_.RestartDirectory();
  cluster_.KillDirectory();
  return kOk;
}

std::optional<ResourceSampleRecord> LocalClusterDriver::MeasureResources() {
  const ClusterUsage usage = cluster_.MeasureUsage();
  return ResourceSampleRecord{.cpu_time = usage.node_cpu_time + usage.control_host_cpu_time,
                              .max_node_resident_bytes = usage.max_node_memory_bytes};
}

}  // namespace ronde::tools
