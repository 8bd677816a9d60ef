#include "media/model/transit_window.h"

#include <utility>

namespace ronde {
namespace {

// A window of 30 s at 240 frames/s. It fills only if every frame takes longer than the one before.
constexpr size_t kMaxArrivalCount = 7200;

}  // namespace

bool TransitWindow::AddFrame(FramePosition position, Timestamp now) {
  // A sender that reconnects has a new path, and its timeline a new offset.
  if (std::exchange(generation_, position.generation) != position.generation) arrivals_.clear();
  const TimeDelta transit_time = now.time_since_epoch() - position.capture_time.time_since_epoch();
  while (!arrivals_.empty() && now - arrivals_.front().time > kDuration) arrivals_.pop_front();
  while (!arrivals_.empty() &&
         (arrivals_.back().transit_time >= transit_time || arrivals_.size() == kMaxArrivalCount)) {
    arrivals_.pop_back();
  }
  arrivals_.push_back({now, transit_time});
  return transit_time - arrivals_.front().transit_time > kMaxExcess;
}

}  // namespace ronde
