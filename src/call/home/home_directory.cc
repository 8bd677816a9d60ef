#include "call/home/home_directory.h"

#include "base/hash.h"
#include "base/io/await_transaction.h"
#include "call/home/home_claim.h"
#include "cluster/cells/directory_keys.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

struct HomeCommandRequest {
  static constexpr MessageType kType{"home.command", PriorityChannel::kControl};
  // The home. If it is the receiver's cell, that has committed `action`.
  using Response = CellId;

  CallId call_id;
  CommandRequest::Action action;

  RONDE_SERIALIZE(call_id, action)
};

// To any node of the partner, which runs it in its cell's etcd.
struct PartnerTransaction {
  static constexpr MessageType kType{"home.partner_transaction", PriorityChannel::kControl};
  using Response = MetadataResponse;

  MetadataTransaction transaction;

  RONDE_SERIALIZE(transaction)
};

// The next attempt goes to another node.
constexpr TimeDelta kPartnerTimeout = 250ms;
constexpr TimeDelta kCacheLifetime = 30s;
constexpr size_t kMaxCacheSize = 20'000;
// A new call passes over a cell that takes longer, unless no other cell of the region is left.
constexpr TimeDelta kQuickServiceTime = 250ms;
// Covers the election of an etcd leader.
constexpr TimeDelta kLastServiceTime = 900ms;
// Covers the controller's wait for a commit.
constexpr TimeDelta kCommandServiceTime = 2500ms;
// Most commits of the directory are faster, so few lookups ask every cell.
constexpr TimeDelta kDirectoryDelay = 500ms;

bool HasRoomOrHead(const HomeProbeResponse& response) {
  return response.has_head || response.admission == CellAdmission::kAccepts;
}

}  // namespace

HomeDirectory::HomeDirectory(const HomeContext& context)
    : context_(context),
      controller_context_{context.scheduler, context.messenger,   context.membership,
                          context.counters,  /*history=*/nullptr, &context.metadata_store},
      prober_(context),
      command_handler_(context.messenger.RegisterRequestHandler<HomeCommandRequest>(
          [this](const MessageSender&, HomeCommandRequest request, const auto& responder) {
            tasks_.AddTask(ExecuteLocally(std::move(request.call_id), std::move(request.action)), responder);
          })),
      partner_handler_(context.messenger.RegisterRequestHandler<PartnerTransaction>(
          [this](const MessageSender&, PartnerTransaction request, const auto& responder) {
            context_.metadata_store.ExecuteTransaction(std::move(request.transaction), responder);
          })),
      tasks_(context.scheduler) {}

std::optional<CellId> HomeDirectory::FindCachedHome(const CallId& call_id) const {
  const auto entry = cache_.find(call_id);
  if (entry == cache_.end() || entry->second.expiry_time <= context_.scheduler.GetNow()) return std::nullopt;
  if (context_.GetTable().FindCell(entry->second.cell_id)->protection.loss_count != entry->second.loss_count)
    return std::nullopt;
  const CellId cell_id = context_.GetTable().FindSuccessor(entry->second.cell_id);
  if (context_.GetTable().FindCell(cell_id)->state == CellState::kRetired) return std::nullopt;
  return cell_id;
}

void HomeDirectory::CacheHome(const CallId& call_id, CellId cell_id) {
  const Timestamp now = context_.scheduler.GetNow();
  for (; !expiry_queue_.empty() &&
         (expiry_queue_.front().first <= now || expiry_queue_.size() >= kMaxCacheSize);
       expiry_queue_.pop_front()) {
    const auto entry = cache_.find(expiry_queue_.front().second);
    if (entry != cache_.end() && entry->second.expiry_time == expiry_queue_.front().first)
      cache_.erase(entry);
  }
  const CellRecord* cell = context_.GetTable().FindCell(cell_id);
  if (cell == nullptr) return;
  cache_[call_id] = {cell_id, now + kCacheLifetime, cell->protection.loss_count};
  expiry_queue_.emplace_back(now + kCacheLifetime, call_id);
}

