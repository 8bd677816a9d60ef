#pragma once

// The directory has a copy of each cell's totals, which replaces them once the cell is retired:
//
//   /ronde/directory/usage/<tenant>/<cell>/<block>  UsageBlock; no day of it ever decreases
//   /ronde/directory/usage-complete/<cell>          the times of its restores, or empty without any; written
//                                                   once the copy has all usage of a drained cell

#include "call/home/home_context.h"
#include "call/tenants/usage_totals.h"

namespace ronde {

// `blocks` are keys and values of the local cell's totals.
Task<Status> CopyTotalsToDirectory(const HomeContext& context, std::vector<MetadataEntry> blocks);

// Adds the closed meters to the totals, and copies all totals.
Task<Status> CopyFinalUsageToDirectory(const HomeContext& context);

// For a cell without calls, before it is retired.
Task<Status> CopyAllUsageToDirectory(const HomeContext& context);

// For a lost cell, whose earlier retirement may have been refused after `CopyAllUsageToDirectory`.
Task<Status> MarkUsageIncomplete(const HomeContext& context, CellId cell_id);

struct RetiredUsage {
  DailyUsage days;
  // The names of the cells that were lost, or whose copy the directory has lost.
  std::vector<std::string> incomplete_cells;
  std::vector<WallTime> restore_times;
};

Task<Result<RetiredUsage>> ReadRetiredUsage(const HomeContext& context, std::string tenant,
                                            std::vector<CellRecord> cells);

}  // namespace ronde
