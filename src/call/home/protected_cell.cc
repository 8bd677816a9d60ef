#include <spdlog/spdlog.h>

#include "base/io/await_transaction.h"
#include "call/controller/command_client.h"
#include "call/home/cell_protection.h"
#include "call/home/run_for_each.h"
#include "call/home/undone_commits.h"
#include "call/state/meter_confirmation.h"
#include "call/state/usage_heartbeat.h"
#include "cluster/cells/table_update.h"
#include "cluster/membership/membership_keys.h"
#include "cluster/membership/rendezvous_hash.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr std::string_view kRoleKey = "protected_cell";
constexpr TimeDelta kStepInterval = 100ms;
constexpr TimeDelta kNodeTimeout = 500ms;
// Outlasts the controller's own timeout.
constexpr TimeDelta kCallServiceTime = 2500ms;
// One batch of the metadata proxy.
constexpr size_t kConcurrency = 64;

}  // namespace

std::optional<CellId> SelectPartner(const std::vector<CellRecord>& cells, const CellRecord& cell) {
  if (cell.state != CellState::kActive && cell.state != CellState::kDraining) return std::nullopt;
  for (size_t offset = 1; offset < cells.size(); ++offset) {
    const CellRecord& other = cells[(ToInteger(cell.id) + offset) % cells.size()];
    if (other.region == cell.region && other.state == CellState::kActive && !other.protection.IsLost())
      return other.id;
  }
  return std::nullopt;
}

Task<Status> SecureCalls(const HomeContext& context, std::string_view prefix,
                         const std::vector<MetadataEntry>& entries) {
  const std::function<Task<Status>(const MetadataEntry&)> secure_call = [&](const MetadataEntry& entry) {
    const CallId call_id = entry.key.substr(prefix.size());
    return context.CallCell(context.GetSelf().id, call_id, SecureCallRequest{call_id}, kCallServiceTime);
  };
  co_return co_await RunForEach(entries, kConcurrency, secure_call);
}

ProtectedCell::ProtectedCell(const HomeContext& context, HomeClaimer& home, RecordingContext& recordings)
    : context_(context),
      home_(home),
      recordings_(recordings),
      handler_(context.messenger.RegisterRequestHandler<TermProbe>(
          [this](const MessageSender&, const TermProbe& probe, const auto& responder) {
            if (probe.term ? context_.lease.HasTerm(*probe.term) : context_.membership.HasLease())
              return responder(kOk);
            responder(Error{ErrorCode::kUnavailable, "a node lacks the lease of the cell's present term"});
          })),
      steps_(RunSteps()) {}

Task<bool> ProtectedCell::RunSteps() {
  for (std::string logged_problem;;) {
    co_await SleepFor(context_.scheduler, kStepInterval);
    const CellProtection protection = context_.GetSelf().protection;
    // No node of a lost cell has authority.
    if (protection.state == ProtectionState::kNone || protection.state == ProtectionState::kLost ||
        SelectNodeByHash(context_.membership.GetSchedulableNodes(), kRoleKey)->identity !=
            context_.membership.GetSelf().identity)
      continue;
    const Status status = co_await RunStep(protection);
    const std::string problem = status ? "" : status.GetError().message;
    if (std::exchange(logged_problem, problem) != problem && !status)
      spdlog::info("event=cell_protection_delayed state={} cause={:?}", GetName(protection.state), problem);
  }
}

Task<Status> ProtectedCell::RunStep(CellProtection protection) {
  if (protection.state == ProtectionState::kMoved) co_return co_await DiscardCalls(protection);
  const CellId self = context_.GetSelf().id;
  // After a restore of this cell's etcd, the copies are of other calls than it has.
  const bool is_restored =
      protection.state == ProtectionState::kProtected && protection.generation != context_.GetGeneration();
  if (is_restored ||
      SelectPartner(context_.GetTable().GetCells(), context_.GetSelf()) != protection.partner) {
    const Result<CellRecord> cell = co_await EndProtection(context_.directory, self, protection.term);
    co_return cell ? Status(kOk) : cell.GetError();
  }
  if (protection.state == ProtectionState::kCopying) co_return co_await CopyCalls(protection);
  co_return kOk;
}

// The view may lack a node that has registered before the term began.
Task<Status> ProtectedCell::ConfirmTerm(uint32_t term) {
  const std::string prefix(kNodePrefix);
  const Result<std::vector<MetadataEntry>> nodes = co_await ReadPrefix(context_.metadata_store, prefix);
  if (!nodes) co_return nodes.GetError();
  Channel<Status> answers;
  for (const MetadataEntry& entry : *nodes) {
    const Result<NodeRecord> node = DecodeNodeRecord(entry);
    if (!node) co_return node.GetError();
    context_.messenger.Call(node->identity.id, TermProbe{term}, kNodeTimeout, answers.CreateCallback());
  }
  for (size_t index = 0; index < nodes->size(); ++index) {
    const Status status = co_await answers.Receive();
    if (!status) co_return status;
  }
  co_return kOk;
}

// A change that a node confirms after `ConfirmTerm` is copied by that node, and an earlier one here.
Task<Status> ProtectedCell::CopyCalls(CellProtection protection) {
  Status status = co_await ConfirmTerm(protection.term);
  if (!status) co_return status;
  const std::string prefix(kCallHeadPrefix);
  const Result<std::vector<MetadataEntry>> heads = co_await ReadPrefix(context_.metadata_store, prefix);
  if (!heads) co_return heads.GetError();
  status = co_await SecureCalls(context_, prefix, *heads);
  if (!status) co_return status;
  const CellId self = context_.GetSelf().id;
  const TableEdit edit = [&](StoredCellTable& table) {
    CellProtection& current = table.cells[ToInteger(self)].protection;
    if (current != protection) return kOk;
    current.state = ProtectionState::kProtected;
    current.generation = context_.GetGeneration();
    return kOk;
  };
  const Result<CellRecord> cell = co_await UpdateCellTable(context_.directory, self, edit);
  co_return cell ? Status(kOk) : cell.GetError();
}

