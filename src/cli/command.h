#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "base/result.h"

namespace ronde {

inline constexpr int kIncompleteExitCode = 3;

// Runs `handler` when `subcommand` is selected. Its value is the exit code of the process; its error is
// printed to stderr and gives exit code 1.
void SetCommandHandler(CLI::App& subcommand, std::function<Result<int>()> handler);

// Each function adds one subcommand, is defined in <name>_command.cc and is called from main.cc.
void AddUpCommand(CLI::App& app);
void AddNodeCommand(CLI::App& app);
void AddMonitorCommand(CLI::App& app);
void AddSipCommand(CLI::App& app);
void AddTokenCommand(CLI::App& app);
void AddCallCommand(CLI::App& app);
void AddParticipantCommand(CLI::App& app);
void AddCellCommand(CLI::App& app);
void AddClusterCommand(CLI::App& app);
void AddRecordingCommand(CLI::App& app);
void AddUsageCommand(CLI::App& app);
void AddStreamCommand(CLI::App& app);
void AddConfigCommand(CLI::App& app);
void AddCompletionCommand(CLI::App& app);
void AddBenchCommand(CLI::App& app);
void AddPlanCommand(CLI::App& app);
void AddCheckCommand(CLI::App& app);
void AddSimulateCommand(CLI::App& app);

}  // namespace ronde
