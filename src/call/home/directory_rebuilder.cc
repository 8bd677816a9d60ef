#include "call/home/directory_rebuilder.h"

#include <spdlog/spdlog.h>

#include "base/io/await_transaction.h"
#include "call/home/home_claim.h"
#include "call/home/run_for_each.h"
#include "call/state/call_copy.h"
#include "call/state/call_keys.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr int kPageSize = 2000;
constexpr TimeDelta kPageServiceTime = 2s;
constexpr size_t kWritesPerTransaction = 100;
constexpr size_t kConcurrency = 32;
// Exceeds the changes of the table that no cell has copied.
constexpr uint32_t kVersionStep = 1000;

constexpr std::array kClaimPrefixes = {kClaimPrefix, kClaimIndexPrefix};

// The calls of a lost cell are in its partner, as heads or as copies.
bool CanHaveCalls(const CellRecord& cell) {
  return cell.state != CellState::kRetired && !cell.protection.IsLost();
}

}  // namespace

DirectoryRebuilder::DirectoryRebuilder(const HomeContext& context)
    : context_(context),
      handler_(context.messenger.RegisterRequestHandler<CellCallRequest>(
          [this](const MessageSender&, CellCallRequest request, const auto& responder) {
            tasks_.AddTask(ListLocalCalls(std::move(request)), responder);
          })),
      tasks_(context.scheduler) {}

Task<Result<CellCallPage>> DirectoryRebuilder::ListLocalCalls(CellCallRequest request) {
  if (request.start_after.empty()) {
    const Status status = co_await AbortClaims(context_);
    if (!status) co_return status.GetError();
  }
  const std::string prefix(request.lists_copies ? kCallCopyPrefix : kCallHeadPrefix);
  const MetadataTransaction read{
      .reads = {{std::string(kCellTableCopyKey)}, {prefix, true, request.start_after, kPageSize}}};
  const Result<MetadataResponse> response = co_await AwaitTransaction(context_.metadata_store, read);
  const Result<StoredCellTable> stored =
      response ? DecodeCellTable(response->reads.at(0)) : response.GetError();
  if (!stored) co_return stored.GetError();
  const CellTable table(stored->cells, context_.GetSelf().id);
  CellCallPage page{*stored};
  const std::vector<MetadataEntry>& entries = response->reads.at(1);
  for (const MetadataEntry& entry : entries) {
    const Result<CallCopy> copy = request.lists_copies ? DecodeCallCopy({entry}) : CallCopy();
    if (!copy) co_return copy.GetError();
    const CallId call_id = entry.key.substr(prefix.size());
    if (!GetRegionOfCall(call_id).empty() ||
        (request.lists_copies && !IsInherited(*copy, table, context_.GetGeneration())))
      continue;
    page.call_ids.push_back(call_id);
    if (request.lists_copies) {
      if (copy->partner_generation.value_or(table.FindCell(copy->cell)->protection.partner_generation) !=
          context_.GetGeneration())
        page.backup_sequences[call_id] = copy->head.sequence;
    } else if (IsHeadFromBackup(entry, context_.GetGeneration())) {
      page.backup_sequences[call_id] = CallHeadFormat::Decode(entry.value, entry.key)->sequence;
    }
  }
  if (std::ssize(entries) == kPageSize) page.next_start_after = entries.back().key;
  co_return page;
}

Task<Status> DirectoryRebuilder::CollectCalls(CellId cell_id, Homes& homes, StoredCellTable& table) {
  const std::string key = std::to_string(context_.scheduler.GenerateRandom());
  // A copy can become a head, but not the reverse.
  for (CellCallRequest request{.lists_copies = true};;) {
    const Result<CellCallPage> page = co_await context_.CallCell(cell_id, key, request, kPageServiceTime);
    if (!page) co_return MakeCellError(context_.GetTable(), cell_id, page.GetError());
    if (page->table.version > table.version) table = page->table;
    for (const CallId& call_id : page->call_ids) {
      Home candidate{cell_id};
      if (page->backup_sequences.contains(call_id))
        candidate.backup_sequence = page->backup_sequences.at(call_id);
      Home& home = homes.try_emplace(call_id, candidate).first->second;
      if (home.backup_sequence) {
        if (!candidate.backup_sequence || candidate.backup_sequence > home.backup_sequence) home = candidate;
      } else if (!candidate.backup_sequence && home.cell_id != cell_id) {
        co_return Error{ErrorCode::kConflict, fmt::format("call_id={} is in cell={} and in cell={}", call_id,
                                                          table.cells.at(ToInteger(home.cell_id)).name,
                                                          table.cells.at(ToInteger(cell_id)).name)};
      }
    }
    if (!page->next_start_after && !std::exchange(request.lists_copies, false)) co_return kOk;
    request.start_after = page->next_start_after.value_or("");
  }
}

