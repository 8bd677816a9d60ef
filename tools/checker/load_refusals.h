#pragma once

#include "tools/checker/call_record.h"
#include "tools/checker/findings.h"

namespace ronde::tools {

// Counts, as not served, the subscription-seconds that the workload plans and that refusals for load have
// prevented: those of a refused viewer, and those of its camera.
void MeasureRefusedDemand(const CallRecord& call, RunFindings& findings);

// Counts the client's refusals for load, and its subscriptions that were shed.
void CountLoadRefusals(const ClientHistory& client, RunFindings& findings);

}  // namespace ronde::tools
