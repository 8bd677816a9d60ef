#include "gateway/api/restore_route.h"

#include <fmt/format.h>

namespace ronde {
namespace {

namespace json = boost::json;

Status ReadNodeIds(std::string_view name, const json::value& value, std::set<NodeId>& node_ids) {
  const Error error{ErrorCode::kInvalidArgument,
                    fmt::format("the field {:?} must be an array of node IDs", name)};
  if (value.is_null()) return kOk;
  if (!value.is_array()) return error;
  for (const json::value& element : value.get_array()) {
    json::error_code conversion_error;
    node_ids.insert(NodeId{element.to_number<uint32_t>(conversion_error)});
    if (conversion_error) return error;
  }
  return kOk;
}

Result<RebuildRequest> ParseRequest(const ApiRequest& api_request) {
  const Result<json::object> body = api_request.ParseJsonBody();
  if (!body) return body.GetError();
  RebuildRequest request;
  for (const auto& [name, value] : *body) {
    if (name != "nodes" && name != "lost_nodes")
      return Error{ErrorCode::kInvalidArgument, R"(the only fields are "nodes" and "lost_nodes")"};
    if (const Status status = ReadNodeIds(name, value, name == "nodes" ? request.nodes : request.lost_nodes);
        !status)
      return status.GetError();
  }
  if (request.nodes.empty()) {
    return Error{ErrorCode::kInvalidArgument,
                 R"(the field "nodes" must list the IDs of all nodes, since the backup may lack some)"};
  }
  return request;
}

json::array ConvertNodeIds(const std::set<NodeId>& node_ids) {
  json::array array;
  for (const NodeId node_id : node_ids) array.emplace_back(ToInteger(node_id));
  return array;
}

void SendProgress(const Result<RebuildProgress>& progress, const Status& publication,
                  const HttpResponder& responder) {
  if (!progress) return responder(MakeErrorResponse(progress.GetError()));
  json::object body = {{"is_complete", progress->IsComplete()},
                       {"merging_nodes", ConvertNodeIds(progress->merging_nodes)},
                       {"absent_nodes", ConvertNodeIds(progress->absent_nodes)}};
  json::array delays;
  for (const auto& [node_id, cause] : progress->delay_causes)
    delays.push_back({{"node_id", ToInteger(node_id)}, {"cause", cause}});
  if (!delays.empty()) body["delays"] = std::move(delays);
  const HttpResponse response = MakeJsonResponse(body);
  if (publication || !progress->IsComplete()) return responder(response);
  responder(MakeErrorResponse(
      {ErrorCode::kUnavailable,
       "the recording catalog is complete, but the other cells still accept the credentials from before "
       "the restore: " +
           publication.GetError().message,
       1s}));
}

}  // namespace

void AddRestoreRoute(HttpRouter& router, RecordingService& service, RestorePublisher publish,
                     const CellTable* cell_table) {
  router.AddRoute(
      "POST", "/v1/cluster/restore",
      [&service, cell_table, publish = std::move(publish)](const ApiRequest& api_request,
                                                           HttpResponder responder) {
        Result<RebuildRequest> request = ParseRequest(api_request);
        if (!request) return responder(MakeErrorResponse(request.GetError()));
        // Until the publication, the node can have the cell table of the backup.
        auto complete_catalog = [&service, cell_table, request = *std::move(request),
                                 responder = std::move(responder)](const Status& publication) mutable {
          if (cell_table != nullptr && cell_table->GetSelf().protection.IsLost())
            request.takeover_time = cell_table->GetSelf().protection.GetTakeoverTimeInLostCell();
          service.CompleteCatalog(request, [publication, responder](const Result<RebuildProgress>& progress) {
            SendProgress(progress, publication, responder);
          });
        };
        publish ? publish(complete_catalog) : complete_catalog(kOk);
      });
}

}  // namespace ronde
