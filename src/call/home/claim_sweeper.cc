#include "call/home/claim_sweeper.h"

#include <spdlog/spdlog.h>

#include "base/io/await_transaction.h"
#include "call/home/home_claim.h"
#include "call/home/restore_publication.h"
#include "call/home/run_for_each.h"
#include "call/state/call_keys.h"
#include "cluster/cells/table_update.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// Only a node with the setting `cell` answers.
struct CellSettingProbe {
  static constexpr MessageType kType{"home.cell_setting_probe", PriorityChannel::kControl};
  using Response = std::monostate;
};

constexpr TimeDelta kJoinRetryDelay = 50ms;
constexpr TimeDelta kMaxJoinRetryDelay = 1s;
constexpr TimeDelta kNodeTimeout = 500ms;
// A sweep then has at most this many transactions in flight, which is a few batches.
constexpr size_t kConcurrency = 128;

}  // namespace

Task<Status> SetCellState(DirectoryClient& directory, CellId cell_id, CellState state,
                          std::function<Status(const StoredCellTable&)> check) {
  const TableEdit edit = [&](StoredCellTable& table) -> Status {
    CellState& current = table.cells[ToInteger(cell_id)].state;
    const Status status = current == state ? kOk : check(table);
    current = state;
    return status;
  };
  const Result<CellRecord> cell = co_await UpdateCellTable(directory, cell_id, edit);
  co_return cell ? Status(kOk) : cell.GetError();
}

ClaimSweeper::ClaimSweeper(const HomeContext& context, std::function<Task<Status>()> import_other_data)
    : context_(context),
      import_other_data_(std::move(import_other_data)),
      handler_(context.messenger.RegisterRequestHandler<CellSettingProbe>(
          [](const MessageSender&, const CellSettingProbe&, const auto& responder) { responder(kOk); })),
      sweeps_(RunSweeps()) {}

Task<bool> ClaimSweeper::RunSweeps() {
  std::string logged_problem;
  // After a restore, other cells keep the participants of a call that the backup lacks until its release.
  const std::optional<RestoreRecord> restore = context_.membership.GetRestore();
  bool has_swept = false;
  for (TimeDelta join_delay = kJoinRetryDelay;; join_delay = std::min(2 * join_delay, kMaxJoinRetryDelay)) {
    const bool follows_restore =
        !has_swept && restore && context_.scheduler.GetWallTime() - restore->time < kInterval;
    TimeDelta delay = follows_restore ? kMaxJoinRetryDelay : kInterval;
    if (context_.GetSelf().state == CellState::kJoining) delay = join_delay;
    co_await SleepFor(context_.scheduler, delay);
    if (!context_.membership.IsResponsibleFor(kSweepKey) || context_.GetSelf().state == CellState::kRetired)
      continue;
    const Task<Status> sweep =
        context_.GetSelf().state == CellState::kJoining ? JoinDeployment() : ReleaseClaims();
    const Status status = co_await sweep;
    has_swept |= status.IsOk();
    const std::string problem = status ? "" : status.GetError().message;
    if (!problem.empty() && problem != logged_problem && join_delay == kMaxJoinRetryDelay) {
      spdlog::warn("event=claim_sweep_failed state={} cause={:?}", GetName(context_.GetSelf().state),
                   problem);
      logged_problem = problem;
    }
  }
}

Task<Status> ClaimSweeper::CheckNodes() {
  // The membership view may lack a node that has just registered.
  const std::string prefix(kNodePrefix);
  const Result<std::vector<MetadataEntry>> entries = co_await ReadPrefix(context_.metadata_store, prefix);
  if (!entries) co_return entries.GetError();
  Channel<Status> answers;
  for (const MetadataEntry& entry : *entries) {
    const Result<NodeRecord> node = DecodeNodeRecord(entry);
    if (!node) co_return node.GetError();
    context_.messenger.Call(node->identity.id, CellSettingProbe(), kNodeTimeout, answers.CreateCallback());
  }
  for (size_t index = 0; index < entries->size(); ++index) {
    const Status status = co_await answers.Receive();
    if (!status)
      co_return Error{ErrorCode::kUnavailable,
                      "a node may lack the setting cell: " + status.GetError().message};
  }
  co_return kOk;
}

