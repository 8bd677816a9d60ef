#pragma once

#include "call/state/home_claimer.h"
#include "recording/catalog/recording_context.h"

namespace ronde {

// In a lost cell, before it discards a call: gives the reason `cell_lost` to the recordings that were stopped
// by commits which the partner never had, as the partner's webhook events do. A recording that such a commit
// has started stays, since it may have saved segments. `values` are the call's keys other than its head.
// Idempotent.
Task<Status> RevertUndoneRecordingEdits(RecordingContext& context, HomeClaimer& home, CallId call_id,
                                        CallHead head, std::map<std::string, std::string> values);

}  // namespace ronde
