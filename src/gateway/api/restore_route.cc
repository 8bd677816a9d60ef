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

}  // namespace

void AddRestoreRoute(HttpRouter& router, RecordingService& service) {
  router.AddRoute(
      "POST", "/v1/cluster/restore", [&service](const ApiRequest& api_request, HttpResponder responder) {
        Result<RebuildRequest> request = ParseRequest(api_request);
        if (!request) return responder(MakeErrorResponse(request.GetError()));
        service.CompleteCatalog(
            *std::move(request), [responder = std::move(responder)](const Result<RebuildProgress>& progress) {
              if (!progress) return responder(MakeErrorResponse(progress.GetError()));
              responder(MakeJsonResponse({{"is_complete", progress->IsComplete()},
                                          {"merging_nodes", ConvertNodeIds(progress->merging_nodes)},
                                          {"absent_nodes", ConvertNodeIds(progress->absent_nodes)}}));
            });
      });
}

}  // namespace ronde
