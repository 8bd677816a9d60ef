#include "gateway/sip/deployment_pin_store.h"

#include "base/io/await_transaction.h"
#include "call/home/restore_publication.h"
#include "cluster/cells/directory_keys.h"
#include "gateway/sip/short_pin_store.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// Within the operations of one transaction.
constexpr size_t kImportBatchSize = 60;

}  // namespace

void DeploymentPinStore::ExecuteTransaction(MetadataTransaction transaction, Callback callback) {
  if (context_.GetSelf().state != CellState::kJoining) {
    if (IsRestorePublished(context_))
      return context_.directory.ExecuteTransaction(std::move(transaction), std::move(callback));
    context_.scheduler.ScheduleTask(
        context_.scheduler.GetNow(), guard_.Bind([callback = std::move(callback)] {
          callback(Error{ErrorCode::kUnavailable,
                         "the cell was restored, and has yet to suspend the PINs in the directory", 1s});
        }));
    return;
  }
  const bool is_first = context_.GetSelf().id == CellId{0};
  // A later cell must issue no PIN that the directory may have.
  if (!is_first) transaction.writes.clear();
  transaction.conditions.push_back({std::string(kSweepKey), 0});
  transaction.reads.push_back({std::string(kSweepKey)});
  context_.metadata_store.ExecuteTransaction(
      std::move(transaction), [is_first, callback = std::move(callback)](Result<MetadataResponse> response) {
        if (response && (!is_first || !response->reads.back().empty()))
          return callback(Error{ErrorCode::kUnavailable, "the cell is moving its PINs to the directory", 1s});
        if (response) response->reads.pop_back();
        callback(std::move(response));
      });
}

Registration DeploymentPinStore::WatchPrefix(std::string prefix,
                                             std::function<void(const MetadataChanges&)> callback) {
  return context_.metadata_store.WatchPrefix(std::move(prefix), std::move(callback));
}

Revision DeploymentPinStore::GetMinRevision() const {
  const std::optional<RestoreRecord>& restore = context_.membership.GetRestore();
  if (context_.GetSelf().state == CellState::kJoining) return restore ? restore->revision : 0;
  return context_.GetTable().GetCells().front().rebuild_revision;
}

Task<Status> DeploymentPinStore::ImportPins() {
  const std::string prefix(kShortPinPrefix);
  const std::string confirmation_key(kPinConfirmationKey);
  const std::string table_key(kDirectoryTableKey);
  const Revision min_revision = GetMinRevision();
  Result<std::vector<MetadataEntry>> pins = co_await ReadPrefix(context_.metadata_store, prefix);
  if (!pins || pins->empty()) co_return pins ? Status(kOk) : pins.GetError();
  const Result<MetadataResponse> confirmation = co_await ReadKey(context_.metadata_store, confirmation_key);
  if (!confirmation) co_return confirmation.GetError();
  if (GetKeyRevision(confirmation->reads.at(0)) < min_revision)
    std::erase_if(*pins, [&](const MetadataEntry& pin) { return pin.revision < min_revision; });
  const Result<MetadataResponse> table_read = co_await ReadKey(context_.directory, table_key);
  const Result<StoredCellTable> table =
      table_read ? DecodeCellTable(table_read->reads.at(0)) : table_read.GetError();
  if (!table) co_return table.GetError();
  // A repeat after the activation could bring a revoked PIN back.
  if (table->cells.at(ToInteger(context_.GetSelf().id)).state != CellState::kJoining) co_return kOk;
  for (size_t offset = 0; offset < pins->size(); offset += kImportBatchSize) {
    MetadataTransaction copy{.conditions = {{table_key, GetKeyRevision(table_read->reads[0])}}};
    const auto batch = std::span(*pins).subspan(offset, std::min(kImportBatchSize, pins->size() - offset));
    for (const MetadataEntry& pin : batch) {
      copy.conditions.push_back({pin.key, 0});
      copy.writes.push_back({pin.key, pin.value});
      copy.reads.push_back({pin.key});
    }
    const Result<MetadataResponse> response = co_await AwaitTransaction(context_.directory, copy);
    if (!response) co_return response.GetError();
    for (size_t index = 0; index < batch.size(); ++index) {
      const std::vector<MetadataEntry>& stored = response->reads.at(index);
      if (stored.empty() || stored[0].value != batch[index].value)
        co_return Error{ErrorCode::kConflict,
                        "the cell table has changed, or another cell has issued one of this cell's PINs"};
    }
  }
  co_return kOk;
}

}  // namespace ronde
