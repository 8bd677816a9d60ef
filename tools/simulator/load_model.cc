#include "tools/simulator/load_model.h"

#include "tools/simulator/background_load.h"

namespace ronde::tools {

LoadModel::LoadModel(simulation::SimulatedWorld& world, SimulatedCluster& cluster, const MediaSample& sample,
                     RunHistory& history)
    : world_(world),
      cluster_(cluster),
      sample_(sample),
      history_(history),
      meters_(history.plan.workload.cluster.node_count) {
  for (int index = 0; index <= cluster.GetLayout().CountCells(); ++index) {
    simulation::SimulatedMetadataService* service = index < cluster.GetLayout().CountCells()
                                                        ? &cluster.GetMetadataService(index)
                                                        : cluster.FindDirectoryService();
    if (service != nullptr) metadata_meters_.emplace_back(service, service->GetLoad());
  }
  for (int index = 0; index < std::ssize(meters_); ++index) MeasureNode(index, 0s);
  ScheduleSecond(1s);
}

LoadModel::~LoadModel() {
  std::vector<NodeLoadRecord>& records = history_.simulation.node_loads;
  // The first record covers the start of the cluster.
  for (const NodeMeter& meter : meters_)
    records.insert(records.end(), meter.records.begin() + 1, meter.records.end());
}

void LoadModel::ScheduleSecond(RunTime end_time) {
  if (end_time > history_.plan.workload.duration) return;
  const Timestamp time = sample_.start_time + end_time;
  // These tasks belong to no process, so they also run on a node that is down.
  for (int index = 0; index < std::ssize(meters_); ++index) {
    cluster_.GetNodeHost(index).GetShard().GetEventQueue().ScheduleTask(
        time, guard_.Bind([this, index, end_time] { MeasureNode(index, end_time); }));
  }
  world_.GetEventQueue().ScheduleTask(time, guard_.Bind([this, end_time] { RecordSecond(end_time); }));
}

void LoadModel::MeasureNode(int node_index, RunTime end_time) {
  simulation::HostResources& resources = *cluster_.GetNodeHost(node_index).GetResources();
  NodeMeter& meter = meters_[node_index];
  simulation::HostUsage usage = resources.GetUsage();
  usage.AddUsage(std::exchange(meter.usage, usage), -1);
  const auto& counters = cluster_.GetNodeCounters(node_index).GetValues();
  const auto peer_messages = counters.find("messenger_control_messages_sent");
  const uint64_t message_count =
      resources.GetStreamMessageCount() + (peer_messages == counters.end() ? 0 : peer_messages->second);
  NodeLoadRecord& record = meter.records.emplace_back();
  record = {.time = end_time,
            .node_id = static_cast<NodeId>(node_index),
            .control_message_count = message_count - std::exchange(meter.message_count, message_count),
            .main_thread_time = FromSeconds(usage.main_thread_seconds),
            .media_thread_time = FromSeconds(usage.media_thread_seconds),
            .sent_bytes = static_cast<uint64_t>(usage.sent_bytes),
            .received_bytes = static_cast<uint64_t>(usage.received_bytes)};

  const NodeIncarnation* node = cluster_.FindIncarnation(node_index);
  const auto is_in_other_region = [&](NodeId node_id) {
    return cluster_.GetLayout().GetRegionOfNode(node_id) != cluster_.GetLayout().GetRegionOfNode(node_index);
  };
  const BackgroundRate rate =
      node ? EstimateBackgroundRate(*node, sample_, is_in_other_region) : BackgroundRate();
  resources.SetBackgroundRate(rate.usage);
  world_.GetNetwork().AddMeteredBytes(cluster_.GetNodeHost(node_index),
                                      static_cast<uint64_t>(rate.region_byte_count));
  if (node == nullptr) return;
  record.participant_count = node->GetEdge().CountParticipants();
  for (const HostedRendition& rendition : node->GetRenditionHost().ListRenditions()) {
    const VideoFormat format = rendition.key.GetFormat();
    record.encoder_time += FromSeconds(history_.plan.workload.cluster.burn_ns_per_pixel * 1e-9 *
                                       format.width * format.height * format.frame_rate);
  }
}

void LoadModel::RecordSecond(RunTime end_time) {
  for (int index = 0; index < std::ssize(metadata_meters_); ++index) {
    auto& [service, previous] = metadata_meters_[index];
    const simulation::SimulatedMetadataService::Load& load = service->GetLoad();
    history_.simulation.metadata_loads.push_back(
        {end_time, load.read_count - previous.read_count, load.write_count - previous.write_count,
         load.watch_event_count - previous.watch_event_count,
         std::chrono::floor<TimeDelta>(load.busy_time - previous.busy_time), service->GetKeyCount(), index});
    previous = load;
  }
  ScheduleSecond(end_time + 1s);
}

}  // namespace ronde::tools
