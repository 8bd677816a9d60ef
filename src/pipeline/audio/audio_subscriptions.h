#pragma once

#include <map>
#include <span>

#include "pipeline/relay/stream_router.h"

namespace ronde {

// Subscriptions to the audio streams of a call's edges.
class AudioSubscriptions {
 public:
  AudioSubscriptions(StreamRouter& router, std::function<void(const FramePointer&)> on_packet)
      : router_(router), on_packet_(std::move(on_packet)) {}

  // Keeps the subscriptions that remain listed. `locations` may have duplicates.
  void SetLocations(std::span<const StreamLocation> locations);

 private:
  StreamRouter& router_;
  const std::function<void(const FramePointer&)> on_packet_;
  std::map<StreamLocation, std::unique_ptr<Subscription>> subscriptions_;
};

}  // namespace ronde
