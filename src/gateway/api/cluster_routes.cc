#include "gateway/api/cluster_routes.h"

#include "cluster/membership/membership_keys.h"
#include "cluster/membership/write_check.h"
#include "gateway/api/integer_parameter.h"
#include "gateway/api/json_conversion.h"
#include "gateway/api/page_query.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

namespace json = boost::json;

// Bounds the writes that status requests cause, per node that answers them.
constexpr TimeDelta kWriteCheckInterval = 5s;
constexpr std::string_view kFailedState = "failed";
constexpr std::string_view kUnknownState = "unknown";

json::object SumCounts(std::span<const NodeStatus> statuses) {
  constexpr std::array<std::pair<std::string_view, uint32_t NodeStatus::*>, 9> kCounts = {
      {{"slots_used", &NodeStatus::slots_used},
       {"participant_count", &NodeStatus::participant_count},
       {"call_count", &NodeStatus::call_count},
       {"recorded_call_count", &NodeStatus::recorded_call_count},
       {"refused_rendition_count", &NodeStatus::refused_rendition_count},
       {"recording_writer_count", &NodeStatus::recording_writer_count},
       {"pending_webhook_count", &NodeStatus::pending_webhook_count},
       {"unsaved_recording_count", &NodeStatus::unsaved_recording_count},
       {"degraded_recording_count", &NodeStatus::degraded_recording_count}}};
  json::object counts;
  for (const auto& [name, member] : kCounts) {
    uint64_t sum = 0;
    for (const NodeStatus& status : statuses) sum += status.*member;
    counts[name] = sum;
  }
  return counts;
}

json::array ListRecordingIds(const ClusterSnapshot& snapshot, std::vector<std::string> NodeStatus::* member) {
  json::array ids;
  for (const NodeStatus& status : snapshot.nodes) {
    for (const std::string& id : status.*member) {
      if (ids.size() < NodeStatus::kMaxRecordingIdCount) ids.emplace_back(id);
    }
  }
  return ids;
}

std::string_view GetDepartedState(const KnownNode& node, uint32_t cluster_generation) {
  // The backup of a restore does not tell what became of the node afterwards.
  if (GetGeneration(node.record.identity.incarnation) < cluster_generation) return kUnknownState;
  if (node.exit == NodeExit::kNone) return kFailedState;
  if (node.exit == NodeExit::kDecommissioned) return "decommissioned";
  return node.exit == NodeExit::kDrained ? "drained" : "stopped";
}

std::span<const NodeStatus> FindStatus(const ClusterSnapshot& snapshot, const NodeRecord& node) {
  return std::ranges::equal_range(snapshot.nodes, node.identity.id, {}, &NodeStatus::node_id);
}

std::string_view GetRegisteredState(const ClusterSnapshot& snapshot, const NodeRecord& node) {
  const std::span<const NodeStatus> status = FindStatus(snapshot, node);
  if (status.empty()) return "unreachable";
  if (!status.front().has_lease) return "cut_off";
  if (node.IsDraining()) return "draining";
  return node.is_detached ? "detached" : "ready";
}

}  // namespace

ClusterRoutes::ClusterRoutes(const ControllerContext& context, ScatterGatherQuery& snapshot,
                             MetadataStore& metadata_store)
    : context_(context),
      scatter_gather_query_(snapshot),
      metadata_store_(metadata_store),
      tasks_(context.scheduler) {}

void ClusterRoutes::AddRoutes(HttpRouter& router) {
  router.AddTaskRoute("GET", "/v1/nodes", tasks_, std::bind_front(&ClusterRoutes::ListNodes, this));
  router.AddTaskRoute("DELETE", "/v1/nodes/{node_id}", tasks_,
                      std::bind_front(&ClusterRoutes::ForgetNode, this));
  router.AddTaskRoute("GET", "/v1/cluster", tasks_, std::bind_front(&ClusterRoutes::DescribeCluster, this));
}

Task<Result<MetadataResponse>> ClusterRoutes::ExecuteTransaction(MetadataTransaction transaction) {
  Channel<Result<MetadataResponse>> responses;
  metadata_store_.ExecuteTransaction(std::move(transaction), responses.CreateCallback());
  co_return co_await responses.Receive();
}

