#pragma once

// The figures that come from what clients sent and received. docs/develop/workloads.md defines them.

#include "tools/checker/findings.h"
#include "tools/checker/viewer_record.h"

namespace ronde::tools {

// served_share, with its breakdowns and the causes of unserved seconds.
void MeasureServedSeconds(const ViewerRecord& viewer, RunFindings& findings);
// Returns true if a link on the path from `source` is too slow for the view at some time of [start, end], or
// recovered less than 5 s earlier.
bool IsQualityWaived(const ViewerRecord& viewer, std::optional<PlannedSource> source, RunTime start,
                     RunTime end);

// forward_delay_ms and composite_delay_ms.
void MeasureDelays(const ViewerRecord& viewer, RunFindings& findings);
// join_ms and switch_ms.
void MeasureStartupLatencies(const ViewerRecord& viewer, RunFindings& findings);
void MeasureFreezes(const ViewerRecord& viewer, RunFindings& findings);

void MeasureAudio(const ViewerRecord& viewer, RunFindings& findings);
void MeasureFrozenTiles(const CallRecord& call, RunFindings& findings);
void CountKeyframeRequests(const ClientHistory& client, RunFindings& findings);
// encoder.refused and encoder.downgraded.
void CountDenials(const ClientHistory& client, RunFindings& findings);

}  // namespace ronde::tools
