#pragma once

#include "base/io/metadata_store.h"
#include "base/io/socket_address.h"
#include "base/io/task.h"

namespace ronde {

// For a registered node without the setting `cell`: returns the name of the cell that its cluster has become,
// or an empty one. The cell is the one with any of `monitor_addresses`. It repeats each failed read. The
// references must outlive the task.
Task<Result<std::string>> LookUpCellName(Scheduler& scheduler, MetadataStore& metadata_store,
                                         const std::vector<SocketAddress>& monitor_addresses);

}  // namespace ronde
