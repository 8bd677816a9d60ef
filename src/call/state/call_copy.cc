#include "call/state/call_copy.h"

#include "base/io/await_transaction.h"
#include "cluster/cells/directory_keys.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// The first fields of `CallCopy`.
struct CopyOrigin {
  CellId cell{};
  uint32_t term = 0;

  RONDE_SERIALIZE(cell, term)
};

bool IsOfRunningTakeover(const CallCopy& copy, const CellTable& table) {
  const CellRecord* cell = table.FindCell(copy.cell);
  return cell != nullptr && cell->protection.state == ProtectionState::kLost &&
         cell->protection.partner == table.GetSelf().id && cell->protection.term == copy.term;
}

}  // namespace

std::string GetTakeoverKey(CellId cell_id, const CallId& call_id) {
  return fmt::format("{}{}/{}", kCallTakeoverPrefix, ToInteger(cell_id), call_id);
}

Result<CallCopy> DecodeCallCopy(const std::vector<MetadataEntry>& entries) {
  if (entries.empty()) return CallCopy();
  Result<CallCopy> copy = CallCopyFormat::Decode(entries[0].value, entries[0].key);
  if (copy) return copy;
  const Result<CopyOrigin> origin = RecordFormat<CopyOrigin, 1>::Decode(entries[0].value, entries[0].key);
  if (!origin) return origin.GetError();
  return CallCopy{origin->cell, origin->term};
}

bool IsInherited(const CallCopy& copy, const CellTable& table, uint32_t generation) {
  return IsOfRunningTakeover(copy, table) || IsInheritedFromBackup(copy, table, generation);
}

bool IsInheritedFromBackup(const CallCopy& copy, const CellTable& table, uint32_t generation) {
  const CellRecord* cell = table.FindCell(copy.cell);
  if (cell == nullptr || copy.partner_generation.value_or(generation) >= generation ||
      IsOfRunningTakeover(copy, table))
    return false;
  const CellProtection& protection = cell->protection;
  // Two cells that both inherit a regional call would each take the other for its home, and delete their
  // copies.
  if (protection.state == ProtectionState::kLost && protection.partner != table.GetSelf().id) return false;
  return protection.IsLost() || protection.loss_count > copy.loss_count;
}

bool IsCopiedKey(const CallId& call_id, std::string_view key) {
  return key == GetCallKey(kCallSettingsPrefix, call_id) || key.starts_with(GetSessionPrefix(call_id));
}

CallKeySet::CallKeySet(CallId call_id, std::string_view owner_prefix, Executor execute,
                       std::vector<MetadataCondition> conditions)
    : call_id_(std::move(call_id)),
      owner_key_(GetCallKey(owner_prefix, call_id_)),
      execute_(std::move(execute)),
      conditions_(std::move(conditions)) {}

Task<Status> CallKeySet::ReadOwner() {
  const MetadataTransaction read{.reads = {{owner_key_}}};
  Result<MetadataResponse> response = co_await AwaitTransaction(*this, read);
  if (!response) co_return response.GetError();
  owner_ = std::move(response->reads.at(0));
  co_return kOk;
}

// The pages need not be one snapshot, since a write between them changes the owner key.
Task<Result<std::map<std::string, std::string>>> CallKeySet::ReadKeys() {
  constexpr int kPageSize = 500;
  MetadataTransaction read{.reads = {{GetSessionPrefix(call_id_), true, "", kPageSize},
                                     {GetCallKey(kCallSettingsPrefix, call_id_)},
                                     {owner_key_}}};
  for (std::map<std::string, std::string> values;; read.reads.resize(1)) {
    Result<MetadataResponse> response = co_await AwaitTransaction(*this, read);
    if (!response) co_return response.GetError();
    if (read.reads.size() > 1) {
      owner_ = std::move(response->reads.at(2));
      response->reads.pop_back();
    }
    for (std::vector<MetadataEntry>& entries : response->reads) {
      for (MetadataEntry& entry : entries) values[entry.key] = std::move(entry.value);
    }
    if (std::ssize(response->reads.at(0)) < kPageSize) co_return values;
    read.reads[0].start_after = response->reads[0].back().key;
  }
}

Task<Status> CallKeySet::WriteKeys(std::vector<MetadataWrite> writes, std::string interim_value,
                                   std::optional<std::string> owner_value, Limits limits) {
  for (size_t index = 0;;) {
    MetadataTransaction transaction{.conditions = conditions_};
    transaction.conditions.push_back({owner_key_, GetKeyRevision(owner_)});
    for (size_t size = 0;
         index < writes.size() && transaction.writes.size() < limits.write_count && size < limits.size;) {
      size += writes[index].value ? writes[index].value->size() : 0;
      transaction.writes.push_back(std::move(writes[index++]));
    }
    const std::optional<std::string> value = index == writes.size() ? owner_value : interim_value;
    transaction.writes.push_back({owner_key_, value});
    const Result<MetadataResponse> response = co_await AwaitTransaction(*this, transaction);
    if (!response) co_return response.GetError();
    if (!response->conditions_held)
      co_return Error{ErrorCode::kUnavailable,
                      fmt::format("a condition of the write of key={} has failed", owner_key_)};
    owner_.clear();
    if (value) owner_.push_back({owner_key_, *value, response->revision});
    if (index == writes.size()) co_return kOk;
  }
}

Task<Status> CallKeySet::DeleteKeys(const std::map<std::string, std::string>& values,
                                    std::string interim_value) {
  return DeleteKeys(values, std::move(interim_value), std::nullopt);
}

Task<Status> CallKeySet::DeleteKeys(const std::map<std::string, std::string>& values,
                                    std::string interim_value, std::optional<MetadataWrite> last_write) {
  std::vector<MetadataWrite> writes{{GetCallKey(kActiveCallPrefix, call_id_)},
                                    {GetCallKey(kCreatedCallPrefix, call_id_)}};
  for (const auto& [key, value] : values) writes.push_back({key});
  if (last_write) writes.push_back(*std::move(last_write));
  return WriteKeys(std::move(writes), std::move(interim_value), std::nullopt, Limits());
}

Task<Status> DeleteCallCopy(CallId call_id, CallKeySet::Executor execute,
                            std::vector<MetadataCondition> conditions,
                            std::function<bool(const CallCopy&)> is_obsolete) {
  conditions.push_back({GetCallKey(kCallHeadPrefix, call_id), 0});
  CallKeySet keys(call_id, kCallCopyPrefix, std::move(execute), std::move(conditions));
  const Result<std::map<std::string, std::string>> values = co_await keys.ReadKeys();
  const Result<CallCopy> copy = values ? DecodeCallCopy(keys.GetOwner()) : values.GetError();
  if (!copy) co_return copy.GetError();
  if (keys.GetOwner().empty()) co_return kOk;
  if (!is_obsolete(*copy))
    co_return Error{ErrorCode::kUnavailable, fmt::format("the copy of call_id={} is in use", call_id)};
  const std::string interim_value = CallCopyFormat::Encode({copy->cell});
  co_return co_await keys.DeleteKeys(*values, interim_value);
}

}  // namespace ronde
