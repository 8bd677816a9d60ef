#include "tools/loadgen/node_sampler.h"

#include <fmt/ranges.h>

#include <utility>

#include "tools/signalling_client/json_fields.h"

namespace ronde::tools {
namespace {

constexpr TimeDelta kRequestTimeout = 1s;

// Only these list the live nodes, or the samples of one round would grow with the square of the node count.
constexpr int kMaxListingNodeCount = 32;

TimeDelta GetSampleInterval(size_t node_count) { return node_count <= 32 ? 500ms : 1000ms; }

NodeIdentity ReadNodeIdentity(const boost::json::value& object) {
  return {NodeId{GetInteger<uint32_t>(object, "node_id")},
          Incarnation{GetInteger<uint64_t>(object, "incarnation")}};
}

// A counter is absent until its first increment.
uint64_t ReadCounter(const boost::json::value& object, std::string_view name) {
  const boost::json::value* counters = object.as_object().if_contains("counters");
  return counters && counters->as_object().contains(name) ? GetInteger<uint64_t>(*counters, name) : 0;
}

NodeSampleRecord ReadSample(const boost::json::value& object) {
  NodeSampleRecord sample{.node = ReadNodeIdentity(object),
                          .has_lease = object.at("has_lease").as_bool(),
                          .slots_total = GetInteger<uint32_t>(object, "slots_total"),
                          .slots_used = GetInteger<uint32_t>(object, "slots_used"),
                          .encoder_cpu_time = TimeDelta(GetInteger(object, "encoder_cpu_us")),
                          .backbone_bytes_sent = GetInteger<uint64_t>(object, "backbone_bytes_sent"),
                          .stale_frame_count = ReadCounter(object, "relay_stale_frames"),
                          .stale_append_count = ReadCounter(object, "recording_stale_appends")};
  for (const auto& node : GetArray(object, "live_nodes")) sample.live_nodes.push_back(ReadNodeIdentity(node));
  if (sample.live_nodes.empty() && object.as_object().contains("live_node_count"))
    sample.unlisted_live_node_count = GetInteger<uint32_t>(object, "live_node_count");
  for (const auto& rendition : GetArray(object, "renditions")) {
    sample.renditions.push_back({GetString(rendition, "call_id"), GetString(rendition, "key"),
                                 Epoch{GetInteger<uint64_t>(rendition, "epoch")}});
  }
  if (!object.as_object().contains("inbound_streams")) return sample;
  for (const auto& parent : GetArray(object, "inbound_streams")) {
    const NodeId parent_id{GetInteger<uint32_t>(parent, "node_id")};
    for (const auto& stream_id : GetArray(parent, "stream_ids"))
      sample.inbound_streams.push_back({stream_id.to_number<uint64_t>(), parent_id});
  }
  return sample;
}

std::optional<ProcessUsage> ReadProcessUsage(const boost::json::value& object) {
  const boost::json::value* process = object.as_object().if_contains("process");
  if (process == nullptr || process->is_null()) return std::nullopt;
  return ProcessUsage{TimeDelta(GetInteger(*process, "uptime_us")), TimeDelta(GetInteger(*process, "cpu_us")),
                      GetInteger<uint64_t>(*process, "resident_bytes"),
                      GetInteger<uint64_t>(*process, "heap_bytes"),
                      GetInteger<uint32_t>(*process, "file_descriptors")};
}

}  // namespace

Result<SampledNodeStatus> ParseNodeStatus(std::string_view text) {
  SampledNodeStatus status;
  const Status outcome = ReadJson(text, [&](const boost::json::value& object) {
    status.sample = ReadSample(object);
    status.process = ReadProcessUsage(object);
    status.participant_count = GetInteger<int>(object, "participant_count");
    for (const auto& call_id : GetArray(object, "controlled_calls")) {
      status.controlled_calls.emplace_back(call_id.as_string());
    }
    for (const auto& call : GetArray(object, "calls")) {
      status.calls.push_back({GetString(call, "call_id"), GetInteger<int>(call, "participant_count"),
                              GetInteger<int>(call, "sender_count")});
    }
  });
  if (!outcome) return outcome.GetError();
  return status;
}

NodeSampler::NodeSampler(Scheduler& scheduler, ClientNetwork& network, const RunClock& clock,
                         const ClusterEndpoints& endpoints, RunHistory& history)
    : network_(network),
      clock_(clock),
      endpoints_(endpoints),
      history_(history),
      statuses_(endpoints.http_addresses.size()),
      layout_(history.plan.workload.cluster),
      open_controls_(statuses_.size()),
      has_pending_request_(statuses_.size()),
      timer_(scheduler, [this] { SendRequests(); }) {
  SendRequests();
  timer_.StartPeriodic(GetSampleInterval(statuses_.size()));
}

void NodeSampler::SendRequests() {
  for (size_t node_index = 0; node_index < statuses_.size(); ++node_index) {
    if (has_pending_request_[node_index] || !history_.share.HasNode(node_index)) continue;
    has_pending_request_[node_index] = true;
    network_.SendHttpRequest(
        endpoints_.http_addresses[node_index],
        {"GET", CreateTarget(static_cast<int>(node_index)), "Bearer " + endpoints_.keys.api_key, ""},
        kRequestTimeout, guard_.Bind([this, node_index](const Result<HttpResponse>& response) {
          HandleResponse(node_index, response);
        }));
  }
}

std::string NodeSampler::CreateTarget(int node_index) const {
  const int index_in_cell =
      node_index - layout_.GetCell(layout_.GetCellOfNode(node_index)).node_indexes.front();
  std::vector<std::string_view> parameters;
  if (index_in_cell * layout_.CountCells() >= kMaxListingNodeCount)
    parameters.emplace_back("omit_live_nodes=true");
  if (layout_.CountRegions() > 1 && clock_.GetNow() >= history_.plan.workload.warmup)
    parameters.emplace_back("list_inbound_streams=true");
  return fmt::format("/v1/node{}{}", parameters.empty() ? "" : "?", fmt::join(parameters, "&"));
}

void NodeSampler::RecordControlledCalls(size_t node_index, const SampledNodeStatus& status) {
  std::vector<CallControlRecord>& records = history_.regions.call_controls;
  std::unordered_map<CallId, size_t>& open_controls = open_controls_[node_index];
  const RunTime time = status.sample.time;
  for (const CallId& call_id : status.controlled_calls) {
    if (!status.sample.has_lease) break;
    const auto [control, is_new] = open_controls.try_emplace(call_id, records.size());
    if (is_new) records.push_back({call_id, status.sample.node.id, time});
    records[control->second].last_time = time;
  }
  std::erase_if(open_controls,
                [&](const auto& control) { return records[control.second].last_time != time; });
}

void NodeSampler::HandleResponse(size_t node_index, const Result<HttpResponse>& response) {
  has_pending_request_[node_index] = false;
  statuses_[node_index].reset();
  if (!response || response->status != 200) return open_controls_[node_index].clear();
  Result<SampledNodeStatus> status = ParseNodeStatus(response->body);
  if (!status) {
    if (!std::exchange(has_reported_error_, true)) {
      history_.run_errors.push_back("GET /v1/node: " + status.GetError().message);
    }
    return;
  }
  status->sample.time = clock_.GetNow();
  // The round that starts at the end of the run closes its last second.
  if (status->sample.time < history_.plan.workload.duration + 500ms) {
    history_.node_samples.push_back(status->sample);
    if (layout_.CountCells() > 1) RecordControlledCalls(node_index, *status);
    if (status->process) {
      history_.usage.node_samples.push_back({status->sample.time, status->sample.node.id, *status->process,
                                             static_cast<uint32_t>(status->participant_count),
                                             status->sample.slots_used});
    }
  }
  statuses_[node_index] = std::move(*status);
}

}  // namespace ronde::tools
