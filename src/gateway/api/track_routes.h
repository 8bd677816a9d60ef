#pragma once

#include "gateway/api/playback_routes.h"

namespace ronde {

// Serves the speech of each identity in a recording as an Ogg Opus file (docs/integrate/playback.md).
void AddTrackRoutes(HttpRouter& router, const PlaybackContext& context);

}  // namespace ronde
