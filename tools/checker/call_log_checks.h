#pragma once

// The checks of the call state, one source file each. docs/develop/workloads.md lists their facts.

#include "tools/checker/call_log.h"

namespace ronde::tools {

// Also measures the refusals in outages.
void CheckAdmissions(const CallLog& log, const ClusterTimeline& cluster, RunFindings& findings);
// `run_duration` is the workload's.
void CheckWebhooks(const CallLog& log, const ClusterTimeline& cluster, RunTime run_duration,
                   PromiseFindings& findings);
// These need `log.script`.
void CheckApiResponses(const CallLog& log, const ClusterTimeline& cluster, PromiseFindings& findings);
void CheckScriptMedia(const CallLog& log, const ClusterTimeline& cluster, RunFindings& findings);

}  // namespace ronde::tools
