#pragma once

#include "recording/catalog/recording_context.h"

namespace ronde {

// Returns the recordings that match `query`, in order of call and start. It examines a bounded number of
// records, so with a filter a page can be short or empty although more follow.
Task<Result<RecordingPage>> ListRecordings(RecordingContext& context, RecordingQuery query);

}  // namespace ronde
