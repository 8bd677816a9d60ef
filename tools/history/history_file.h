#pragma once

#include <iosfwd>
#include <string_view>

#include "base/result.h"
#include "tools/history/run_history.h"

namespace ronde::tools {

// The file that --history writes into its directory.
inline constexpr std::string_view kHistoryFileName = "history.bin";

Status WriteHistory(const RunHistory& history, std::ostream& output);

// Rejects another format version, a truncated file and a corrupt file.
Result<RunHistory> ReadHistory(std::istream& input);

}  // namespace ronde::tools
