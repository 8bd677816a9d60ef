#include "pipeline/audio/audio_subscriptions.h"

#include <utility>

namespace ronde {

void AudioSubscriptions::SetLocations(std::span<const StreamLocation> locations) {
  auto previous = std::exchange(subscriptions_, {});
  for (const StreamLocation& location : locations) {
    subscriptions_.insert(previous.extract(location));
    std::unique_ptr<Subscription>& subscription = subscriptions_[location];
    if (!subscription) subscription = router_.Subscribe(location, {on_packet_});
  }
}

}  // namespace ronde