Task<Status> DirectoryRebuilder::WriteKeys(const std::map<std::string, std::optional<std::string>>& values,
                                           Revision revision) {
  std::vector<MetadataTransaction> transactions;
  for (const auto& [key, value] : values) {
    if (transactions.empty() || transactions.back().writes.size() == kWritesPerTransaction)
      transactions.push_back({.conditions = {{std::string(kDirectoryDamageKey), revision}}});
    transactions.back().writes.push_back({key, value});
  }
  const std::function<Task<Status>(const MetadataTransaction&)> commit =
      [this](const MetadataTransaction& transaction) -> Task<Status> {
    const Result<bool> is_committed = co_await CommitTransaction(*this, transaction);
    if (!is_committed) co_return is_committed.GetError();
    if (*is_committed) co_return kOk;
    co_return Error{ErrorCode::kConflict, "a later rebuild of the directory has replaced this one"};
  };
  co_return co_await RunForEach(transactions, kConcurrency, commit);
}

Task<Status> DirectoryRebuilder::ProvideTable(uint64_t directory_version, Revision revision) {
  const std::string copy_key(kCellTableCopyKey);
  const Result<MetadataResponse> read = co_await ReadKey(context_.metadata_store, copy_key);
  const Result<StoredCellTable> copy = read ? DecodeCellTable(read->reads.at(0)) : read.GetError();
  if (!copy) co_return copy.GetError();
  if (copy->version <= directory_version) co_return kOk;
  const std::map<std::string, std::optional<std::string>> values{
      {std::string(kDirectoryTableKey), CellTableFormat::Encode(*copy)}};
  co_return co_await WriteKeys(values, revision);
}

Task<Result<size_t>> DirectoryRebuilder::RebuildDirectory() {
  const std::string damage_key(kDirectoryDamageKey);
  const std::string table_key(kDirectoryTableKey);
  const MetadataTransaction start{.conditions = {{damage_key, 0, MetadataCondition::Comparison::kNotEqual}},
                                  .writes = {{damage_key, ""}},
                                  .reads = {{table_key}}};
  const Result<MetadataResponse> started = co_await AwaitTransaction(*this, start);
  if (!started) co_return started.GetError();
  if (!started->conditions_held)
    co_return Error{ErrorCode::kConflict, "no cell has found that the directory has lost data"};
  const Result<StoredCellTable> restored = DecodeCellTable(started->reads.at(0));
  const uint64_t restored_version = restored ? restored->version : 0;
  Status status = co_await ProvideTable(restored_version, started->revision);
  if (!status) co_return status.GetError();

  // A newer copy of the table can name further cells.
  StoredCellTable table{0, context_.GetTable().GetCells()};
  Homes homes;
  for (std::optional<uint64_t> version; std::exchange(version, table.version) != table.version;) {
    homes.clear();
    const std::vector<CellRecord> cells = table.cells;
    Status result = kOk;
    for (const CellRecord& cell : cells) {
      if (!CanHaveCalls(cell)) continue;
      status = co_await CollectCalls(cell.id, homes, table);
      if (result) result = status;
    }
    if (!result && version == table.version) co_return result.GetError();
  }

  // A node may have learned of the end of a term that no copy shows.
  for (CellRecord& cell : table.cells) {
    if (cell.protection.IsLost()) continue;
    cell.protection.state = ProtectionState::kNone;
    cell.protection.term += kVersionStep;
  }
  table.version = std::max(table.version, restored_version) + kVersionStep;
  table.cells.front().rebuild_revision = started->revision;

  std::map<std::string, std::optional<std::string>> values;
  for (const std::string_view prefix : kClaimPrefixes) {
    const std::string prefix_text(prefix);
    const Result<std::vector<MetadataEntry>> entries = co_await ReadPrefix(*this, prefix_text);
    if (!entries) co_return entries.GetError();
    for (const MetadataEntry& entry : *entries) values[entry.key];
  }
  for (const auto& [call_id, home] : homes) {
    for (const MetadataWrite& write :
         CreateClaimWrite(call_id, table.cells[ToInteger(home.cell_id)], 0, true).writes)
      values[write.key] = write.value;
  }
  status = co_await WriteKeys(values, started->revision);
  if (!status) co_return status.GetError();

  // Each counter exceeds all that its cell has seen, since the version exceeds that of each earlier rebuild.
  values.clear();
  for (const CellRecord& cell : table.cells)
    values[GetWitnessKey(cell.name)] = WitnessFormat::Encode(table.version << 32);
  status = co_await WriteKeys(values, started->revision);
  values = {{table_key, CellTableFormat::Encode(table)}, {damage_key, std::nullopt}};
  if (status) status = co_await WriteKeys(values, started->revision);
  if (!status) co_return status.GetError();
  spdlog::info("event=directory_rebuilt call_count={}", homes.size());
  co_return homes.size();
}

}  // namespace ronde
