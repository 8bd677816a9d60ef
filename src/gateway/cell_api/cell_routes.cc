#include "gateway/cell_api/cell_routes.h"

#include "base/io/await_transaction.h"
#include "call/home/cell_prober.h"
#include "call/home/claim_sweeper.h"
#include "call/state/call_keys.h"
#include "call/tenants/retired_usage.h"
#include "recording/catalog/recording_catalog.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

namespace json = boost::json;

using Response = Task<Result<json::object>>;

json::object DescribeCell(const CellRecord& cell, const std::vector<CellRecord>& cells) {
  const CellProtection& protection = cell.protection;
  return {{"name", cell.name},
          {"region", cell.region},
          {"state", GetName(cell.state)},
          {"protection", GetName(protection.state)},
          {"partner", protection.state == ProtectionState::kNone
                          ? json::value()
                          : json::value(cells.at(ToInteger(protection.partner)).name)},
          {"first_node_id", ToInteger(cell.first_node_id)},
          {"last_node_id", ToInteger(cell.last_node_id)},
          {"public_urls", json::array(cell.public_urls.begin(), cell.public_urls.end())}};
}

Response ListCells(const HomeContext& context, ApiRequest request) {
  if (const Status status = request.CheckNoArguments(); !status) co_return status.GetError();
  const std::string key(kDirectoryTableKey);
  const Result<MetadataResponse> response = co_await ReadKey(context.directory, key);
  const Result<StoredCellTable> table =
      response ? DecodeCellTable(response->reads.at(0)) : response.GetError();
  json::array cells;
  const std::vector<CellRecord>& rows = table ? table->cells : context.GetTable().GetCells();
  for (const CellRecord& cell : rows) cells.push_back(DescribeCell(cell, rows));
  json::object listing;
  listing["cells"] = std::move(cells);
  listing["is_directory_reachable"] = table.IsOk();
  co_return listing;
}

// A listing omits the tombstone of a deleted recording, which alone drives the deletion of its objects.
Task<Status> CheckObjectDeletions(RecordingCatalog& catalog, std::string cell_name) {
  constexpr int kKeyCount = 1000;
  const std::string prefix(kRecordingPrefix);
  for (std::string cursor = prefix;;) {
    const Result<CatalogRange> range = co_await catalog.ReadRange(prefix, cursor, kKeyCount);
    if (!range || !range->page) co_return range ? range->page.GetError() : range.GetError();
    for (const StoredRecording& recording : range->recordings) {
      if (!recording.record.upload) continue;
      co_return Error{
          ErrorCode::kConflict,
          fmt::format("cell={} has yet to delete the objects of recording_id={} from object storage",
                      cell_name, recording.id)};
    }
    if (range->is_last) co_return kOk;
    cursor = range->end_key;
  }
}

// Returns the version of the table under which the local cell was found to hold nothing.
Task<Result<uint64_t>> CheckEmptiness(CellRouteContext services) {
  const HomeContext& context = services.home;
  const MetadataTransaction read{.reads = {{std::string(kCellTableCopyKey)},
                                           {std::string(kCallHeadPrefix), true, "", 1},
                                           {std::string(kOutboxPrefix), true, "", 1}}};
  const Result<MetadataResponse> response = co_await AwaitTransaction(context.metadata_store, read);
  const Result<StoredCellTable> copy =
      response ? DecodeCellTable(response->reads.at(0)) : response.GetError();
  if (!copy) co_return copy.GetError();
  const auto refuse = [&](const std::string& cause) {
    return Error{ErrorCode::kConflict, fmt::format("cell={} {}", context.GetSelf().name, cause)};
  };
  if (!response->reads.at(1).empty())
    co_return refuse("is still the home of call_id=" +
                     response->reads[1][0].key.substr(kCallHeadPrefix.size()));
  if (!response->reads.at(2).empty())
    co_return refuse(
        "still has webhook events to deliver: repair the receiver, or configure another webhook_url");
  // They belong to calls of other cells.
  std::vector<NodeId> node_ids;
  std::ranges::transform(context.membership.GetLiveNodes(), std::back_inserter(node_ids), GetNodeId);
  Channel<ClusterSnapshot> snapshots;
  services.snapshot.CollectNodes(node_ids, snapshots.CreateCallback());
  const ClusterSnapshot snapshot = co_await snapshots.Receive();
  if (!snapshot.unreachable_nodes.empty()) {
    co_return Error{ErrorCode::kUnavailable,
                    fmt::format("node_id={} may have participants, and has not answered",
                                ToInteger(snapshot.unreachable_nodes[0])),
                    1s};
  }
  for (const NodeStatus& node : snapshot.nodes) {
    if (node.participant_count > 0) {
      co_return refuse(fmt::format("still serves participant_count={} on node_id={}", node.participant_count,
                                   ToInteger(node.node_id)));
    }
  }
  for (RecordingQuery query;;) {
    Channel<Result<RecordingPage>> pages;
    services.recording_service.ListRecordings(query, pages.CreateCallback());
    const Result<RecordingPage> page = co_await pages.Receive();
    if (!page) co_return page.GetError();
    if (!page->recordings.empty()) co_return refuse("still has recording_id=" + page->recordings[0].id);
    if (!page->is_complete) co_return refuse("has a record of a recording that it cannot read");
    if (!page->next_start_after) break;
    query.start_after = page->next_start_after;
  }
  const Status status =
      co_await CheckObjectDeletions(services.recording_service.GetCatalog(), context.GetSelf().name);
  if (!status) co_return status.GetError();
  co_return copy->version;
}

