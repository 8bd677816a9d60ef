#include "gateway/cell_api/cell_router.h"

#include <boost/json/serialize.hpp>

#include "base/json/json_object.h"
#include "base/tenant.h"
#include "call/protocol/control_plane_error.h"
#include "gateway/api/integer_parameter.h"
#include "gateway/api/page_query.h"
#include "gateway/api/usage_route.h"
#include "recording/model/recording_id.h"
#include "recording/model/recording_types.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

namespace json = boost::json;

constexpr size_t kMaxCachedRecordingCount = 10'000;
// A stale cache, then a claim that a draining cell releases, then the home.
constexpr int kMaxHomeAttemptCount = 3;
// With the home's read of the head and its wait for a commit, a request without etcd is refused within 5 s.
constexpr TimeDelta kResolutionTimeout = 1500ms;
// A change then also goes to the other cells, so that the timeouts of cells without etcd do not add up.
constexpr TimeDelta kLocalSearchTime = 250ms;

std::string FindParameter(const std::map<std::string, std::string>& parameters, const std::string& name) {
  const auto parameter = parameters.find(name);
  return parameter != parameters.end() ? parameter->second : "";
}

std::string FindTextField(const Result<json::object>& body, std::string_view name) {
  const json::value* value = body ? body->if_contains(name) : nullptr;
  return value != nullptr && value->is_string() ? std::string(value->get_string()) : "";
}

// Each route answers a valid value, and refuses another before it is used.
size_t GetLimit(const ApiRequest& request) {
  const Result<size_t> limit =
      ParseInteger<size_t>("limit", FindParameter(request.query_parameters, "limit"));
  return limit ? *limit : PageQuery().limit;
}

// Returns null if the body is not a JSON object.
json::value ParseBody(const HttpResponse& response) {
  Result<json::object> body = ParseJsonObject(response.body, "the response");
  return body ? json::value(*std::move(body)) : json::value();
}

bool HasField(const HttpResponse& response, std::string_view pointer, std::string_view expected_value) {
  json::error_code error;
  const json::value body = ParseBody(response);
  const json::value* field = body.find_pointer(pointer, error);
  return field != nullptr && *field == json::value(expected_value);
}

bool HasCause(const HttpResponse& response, const Error& error) {
  return response.status == MakeErrorResponse(error).status &&
         HasField(response, "/error/cause", error.cause);
}

void AddCellFields(json::object& object, const CellRecord& cell) {
  object["cell"] = cell.name;
  object["region"] = cell.region;
}

// Returns the cell that has the `nodes` of a restore, or null if no cell has any. The route refuses a body
// that is malformed.
Result<const CellRecord*> FindRestoredCell(const CellTable& table, const Result<json::object>& body) {
  const json::value* nodes = body ? body->if_contains("nodes") : nullptr;
  const CellRecord* result = nullptr;
  if (nodes == nullptr || !nodes->is_array()) return result;
  for (const json::value& element : nodes->get_array()) {
    json::error_code error;
    const NodeId node_id{element.to_number<uint32_t>(error)};
    const CellRecord* cell = error ? nullptr : table.FindCellOfNode(node_id);
    if (cell == nullptr) continue;
    if (result != nullptr && result != cell) {
      return Error{
          ErrorCode::kInvalidArgument,
          fmt::format(R"(the field "nodes" has nodes of cell={} and cell={}: restore each cell with )"
                      "its own request",
                      result->name, cell->name)};
    }
    result = cell;
  }
  return result;
}

bool IsUnknown(const Result<HttpResponse>& response) { return !response || response->status >= 503; }

}  // namespace

CellRouter::CellRouter(const HomeContext& context, CallDirectory& directory, const HttpRouter& router)
    : context_(context),
      directory_(directory),
      router_(router),
      forwarder_(context, router),
      tasks_(context.scheduler) {}

void CellRouter::HandleRequest(HttpRequest request, HttpResponder responder) {
  router_.HandleRequest(
      std::move(request), std::move(responder),
      [this](std::string_view route, HttpRequest original, const ApiRequest& parsed, HttpResponder respond) {
        tasks_.AddTask(RouteRequest(route, std::move(original), parsed),
                       [respond = std::move(respond)](Result<HttpResponse> response) {
                         respond(response ? *std::move(response) : MakeErrorResponse(response.GetError()));
                       });
      });
}

