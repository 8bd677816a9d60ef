#pragma once

#include <map>

#include "base/io/clock_drift.h"
#include "pipeline/encoding/picture_producer.h"
#include "pipeline/encoding/rendition_output.h"
#include "pipeline/encoding/tile_delay.h"
#include "pipeline/encoding/tile_state.h"
#include "pipeline/relay/node_probe.h"

namespace ronde {

// Produces a composite on its own clock, from the newest decodable frame of each tile. It never waits for
// one.
class Compositor : public PictureProducer {
 public:
  // The arguments outlive this object.
  Compositor(const RenditionEnvironment& environment, Messenger& messenger, RenditionOutput& output);

  void SetContent(const StartRenditionRequest& request) override;
  Timestamp GetLastInputTime() const override { return last_input_time_; }
  bool HasAllInputs() const override;
  std::map<SourceId, FramePosition> GetTilePositions() const override;
  void ContinueAfter(const ProducerProgress& progress) override;
  // See HideFrozenTileMessage.
  void HideFrozenTile(SourceId source, TimeDelta capture_time);

 private:
  struct Tile {
    explicit Tile(SourceId source)
        : participant_id(source.participant_id),
          state(source),
          is_screen(source.kind == SourceKind::kScreen) {}

    const ParticipantId participant_id;
    TileState state;
    const bool is_screen;
    NodeIdentity ingress_node;
    TileDelayMeter delay_meter;
    // If `ingress_node` is in another cell: of a screen, and of a camera until its first frame.
    std::unique_ptr<NodeProbe> ingress_probe;
    // A slide may have been lost while the probe was silent. The next frame resets it.
    Timestamp slide_recovery_deadline;
    // Null while the tile is not in the composite.
    std::unique_ptr<SourceReader> reader;
    Rectangle cell;
    std::string name;
    TimeDelta frame_interval{};
    bool has_input = false;
    FramePosition position;  // Of the newest frame.
    FramePosition
        predecessor_position;  // Earlier frames would step back from the predecessor's last picture.

    bool IsBehindPredecessor() const { return position < predecessor_position; }
    bool IsUnreachable() const { return !has_input && ingress_probe && ingress_probe->IsSilent(); }
    // Set while the tile is not in the composite.
    std::optional<Timestamp> removal_time;
  };

  void HandleFrame(Tile& tile, const Frame& frame, const ImagePointer& image);
  void ReportDelay(Tile& tile, const Frame& frame);
  bool CanBeStatic(Tile& tile, const SourceState& source) const;
  void EraseRemovedTiles();
  void HandleTick();
  void ComposeDuePicture();
  CaptureTime GetCaptureTime(Timestamp now) const {
    return CaptureTime(now.time_since_epoch() + clock_offset_);
  }
  void HandleReportedPosition(FramePosition position);
  // Returns the step of the timeline.
  TimeDelta AdvanceClock(FramePosition reported_position);

  const RenditionEnvironment& environment_;
  Messenger& messenger_;
  RenditionOutput& output_;
  const VideoFormat format_;
  std::map<SourceId, Tile> tiles_;
  std::vector<Tile*> visible_tiles_;
  std::vector<SceneTile> name_tiles_;
  Timestamp last_input_time_;
  // From the monotonic clock to the composite's timeline.
  TimeDelta clock_offset_;
  ClockDrift clock_drift_{environment_.scheduler};
  CaptureTime last_capture_time_;
  Timestamp first_picture_time_ = Timestamp::min();  // The earliest one.
  Timestamp catch_up_deadline_;
  // The capture time of the first picture after a handover.
  std::optional<CaptureTime> continuation_time_;
  bool is_recording_ = false;
  bool has_recording_fault_ = false;
  bool is_streamed_ = false;
  uint32_t omitted_count_ = 0;
  bool is_picture_due_ = false;
  Timestamp tick_time_;  // When the latest tick of `frame_timer_` was due.
  Timer frame_timer_;
};

}  // namespace ronde
