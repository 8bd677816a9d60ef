#pragma once

#include "base/config/toml_reader.h"
#include "tools/history/run_history.h"

namespace ronde::tools {

// Replaces the node actions of a run on an external cluster with the faults that `document` lists
// (docs/develop/load-generator.md). An error leaves `history` unchanged.
Status SetExternalFaults(Result<TomlReader> document, RunHistory& history);

}  // namespace ronde::tools
