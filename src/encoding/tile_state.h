#pragma once

#include <deque>
#include <optional>

#include "bitstream/frame_stamp.h"
#include "video/image.h"

namespace ronde {

// Decides which frame of one source a composite shows, and whether the tile is late.
class TileState {
 public:
  // A tile is late once its next frame is overdue by this much, or its newest frame took this much longer
  // than the source's minimum transit time.
  static constexpr TimeDelta kDeadline = 200ms;
  static constexpr TimeDelta kTransitWindow = 30s;

  explicit TileState(SourceId source) : source_(source) {}

  // Takes the decodable frames in order. `stamped_capture_time` is what the composite's stamp will repeat.
  void AddFrame(FramePosition position, TimeDelta stamped_capture_time, Timestamp now,
                ImagePointer image = nullptr);
  // Returns nothing before the first frame. A late tile keeps the frame that it showed last.
  std::optional<TileStamp> SelectFrame(TimeDelta source_frame_interval, Timestamp now);
  // Of the frame that `SelectFrame` returned.
  const ImagePointer& GetShownImage() const { return shown_image_; }
  // True if the newest frame, which must exist, is late by its transit time.
  bool IsDelayed() const;
  // For a tile that leaves the composite. Keeps the transit times, in case it returns.
  void ClearFrames();

 private:
  struct Arrival {
    Timestamp time;
    // Includes the unknown offset between the source's timeline and the local clock.
    TimeDelta transit_time;
  };

  const SourceId source_;
  uint32_t generation_ = 0;
  // A sliding-window minimum: transit times ascend, so the front has the lowest and the back is the newest.
  std::deque<Arrival> arrivals_;
  std::optional<TimeDelta> newest_capture_time_;
  std::optional<TimeDelta> shown_capture_time_;
  ImagePointer newest_image_;
  ImagePointer shown_image_;
};

}  // namespace ronde
