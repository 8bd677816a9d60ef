#pragma once

#include "call/state/home_claimer.h"
#include "recording/catalog/recording_context.h"

namespace ronde {

// In a lost cell, before it discards a call: reverts what the call's last commits, which the partner never
// had and nobody was told of, have done to its recordings. The catalog then agrees with the partner's webhook
// events. `values` are the call's keys other than its head. Idempotent.
Task<Status> RevertUndoneRecordingEdits(RecordingContext& context, HomeClaimer& home, CallId call_id,
                                        CallHead head, std::map<std::string, std::string> values);

}  // namespace ronde