Task<bool> ClusterRoutes::ReadKnownNodes() {
  const MetadataTransaction read{.reads = {{std::string(kKnownNodePrefix), true}}};
  const ViewVersion version = context_.membership.GetViewVersion();
  const Result<MetadataResponse> response = co_await ExecuteTransaction(read);
  if (!response) co_return false;
  known_nodes_version_ = version;
  known_nodes_.clear();
  for (const MetadataEntry& entry : response->reads.at(0)) {
    if (Result<KnownNode> node = DecodeKnownNode(entry)) known_nodes_.push_back(*std::move(node));
  }
  co_return true;
}

Task<bool> ClusterRoutes::CheckWrites() {
  if (context_.scheduler.GetNow() < next_write_check_time_ && !write_error_) co_return true;
  next_write_check_time_ = context_.scheduler.GetNow() + kWriteCheckInterval;
  const MetadataTransaction write{.writes = {{std::string(kWriteCheckKey), ""}}};
  const Result<MetadataResponse> response = co_await ExecuteTransaction(write);
  write_error_ = response ? std::nullopt : std::optional(response.GetError());
  co_return response.IsOk();
}

std::vector<ClusterRoutes::ListedNode> ClusterRoutes::MergeNodes(bool is_store_reachable) const {
  const Membership& membership = context_.membership;
  // Since an earlier read, any node may have returned and left in another way.
  const bool are_exits_known = is_store_reachable || known_nodes_version_ == membership.GetViewVersion();
  const uint32_t generation = GetGeneration(membership.GetSelf().identity.incarnation);
  std::vector<ListedNode> nodes;
  for (const NodeRecord& node : membership.GetLiveNodes()) nodes.push_back({node});
  for (const KnownNode& node : known_nodes_) {
    const NodeIdentity& identity = node.record.identity;
    if (membership.FindNode(identity.id) == nullptr && membership.IsRevoked(identity))
      nodes.push_back({node.record, are_exits_known ? GetDepartedState(node, generation) : kUnknownState});
  }
  std::ranges::sort(nodes, {}, [](const ListedNode& node) { return node.record.identity.id; });
  return nodes;
}

Task<ClusterSnapshot> ClusterRoutes::QueryNodes(std::vector<ListedNode> nodes) {
  std::vector<NodeId> node_ids;
  for (const ListedNode& node : nodes) {
    if (node.departed_state.empty()) node_ids.push_back(node.record.identity.id);
  }
  Channel<ClusterSnapshot> snapshots;
  scatter_gather_query_.CollectNodes(std::move(node_ids), snapshots.CreateCallback());
  co_return co_await snapshots.Receive();
}

ClusterRoutes::Response ClusterRoutes::ListNodes(ApiRequest request) {
  const Result<PageQuery> query = ParsePageQuery(request);
  if (!query) co_return query.GetError();
  const Result<uint32_t> start_after = query->start_after.empty()
                                           ? Result<uint32_t>(0)
                                           : ParseInteger<uint32_t>("start_after", query->start_after);
  if (!start_after) co_return start_after.GetError();
  const bool is_store_reachable = co_await ReadKnownNodes();
  std::vector<ListedNode> nodes = MergeNodes(is_store_reachable);
  if (!query->start_after.empty())
    std::erase_if(nodes,
                  [&](const ListedNode& node) { return node.record.identity.id <= NodeId{*start_after}; });
  const bool has_more = std::ssize(nodes) > query->limit;
  if (has_more) nodes.resize(query->limit);
  const ClusterSnapshot snapshot = co_await QueryNodes(nodes);

  json::array page;
  for (const auto& [node, departed_state] : nodes) {
    const std::span<const NodeStatus> status = FindStatus(snapshot, node);
    page.push_back({{"node_id", ToInteger(node.identity.id)},
                    {"incarnation", ToInteger(node.identity.incarnation)},
                    {"zone", node.zone},
                    {"public_url", node.public_url},
                    {"state", departed_state.empty() ? GetRegisteredState(snapshot, node) : departed_state},
                    {"slots_total", node.encoder_slots},
                    {"load", status.empty() ? json::value() : json::value(SumCounts(status))}});
  }
  json::object listing;
  listing["nodes"] = std::move(page);
  listing["next_start_after"] =
      has_more ? json::value(fmt::to_string(ToInteger(nodes.back().record.identity.id))) : json::value();
  listing["is_complete"] = snapshot.unreachable_nodes.empty() && is_store_reachable;
  listing["unreachable_nodes"] = ToIdArray(snapshot.unreachable_nodes);
  listing["is_metadata_store_reachable"] = is_store_reachable;
  co_return listing;
}