CellRouter::Response CellRouter::RouteRequest(std::string_view route, HttpRequest original,
                                              const ApiRequest& request) {
  const std::string_view path = route.substr(route.find(' ') + 1);
  const std::string id = FindParameter(request.path_parameters, "id");
  if (route == "GET /v1/calls") return RunInAllCells(std::move(original), &kCallListing, GetLimit(request));
  if (route == "GET /v1/recordings")
    return RunInAllCells(std::move(original), &kRecordingListing, GetLimit(request));
  if (route == "GET /v1/nodes") return RunInAllCells(std::move(original), &kNodeListing, GetLimit(request));
  if (route == "GET /v1/cluster") return RunInAllCells(std::move(original), nullptr, 0);
  if (route == "GET /v1/usage") return GetUsage(std::move(original), request);
  if (route == "POST /v1/calls") return CreateCall(std::move(original), request);
  if (route == "POST /v1/cluster/restore") return RestoreCell(std::move(original), request);
  if (route == "POST /v1/recordings")
    return RunAtHome(std::move(original), FindTextField(request.ParseJsonBody(), "call_id"),
                     {.may_create = true});
  if (path.starts_with("/v1/calls/{id}"))
    return RunAtHome(std::move(original), id, {.may_create = !route.starts_with("GET")});
  if (route == "POST /v1/recordings/{id}/stop") return StopRecording(std::move(original), id);
  if (path.starts_with("/v1/recordings/{id}") || path.starts_with("/v1/playback/{id}"))
    return SearchCells(std::move(original), id);
  const CellTable& table = context_.GetTable();
  const CellRecord* cell = nullptr;
  if (route == "POST /v1/cells/{name}/retire") cell = table.FindCell(request.path_parameters.at("name"));
  if (const Result<uint32_t> node_id =
          ParseInteger<uint32_t>("node_id", FindParameter(request.path_parameters, "node_id")))
    cell = table.FindCellOfNode(NodeId{*node_id});
  const bool is_served = cell != nullptr && cell->state != CellState::kRetired;
  return forwarder_.RunInCell(is_served ? cell->id : table.GetSelf().id, std::move(original));
}

Task<Result<std::optional<CallHome>>> CellRouter::ResolveHome(CallId call_id, HomeRequest request) {
  Channel<Result<std::optional<CallHome>>> homes;
  // The resolution continues for the next request. That of a pinned call asks one region, and ends in time.
  Timer timer(context_.scheduler, [&call_id, callback = homes.CreateCallback()]() mutable {
    callback(MakeControlPlaneError(fmt::format("the home of call_id={} is not known yet", call_id)));
  });
  if (request.pinned_region.empty()) timer.StartAfter(kResolutionTimeout);
  directory_.ResolveHome(call_id, std::move(request), homes.CreateCallback());
  co_return co_await homes.Receive();
}

CellRouter::Response CellRouter::RunAtHome(HttpRequest original, CallId call_id, HomeRequest request) {
  const CellId self = context_.GetSelf().id;
  if (!ValidateCallId(call_id)) co_return co_await forwarder_.RunInCell(self, original);
  const Error wrong_home = MakeWrongHomeError(call_id);
  for (int attempt_index = 0; attempt_index < kMaxHomeAttemptCount; ++attempt_index) {
    // A pin is compared with a home that is current.
    if (attempt_index > 0 || !request.pinned_region.empty()) directory_.InvalidateHome(call_id);
    const Result<std::optional<CallHome>> home = co_await ResolveHome(call_id, request);
    if (!home) co_return home.GetError();
    // The call's history is in its last home.
    if (!*home && original.target.find("/explain") != std::string::npos)
      co_return co_await SearchCells(original, "");
    const CellRecord cell = *context_.GetTable().FindCell(*home ? (*home)->cell : self);
    if (!request.pinned_region.empty() && cell.region != request.pinned_region) {
      co_return Error{
          ErrorCode::kConflict,
          fmt::format("call_id={} has its home in region={}, not in home_region={}, until about two "
                      "minutes after its state has expired",
                      call_id, cell.region, request.pinned_region)};
    }
    // A change claims the home, but a read would take a former home's lack of the call for the answer.
    const RequiredCall call{*home ? call_id : "", attempt_index == 0};
    Result<HttpResponse> response = co_await forwarder_.RunInCell(cell.id, original, call);
    if (response ? HasCause(*response, wrong_home) : IsWrongHome(response.GetError())) continue;
    if (!response || response->status != 200) co_return response;
    json::value body = ParseBody(*response);
    if (!body.is_object() || !body.get_object().contains("controller_node")) co_return response;
    AddCellFields(body.get_object(), cell);
    co_return MakeJsonResponse(body);
  }
  co_return wrong_home;
}