void HomeDirectory::InvalidateHome(const CallId& call_id) { cache_.erase(call_id); }

void HomeDirectory::ResolveHome(const CallId& call_id, HomeRequest request, Callback callback) {
  if (const std::optional<CellId> cell_id = FindCachedHome(call_id)) {
    context_.scheduler.ScheduleTask(context_.scheduler.GetNow(),
                                    guard_.Bind([cell_id, callback = std::move(callback)] {
                                      callback(std::optional(CallHome{*cell_id}));
                                    }));
    return;
  }
  const ResolutionKey key{call_id, request.may_create, request.pinned_region, request.preferred_region};
  std::vector<Callback>& callbacks = resolutions_[key];
  callbacks.push_back(std::move(callback));
  if (callbacks.size() > 1) return;
  context_.counters.Increment("home_resolutions");
  tasks_.AddTask(
      request.may_create ? FindOrCreateHome(call_id, std::move(request)) : FindHome(call_id),
      [this, key, call_id](Home home) {
        if (home && *home && context_.GetTable().FindCell(**home) == nullptr)
          home = MakeCellError(context_.GetTable(), **home, {.message = "the cell table lacks it"});
        if (home && *home) CacheHome(call_id, **home);
        const auto resolution = resolutions_.extract(key);
        for (const Callback& waiting : resolution.mapped()) {
          home ? waiting(*home ? std::optional(CallHome{**home}) : std::nullopt) : waiting(home.GetError());
        }
      });
}

std::vector<CellId> HomeDirectory::RankCells(const CallId& call_id, std::string_view region) const {
  std::vector<std::pair<uint64_t, CellId>> ranks;
  for (const CellRecord& cell : context_.GetTable().GetCells()) {
    if (cell.state != CellState::kRetired && !cell.protection.IsLost() &&
        (region.empty() || cell.region == region))
      ranks.emplace_back(ComputeHash(AsBytes(cell.name + "/" + call_id)), cell.id);
  }
  std::ranges::sort(ranks);
  std::vector<CellId> cell_ids(ranks.size());
  std::ranges::transform(ranks, cell_ids.begin(), [](const auto& rank) { return rank.second; });
  return cell_ids;
}

Task<HomeDirectory::Home> HomeDirectory::ReadClaim(CallId call_id) {
  const std::string key = GetClaimKey(call_id);
  const Result<MetadataResponse> response = co_await ReadKey(context_.directory, key);
  if (!response) co_return response.GetError();
  co_return DecodeClaim(response->reads.at(0), context_.GetTable());
}

Task<HomeDirectory::Home> HomeDirectory::AskCellsIfSlow(CallId call_id, Task<Home> request) {
  // The flag marks the result of `request`.
  Channel<std::pair<bool, Home>> results;
  const auto add_task = [&](bool is_request, Task<Home> task) {
    tasks_.AddTask(std::move(task), [is_request, callback = results.CreateCallback()](Home home) mutable {
      callback(std::pair(is_request, std::move(home)));
    });
  };
  const auto ask_cells = [&] { add_task(false, prober_.FindHead(RankCells(call_id, {}), {call_id})); };
  Timer timer(context_.scheduler, ask_cells);
  timer.StartAfter(kDirectoryDelay);
  add_task(true, std::move(request));
  std::optional<Error> request_error;
  for (int index = 0; index < 2; ++index) {
    const std::pair<bool, Home> result = co_await results.Receive();
    const auto& [is_request, home] = result;
    if (home && (is_request || *home)) co_return home;
    if (is_request) request_error = home.GetError();
    if (timer.IsRunning()) ask_cells();
    timer.Stop();
  }
  co_return *request_error;
}

