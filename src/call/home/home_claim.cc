#include "call/home/home_claim.h"

#include "base/io/await_transaction.h"
#include "call/state/call_copy.h"
#include "call/state/call_keys.h"
#include "call/state/event_routing.h"
#include "cluster/cells/claim_guard.h"
#include "cluster/cells/directory_keys.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// Each attempt but the last fails only if another has succeeded.
constexpr int kMaxAttemptCount = 4;

// A claim outlasts the call's webhook events, so that those of its next home do not overtake them.
Task<Result<bool>> HasState(MetadataStore& store, CallId call_id) {
  MetadataTransaction read{.reads = CreateOutboxReads(call_id)};
  read.reads.push_back({GetCallKey(kCallHeadPrefix, call_id)});
  read.reads.push_back({GetCallKey(kCallCopyPrefix, call_id)});
  const Result<MetadataResponse> response = co_await AwaitTransaction(store, read);
  if (!response) co_return response.GetError();
  co_return !std::ranges::all_of(response->reads, &std::vector<MetadataEntry>::empty);
}

// A cell must be able to complete a takeover, also while it drains.
bool MayCreateHeads(const CellTable& table) {
  return MayClaimCalls(table.GetSelf()) || IsTakingOver(table.GetCells(), table.GetSelf().id);
}

// The claim is always written, also if it names this cell, so that a deletion in flight fails.
Task<Result<CellId>> ClaimInDirectory(const HomeContext& context, CallId call_id, const CellTable& table,
                                      bool may_write) {
  const CellRecord& self = table.GetSelf();
  std::vector<MetadataEntry> stored;
  for (int attempt_index = 0; attempt_index < kMaxAttemptCount; ++attempt_index) {
    MetadataTransaction claim =
        may_write ? CreateClaimWrite(call_id, self, GetKeyRevision(stored), true) : MetadataTransaction();
    if (may_write && !stored.empty()) {
      if (const CellId previous = ClaimFormat::Decode(stored[0].value, stored[0].key)->cell;
          previous != self.id)
        claim.writes.push_back({GetClaimIndexPrefix(previous) + call_id});
    }
    claim.reads.push_back({GetClaimKey(call_id)});
    const Result<MetadataResponse> response = co_await AwaitTransaction(context.directory, claim);
    if (!response) co_return response.GetError();
    if (may_write && response->conditions_held) co_return self.id;
    stored = response->reads.at(0);
    const Result<std::optional<CellId>> owner = DecodeClaim(stored, table);
    if (!owner) co_return owner.GetError();
    if (*owner && *owner != self.id) co_return **owner;
    if (may_write) continue;
    // Another cell can start the call only once this one has released it.
    if (!*owner || self.state != CellState::kDraining) co_return MakeWrongHomeError(call_id);
    const Revision revision = GetKeyRevision(stored);
    Status status = co_await AbortClaims(context);
    if (status) status = co_await ReleaseClaim(context, call_id, revision);
    co_return status ? MakeWrongHomeError(call_id) : status.GetError();
  }
  co_return Error{ErrorCode::kUnavailable, fmt::format("the claim of call_id={} keeps changing", call_id)};
}

Task<Result<CellId>> ClaimInRegion(CellProber& prober, CallId call_id, const CellTable& table,
                                   bool may_write) {
  const CellRecord& self = table.GetSelf();
  const HomeProbe probe{call_id, self.id, self.protection.loss_count, ListLostTerms(table)};
  std::vector<CellId> cell_ids = table.ListOtherCells(self.region);
  std::erase_if(cell_ids, [&](CellId cell_id) { return table.FindCell(cell_id)->protection.IsLost(); });
  const Result<std::optional<CellId>> owner = co_await prober.FindHead(cell_ids, probe);
  if (!owner) co_return owner.GetError();
  if (!*owner && !may_write) co_return MakeWrongHomeError(call_id);
  co_return owner->value_or(self.id);
}

// A backup also has an old copy of the table, with which a claim would be void.
Task<Status> CheckLossCount(const HomeContext& context, const CellRecord& self) {
  const std::string key(kDirectoryTableKey);
  const Result<MetadataResponse> response = co_await ReadKey(context.directory, key);
  const Result<StoredCellTable> stored =
      response ? DecodeCellTable(response->reads.at(0)) : response.GetError();
  if (!stored) co_return stored.GetError();
  const size_t index = ToInteger(self.id);
  if (index < stored->cells.size() && !stored->cells[index].protection.IsLost() &&
      stored->cells[index].protection.loss_count == self.protection.loss_count)
    co_return kOk;
  co_return Error{ErrorCode::kUnavailable,
                  fmt::format("cell={} has been lost since its copy of the cell table", self.name)};
}

}  // namespace

Result<std::optional<CellId>> DecodeClaim(const std::vector<MetadataEntry>& entries, const CellTable& table) {
  if (entries.empty()) return std::optional<CellId>();
  const Result<HomeClaim> claim = ClaimFormat::Decode(entries[0].value, entries[0].key);
  if (!claim) return claim.GetError();
  const CellRecord* cell = table.FindCell(claim->cell);
  // The claim can be newer than the table.
  if (cell == nullptr || claim->loss_count > cell->protection.loss_count) return std::optional(claim->cell);
  const CellProtection& protection = cell->protection;
  if (cell->state == CellState::kRetired || claim->loss_count < protection.loss_count ||
      protection.state == ProtectionState::kMoved)
    return std::optional<CellId>();
  return std::optional(protection.state == ProtectionState::kLost ? protection.partner : claim->cell);
}

