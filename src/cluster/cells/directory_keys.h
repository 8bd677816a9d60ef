#pragma once

// The keys of a deployment. In the directory, which is an etcd that spans the regions:
//
//   /ronde/directory/table                    StoredCellTable
//   /ronde/directory/witnesses/<cell name>    a counter; see DirectoryWitness
//   /ronde/directory/damage                   empty, from the detection of a loss of data until the rebuild
//   /ronde/directory/homes/<call_id>          HomeClaim
//   /ronde/directory/claims/<cell>/<call_id>  empty; an index, written together with the claim
//
// In the etcd of each cell:
//
//   /ronde/cells/table              the newest StoredCellTable that a monitor has seen
//   /ronde/cells/witness            a counter that the directory has had
//   /ronde/cells/sweep              empty; each sweep rewrites it, which aborts the claims in progress
//   /ronde/cells/intents/<call_id>  empty, while the cell claims a regional call
//   /ronde/cells/leases/<cell>      empty; rewritten while the nodes of a cell that this one protects renew
//   /ronde/cells/verdicts/<cell>/<term>  "fenced" or "released"; this cell then grants no lease in that term

#include "base/io/metadata_store.h"
#include "base/record_format.h"
#include "cluster/cells/cell_table.h"

namespace ronde {

inline constexpr std::string_view kDirectoryTableKey = "/ronde/directory/table";
inline constexpr std::string_view kDirectoryDamageKey = "/ronde/directory/damage";
inline constexpr std::string_view kClaimPrefix = "/ronde/directory/homes/";
inline constexpr std::string_view kClaimIndexPrefix = "/ronde/directory/claims/";
inline constexpr std::string_view kWitnessCopyKey = "/ronde/cells/witness";
inline constexpr std::string_view kCellTableCopyKey = "/ronde/cells/table";
inline constexpr std::string_view kSweepKey = "/ronde/cells/sweep";
inline constexpr std::string_view kIntentPrefix = "/ronde/cells/intents/";

struct StoredCellTable {
  uint64_t version = 0;  // Increases with each change.
  std::vector<CellRecord> cells;

  RONDE_SERIALIZE(version, cells)
};

struct HomeClaim {
  CellId cell{};
  // That of the cell at the time of the claim. A claim does not outlast the takeover of its cell.
  uint32_t loss_count = 0;

  RONDE_SERIALIZE(cell, loss_count)
};

using CellTableFormat = RecordFormat<StoredCellTable, 1>;
using WitnessFormat = RecordFormat<uint64_t, 1>;
using ClaimFormat = RecordFormat<HomeClaim, 2>;

// `entries` is the result of reading a table's key. An absent key is an empty table.
inline Result<StoredCellTable> DecodeCellTable(const std::vector<MetadataEntry>& entries) {
  return entries.empty() ? StoredCellTable() : CellTableFormat::Decode(entries[0].value, entries[0].key);
}

// `entries` is the result of reading one key.
inline Revision GetKeyRevision(const std::vector<MetadataEntry>& entries) {
  return entries.empty() ? 0 : entries[0].revision;
}

inline std::string GetClaimKey(const CallId& call_id) { return fmt::format("{}{}", kClaimPrefix, call_id); }
inline std::string GetClaimIndexPrefix(CellId cell_id) {
  return fmt::format("{}{}/", kClaimIndexPrefix, ToInteger(cell_id));
}
inline std::string GetWitnessKey(std::string_view cell_name) {
  return fmt::format("/ronde/directory/witnesses/{}", cell_name);
}
inline std::string GetCellLeaseKey(CellId cell_id) {
  return fmt::format("/ronde/cells/leases/{}", ToInteger(cell_id));
}
inline std::string GetLongCellLeaseKey(CellId cell_id) { return GetCellLeaseKey(cell_id) + "/long"; }
inline std::string GetVerdictKey(CellId cell_id, uint32_t term) {
  return fmt::format("/ronde/cells/verdicts/{}/{}", ToInteger(cell_id), term);
}
inline std::string GetIntentKey(const CallId& call_id) { return fmt::format("{}{}", kIntentPrefix, call_id); }

}  // namespace ronde
