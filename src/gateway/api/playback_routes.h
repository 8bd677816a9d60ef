#pragma once

#include "base/io/worker_pool.h"
#include "gateway/api/http_router.h"
#include "recording/service/recording_service.h"

namespace ronde {

// The references outlive the router.
struct PlaybackContext {
  Scheduler& scheduler;
  RecordingService& service;
  WorkerPool& worker_pool;
  KeyRing link_key;
  std::string public_url;
};

// Adds HLS for holders of the API key and of playback links, and the route that creates those links. See
// docs/integrate/playback.md.
void AddPlaybackRoutes(HttpRouter& router, const PlaybackContext& context);

}  // namespace ronde
