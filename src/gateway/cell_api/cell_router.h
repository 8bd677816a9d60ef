#pragma once

#include "gateway/cell_api/request_forwarder.h"
#include "gateway/cell_api/response_merging.h"

namespace ronde {

// Makes the API of one cell that of the deployment: it sends each request to the cell that has its call,
// recording or node, and a listing to all.
class CellRouter {
 public:
  // The references must outlive this object. `router` has the routes of the local cell.
  CellRouter(const HomeContext& context, CallDirectory& directory, const HttpRouter& router);

  void HandleRequest(HttpRequest request, HttpResponder responder);

 private:
  using Response = Task<Result<HttpResponse>>;

  Response RouteRequest(std::string_view route, HttpRequest original, const ApiRequest& request);
  Task<Result<std::optional<CallHome>>> ResolveHome(CallId call_id, HomeRequest request);
  Response RunAtHome(HttpRequest original, CallId call_id, HomeRequest request);
  Response StopRecording(HttpRequest original, std::string id);
  Response CreateCall(HttpRequest original, ApiRequest request);
  Response RestoreCell(HttpRequest original, ApiRequest request);
  // Returns the answer of the cell that has `id`. The others find nothing, and so change nothing.
  Response SearchCells(HttpRequest original, std::string id);
  Response GetUsage(HttpRequest original, ApiRequest request);
  // Merges the cells' pages, or without `format` their status.
  Response RunInAllCells(HttpRequest original, const ListingFormat* format, size_t limit);

  const HomeContext& context_;
  CallDirectory& directory_;
  const HttpRouter& router_;
  RequestForwarder forwarder_;
  std::map<std::string, CellId> cells_by_recording_;
  TaskSet tasks_;
};

}  // namespace ronde
