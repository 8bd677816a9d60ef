#include "encoding/tile_state.h"

namespace ronde {
namespace {

// A window of 30 s at 240 frames/s. It fills only if every frame takes longer than the one before.
constexpr size_t kMaxArrivalCount = 7200;

}  // namespace

void TileState::AddFrame(FramePosition position, TimeDelta stamped_capture_time, Timestamp now,
                         ImagePointer image) {
  // A sender that reconnects has a new path, and its timeline a new offset.
  if (std::exchange(generation_, position.generation) != position.generation) arrivals_.clear();
  const TimeDelta transit_time = now.time_since_epoch() - position.capture_time.time_since_epoch();
  while (!arrivals_.empty() && now - arrivals_.front().time > kTransitWindow) arrivals_.pop_front();
  while (!arrivals_.empty() &&
         (arrivals_.back().transit_time >= transit_time || arrivals_.size() == kMaxArrivalCount)) {
    arrivals_.pop_back();
  }
  arrivals_.push_back({now, transit_time});
  newest_capture_time_ = stamped_capture_time;
  newest_image_ = std::move(image);
}

std::optional<TileStamp> TileState::SelectFrame(TimeDelta source_frame_interval, Timestamp now) {
  if (!newest_capture_time_) return std::nullopt;
  const bool is_late = now - arrivals_.back().time > source_frame_interval + kDeadline || IsDelayed();
  if (!is_late || !shown_capture_time_) {
    shown_capture_time_ = newest_capture_time_;
    shown_image_ = newest_image_;
  }
  return TileStamp{source_, *shown_capture_time_, is_late};
}

bool TileState::IsDelayed() const {
  return arrivals_.back().transit_time - arrivals_.front().transit_time > kDeadline;
}

void TileState::ClearFrames() {
  newest_image_.reset();
  shown_image_.reset();
  newest_capture_time_.reset();
  shown_capture_time_.reset();
}

}  // namespace ronde