Task<HomeDirectory::Home> HomeDirectory::FindHome(CallId call_id) {
  const std::string_view region = GetRegionOfCall(call_id);
  const HomeProbe probe{call_id};
  const std::vector<CellId> cell_ids =
      RankCells(call_id, region.empty() ? context_.GetSelf().region : region);
  // The directory lacks the calls of a first cell that is still joining.
  if (!region.empty() || context_.GetTable().GetCells().front().state == CellState::kJoining) {
    const std::vector<CellId> all_cell_ids = RankCells(call_id, region);
    co_return co_await prober_.FindHead(all_cell_ids, probe);
  }
  if (!cell_ids.empty() && !prober_.IsSuspected(cell_ids.front(), call_id)) {
    const Result<HomeProbeResponse> response =
        co_await prober_.ProbeCell(cell_ids.front(), probe, kQuickServiceTime);
    if (response && response->has_head) co_return std::optional(cell_ids.front());
  }
  const Task<Home> lookup = AskCellsIfSlow(call_id, ReadClaim(call_id));
  co_return co_await lookup;
}

Task<std::optional<CellProbeResult>> HomeDirectory::SelectCell(CallId call_id, std::string region) {
  std::vector<CellId> cell_ids = RankCells(call_id, region);
  std::erase_if(cell_ids, [&](CellId cell_id) { return prober_.IsSuspected(cell_id, call_id); });
  const HomeProbe probe{call_id};
  std::optional<CellProbeResult> full_cell;
  for (const CellId cell_id : cell_ids) {
    const TimeDelta service_time = cell_id == cell_ids.back() ? kLastServiceTime : kQuickServiceTime;
    const Result<HomeProbeResponse> response = co_await prober_.ProbeCell(cell_id, probe, service_time);
    if (response && HasRoomOrHead(*response)) co_return CellProbeResult{cell_id, response};
    if (response && response->admission == CellAdmission::kFull && !full_cell)
      full_cell = {cell_id, response};
  }
  co_return full_cell;
}

Task<HomeDirectory::Home> HomeDirectory::FindOrCreateHome(CallId call_id, HomeRequest request) {
  const CellTable& table = context_.GetTable();
  if (const std::string_view region = GetRegionOfCall(call_id); !region.empty())
    request.pinned_region = region;
  const bool is_pinned = !request.pinned_region.empty();
  std::string region = is_pinned ? request.pinned_region : request.preferred_region;
  if (region.empty()) region = table.GetSelf().region;
  if (is_pinned && std::ranges::count(table.GetCells(), region, &CellRecord::region) == 0) {
    co_return Error{ErrorCode::kInvalidArgument,
                    fmt::format("call_id={} needs region={:?}, which has no cell", call_id, region)};
  }
  std::optional<CellProbeResult> selection = co_await SelectCell(call_id, region);
  const HomeProbe probe{call_id};
  const std::function<bool(const HomeProbeResponse&)> is_match = HasRoomOrHead;
  if (!selection || (!is_pinned && !HasRoomOrHead(*selection->response))) {
    // The nearest region with room answers first. Suspected cells get another chance.
    const std::vector<CellId> cell_ids = RankCells(call_id, is_pinned ? region : "");
    const Result<std::optional<CellProbeResult>> nearest =
        co_await prober_.SearchCells(cell_ids, probe, is_match);
    if (nearest && *nearest && (*nearest)->response->has_head) co_return std::optional((*nearest)->cell_id);
    if (nearest && *nearest) {
      const std::string nearest_region = table.FindCell((*nearest)->cell_id)->region;
      selection = co_await SelectCell(call_id, nearest_region);
    }
  }
  if (selection && selection->response->has_head) co_return std::optional(selection->cell_id);
  // If all cells are full, one of them becomes the home, and its nodes refuse the clients that do not fit.
  if (selection) {
    const Task<Home> creation = AskCellsIfSlow(call_id, SendCommand(selection->cell_id, call_id, Barrier()));
    co_return co_await creation;
  }
  const Home home = co_await FindHome(call_id);
  if (home && *home) co_return home;
  co_return Error{
      ErrorCode::kUnavailable,
      fmt::format("no cell{} is reachable and takes new calls", is_pinned ? " of region=" + region : ""), 1s,
      "no_cell_available"};
}

