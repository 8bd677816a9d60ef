#pragma once

#include "tools/history/run_history.h"

namespace ronde::tools {

// Keeps the media of `media_share` of each group's calls, rounded up, and of each call that an event names.
// Clears `ClientHistory::has_media` in the other calls, and returns their indexes.
std::vector<size_t> RemoveMediaOutsideSample(double media_share, RunHistory& history);

}  // namespace ronde::tools
