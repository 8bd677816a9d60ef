#pragma once

#include <optional>
#include <vector>

#include "media/model/transit_window.h"
#include "media/stamp/frame_stamp.h"
#include "media/video_codec/image.h"

namespace ronde {

// Decides which frame of one source a composite shows, and whether the tile is late.
class TileState {
 public:
  // A tile is late once its next frame is overdue by this much, or its newest frame took this much longer
  // than the source's recent transit time.
  static constexpr TimeDelta kDeadline = TransitWindow::kMaxExcess;
  static constexpr TimeDelta kTransitWindow = TransitWindow::kDuration;
  // A tile that has been frozen for this long shows one frame, even if its source's jitter continues.
  static constexpr TimeDelta kMaxFreezeDuration = 1700ms;
  // Longer than the frame interval of a moving screen.
  static constexpr TimeDelta kStaticScreenTimeout = 300ms;

  explicit TileState(SourceId source) : source_(source) {}

  // Takes the decodable frames in order. `stamped_capture_time` is what the composite's stamp will repeat.
  // A frame is shown after its `sync_delay`, and counts as late by its arrival alone.
  void AddFrame(const Frame& frame, TimeDelta stamped_capture_time, Timestamp now,
                ImagePointer image = nullptr);
  // Returns nothing before the first frame. A late tile keeps the frame that it showed last.
  // `source_frame_interval` is absent for a source that sends only when its picture changes.
  std::optional<TileStamp> SelectFrame(std::optional<TimeDelta> source_frame_interval, Timestamp now);
  // Of the frame that `SelectFrame` returned.
  const ImagePointer& GetShownImage() const { return shown_image_; }
  // If the shown frame has `capture_time`, `SelectFrame` returns nothing until the tile is on time again.
  // Returns whether that is a change.
  bool HideFrame(TimeDelta capture_time);
  bool IsHidden() const { return is_hidden_; }
  // For a tile that leaves the composite. Keeps the transit times, in case it returns.
  void ClearFrames();

 private:
  struct QueuedFrame {
    Timestamp due_time;
    TimeDelta capture_time;
    ImagePointer image;
  };

  // Drops the frames before the newest one that is due.
  void DropOutdatedFrames(Timestamp now);

  const SourceId source_;
  TransitWindow transit_window_;
  Timestamp arrival_time_;
  // The arrival of the first of the consecutive frames that were late by their transit time.
  std::optional<Timestamp> delay_start_time_;
  bool is_delayed_ = false;
  bool is_hidden_ = false;
  // The newest frame that is due, if any, and the later ones.
  std::vector<QueuedFrame> frames_;
  std::optional<TimeDelta> shown_capture_time_;
  ImagePointer shown_image_;
};

}  // namespace ronde
