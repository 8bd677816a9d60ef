#include "cluster/cells/table_update.h"

#include "base/io/await_transaction.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {

Task<Result<CellRecord>> UpdateCellTable(DirectoryClient& directory, CellId cell_id, TableEdit edit,
                                         std::vector<MetadataEntry> table_entries) {
  const std::string key(kDirectoryTableKey);
  if (table_entries.empty()) {
    const MetadataTransaction read{.reads = {{key}}, .priority = MetadataPriority::kUrgent};
    Result<MetadataResponse> response = co_await AwaitTransaction(directory, read);
    if (!response) co_return response.GetError();
    table_entries = std::move(response->reads.at(0));
  }
  while (true) {
    const Result<StoredCellTable> stored = DecodeCellTable(table_entries);
    if (!stored) co_return stored.GetError();
    if (ToInteger(cell_id) >= stored->cells.size())
      co_return MakeDirectoryError("its cell table lacks the cell");
    StoredCellTable table = *stored;
    if (const Status status = edit(table); !status) co_return status.GetError();
    if (table.cells == stored->cells) co_return table.cells[ToInteger(cell_id)];
    ++table.version;
    const MetadataTransaction change{.conditions = {{key, GetKeyRevision(table_entries)}},
                                     .writes = {{key, CellTableFormat::Encode(table)}},
                                     .reads = {{key}},
                                     .priority = MetadataPriority::kUrgent};
    Result<MetadataResponse> response = co_await AwaitTransaction(directory, change);
    if (!response) co_return response.GetError();
    if (response->conditions_held) co_return table.cells[ToInteger(cell_id)];
    table_entries = std::move(response->reads.at(0));
  }
}

Task<Result<CellRecord>> UpdateCellTable(DirectoryClient& directory, CellId cell_id, TableEdit edit) {
  return UpdateCellTable(directory, cell_id, std::move(edit), {});
}

Task<Result<CellRecord>> EndProtection(DirectoryClient& directory, CellId cell_id, uint32_t term,
                                       std::vector<MetadataEntry> table_entries) {
  return UpdateCellTable(
      directory, cell_id,
      [cell_id, term](StoredCellTable& table) {
        CellProtection& protection = table.cells[ToInteger(cell_id)].protection;
        if (protection.HasPartner() && protection.term == term) protection.state = ProtectionState::kNone;
        return kOk;
      },
      std::move(table_entries));
}

Task<Result<CellRecord>> EndProtection(DirectoryClient& directory, CellId cell_id, uint32_t term) {
  return EndProtection(directory, cell_id, term, {});
}

}  // namespace ronde
