#pragma once

#include "recording/catalog/recording_context.h"

namespace ronde {

// Asks the `pending_writer` and each of the `pending_edges` of `recording` once. One transaction then removes
// those that have confirmed, and replaces those that have failed by markers. Returns the record after that.
Task<Result<StoredRecording>> ConfirmPendingEdges(RecordingContext& context, StoredRecording recording);

}  // namespace ronde