ClusterRoutes::Response ClusterRoutes::ForgetNode(ApiRequest request) {
  if (const Status status = request.CheckNoArguments(); !status) co_return status.GetError();
  const Result<uint32_t> number = ParseInteger<uint32_t>("node_id", request.path_parameters.at("node_id"));
  if (!number) co_return number.GetError();
  const NodeId node_id{*number};
  const MetadataTransaction deletion{.conditions = {{GetNodeKey(node_id), 0}},
                                     .writes = {{GetKnownNodeKey(node_id)}}};
  const Result<MetadataResponse> response = co_await ExecuteTransaction(deletion);
  if (!response) co_return response.GetError();
  if (!response->conditions_held)
    co_return Error{ErrorCode::kConflict,
                    fmt::format("node_id={} is registered: decommission it first", *number)};
  json::object result;
  result["node_id"] = *number;
  co_return result;
}

ClusterRoutes::Response ClusterRoutes::DescribeCluster(ApiRequest request) {
  if (const Status status = request.CheckNoArguments(); !status) co_return status.GetError();
  const Task<bool> write_check = CheckWrites();
  const bool is_store_reachable = co_await ReadKnownNodes();
  const std::vector<ListedNode> nodes = MergeNodes(is_store_reachable);
  const ClusterSnapshot snapshot = co_await QueryNodes(nodes);
  co_await write_check;

  std::map<std::string_view, uint64_t> counts_by_zone;
  std::map<std::string_view, uint64_t> counts_by_state;
  std::vector<NodeId> failed_nodes;
  uint64_t slot_count = 0;
  for (const auto& [node, departed_state] : nodes) {
    ++counts_by_state[departed_state.empty() ? GetRegisteredState(snapshot, node) : departed_state];
    if (departed_state == kFailedState) failed_nodes.push_back(node.identity.id);
    if (!departed_state.empty()) continue;
    ++counts_by_zone[node.zone];
    slot_count += node.encoder_slots;
  }
  json::object status;
  status["answering_node"] = ToInteger(context_.membership.GetSelf().identity.id);
  status["node_count"] = snapshot.nodes.size() + snapshot.unreachable_nodes.size();
  status["node_counts_by_zone"] = json::object(counts_by_zone.begin(), counts_by_zone.end());
  status["node_counts_by_state"] = json::object(counts_by_state.begin(), counts_by_state.end());
  status["cut_off_node_count"] = std::ranges::count(snapshot.nodes, false, &NodeStatus::has_lease);
  status["failed_nodes"] = ToIdArray(failed_nodes);
  status["slots_total"] = slot_count;
  status["load"] = SumCounts(snapshot.nodes);
  status["degraded_recordings"] = ListRecordingIds(snapshot, &NodeStatus::degraded_recording_ids);
  status["unsaved_recordings"] = ListRecordingIds(snapshot, &NodeStatus::unsaved_recording_ids);
  // It stays complete, so one node's knowledge of that is enough.
  status["is_recording_catalog_complete"] =
      std::ranges::any_of(snapshot.nodes, &NodeStatus::is_catalog_complete);
  status["are_monitors_reachable"] = context_.membership.IsControlPlaneReachable();
  status["is_metadata_store_reachable"] = is_store_reachable;
  status["metadata_write_error"] = write_error_ ? json::value(write_error_->message) : json::value();
  status["is_complete"] = snapshot.unreachable_nodes.empty() && is_store_reachable;
  status["unreachable_nodes"] = ToIdArray(snapshot.unreachable_nodes);
  co_return status;
}

}  // namespace ronde