CellRouter::Response CellRouter::CreateCall(HttpRequest original, ApiRequest request) {
  Result<json::object> body = request.body.empty() ? json::object() : request.ParseJsonBody();
  if (!body) co_return body.GetError();
  const HomeRequest home_request{.pinned_region = FindTextField(body, "home_region"), .may_create = true};
  const std::string& region = home_request.pinned_region;
  if (!(*body)["home_region"].is_null() &&
      std::ranges::count(context_.GetTable().GetCells(), region, &CellRecord::region) == 0)
    co_return Error{ErrorCode::kInvalidArgument, "the field \"home_region\" must be the region of a cell"};
  body->erase("home_region");
  CallId call_id = FindTextField(body, "call_id");
  if (const std::string_view id_region = GetRegionOfCall(call_id);
      !id_region.empty() && !region.empty() && id_region != region) {
    co_return Error{ErrorCode::kInvalidArgument,
                    fmt::format("the call_id names region={:?}, not home_region={}", id_region, region)};
  }
  if ((*body)["call_id"].is_null()) {
    const std::string name = fmt::format("call-{:016x}", context_.scheduler.GenerateRandom());
    call_id = GetTenantPrefix(request.tenant) + name;
    const Result<std::optional<CallHome>> home = co_await ResolveHome(call_id, home_request);
    // Such an ID needs no directory.
    if (!home)
      call_id = GetTenantPrefix(request.tenant) +
                MakeRegionalCallId(region.empty() ? context_.GetSelf().region : region, name);
    (*body)["call_id"] = call_id;
  }
  original.body = json::serialize(*body);
  co_return co_await RunAtHome(original, call_id, home_request);
}

CellRouter::Response CellRouter::RestoreCell(HttpRequest original, ApiRequest request) {
  const CellTable& table = context_.GetTable();
  const Result<const CellRecord*> cell = FindRestoredCell(table, request.ParseJsonBody());
  if (!cell) co_return cell.GetError();
  const CellRecord target = *cell != nullptr ? **cell : table.GetSelf();
  const bool is_retired = target.state == CellState::kRetired;
  // No other cell knows the nodes of a lost one.
  if (target.id != table.GetSelf().id && (is_retired || target.protection.IsLost())) {
    co_return Error{
        ErrorCode::kConflict,
        fmt::format(R"(the field "nodes" names cell={}, which is {}: send the request to one of its nodes)",
                    target.name, is_retired ? "retired" : "lost")};
  }
  co_return co_await forwarder_.RunInCell(target.id, original);
}

// An active recording is in its call's home, and so is the one that continues a recording of a lost cell.
CellRouter::Response CellRouter::StopRecording(HttpRequest original, std::string id) {
  const Result<CallId> call_id = ParseCallId(id);
  const HomeRequest request;
  if (!call_id) co_return co_await SearchCells(original, id);
  const Result<HttpResponse> at_home = co_await RunAtHome(original, *call_id, request);
  if (at_home && at_home->status != 404) co_return at_home;
  const Result<HttpResponse> found = co_await SearchCells(original, id);
  // The home may have a continuation that is still recording.
  if (!at_home && found && found->status == 200 &&
      HasField(*found, "/stop_reason", GetName(StopReason::kCellLost)))
    co_return at_home;
  co_return found;
}

