#pragma once

#include "recording/catalog/recording_context.h"
#include "recording/model/segment.h"

namespace ronde {

// The read operations of RecordingService, which documents them.
Task<Result<RecordingPage>> ListRecordings(RecordingContext& context, RecordingQuery query);
Task<Result<RecordingTimeline>> ReadTimeline(RecordingContext& context, RecordingId recording_id);
Task<Result<Segment>> ReadSavedSegment(RecordingContext& context, RecordingId recording_id,
                                       uint64_t segment_index);
Task<Result<VerificationReport>> VerifyCopies(RecordingContext& context, RecordingId recording_id);

}  // namespace ronde
