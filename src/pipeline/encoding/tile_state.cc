#include "pipeline/encoding/tile_state.h"

namespace ronde {
namespace {

// `kDeadline` at 60 frames/s, and the shown frame. Each holds a decoded picture.
constexpr size_t kMaxQueuedFrameCount = 14;

}  // namespace

void TileState::AddFrame(const Frame& frame, TimeDelta stamped_capture_time, Timestamp now,
                         ImagePointer image) {
  is_delayed_ = transit_window_.AddFrame(frame.position, now) || frame.is_delayed;
  // A new slide is large and slow, and after a pause there is no recent transit time to compare it with.
  if (source_.kind == SourceKind::kScreen && !frames_.empty() &&
      stamped_capture_time - frames_.back().capture_time > TransitWindow::kSteadyDuration)
    is_delayed_ = false;
  if (!is_delayed_) {
    delay_start_time_.reset();
  } else if (!delay_start_time_) {
    delay_start_time_ = now;
  }
  arrival_time_ = now;
  frames_.push_back({now + std::min(frame.sync_delay, kDeadline), stamped_capture_time, std::move(image)});
  DropOutdatedFrames(now);
}

void TileState::DropOutdatedFrames(Timestamp now) {
  if (frames_.size() > kMaxQueuedFrameCount) frames_.erase(frames_.begin());
  while (frames_.size() > 1 && frames_[1].due_time <= now) frames_.erase(frames_.begin());
}

std::optional<TileStamp> TileState::SelectFrame(std::optional<TimeDelta> source_frame_interval,
                                                Timestamp now) {
  if (frames_.empty()) return std::nullopt;
  DropOutdatedFrames(now);
  // The last frame before a screen becomes static is its correct picture, however late it came.
  const bool is_static = !source_frame_interval && now - arrival_time_ >= kStaticScreenTimeout;
  const bool is_refresh_due =
      delay_start_time_ && (is_static || (now - *delay_start_time_ >= kMaxFreezeDuration &&
                                          transit_window_.GetRecentExcess() <= kDeadline));
  if (is_refresh_due) {
    is_delayed_ = false;
    delay_start_time_.reset();
  }
  const bool is_silent = source_frame_interval && now - arrival_time_ > *source_frame_interval + kDeadline;
  const bool is_late = is_silent || is_delayed_;
  if (is_late && is_hidden_) return std::nullopt;
  is_hidden_ = false;
  if (!is_late || !shown_capture_time_) {
    shown_capture_time_ = frames_.front().capture_time;
    shown_image_ = frames_.front().image;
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
  delay_start_time_.reset();
  frames_.clear();
  shown_image_.reset();
  shown_capture_time_.reset();
}

}  // namespace ronde
