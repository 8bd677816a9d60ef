#pragma once

#include <string>
#include <string_view>

#include "base/identifiers.h"
#include "base/units.h"

namespace ronde {

// "<call_id>-<16 hexadecimal digits>". The IDs of one call sort by the wall time of their creation.
using RecordingId = std::string;

RecordingId CreateRecordingId(const CallId& call_id, WallTime now, uint64_t random_value);

// Returns kInvalidArgument unless `recording_id` is well-formed, and so safe in keys, paths and log lines.
Result<CallId> ParseCallId(std::string_view recording_id);

// Returns the time from which `recording_id`, which must be valid, was created.
WallTime GetCreationTime(std::string_view recording_id);

}  // namespace ronde