MetadataTransaction CreateClaimWrite(const CallId& call_id, const CellRecord& cell, Revision revision,
                                     bool exists) {
  MetadataTransaction transaction{
      .conditions = {{GetClaimKey(call_id), revision}},
      .writes = {{GetClaimKey(call_id)}, {GetClaimIndexPrefix(cell.id) + call_id}}};
  if (exists) {
    transaction.writes[0].value = ClaimFormat::Encode({cell.id, cell.protection.loss_count});
    transaction.writes[1].value = "";
  }
  return transaction;
}

Task<Status> AbortClaims(const HomeContext& context) {
  const MetadataTransaction write{.writes = {{std::string(kSweepKey), ""}}};
  const Result<bool> is_committed = co_await CommitTransaction(context.metadata_store, write);
  co_return is_committed ? Status(kOk) : is_committed.GetError();
}

Task<Status> ReleaseClaim(const HomeContext& context, CallId call_id, Revision revision) {
  const Result<bool> has_state = co_await HasState(context.metadata_store, call_id);
  if (!has_state) co_return has_state.GetError();
  if (*has_state) co_return kOk;
  const MetadataTransaction deletion = CreateClaimWrite(call_id, context.GetSelf(), revision, false);
  const Result<bool> is_deleted = co_await CommitTransaction(context.directory, deletion);
  if (!is_deleted) co_return is_deleted.GetError();
  if (*is_deleted) context.counters.Increment("home_claims_released");
  co_return kOk;
}

Task<Result<CellId>> ClaimHomeOfCall(const HomeContext& context, CellProber& prober, CallId call_id,
                                     Revision copy_revision, bool is_restored,
                                     MetadataTransaction& transaction) {
  const std::string_view region = GetRegionOfCall(call_id);
  if (!region.empty() && region != context.GetSelf().region) co_return MakeWrongHomeError(call_id);
  const std::string copy_key = GetCallKey(kCallCopyPrefix, call_id);
  MetadataTransaction first{.reads = {{std::string(kCellTableCopyKey)},
                                      {std::string(kSweepKey)},
                                      {copy_key},
                                      {std::string(kClaimGuardKey)}}};
  if (!region.empty()) first.writes.push_back({GetIntentKey(call_id), ""});
  const Result<MetadataResponse> response = co_await AwaitTransaction(context.metadata_store, first);
  if (!response) co_return Error{ErrorCode::kUnavailable, response.GetError().message};
  const Result<StoredCellTable> stored = DecodeCellTable(response->reads.at(0));
  const Result<CallCopy> copy = stored ? DecodeCallCopy(response->reads.at(2)) : stored.GetError();
  if (!copy) co_return copy.GetError();
  // This node's cache of the table may be behind the copy, which the conditions refer to.
  const CellTable table(stored->cells, context.GetSelf().id);
  const CellRecord& self = table.GetSelf();
  if (self.state == CellState::kRetired || self.protection.IsLost()) co_return MakeWrongHomeError(call_id);
  const Revision stored_copy_revision = GetKeyRevision(response->reads[2]);
  if (copy_revision != (IsInherited(*copy, table, context.GetGeneration()) ? stored_copy_revision : 0))
    co_return Error{ErrorCode::kUnavailable,
                    fmt::format("the copy of call_id={} must be read again", call_id)};

  std::vector<MetadataCondition> conditions{
      {std::string(kClaimGuardKey), GetKeyRevision(response->reads.at(3))}};
  if (region.empty()) {
    conditions.push_back({std::string(kSweepKey), GetKeyRevision(response->reads.at(1))});
  } else {
    conditions.push_back({GetIntentKey(call_id), response->revision});
    transaction.writes.push_back({GetIntentKey(call_id)});
  }
  if (is_restored && region.empty()) {
    const Status status = co_await CheckLossCount(context, self);
    if (!status) co_return status.GetError();
  }
  const bool may_write = is_restored || copy_revision != 0 || MayCreateHeads(table);
  const Task<Result<CellId>> claim = region.empty() ? ClaimInDirectory(context, call_id, table, may_write)
                                                    : ClaimInRegion(prober, call_id, table, may_write);
  const Result<CellId> home = co_await claim;
  if (!home) co_return home;

  // The cell of such a copy has no head: the call has no home, or has had another since.
  if (stored_copy_revision != 0 && (*home == self.id) == (copy_revision == 0)) {
    const CallKeySet::Executor execute = context.CreateExecutor();
    const std::function<bool(const CallCopy&)> is_obsolete = [](const CallCopy&) { return true; };
    const Status status = co_await DeleteCallCopy(call_id, execute, conditions, is_obsolete);
    if (!status) co_return status.GetError();
  }
  std::ranges::copy(conditions, std::back_inserter(transaction.conditions));
  transaction.conditions.push_back({copy_key, copy_revision});
  if (copy_revision != 0) transaction.writes.push_back({copy_key});
  co_return home;
}

}  // namespace ronde
