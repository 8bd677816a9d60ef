#pragma once

#include "recording/model/recording_types.h"
#include "recording/model/track_segment.h"

namespace ronde {

struct SpeechQuery {
  // A half-open interval of the recording's timeline.
  CaptureTime start_time;
  CaptureTime end_time = CaptureTime::max();
  std::optional<std::string> identity;
  // The result has each identity of the recording, and no packets.
  bool lists_identities = false;
  UnreachableSegments unreachable = UnreachableSegments::kFail;
  // A listed segment without an intact copy causes kDataCorrupted, and is otherwise omitted.
  bool is_strict = false;
};

}  // namespace ronde
