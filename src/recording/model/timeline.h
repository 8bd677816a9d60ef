#pragma once

#include <map>

#include "cluster/membership/node_record.h"
#include "recording/model/ledger.h"
#include "recording/model/segment.h"

namespace ronde {

// The capture times of a composite and of a track ledger start at the cluster clock's wall time.
constexpr CaptureTime ToCaptureTime(WallTime time) { return CaptureTime(time.time_since_epoch()); }

// The speakers of a failed edge have resumed on another one this long after the failure was detected.
inline constexpr TimeDelta kSpeakerResumeDuration = 3s;

// The segments of one ledger that some replica listed, by index.
using SegmentListing = std::map<uint32_t, SegmentInfo>;

struct LedgerListing {
  SegmentListing segments;
  // The first indexes of the fragments whose listing is incomplete because a node did not answer.
  std::set<uint32_t> unreachable_fragments;
};

// Returns kOk, kDegraded, kUnreachable or kDamaged. It assumes that each of `live_nodes`, which is sorted by
// node ID, has its copies.
RecordingHealth ComputeCopyHealth(const RecordingRecord& record, std::span<const NodeRecord> live_nodes);

// The health rests on the same assumption. HealthProbe checks it.
RecordingSummary CreateSummary(const RecordingId& recording_id, const RecordingRecord& record,
                               std::span<const NodeRecord> live_nodes);

// Orders the sealed segments of `record`, and marks every hole with a gap. `listings` has one element per
// ledger. `now` ends a gap at the end of an active recording.
RecordingTimeline CreateTimeline(RecordingSummary summary, const RecordingRecord& record,
                                 const std::vector<LedgerListing>& listings, WallTime now);

// Returns the start of the first segment or gap, or the maximum if there is none.
CaptureTime GetStartTime(const RecordingTimeline& timeline);

}  // namespace ronde