Task<HomeDirectory::Home> HomeDirectory::SendCommand(CellId cell_id, CallId call_id,
                                                     CommandRequest::Action action) {
  const HomeCommandRequest request{call_id, std::move(action)};
  const Task<Result<CellId>> command =
      IsOwnJoiningCell(context_.GetTable(), cell_id)
          ? ExecuteLocally(call_id, request.action)
          : context_.CallCell(cell_id, call_id, request, kCommandServiceTime);
  const Result<CellId> home = co_await command;
  if (home) co_return std::optional(*home);
  co_return home.GetError().cause.empty() ? MakeCellError(context_.GetTable(), cell_id, home.GetError())
                                          : home.GetError();
}

Task<Result<CellId>> HomeDirectory::ExecuteLocally(CallId call_id, CommandRequest::Action action) {
  const Result<CommandResponse> response = co_await ExecuteCommand(controller_context_, call_id, action);
  if (response) co_return context_.GetSelf().id;
  // This node is usually the controller, whose claim has found the home.
  const std::optional<CellId> home = FindCachedHome(call_id);
  if (IsWrongHome(response.GetError()) && home && home != context_.GetSelf().id) co_return *home;
  co_return response.GetError();
}

Task<Status> HomeDirectory::ClaimHome(CallId call_id, Revision copy_revision,
                                      MetadataTransaction& transaction) {
  const Result<CellId> home =
      co_await ClaimHomeOfCall(context_, prober_, call_id, copy_revision, /*is_restored=*/false, transaction);
  if (!home) co_return home.GetError();
  if (*home == context_.GetSelf().id) {
    context_.counters.Increment("home_claims");
    co_return kOk;
  }
  CacheHome(call_id, *home);
  co_return MakeWrongHomeError(call_id);
}

Task<Result<bool>> HomeDirectory::ReclaimHome(CallId call_id, MetadataTransaction& transaction) {
  const Result<CellId> home = co_await ClaimHomeOfCall(context_, prober_, call_id, /*copy_revision=*/0,
                                                       /*is_restored=*/true, transaction);
  if (!home) co_return home.GetError();
  CacheHome(call_id, *home);
  co_return *home == context_.GetSelf().id;
}

void HomeDirectory::ExecuteInPartner(const CellProtection& protection, MetadataTransaction transaction,
                                     MetadataStore::Callback callback) {
  if (!transaction.writes.empty())
    transaction.conditions.push_back({GetVerdictKey(context_.GetSelf().id, protection.term), 0});
  context_.cells.CallCell(protection.partner, PartnerTransaction{std::move(transaction)}, kPartnerTimeout,
                          std::move(callback));
}

void HomeDirectory::ReportUploadAtHome(ReportUpload upload, std::function<void(Status)> callback) {
  ExecuteAtHome(*ParseCallId(upload.recording_id), upload, callback);
}

void HomeDirectory::ReportRestoredStopAtHome(const RecordingId& recording_id,
                                             std::function<void(Status)> callback) {
  ExecuteAtHome(*ParseCallId(recording_id), RecordingStopRequest{recording_id, /*is_restored=*/true},
                callback);
}

void HomeDirectory::ExecuteAtHome(const CallId& call_id, const CommandRequest::Action& action,
                                  const std::function<void(Status)>& callback) {
  const auto send_command = [=, this](const Result<std::optional<CallHome>>& home) {
    if (!home) return callback(home.GetError());
    tasks_.AddTask(SendCommand((*home)->cell, call_id, action), [=, this](const Home& result) {
      if (result && *result == (*home)->cell) return callback(kOk);
      InvalidateHome(call_id);
      callback(result ? MakeWrongHomeError(call_id) : result.GetError());
    });
  };
  ResolveHome(call_id, {.may_create = true}, send_command);
}

}  // namespace ronde
