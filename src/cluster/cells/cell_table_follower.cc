#include "cluster/cells/cell_table_follower.h"

#include <spdlog/spdlog.h>

#include "cluster/cells/directory_keys.h"

namespace ronde {

CellTableFollower::CellTableFollower(std::string cell_name, NodeId node_id, MetadataStore& metadata_store,
                                     CellTable& table, std::function<void()> on_loaded)
    : cell_name_(std::move(cell_name)),
      node_id_(node_id),
      table_(table),
      on_loaded_(std::move(on_loaded)),
      watch_(
          metadata_store.WatchPrefix(std::string(kCellTableCopyKey), [this](const MetadataChanges& changes) {
            if (changes.IsEmpty()) return;
            if (const Status status = ApplyCopy(changes.updated); !status) {
              problem_ = status.GetError().message;
              return spdlog::warn("event=cell_table_unusable cause={:?}", problem_);
            }
            problem_.clear();
            if (on_loaded_) std::exchange(on_loaded_, nullptr)();
          })) {}

Status CellTableFollower::ApplyCopy(const std::vector<MetadataEntry>& entries) {
  const Result<StoredCellTable> copy = DecodeCellTable(entries);
  if (!copy) return copy.GetError();
  const auto self = std::ranges::find(copy->cells, cell_name_, &CellRecord::name);
  if (self == copy->cells.end()) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("no monitor has registered cell={} with the directory", cell_name_)};
  }
  if (!self->HasNode(node_id_)) {
    return Error{
        ErrorCode::kInvalidArgument,
        fmt::format("node_id={} is outside the node IDs of cell={}, which are {} to {}", ToInteger(node_id_),
                    cell_name_, ToInteger(self->first_node_id), ToInteger(self->last_node_id))};
  }
  if (copy->cells != table_.GetCells()) table_.SetCells(copy->cells, self->id);
  return kOk;
}

}  // namespace ronde
