#include "pipeline/encoding/tile_state.h"

namespace ronde {

void TileState::AddFrame(const Frame& frame, TimeDelta stamped_capture_time, Timestamp now,
                         ImagePointer image) {
  is_delayed_ = transit_window_.AddFrame(frame.position, now) || frame.is_delayed;
  arrival_time_ = now;
  newest_capture_time_ = stamped_capture_time;
  newest_image_ = std::move(image);
}

std::optional<TileStamp> TileState::SelectFrame(TimeDelta source_frame_interval, Timestamp now) {
  if (!newest_capture_time_) return std::nullopt;
  const bool is_late = now - arrival_time_ > source_frame_interval + kDeadline || IsDelayed();
  if (is_late && is_hidden_) return std::nullopt;
  is_hidden_ = false;
  if (!is_late || !shown_capture_time_) {
    shown_capture_time_ = newest_capture_time_;
    shown_image_ = newest_image_;
  }
  return TileStamp{source_, *shown_capture_time_, is_late};
}

bool TileState::HideFrame(TimeDelta capture_time) {
  if (is_hidden_ || shown_capture_time_ != capture_time) return false;
  is_hidden_ = true;
  shown_image_.reset();
  return true;
}

void TileState::ClearFrames() {
  is_hidden_ = false;
  newest_image_.reset();
  shown_image_.reset();
  newest_capture_time_.reset();
  shown_capture_time_.reset();
}

}  // namespace ronde
