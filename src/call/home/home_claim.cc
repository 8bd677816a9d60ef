#include "call/home/home_claim.h"

#include "base/io/await_transaction.h"
#include "call/state/call_keys.h"
#include "cluster/cells/directory_keys.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// Each attempt but the last fails only if another has succeeded.
constexpr int kMaxAttemptCount = 4;

// A claim outlasts the call's webhook events, so that those of its next home do not overtake them.
Task<Result<bool>> HasState(MetadataStore& store, CallId call_id) {
  const std::string outbox_prefix = GetOutboxPrefix(call_id);
  const std::string page_prefix = outbox_prefix.substr(0, GetOutboxShardPrefix(0).size()) + "~";
  const MetadataTransaction read{.reads = {{GetCallKey(kCallHeadPrefix, call_id)},
                                           {outbox_prefix, true, "", 1},
                                           {page_prefix, true, "", 1}}};
  const Result<MetadataResponse> response = co_await AwaitTransaction(store, read);
  if (!response) co_return response.GetError();
  co_return !std::ranges::all_of(response->reads, &std::vector<MetadataEntry>::empty);
}

// The claim is always written, also if it names this cell, so that a deletion in flight fails.
Task<Result<CellId>> ClaimInDirectory(const HomeContext& context, CallId call_id,
                                      std::vector<CellRecord> cells, CellRecord self) {
  Revision revision = 0;
  const bool may_write = MayClaimCalls(self);
  for (int attempt_index = 0; attempt_index < kMaxAttemptCount; ++attempt_index) {
    MetadataTransaction claim =
        may_write ? CreateClaimWrite(call_id, self.id, revision, true) : MetadataTransaction();
    claim.reads.push_back({GetClaimKey(call_id)});
    const Result<MetadataResponse> response = co_await AwaitTransaction(context.directory, claim);
    if (!response) co_return response.GetError();
    if (may_write && response->conditions_held) co_return self.id;
    const Result<std::optional<CellId>> owner = DecodeClaim(response->reads.at(0));
    if (!owner) co_return owner.GetError();
    const size_t owner_index = *owner ? ToInteger(**owner) : SIZE_MAX;
    const bool is_void =
        !*owner || (owner_index < cells.size() && cells[owner_index].state == CellState::kRetired);
    if (!is_void && *owner != self.id) co_return **owner;
    revision = GetKeyRevision(response->reads[0]);
    if (may_write) continue;
    // Another cell can start the call only once this one has released it.
    if (is_void || self.state != CellState::kDraining) co_return MakeWrongHomeError(call_id);
    Status status = co_await AbortClaims(context);
    if (status) status = co_await ReleaseClaim(context, call_id, revision);
    co_return status ? MakeWrongHomeError(call_id) : status.GetError();
  }
  co_return Error{ErrorCode::kUnavailable, fmt::format("the claim of call_id={} keeps changing", call_id)};
}

}  // namespace

Result<std::optional<CellId>> DecodeClaim(const std::vector<MetadataEntry>& entries) {
  if (entries.empty()) return std::optional<CellId>();
  const Result<CellId> cell_id = ClaimFormat::Decode(entries[0].value, entries[0].key);
  if (!cell_id) return cell_id.GetError();
  return std::optional(*cell_id);
}

MetadataTransaction CreateClaimWrite(const CallId& call_id, CellId cell_id, Revision revision, bool exists) {
  MetadataTransaction transaction{
      .conditions = {{GetClaimKey(call_id), revision}},
      .writes = {{GetClaimKey(call_id)}, {GetClaimIndexPrefix(cell_id) + call_id}}};
  if (exists) {
    transaction.writes[0].value = ClaimFormat::Encode(cell_id);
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
  const MetadataTransaction deletion = CreateClaimWrite(call_id, context.GetSelf().id, revision, false);
  const Result<bool> is_deleted = co_await CommitTransaction(context.directory, deletion);
  if (!is_deleted) co_return is_deleted.GetError();
  if (*is_deleted) context.counters.Increment("home_claims_released");
  co_return kOk;
}

Task<Result<CellId>> ClaimHomeOfCall(const HomeContext& context, CellProber& prober, CallId call_id,
                                     MetadataTransaction& transaction) {
  const std::string_view region = GetRegionOfCall(call_id);
  if (!region.empty() && region != context.GetSelf().region) co_return MakeWrongHomeError(call_id);
  MetadataTransaction first{.reads = {{std::string(kCellTableCopyKey)}, {std::string(kSweepKey)}}};
  if (!region.empty()) first.writes.push_back({GetIntentKey(call_id), ""});
  const Result<MetadataResponse> response = co_await AwaitTransaction(context.metadata_store, first);
  if (!response) co_return Error{ErrorCode::kUnavailable, response.GetError().message};
  const Result<StoredCellTable> stored = DecodeCellTable(response->reads.at(0));
  if (!stored) co_return stored.GetError();
  // This node's cache of the table may be behind the copy, which the conditions refer to.
  const CellTable table(stored->cells, context.GetSelf().id);
  const CellRecord& self = table.GetSelf();
  if (self.state == CellState::kRetired) co_return MakeWrongHomeError(call_id);
  transaction.conditions.push_back({std::string(kCellTableCopyKey), GetKeyRevision(response->reads[0])});
  if (region.empty()) {
    transaction.conditions.push_back({std::string(kSweepKey), GetKeyRevision(response->reads.at(1))});
    co_return co_await ClaimInDirectory(context, call_id, table.GetCells(), self);
  }
  transaction.conditions.push_back({GetIntentKey(call_id), response->revision});
  transaction.writes.push_back({GetIntentKey(call_id)});
  const HomeProbe probe{call_id, self.id};
  const std::vector<CellId> cell_ids = table.ListOtherCells(region);
  const Result<std::optional<CellId>> owner = co_await prober.FindHead(cell_ids, probe);
  if (!owner) co_return owner.GetError();
  if (!*owner && !MayClaimCalls(self)) co_return MakeWrongHomeError(call_id);
  co_return owner->value_or(self.id);
}

}  // namespace ronde
