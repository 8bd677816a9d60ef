#pragma once

#include <boost/json/object.hpp>

#include "history/run_history.h"

namespace ronde {

// Returns the report's `placement` object, from the connections that are open at `time`.
boost::json::object MeasurePlacement(const RunHistory& history, RunTime time);

}  // namespace ronde
