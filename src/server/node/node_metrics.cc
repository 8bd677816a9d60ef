#include "server/node/node_metrics.h"

#include "call/edge/edge_service.h"
#include "call/home/home_context.h"
#include "cluster/membership/write_check.h"
#include "gateway/api/metrics_page.h"

namespace ronde {
namespace {

// A counter exists from its first event, which Prometheus's `increase` would miss. These start at zero,
// because packaging/alerts.yml fires on one event.
constexpr std::array kAlertCounterNames = {"directory_errors",
                                           "directory_transactions",
                                           "encoding_pictures_skipped",
                                           "webhook_failed_requests",
                                           "membership_self_revocations",
                                           "recording_corrupt_reads",
                                           "recording_disk_write_errors",
                                           "recording_frames_dropped",
                                           "udp_receive_overflows",
                                           "webhook_events_lost",
                                           "metadata_out_of_space_errors",
                                           "recording_upload_failures",
                                           "recording_object_deletion_failures",
                                           "recording_sweep_failures"};

void AddSubscriptions(MetricsPage& page, const EdgeService& edge) {
  std::map<std::pair<DeliveryMode, DeliveryReason>, int> counts;
  for (const auto& [call_id, call] : edge.GetCalls()) {
    for (const SlotDescription& slot : call.ListLocalSlots()) ++counts[{slot.mode, slot.reason}];
  }
  for (const auto& [decision, count] : counts)
    page.AddGauge("subscriptions", count,
                  {{"mode", GetName(decision.first)}, {"reason", GetName(decision.second)}});
}

}  // namespace

HttpResponse CollectMetrics(const NodeStatus& status, const MembershipAgent& membership,
                            const EdgeService& edge, const OverloadControl& overload,
                            const NodeEnvironment& environment, const HomeContext* home) {
  MetricsPage page;
  const NodeRecord& self = membership.GetSelf();
  const std::string node_id = std::to_string(ToInteger(status.node_id));
  MetricsPage::Labels labels = {{"node_id", node_id}, {"zone", self.zone}};
  if (home != nullptr) {
    labels.emplace_back("cell", home->GetSelf().name);
    // The counters of the directory's transactions then show its failure also while no call starts.
    home->directory.ExecuteTransaction({.reads = {{std::string(kWriteCheckKey)}}}, [](const auto&) {});
  }
  page.AddGauge("node_info", 1, labels);
  page.AddGauge("has_lease", status.has_lease ? 1 : 0);
  page.AddGauge("reaches_monitors", membership.IsControlPlaneReachable() ? 1 : 0);
  page.AddGauge("reaches_etcd", membership.IsMetadataStoreReachable() ? 1 : 0);
  page.AddGauge("is_detached", membership.FindNode(status.node_id)->is_detached ? 1 : 0);
  page.AddGauge("live_nodes", static_cast<double>(membership.GetLiveNodes().size()));
  page.AddGauge("encoder_slots", self.encoder_slots);
  page.AddGauge("encoder_slots_used", status.slots_used);
  page.AddGauge("participants", status.participant_count);
  page.AddGauge("calls", status.call_count);
  page.AddGauge("recorded_calls", status.recorded_call_count);
  page.AddGauge("refused_renditions", status.refused_rendition_count);
  page.AddGauge("recording_writers", status.recording_writer_count);
  page.AddGauge("degraded_recordings", status.degraded_recording_count);
  page.AddGauge("unsaved_recordings", status.unsaved_recording_count);
  page.AddGauge("pending_webhook_events", status.pending_webhook_count);
  page.AddGauge("is_recording_catalog_complete", status.is_catalog_complete ? 1 : 0);
  page.AddGauge("pending_uploads", status.pending_upload_count);
  const OverloadControl::Loads loads = overload.GetLoads();
  page.AddGauge("load", loads.packet_path, {{"resource", "packet_path"}});
  page.AddGauge("load", loads.link, {{"resource", "link"}});
  page.AddGauge("load", loads.encoder, {{"resource", "encoder"}});
  page.AddGauge("load", loads.network, {{"resource", "network"}});
  page.AddGauge("shedding_depth", overload.GetSheddingDepth());
  AddSubscriptions(page, edge);
  if (environment.measure_process) {
    const ProcessUsage usage = environment.measure_process();
    page.AddCounter("cpu_seconds", std::chrono::duration<double>(usage.cpu_time).count());
    page.AddGauge("resident_bytes", static_cast<double>(usage.resident_bytes));
    page.AddGauge("file_descriptors", usage.file_descriptor_count);
  }
  for (const char* name : kAlertCounterNames) environment.counters.GetCounter(name);
  for (const auto& [name, value] : environment.counters.GetValues())
    page.AddCounter(name, static_cast<double>(value));
  for (const std::string_view name : {kJoinHistogram, kResumeHistogram, kForwardDelayHistogram})
    page.AddHistogram(name, environment.counters.GetHistogram(name));
  return page.CreateResponse();
}

}  // namespace ronde
