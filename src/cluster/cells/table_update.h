#pragma once

#include "base/io/task.h"
#include "cluster/cells/directory_client.h"
#include "cluster/cells/directory_keys.h"

namespace ronde {

// Edits the directory's current table, and runs again after each conflict. The table has the row `cell_id`.
using TableEdit = std::function<Status(StoredCellTable& table)>;

// Applies `edit` by compare-and-swap, and returns the resulting row of `cell_id`. An edit without an effect
// writes nothing. `table_entries` is an earlier read of the table's key, which saves a transaction unless the
// table has changed.
Task<Result<CellRecord>> UpdateCellTable(DirectoryClient& directory, CellId cell_id, TableEdit edit,
                                         std::vector<MetadataEntry> table_entries);
Task<Result<CellRecord>> UpdateCellTable(DirectoryClient& directory, CellId cell_id, TableEdit edit);

// Ends the cell's protection if it is still in `term`, and the cell is not lost.
Task<Result<CellRecord>> EndProtection(DirectoryClient& directory, CellId cell_id, uint32_t term,
                                       std::vector<MetadataEntry> table_entries);
Task<Result<CellRecord>> EndProtection(DirectoryClient& directory, CellId cell_id, uint32_t term);

}  // namespace ronde
