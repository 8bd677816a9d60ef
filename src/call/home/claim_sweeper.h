#pragma once

#include "call/home/home_context.h"
#include "cluster/cells/directory_keys.h"

namespace ronde {

// Runs on one node of each cell. While the cell is joining, it claims the calls that the cell already has,
// and then activates it. Afterwards it releases the claims of calls whose heads are gone. Two sweepers are
// harmless.
class ClaimSweeper {
 public:
  static constexpr TimeDelta kInterval = 60s;

  // `context` must outlive this object. `import_other_data` runs while the cell is joining, once no node
  // without the setting `cell` can write any more.
  ClaimSweeper(const HomeContext& context, std::function<Task<Status>()> import_other_data);

 private:
  Task<bool> RunSweeps();
  Task<Status> JoinDeployment();
  // Fails unless each live node has the setting `cell`.
  Task<Status> CheckNodes();
  Task<Status> ImportHead(CallId call_id);
  Task<Status> ReleaseClaims();
  Task<Status> DeleteIntents();

  const HomeContext& context_;
  const std::function<Task<Status>()> import_other_data_;
  const Registration handler_;
  const Task<bool> sweeps_;
};

// Changes a cell's state in the directory. `check` runs with the current table before each attempt.
Task<Status> SetCellState(DirectoryClient& directory, CellId cell_id, CellState state,
                          std::function<Status(const StoredCellTable&)> check);

}  // namespace ronde
