#pragma once

#include "cli/command.h"

namespace ronde {

// Adds the subcommands of `ronde config` that create, read and change a key file.
void AddKeyFileSubcommands(CLI::App& config);

}  // namespace ronde
