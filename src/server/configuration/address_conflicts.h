#pragma once

#include "platform/toml_file.h"
#include "server/configuration/process_config.h"

namespace ronde {

// Records an error in `reader` if the node would bind one port twice, or the address of a monitor.
void CheckAddressConflicts(TomlReader& reader, const NodeProcessConfig& config);

}  // namespace ronde
