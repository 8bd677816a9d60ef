#pragma once

#include <boost/json/object.hpp>

#include "tools/checker/findings.h"
#include "tools/history/run_history.h"

namespace ronde::tools {

// Returns what the page of --html needs besides the report: the events as they were applied, the earliest
// violations of each promise, and the latency percentiles by interval.
boost::json::object CreatePlotData(const RunHistory& history, const RunFindings& findings);

}  // namespace ronde::tools