Task<Status> ClaimSweeper::ImportHead(CallId call_id) {
  const CellRecord self = context_.GetSelf();
  const Error conflict{ErrorCode::kConflict, fmt::format("call_id={} belongs to another cell", call_id)};
  if (const std::string_view region = GetRegionOfCall(call_id); !region.empty())
    co_return region == self.region&& self.id == CellId{0} ? Status(kOk) : conflict;
  MetadataTransaction claim = CreateClaimWrite(call_id, self, 0, true);
  claim.reads.push_back({GetClaimKey(call_id)});
  const Result<MetadataResponse> response = co_await AwaitTransaction(context_.directory, claim);
  const Result<std::optional<CellId>> owner =
      response ? DecodeClaim(response->reads.at(0), context_.GetTable()) : response.GetError();
  if (!owner) co_return owner.GetError();
  co_return *owner == self.id ? Status(kOk) : conflict;
}

Task<Status> ClaimSweeper::JoinDeployment() {
  const CellId self = context_.GetSelf().id;
  if (self != CellId{0} && context_.GetTable().GetCells().front().state == CellState::kJoining)
    co_return Error{ErrorCode::kUnavailable, "the first cell is still joining"};
  Status status = co_await CheckNodes();
  if (status) status = co_await PublishRestore(context_);
  if (status) status = co_await AbortClaims(context_);
  // A node that registers from now on finds the sweep key, and joins the cell. See `LookUpCellName`.
  if (status) status = co_await CheckNodes();
  if (status) status = co_await import_other_data_();
  if (!status) co_return status;
  const std::string prefix(kCallHeadPrefix);
  const Result<std::vector<MetadataEntry>> heads = co_await ReadPrefix(context_.metadata_store, prefix);
  if (!heads) co_return heads.GetError();
  const std::function<Task<Status>(const MetadataEntry&)> import_head = [&](const MetadataEntry& head) {
    return ImportHead(head.key.substr(prefix.size()));
  };
  status = co_await RunForEach(*heads, kConcurrency, import_head);
  if (!status) co_return status;
  const std::function<Status(const StoredCellTable&)> check = [self](const StoredCellTable& table) -> Status {
    if (table.cells[ToInteger(self)].state == CellState::kJoining) return kOk;
    return Error{ErrorCode::kConflict, "the cell has already joined"};
  };
  co_return co_await SetCellState(context_.directory, self, CellState::kActive, check);
}

Task<Status> ClaimSweeper::ReleaseClaims() {
  // The call of a released claim can get another home, which must have the cutoff by then.
  Status status = co_await PublishRestore(context_);
  if (status) status = co_await DeleteIntents();
  if (!status) co_return status;
  const std::string prefix = GetClaimIndexPrefix(context_.GetSelf().id);
  const Result<std::vector<MetadataEntry>> claims = co_await ReadPrefix(context_.directory, prefix);
  if (!claims) co_return claims.GetError();
  if (claims->empty()) co_return kOk;
  status = co_await AbortClaims(context_);
  if (!status) co_return status;
  const std::function<Task<Status>(const MetadataEntry&)> release_claim = [&](const MetadataEntry& claim) {
    return ReleaseClaim(context_, claim.key.substr(prefix.size()), claim.revision);
  };
  co_return co_await RunForEach(*claims, kConcurrency, release_claim);
}

// They remain from claims that found another home or failed. Deleting one in use only repeats its claim.
Task<Status> ClaimSweeper::DeleteIntents() {
  const std::string prefix(kIntentPrefix);
  const Result<std::vector<MetadataEntry>> intents = co_await ReadPrefix(context_.metadata_store, prefix);
  if (!intents) co_return intents.GetError();
  for (const MetadataEntry& intent : *intents) {
    const MetadataTransaction deletion{.conditions = {{intent.key, intent.revision}},
                                       .writes = {{intent.key}}};
    const Result<bool> is_deleted = co_await CommitTransaction(context_.metadata_store, deletion);
    if (!is_deleted) co_return is_deleted.GetError();
  }
  co_return kOk;
}

}  // namespace ronde
