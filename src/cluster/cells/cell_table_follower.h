#pragma once

#include "base/io/metadata_store.h"
#include "cluster/cells/cell_table.h"

namespace ronde {

// Keeps a node's cell table equal to the copy in its cell's etcd, so a node starts without the directory.
class CellTableFollower {
 public:
  // `on_loaded` runs once, when `table` first has a row for `cell_name` whose range has `node_id`. The
  // references must outlive this object.
  CellTableFollower(std::string cell_name, NodeId node_id, MetadataStore& metadata_store, CellTable& table,
                    std::function<void()> on_loaded);

  // Returns why `on_loaded` has not run.
  const std::string& GetProblem() const { return problem_; }

 private:
  Status ApplyCopy(const std::vector<MetadataEntry>& entries);

  const std::string cell_name_;
  const NodeId node_id_;
  CellTable& table_;
  std::function<void()> on_loaded_;
  std::string problem_ = "the cell table has not been read yet";
  Registration watch_;
};

}  // namespace ronde
