#pragma once

#include "config/toml_reader.h"
#include "history/run_history.h"

namespace ronde {

// Replaces the node actions of a run on an external cluster with the faults that `document` lists
// (docs/load-generator.md). An error leaves `history` unchanged.
Status SetExternalFaults(Result<TomlReader> document, RunHistory& history);

}  // namespace ronde