Response ChangeState(CellRouteContext services, CellState state, ApiRequest request) {
  const HomeContext& context = services.home;
  if (const Status status = request.CheckNoArguments(); !status) co_return status.GetError();
  const CellRecord* row = context.GetTable().FindCell(request.path_parameters.at("name"));
  if (row == nullptr) co_return Error{ErrorCode::kNotFound, "the deployment has no cell with that name"};
  CellRecord cell = *row;
  std::optional<uint64_t> empty_version;
  if (state == CellState::kRetired && cell.id == context.GetSelf().id && cell.state != state) {
    const Result<uint64_t> version = co_await CheckEmptiness(services);
    if (!version) co_return version.GetError();
    empty_version = *version;
    const Status copied = co_await CopyAllUsageToDirectory(context);
    if (!copied) co_return copied.GetError();
  }
  const std::function<Status(const StoredCellTable&)> check = [&](const StoredCellTable& table) -> Status {
    const CellState old_state = table.cells[ToInteger(cell.id)].state;
    if (old_state != (state == CellState::kDraining ? CellState::kActive : CellState::kDraining)) {
      return Error{ErrorCode::kConflict, fmt::format("cell={} is {}, so it cannot become {}", cell.name,
                                                     GetName(old_state), GetName(state))};
    }
    if (state == CellState::kRetired && IsTakingOver(table.cells, cell.id))
      return Error{ErrorCode::kConflict,
                   fmt::format("cell={} is taking over the calls of a lost cell", cell.name)};
    if (state != CellState::kRetired || empty_version == table.version) return kOk;
    return Error{ErrorCode::kUnavailable,
                 fmt::format("cell={} has not seen the latest cell table", cell.name), 1s};
  };
  const Status status = co_await SetCellState(context.directory, cell.id, state, check);
  if (!status) co_return status.GetError();
  cell.state = state;
  co_return DescribeCell(cell, context.GetTable().GetCells());
}

// Only a cell whose calls have moved, or that has never taken one, is known to serve none.
Response RetireLostCell(const HomeContext& context, ApiRequest request) {
  if (const Status status = request.CheckNoArguments(); !status) co_return status.GetError();
  const CellRecord* row = context.GetTable().FindCell(request.path_parameters.at("name"));
  if (row == nullptr) co_return Error{ErrorCode::kNotFound, "the deployment has no cell with that name"};
  CellRecord cell = *row;
  const std::function<Status(const StoredCellTable&)> check = [&](const StoredCellTable& table) -> Status {
    cell = table.cells[ToInteger(cell.id)];
    if (cell.protection.state == ProtectionState::kMoved) return kOk;
    if (cell.state == CellState::kJoining && !MayClaimCalls(cell)) return kOk;
    return Error{ErrorCode::kConflict, fmt::format("cell={} has protection={}, so its calls have not moved",
                                                   cell.name, GetName(cell.protection.state))};
  };
  Status status = co_await SetCellState(context.directory, cell.id, CellState::kRetired, check);
  if (status && cell.protection.IsLost()) status = co_await MarkUsageIncomplete(context, cell.id);
  if (!status) co_return status.GetError();
  cell.state = CellState::kRetired;
  co_return DescribeCell(cell, context.GetTable().GetCells());
}

Response RebuildDirectory(DirectoryRebuilder& rebuilder, ApiRequest request) {
  if (const Status status = request.CheckNoArguments(); !status) co_return status.GetError();
  const Result<size_t> call_count = co_await rebuilder.RebuildDirectory();
  if (!call_count) co_return call_count.GetError();
  json::object result;
  result["call_count"] = *call_count;
  co_return result;
}

}  // namespace

void AddCellRoutes(HttpRouter& router, const std::optional<CellRouteContext>& context) {
  const auto tasks = context ? std::make_shared<TaskSet>(context->home.scheduler) : nullptr;
  // `tasks` lives as long as the routes.
  const auto add_route = [&](const char* method, std::string_view path,
                             const HttpResponse& single_cell_response,
                             const std::function<Response(ApiRequest)>& handler) {
    if (tasks)
      return router.AddTaskRoute(
          method, path, *tasks, [tasks, handler](ApiRequest request) { return handler(std::move(request)); });
    router.AddRoute(method, path,
                    [single_cell_response](const ApiRequest& request, const HttpResponder& responder) {
                      const Status status = request.CheckNoArguments();
                      responder(status ? single_cell_response : MakeErrorResponse(status.GetError()));
                    });
  };
  add_route("GET", "/v1/cells",
            MakeJsonResponse({{"cells", json::array()}, {"is_directory_reachable", nullptr}}),
            [context](ApiRequest request) { return ListCells(context->home, std::move(request)); });
  const HttpResponse refusal =
      MakeErrorResponse({ErrorCode::kNotFound, "the cluster is not part of a deployment of cells"});
  add_route("POST", "/v1/cells/rebuild-directory", refusal, [context](ApiRequest request) {
    return RebuildDirectory(context->rebuilder, std::move(request));
  });
  add_route("POST", "/v1/cells/{name}/retire-lost", refusal,
            [context](ApiRequest request) { return RetireLostCell(context->home, std::move(request)); });
  for (const auto& [action, state] :
       {std::pair("drain", CellState::kDraining), std::pair("activate", CellState::kActive),
        std::pair("retire", CellState::kRetired)}) {
    add_route("POST", fmt::format("/v1/cells/{{name}}/{}", action), refusal,
              [context, new_state = state](ApiRequest request) {
                return ChangeState(*context, new_state, std::move(request));
              });
  }
}

}  // namespace ronde
