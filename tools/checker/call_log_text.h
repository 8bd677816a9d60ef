#pragma once

#include "tools/checker/call_log.h"

namespace ronde::tools {

// Returns one line per observation, in time order, for finding the cause of a violation.
std::vector<std::string> FormatCallLog(const CallLog& log);

}  // namespace ronde::tools