CellRouter::Response CellRouter::SearchCells(HttpRequest original, std::string id) {
  // Without an ID, the request is for a call's history, whose absence is a conflict.
  const auto is_absent = [&](const Result<HttpResponse>& response) {
    return response && (response->status == 404 || (id.empty() && response->status == 409));
  };
  if (const auto cached = cells_by_recording_.find(id);
      cached != cells_by_recording_.end() &&
      context_.GetTable().FindCell(cached->second)->state != CellState::kRetired) {
    const CellId cell_id = cached->second;
    Result<HttpResponse> response = co_await forwarder_.RunInCell(cell_id, original);
    // Only all cells together show an absence.
    if (!is_absent(response)) co_return response;
    cells_by_recording_.erase(id);
  }
  using Answer = std::pair<CellId, Result<HttpResponse>>;
  Channel<Answer> answers;
  size_t pending_count = 0;
  const auto ask_cell = [&](CellId cell_id) {
    ++pending_count;
    tasks_.AddTask(forwarder_.RunInCell(cell_id, original),
                   [cell_id, callback = answers.CreateCallback()](Result<HttpResponse> response) mutable {
                     callback(Answer(cell_id, std::move(response)));
                   });
  };
  bool has_asked_others = false;
  const auto ask_other_cells = [&] {
    if (!std::exchange(has_asked_others, true))
      std::ranges::for_each(context_.GetTable().ListOtherCells(), ask_cell);
  };
  Timer timer(context_.scheduler, ask_other_cells);
  if (original.method != "GET") timer.StartAfter(kLocalSearchTime);
  const CellId self = context_.GetSelf().id;
  ask_cell(self);
  std::optional<Result<HttpResponse>> result;
  for (; pending_count > 0; --pending_count) {
    Answer answer = co_await answers.Receive();
    auto& [cell_id, response] = answer;
    if (is_absent(response) || IsUnknown(response)) {
      if (!result || is_absent(*result) || (response && !is_absent(response))) result = std::move(response);
      ask_other_cells();
      continue;
    }
    if (cell_id == self) co_return response;
    if (cells_by_recording_.size() == kMaxCachedRecordingCount) cells_by_recording_.clear();
    // A stop is also answered by the cell that has only the recording's continuation.
    if (!id.empty() && original.method == "GET" && response->status == 200) cells_by_recording_[id] = cell_id;
    co_return response;
  }
  co_return *std::move(result);
}

// One table selects both the retired cells and the others, so each counts once.
CellRouter::Response CellRouter::GetUsage(HttpRequest original, ApiRequest request) {
  std::vector<CellRecord> retired_cells;
  std::ranges::copy_if(context_.GetTable().GetCells(), std::back_inserter(retired_cells),
                       [this](const CellRecord& cell) {
                         return cell.state == CellState::kRetired && cell.id != context_.GetSelf().id;
                       });
  const Result<HttpResponse> response = co_await RunInAllCells(original, nullptr, 0);
  if (retired_cells.empty() || !response || response->status != 200) co_return response;
  const Result<json::object> retired_usage = co_await GetRetiredUsage(context_, request, retired_cells);
  if (!retired_usage) co_return retired_usage.GetError();
  Result<json::object> usage = ParseJsonObject(response->body, "the usage of the cells");
  if (!usage) co_return Error{ErrorCode::kInternal, usage.GetError().message};
  MergeFields(*usage, *retired_usage);
  co_return MakeJsonResponse(*usage);
}

CellRouter::Response CellRouter::RunInAllCells(HttpRequest original, const ListingFormat* format,
                                               size_t limit) {
  std::vector<CellId> cell_ids = context_.GetTable().ListOtherCells();
  cell_ids.insert(cell_ids.begin(), context_.GetSelf().id);
  std::vector<Response> tasks;
  tasks.reserve(cell_ids.size());
  for (const CellId cell_id : cell_ids) tasks.push_back(forwarder_.RunInCell(cell_id, original));
  std::vector<json::object> pages;
  json::array unreachable_cells;
  std::optional<Result<HttpResponse>> first_failure;
  for (size_t index = 0; index < cell_ids.size(); ++index) {
    const Response& task = tasks[index];
    const Result<HttpResponse> response = co_await task;
    const CellRecord& cell = *context_.GetTable().FindCell(cell_ids[index]);
    if (!response || response->status != 200) {
      if (index == 0 && !IsUnknown(response)) co_return response;
      if (!first_failure) first_failure = response;
      unreachable_cells.emplace_back(cell.name);
      continue;
    }
    Result<json::object> page = ParseJsonObject(response->body, "the response of cell=" + cell.name);
    if (!page) co_return Error{ErrorCode::kInternal, page.GetError().message};
    pages.push_back(*std::move(page));
    if (format == nullptr) {
      AddCellHealth(pages.back(), cell.name);
      continue;
    }
    for (json::value& item : pages.back().at(format->items_field).as_array())
      AddCellFields(item.as_object(), cell);
  }
  if (pages.empty()) co_return *first_failure;
  json::object result;
  if (format != nullptr) {
    result = MergePages(*format, pages, limit);
  } else {
    for (const json::object& page : pages) MergeFields(result, page);
  }
  if (!unreachable_cells.empty()) result["is_complete"] = false;
  result["unreachable_cells"] = std::move(unreachable_cells);
  co_return MakeJsonResponse(result);
}

}  // namespace ronde
