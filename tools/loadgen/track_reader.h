#pragma once

#include "tools/history/recording_history.h"

namespace ronde::tools {

// Returns the stamped packets of an Ogg Opus file whose first packet plays at `start`.
std::vector<RecordedSpeechRecord> ReadTrack(std::string_view file, TimeDelta start);

}  // namespace ronde::tools
