#pragma once

#include "tools/checker/cluster_timeline.h"
#include "tools/checker/findings.h"

namespace ronde::tools {

// Derives the meetings of each host script from its clients' histories. A recording or a stream covers all of
// the meeting that it was started for, and nothing of a later one, as far as the clients are told.
void CheckHostedMeetings(const RunHistory& history, const ClusterTimeline& cluster,
                         PromiseFindings& findings);

}  // namespace ronde::tools