// The partner counts the call's usage from `takeover_time` on.
Task<Status> ProtectedCell::CloseMeter(std::string key, MetadataCondition table_condition,
                                       WallTime takeover_time) {
  const Result<MetadataResponse> response = co_await ReadKey(context_.metadata_store, key);
  if (!response) co_return response.GetError();
  if (response->reads.at(0).empty()) co_return kOk;
  const MetadataEntry& entry = response->reads[0][0];
  Result<UsageMeter> meter = UsageMeterFormat::Decode(entry.value, entry.key);
  if (!meter || meter->is_closed) co_return kOk;
  meter->CloseAt(takeover_time);
  const MetadataTransaction write{.conditions = {table_condition, {key, entry.revision}},
                                  .writes = {{key, UsageMeterFormat::Encode(*meter)}}};
  const Result<bool> is_committed = co_await CommitTransaction(context_.metadata_store, write);
  if (is_committed && *is_committed) co_return kOk;
  co_return Error{ErrorCode::kUnavailable, fmt::format("the meter with key={} may still be open", key)};
}

// The outbox stays, so the events that the cell had not delivered are late, and not lost.
Task<Status> ProtectedCell::DiscardCall(CallId call_id, MetadataCondition table_condition,
                                        WallTime takeover_time) {
  CallKeySet keys(call_id, kCallHeadPrefix, context_.CreateExecutor(), {table_condition});
  const Result<std::map<std::string, std::string>> values = co_await keys.ReadKeys();
  if (!values || keys.GetOwner().empty()) co_return values ? Status(kOk) : values.GetError();
  const MetadataEntry entry = keys.GetOwner()[0];
  const Result<CallHead> head = CallHeadFormat::Decode(entry.value, entry.key);
  // The recording may be one that the cell has started since another node has completed this step.
  const MetadataTransaction check{.conditions = {table_condition}};
  const Result<bool> is_current = co_await CommitTransaction(context_.metadata_store, check);
  if (!is_current || !*is_current)
    co_return Error{ErrorCode::kUnavailable, "the cell table may have changed"};
  if (head && head->recording) {
    const RecordingCatalog::Mutation stop = [&](RecordingRecord& record) {
      if (!record.SetStopTime(takeover_time, StopReason::kCellLost)) return RecordingCatalog::Change::kNone;
      if (head->recording->IsBound()) record.pending_edges = head->recording->speech_edges;
      return RecordingCatalog::Change::kWrite;
    };
    const Result<StoredRecording> stored =
        co_await recordings_.catalog.UpdateRecording(head->recording->id, stop);
    if (!stored && stored.GetError().code == ErrorCode::kUnavailable) co_return stored.GetError();
  }
  if (head) {
    const Status status = co_await RevertUndoneRecordingEdits(recordings_, home_, call_id, *head, *values);
    if (!status) co_return status;
  }
  if (head && head->meter) {
    const std::string meter_key = GetMeterKey(call_id, head->meter->number);
    const CellProtection protection = context_.GetSelf().protection;
    std::optional<TimeDelta> renewal_age;
    if (protection.renewal_time) renewal_age = protection.takeover_time - *protection.renewal_time;
    // What followed the last change of a backup's meter is unknown.
    Result<WallTime> end_time = WallTime();
    if (!IsHeadFromBackup(entry, context_.GetGeneration())) {
      end_time = co_await FindUsageEnd(context_.metadata_store, head->controller,
                                       GetConfirmationTime(*head->meter), takeover_time, renewal_age);
    }
    if (!end_time) co_return end_time.GetError();
    const Status status = co_await CloseMeter(meter_key, table_condition, *end_time);
    if (!status) co_return status;
  }
  co_return co_await keys.DeleteKeys(*values, entry.value);
}

Task<Status> ProtectedCell::DiscardCalls(CellProtection protection) {
  const CellId self = context_.GetSelf().id;
  const std::string table_key(kCellTableCopyKey);
  const Result<MetadataResponse> response = co_await ReadKey(context_.metadata_store, table_key);
  const Result<StoredCellTable> copy =
      response ? DecodeCellTable(response->reads.at(0)) : response.GetError();
  if (!copy) co_return copy.GetError();
  if (copy->cells.at(ToInteger(self)).protection != protection) co_return kOk;
  const std::string prefix(kCallHeadPrefix);
  const Result<std::vector<MetadataEntry>> heads = co_await ReadPrefix(context_.metadata_store, prefix);
  if (!heads) co_return heads.GetError();
  const std::function<Task<Status>(const MetadataEntry&)> discard_call = [&](const MetadataEntry& head) {
    return DiscardCall(head.key.substr(prefix.size()), {table_key, GetKeyRevision(response->reads[0])},
                       protection.GetTakeoverTimeInLostCell());
  };
  const Status status = co_await RunForEach(*heads, kConcurrency, discard_call);
  if (!status) co_return status;
  const TableEdit edit = [&](StoredCellTable& table) {
    CellProtection& current = table.cells[ToInteger(self)].protection;
    if (current != protection) return kOk;
    current.state = ProtectionState::kNone;
    ++current.loss_count;
    return kOk;
  };
  const Result<CellRecord> cell = co_await UpdateCellTable(context_.directory, self, edit);
  if (cell) spdlog::info("event=cell_returned discarded_call_count={}", heads->size());
  co_return cell ? Status(kOk) : cell.GetError();
}

}  // namespace ronde
