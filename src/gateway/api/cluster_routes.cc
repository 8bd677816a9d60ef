#include "gateway/api/cluster_routes.h"

#include "gateway/api/call_json.h"
#include "gateway/api/integer_parameter.h"
#include "gateway/api/json_conversion.h"
#include "gateway/api/page_query.h"

namespace ronde {
namespace {

namespace json = boost::json;

struct CallListing {
  PageQuery query;
  HttpResponder responder;
  std::optional<Survey> survey;
  std::optional<Result<std::vector<CallId>>> created_call_ids;
};

// Merges the calls that have participants with those that were created and have none.
void RespondIfComplete(CallListing& listing) {
  if (!listing.survey || !listing.created_call_ids) return;
  Survey& survey = *listing.survey;
  const Result<std::vector<CallId>>& created_call_ids = *listing.created_call_ids;
  std::map<CallId, const CallSummary*> calls;
  for (const CallSummary& summary : survey.calls) calls.emplace(summary.call_id, &summary);
  if (created_call_ids) {
    for (const CallId& call_id : *created_call_ids) {
      if (!survey.last_call_id || call_id <= *survey.last_call_id) calls.emplace(call_id, nullptr);
    }
  }
  json::array page;
  for (auto entry = calls.begin(); entry != calls.end(); ++entry) {
    if (std::ssize(page) == listing.query.limit) {
      survey.last_call_id = std::prev(entry)->first;
      break;
    }
    page.push_back(entry->second != nullptr ? ToJson(*entry->second)
                                            : ToInactiveCallJson(entry->first, "created"));
  }
  listing.responder(
      MakeJsonResponse({{"calls", std::move(page)},
                        {"next_start_after", ToNullable(survey.last_call_id)},
                        {"is_complete", survey.unreachable_nodes.empty() && created_call_ids.IsOk()},
                        {"unreachable_nodes", ToIdArray(survey.unreachable_nodes)},
                        {"is_metadata_store_reachable", created_call_ids.IsOk()}}));
}

void ListCalls(ClusterSurvey& survey, SettingsStore& settings_store, const ApiRequest& request,
               HttpResponder responder) {
  const Result<PageQuery> query = ParsePageQuery(request);
  if (!query) return responder(MakeErrorResponse(query.GetError()));
  if (const Status status = ValidateCallId(query->start_after); !status && !query->start_after.empty())
    return responder(MakeErrorResponse(status.GetError()));
  const auto listing = std::make_shared<CallListing>(CallListing{*query, std::move(responder)});
  survey.CollectCalls(query->start_after, query->limit, [listing](Survey result) {
    listing->survey = std::move(result);
    RespondIfComplete(*listing);
  });
  settings_store.ListCreatedCalls(query->start_after, query->limit + 1,
                                  [listing](Result<std::vector<CallId>> call_ids) {
                                    listing->created_call_ids = std::move(call_ids);
                                    RespondIfComplete(*listing);
                                  });
}

json::object SumCounts(std::span<const NodeStatus> statuses) {
  constexpr std::array<std::pair<std::string_view, uint32_t NodeStatus::*>, 8> kCounts = {
      {{"slots_used", &NodeStatus::slots_used},
       {"participant_count", &NodeStatus::participant_count},
       {"call_count", &NodeStatus::call_count},
       {"recorded_call_count", &NodeStatus::recorded_call_count},
       {"refused_rendition_count", &NodeStatus::refused_rendition_count},
       {"recording_writer_count", &NodeStatus::recording_writer_count},
       {"pending_webhook_count", &NodeStatus::pending_webhook_count},
       {"degraded_recording_count", &NodeStatus::degraded_recording_count}}};
  json::object counts;
  for (const auto& [name, member] : kCounts) {
    uint64_t sum = 0;
    for (const NodeStatus& status : statuses) sum += status.*member;
    counts[name] = sum;
  }
  return counts;
}

json::object ToJson(const NodeRecord& node, const Survey& survey) {
  const auto status = std::ranges::equal_range(survey.nodes, node.identity.id, {}, &NodeStatus::node_id);
  const char* connected_state = node.IsDraining() ? "draining" : "ready";
  return {
      {"node_id", ToInteger(node.identity.id)},
      {"incarnation", ToInteger(node.identity.incarnation)},
      {"zone", node.zone},
      {"public_url", node.public_url},
      {"state", status.empty() ? "unreachable" : (status.front().has_lease ? connected_state : "cut_off")},
      {"slots_total", node.encoder_slots},
      {"load", status.empty() ? json::value() : json::value(SumCounts(status))}};
}

std::vector<NodeId> ListNodeIds(std::span<const NodeRecord> nodes) {
  std::vector<NodeId> node_ids;
  std::ranges::transform(nodes, std::back_inserter(node_ids), GetNodeId);
  return node_ids;
}

void ListNodes(const Membership& membership, ClusterSurvey& survey, const ApiRequest& request,
               const HttpResponder& responder) {
  const Result<PageQuery> query = ParsePageQuery(request);
  if (!query) return responder(MakeErrorResponse(query.GetError()));
  const std::vector<NodeRecord>& live_nodes = membership.GetLiveNodes();
  auto first = live_nodes.begin();
  if (!query->start_after.empty()) {
    const Result<uint32_t> node_id = ParseInteger<uint32_t>("start_after", query->start_after);
    if (!node_id) return responder(MakeErrorResponse(node_id.GetError()));
    first = std::ranges::upper_bound(live_nodes, NodeId{*node_id}, {}, GetNodeId);
  }
  const bool has_more = live_nodes.end() - first > query->limit;
  const std::vector<NodeRecord> nodes(first, has_more ? first + query->limit : live_nodes.end());
  survey.CollectNodes(ListNodeIds(nodes), [nodes, has_more, responder](const Survey& result) {
    responder(MakeJsonResponse(
        {{"nodes", ToJsonArray(nodes, [&](const NodeRecord& node) { return ToJson(node, result); })},
         {"next_start_after",
          has_more ? json::value(fmt::to_string(ToInteger(nodes.back().identity.id))) : json::value()},
         {"is_complete", result.unreachable_nodes.empty()},
         {"unreachable_nodes", ToIdArray(result.unreachable_nodes)}}));
  });
}

void DescribeCluster(const Membership& membership, ClusterSurvey& survey, SettingsStore& settings_store,
                     const ApiRequest&, const HttpResponder& responder) {
  std::map<std::string, uint64_t> node_counts_by_zone;
  uint64_t slot_count = 0;
  for (const NodeRecord& node : membership.GetLiveNodes()) {
    ++node_counts_by_zone[node.zone];
    slot_count += node.encoder_slots;
  }
  const auto status = std::make_shared<json::object>(json::object{
      {"answering_node", ToInteger(membership.GetSelf().identity.id)},
      {"node_count", membership.GetLiveNodes().size()},
      {"node_counts_by_zone", json::object(node_counts_by_zone.begin(), node_counts_by_zone.end())},
      {"slots_total", slot_count},
      {"are_monitors_reachable", membership.IsControlPlaneReachable()}});
  const auto respond_if_complete = [status, responder] {
    if (status->contains("load") && status->contains("is_metadata_store_reachable"))
      responder(MakeJsonResponse(*status));
  };
  settings_store.ListCreatedCalls("", 1,
                                  [status, respond_if_complete](const Result<std::vector<CallId>>& call_ids) {
                                    (*status)["is_metadata_store_reachable"] = call_ids.IsOk();
                                    respond_if_complete();
                                  });
  survey.CollectNodes(
      ListNodeIds(membership.GetLiveNodes()), [status, respond_if_complete](const Survey& result) {
        (*status)["cut_off_node_count"] = std::ranges::count(result.nodes, false, &NodeStatus::has_lease);
        (*status)["is_complete"] = result.unreachable_nodes.empty();
        (*status)["unreachable_nodes"] = ToIdArray(result.unreachable_nodes);
        (*status)["load"] = SumCounts(result.nodes);
        respond_if_complete();
      });
}

}  // namespace

void AddClusterRoutes(HttpRouter& router, const Membership& membership, ClusterSurvey& survey,
                      SettingsStore& settings_store) {
  router.AddRoute("GET", "/v1/calls", std::bind_front(ListCalls, std::ref(survey), std::ref(settings_store)));
  router.AddRoute("GET", "/v1/nodes", std::bind_front(ListNodes, std::cref(membership), std::ref(survey)));
  router.AddRoute(
      "GET", "/v1/cluster",
      std::bind_front(DescribeCluster, std::cref(membership), std::ref(survey), std::ref(settings_store)));
}

}  // namespace ronde
