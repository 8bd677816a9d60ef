#include "pipeline/encoding/compositor.h"

#include <algorithm>

#include "media/model/composite_time.h"
#include "pipeline/encoding/composite_layout.h"
#include "pipeline/encoding/source_input.h"

namespace ronde {
namespace {

// Keeps two pictures apart on the 90 kHz RTP clock, also when the second follows a late one at once.
constexpr TimeDelta kMinCaptureInterval = 1ms;
// A longer interval between the first two pictures would be a hole in the recording. Its marker belongs
// before the first picture, which then does not continue the predecessor's timeline.
constexpr TimeDelta kMaxHandoverInterval = 150ms;
// The first picture waits this long for a tile whose frames reach this node later than the predecessor's. The
// tile is then left out until it has caught up.
constexpr TimeDelta kCatchUpTimeout = 100ms;
// Between the cluster clocks of two nodes.
constexpr TimeDelta kMaxClockError = 10ms;
// The relay detects a lost last frame with two refreshes, and then requests a keyframe.
constexpr TimeDelta kSlideRecoveryTimeout = 3s;
// Removed tiles are kept for their transit times.
constexpr size_t kMaxTileCount = 4 * kMaxCompositeTiles;

// Rounded up, so that a recording never has more frames than its playback has ticks.
TimeDelta GetFrameInterval(const VideoFormat& format) {
  return (TimeDelta(1s) - 1us) / format.frame_rate + 1us;
}

}  // namespace

Compositor::Compositor(const RenditionEnvironment& environment, Messenger& messenger, RenditionOutput& output)
    : environment_(environment),
      messenger_(messenger),
      output_(output),
      format_(output.GetKey().GetFormat()),
      clock_offset_(environment.scheduler.GetWallTime().time_since_epoch() -
                    environment.scheduler.GetNow().time_since_epoch()),
      tick_time_(environment.scheduler.GetNow()),
      frame_timer_(environment.scheduler, [this] { HandleTick(); }) {
  output.SetCallbacks({.on_ready = [this] { ComposeDuePicture(); },
                       .on_position_reported = std::bind_front(&Compositor::HandleReportedPosition, this)});
  frame_timer_.StartPeriodic(GetFrameInterval(format_));
}

void Compositor::HandleTick() {
  // The timer omits the ticks for which the thread was busy.
  const int64_t tick_count = (environment_.scheduler.GetNow() - tick_time_) / GetFrameInterval(format_);
  tick_time_ += tick_count * GetFrameInterval(format_);
  // To follow a slow cluster clock, the timeline stands still for one tick, so its frames stay evenly spaced.
  const TimeDelta correction = clock_drift_.TakeCorrection(GetFrameInterval(format_));
  clock_offset_ += correction;
  if (!output_.IsWriting() || output_.IsEncoderSuspended() || correction < 0us) return;
  const bool is_skipped = std::exchange(is_picture_due_, true);
  if (is_skipped) environment_.counters.Increment("encoding_pictures_skipped");
  output_.AddMissedPictures(std::max<int64_t>(tick_count - 1, 0) + (is_skipped ? 1 : 0));
  ComposeDuePicture();
}

void Compositor::SetContent(const StartRenditionRequest& request) {
  is_recording_ = request.overlay.is_recording;
  has_recording_fault_ = request.overlay.has_recording_fault;
  is_streamed_ = request.overlay.is_streamed.value_or(false);
  omitted_count_ = request.overlay.omitted_count;
  const std::vector<Rectangle> cells =
      ComputeTileCells(request.layout, request.tiles, format_, request.overlay.name_tiles.size());
  const auto get_name = [&](ParticipantId participant_id) {
    const auto name = request.overlay.names.find(participant_id);
    return name != request.overlay.names.end() ? name->second : "";
  };
  name_tiles_.clear();
  for (const ParticipantId participant_id : request.overlay.name_tiles)
    name_tiles_.push_back({.cell = cells[request.tiles.size() + name_tiles_.size()],
                           .name = get_name(participant_id),
                           .has_video = false});
  const std::vector<Tile*> previous_tiles = std::exchange(visible_tiles_, {});
  for (const VideoSource& source : request.tiles) {
    Tile& tile = tiles_.try_emplace(source.id, source.id).first->second;
    tile.cell = cells[visible_tiles_.size()];
    tile.name = get_name(source.id.participant_id);
    if (!tile.reader) {
      tile.reader = environment_.backend.create_reader(
          source.id, std::bind_front(&Compositor::HandleFrame, this, std::ref(tile)));
    }
    const StreamTarget target = SelectInputLayer(source, tile.cell.height, format_.frame_rate);
    tile.reader->SetTarget(target);
    tile.frame_interval = GetFrameInterval(source.layers[*target.layer_index].format);
    if ((tile.is_screen || !tile.has_input) &&
        (!tile.ingress_probe || tile.ingress_node != source.ingress_node))
      tile.ingress_probe = environment_.router.ProbeRemoteNode(source.ingress_node.id);
    tile.ingress_node = source.ingress_node;
    tile.removal_time.reset();
    visible_tiles_.push_back(&tile);
  }
  for (Tile* tile : previous_tiles) {
    if (std::ranges::count(visible_tiles_, tile) > 0) continue;
    if (tile->is_screen) output_.ClearCache();
    tile->reader.reset();
    tile->ingress_probe.reset();
    tile->has_input = false;
    tile->state.ClearFrames();
    tile->removal_time = environment_.scheduler.GetNow();
  }
  EraseRemovedTiles();
}

bool Compositor::HasAllInputs() const { return std::ranges::all_of(visible_tiles_, &Tile::has_input); }

std::map<SourceId, FramePosition> Compositor::GetTilePositions() const {
  std::map<SourceId, FramePosition> positions;
  for (const auto& [source, tile] : tiles_)
    positions[source] = std::max(tile.position, tile.predecessor_position);
  return positions;
}

// The first picture starts where the predecessor's last one ends, so that a recording is contiguous.
void Compositor::ContinueAfter(const ProducerProgress& progress) {
  for (auto& [source, tile] : tiles_) {
    const auto entry = progress.tile_positions.find(source);
    if (entry != progress.tile_positions.end()) tile.predecessor_position = entry->second;
  }
  catch_up_deadline_ = environment_.scheduler.GetNow() + kCatchUpTimeout;
  clock_offset_ += progress.recording_offset;
  output_.AddRecordingOffset(progress.recording_offset);
  const FramePosition position = progress.position;
  const CaptureTime end_time = position.capture_time + GetFrameInterval(format_);
  const Timestamp now = environment_.scheduler.GetNow();
  // After a fast handover, that picture has not ended yet. Steps of the timeline would add up over many
  // handovers, and move the video behind the speech.
  if (const TimeDelta lead = end_time - GetCaptureTime(now);
      lead <= GetFrameInterval(format_) + kMaxClockError) {
    first_picture_time_ = now + lead;
  } else {
    AdvanceClock(position);
  }
  continuation_time_ = end_time - 2 * kCompositeTimePeriod;
}

void Compositor::HideFrozenTile(SourceId source, TimeDelta capture_time) {
  const auto tile = tiles_.find(source);
  if (tile != tiles_.end() && tile->second.state.HideFrame(capture_time))
    environment_.counters.Increment("encoding_hidden_tiles");
}

void Compositor::EraseRemovedTiles() {
  const Timestamp expiry_time = environment_.scheduler.GetNow() - TileState::kTransitWindow;
  const auto get_removal_time = [](const auto& entry) {
    return entry.second.removal_time.value_or(Timestamp::max());
  };
  while (!tiles_.empty()) {
    const auto oldest = std::ranges::min_element(tiles_, {}, get_removal_time);
    if (tiles_.size() <= kMaxTileCount && get_removal_time(*oldest) >= expiry_time) return;
    tiles_.erase(oldest);
  }
}

void Compositor::HandleFrame(Tile& tile, const Frame& frame, const ImagePointer& image) {
  const std::optional<TimeDelta> capture_time = ReadSourceCaptureTime(frame);
  if (!capture_time) return environment_.counters.Increment("encoding_corrupt_input_frames");
  last_input_time_ = environment_.scheduler.GetNow();
  tile.has_input = true;
  tile.position = frame.position;
  tile.slide_recovery_deadline = {};
  tile.state.AddFrame(frame, *capture_time, last_input_time_, image);
  if (tile.is_screen) return;
  tile.ingress_probe.reset();
  ReportDelay(tile, frame);
}

// The speech of a remote edge crosses the same link, and is recorded by its arrival in this cell.
void Compositor::ReportDelay(Tile& tile, const Frame& frame) {
  if (!output_.GetRecordingId() || !frame.publish_time ||
      environment_.membership.IsRemote(tile.ingress_node.id))
    return;
  const TimeDelta age = environment_.scheduler.GetWallTime() - *frame.publish_time;
  if (const std::optional<TimeDelta> delay = tile.delay_meter.AddFrame(age, last_input_time_))
    messenger_.Send(tile.ingress_node.id, TileDelayMessage{output_.GetCallId(), tile.participant_id, *delay});
}

// A screen sends nothing while its content is static, so the lack of frames counts only once its sender or
// its node is gone or unreachable.
bool Compositor::CanBeStatic(Tile& tile, const SourceState& source) const {
  const Timestamp now = environment_.scheduler.GetNow();
  if (tile.ingress_probe && tile.ingress_probe->IsSilent())
    tile.slide_recovery_deadline = now + kSlideRecoveryTimeout;
  return tile.is_screen && !source.is_sender_silent && now >= tile.slide_recovery_deadline &&
         !environment_.membership.IsRevoked(tile.ingress_node);
}

// A picture that is due while the encoder is busy is composed when it is ready, from the tiles of that
// moment.
void Compositor::ComposeDuePicture() {
  if (!is_picture_due_ || !output_.IsReady()) return;
  is_picture_due_ = false;
  // A frozen tile keeps the frame that viewers saw last, so a picture that is not written must not select
  // any.
  if (!output_.CheckLease()) return;
  const Timestamp now = environment_.scheduler.GetNow();
  // The handover has already waited in vain for a tile without input.
  const auto is_catching_up = [](const Tile* tile) { return tile->has_input && tile->IsBehindPredecessor(); };
  if (now < first_picture_time_) return;
  if (now < catch_up_deadline_ && std::ranges::any_of(visible_tiles_, is_catching_up)) return;
  CaptureTime capture_time = GetCaptureTime(now);
  if (const auto time = std::exchange(continuation_time_, std::nullopt);
      time > capture_time + GetFrameInterval(format_) - kMaxHandoverInterval)
    capture_time = *time;
  last_capture_time_ = AlignCompositeTime(std::max(capture_time, last_capture_time_ + kMinCaptureInterval),
                                          output_.GetKey().rung);
  Picture picture{.position = {.capture_time = last_capture_time_},
                  .stamp = {.capture_time = last_capture_time_.time_since_epoch()},
                  .scene = {.is_recording = is_recording_,
                            .has_recording_fault = has_recording_fault_,
                            .is_streamed = is_streamed_,
                            .omitted_count = omitted_count_}};
  std::optional<Timestamp> error_time;
  for (Tile* tile : visible_tiles_) {
    const SourceState source = tile->reader->GetSourceState();
    if (tile->IsBehindPredecessor() || tile->position <= source.withdrawn_position) tile->state.ClearFrames();
    const std::optional<TileStamp> stamp = tile->state.SelectFrame(
        CanBeStatic(*tile, source) ? std::nullopt : std::optional(tile->frame_interval), now);
    if (stamp) picture.stamp.tiles.push_back(*stamp);
    const bool is_frozen = tile->state.IsHidden() || tile->IsUnreachable() || (stamp && stamp->is_late);
    const std::optional<Timestamp> tile_error_time = tile->reader->GetUndecodableTime();
    if (tile_error_time) error_time = std::min(*tile_error_time, error_time.value_or(now));
    picture.scene.tiles.push_back({.cell = tile->cell,
                                   .image = tile->state.GetShownImage(),
                                   .name = tile->name,
                                   .is_frozen = is_frozen,
                                   .is_undecodable = tile_error_time.has_value()});
  }
  output_.MarkUndecodableSource(last_capture_time_,
                                error_time ? std::optional(GetCaptureTime(*error_time)) : std::nullopt);
  picture.scene.tiles.insert(picture.scene.tiles.end(), name_tiles_.begin(), name_tiles_.end());
  // No frozen frame could show that these sources are missing, so the recording gets a gap.
  output_.SetRecordingPaused(!visible_tiles_.empty() &&
                             std::ranges::all_of(visible_tiles_, &Tile::IsUnreachable));
  output_.MarkRecordingActivity(GetLastInputTime());
  output_.EncodePicture(std::move(picture));
}

// `position` may be on another cell's clock. The recording omits the step, because its speech is on this
// cell's.
void Compositor::HandleReportedPosition(FramePosition position) {
  // Any client can report the present, which must not move the timeline.
  if (position.capture_time <= GetCaptureTime(environment_.scheduler.GetNow())) return;
  const TimeDelta step = AdvanceClock(position);
  output_.AddRecordingOffset(step);
  last_capture_time_ += step;
  if (continuation_time_) *continuation_time_ += step;
}

// The previous writer's wall clock may have been ahead of this node's.
TimeDelta Compositor::AdvanceClock(FramePosition reported_position) {
  const CaptureTime min_time = reported_position.capture_time + GetFrameInterval(format_);
  const TimeDelta step = min_time - GetCaptureTime(environment_.scheduler.GetNow());
  if (step <= TimeDelta::zero()) return {};
  clock_offset_ += step;
  output_.RequestKeyframe();
  environment_.counters.Increment("encoding_timeline_steps");
  return step;
}

}  // namespace ronde
