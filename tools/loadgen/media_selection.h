#pragma once

#include "tools/history/run_history.h"

namespace ronde::tools {

// Keeps the media of `media_share` of each group's calls, rounded up, and of `kept_calls`.
// A call with more than `max_client_count` clients is not part of that share.
// Clears `ClientHistory::has_media` in the other calls, and returns their indexes.
std::vector<size_t> RemoveMediaOutsideSample(double media_share, RunHistory& history,
                                             const std::set<uint32_t>& kept_calls,
                                             size_t max_client_count = SIZE_MAX);

}  // namespace ronde::tools
