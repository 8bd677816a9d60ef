#pragma once

#include "call/home/home_context.h"
#include "cluster/cells/directory_keys.h"

namespace ronde {

struct CellCallPage {
  StoredCellTable table;  // The cell's copy.
  std::vector<CallId> call_ids;
  // Absent in the last page.
  std::optional<std::string> next_start_after;
  // Of those calls that a restore has brought back, and that the cell has not claimed since.
  std::map<CallId, uint64_t> backup_sequences;

  RONDE_SERIALIZE(table, call_ids, next_start_after, backup_sequences)
};

// To any node of a cell. The first page also aborts the cell's claims in progress.
struct CellCallRequest {
  static constexpr MessageType kType{"home.cell_calls", PriorityChannel::kBulk};
  using Response = CellCallPage;

  // Lists the copies that the cell has inherited, instead of its heads.
  bool lists_copies = false;
  std::string start_after;

  RONDE_SERIALIZE(lists_copies, start_after)
};

// Restores the cell table and the claims of a directory that has lost data, from the cells' own etcd.
class DirectoryRebuilder {
 public:
  // `context` must outlive this object.
  explicit DirectoryRebuilder(const HomeContext& context);

  // Returns the number of claims. Fails unless each cell that can have a call answers. A later rebuild aborts
  // an earlier one, and the directory stays closed until one is complete.
  Task<Result<size_t>> RebuildDirectory();

  // For `AwaitTransaction`: runs in the closed directory.
  void ExecuteTransaction(MetadataTransaction transaction, MetadataStore::Callback callback) {
    context_.directory.ExecuteTransaction(std::move(transaction), std::move(callback), /*is_rebuild=*/true);
  }

 private:
  struct Home {
    CellId cell_id{};
    // See `CellCallPage::backup_sequences`. Any other cell's state of the call precedes that of a backup, and
    // of two backups the later one does.
    std::optional<uint64_t> backup_sequence;
  };
  using Homes = std::map<CallId, Home>;

  Task<Result<CellCallPage>> ListLocalCalls(CellCallRequest request);
  // Adds the cell's calls to `homes`, and replaces `table` with a newer copy.
  Task<Status> CollectCalls(CellId cell_id, Homes& homes, StoredCellTable& table);
  // Gives the closed directory this cell's table if that is newer, for the cells that have lost theirs.
  Task<Status> ProvideTable(uint64_t directory_version, Revision revision);
  // Each write is conditional on the damage key's `revision`.
  Task<Status> WriteKeys(const std::map<std::string, std::optional<std::string>>& values, Revision revision);

  const HomeContext& context_;
  Registration handler_;
  TaskSet tasks_;
};

}  // namespace ronde
