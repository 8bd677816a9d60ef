#pragma once

#include <map>

#include "recording/model/ledger.h"
#include "recording/model/segment.h"

namespace ronde {

// The segments of one ledger that some replica listed, by index.
using SegmentListing = std::map<uint32_t, SegmentInfo>;

RecordingSummary CreateSummary(const RecordingId& recording_id, const RecordingRecord& record);

// Orders the sealed segments of `record`, and marks every hole with a gap. `listings` has one element per
// ledger. `now` ends a gap at the end of an active recording.
RecordingTimeline CreateTimeline(const RecordingId& recording_id, const RecordingRecord& record,
                                 const std::vector<SegmentListing>& listings, WallTime now);

}  // namespace ronde
