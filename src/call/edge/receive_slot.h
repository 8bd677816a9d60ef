#pragma once

#include "call/edge/edge_context.h"
#include "call/edge/join_request.h"
#include "call/edge/participant_observer.h"
#include "call/edge/quality_meter.h"
#include "call/edge/shown_tiles.h"
#include "media/policy/delivery_decision.h"
#include "pipeline/forwarding/receive_slot_clock.h"
#include "pipeline/forwarding/stream_switcher.h"
#include "rtc/rtp/media_connection.h"

namespace ronde {

// A higher estimate may only reflect what the view has needed, and not the link's capacity.
inline constexpr DataRate kMaxSlowLinkRate = DataRate::FromKbps(600);

// One video receive slot of a client: sends it the frames that the current decision selects.
class ReceiveSlot {
 public:
  // What the slots of one client share.
  struct Client {
    MediaConnection& connection;
    ParticipantObserver& observer;
    // The last frame that the client was sent from each source, on any slot or earlier connection. Erasing
    // an entry must be followed by `ApplyDecision` on each slot.
    SourcePositions positions;
    std::function<void(const FramePointer&)> on_composite_frame;
    // Runs for each frame while `reports_frames`.
    std::function<void(const Frame&, SourceKind)> on_frame;
    CallId call_id;
    QualityMeter meter;
    ShownTiles shown_tiles;
    // When the link will have carried the replayed frames.
    Timestamp replay_end_time;
    // When the spare capacity of a slow link will have carried the keyframes.
    Timestamp keyframe_drain_time;
    // A client's positions miss the frames whose `slot_timing` was lost with its previous connection. So no
    // stream starts with a keyframe that was published before that connection ended, however late it reaches
    // this node.
    Timestamp min_publish_time = Timestamp::min();
    // Keyframes that arrived before this are not replayed. During a handover it lies in the future.
    std::optional<Timestamp> min_replay_time;
    // Since when the client may receive video. See `StreamSwitcher::SetAdmissionTime`.
    Timestamp admission_time = Timestamp::min();

    // See `StreamSwitcher::SetTarget`.
    size_t* replay_allowance = nullptr;
    // Both take effect with the next `ApplyDecision`.
    bool reports_frames = false;
    int max_camera_temporal_layer = kMaxTemporalLayers - 1;
    // Runs when `IsRateReduced` may have changed.
    std::function<void()> on_rate_changed;

    TimeDelta GetMaxReplayAge(Timestamp now) const {
      return min_replay_time ? now - *min_replay_time : TimeDelta::max();
    }
  };

  // What a slot of another call needs to continue the same RTP stream.
  struct StreamState {
    ReceiveSlotClock clock;
    bool is_paced = false;
  };

  ReceiveSlot(const EdgeContext& context, Client& client, int track_index);

  StreamState GetStreamState() const { return {clock_, is_paced_}; }
  void ContinueStream(const StreamState& state) {
    clock_ = state.clock;
    is_paced_ = state.is_paced;
  }

  // No value frees the slot. Frames flow once the connection is up and this is called again.
  void ApplyDecision(const std::optional<DeliveryDecision>& decision, DataRate budget,
                     bool is_start_deferred);
  // Takes `Client::positions` into account after the client has reported later ones.
  void RefreshPosition();
  void HandleKeyframeRequest();
  // Until the next `ApplyDecision` that does not defer the start.
  void StopStream() { switcher_.reset(); }

  const std::optional<DeliveryDecision>& GetDecision() const { return decision_; }
  bool IsRateReduced(StreamId stream_id) const { return switcher_ && switcher_->IsRateReduced(stream_id); }
  // True for a forwarded screen whose last frame was lost, and whose sender ignores keyframe requests.
  bool IsSlideOutdated() const;
  SlotMeter& GetMeter() { return meter_; }
  const SlotMeter& GetMeter() const { return meter_; }
  int GetTrackIndex() const { return track_index_; }
  const std::string& GetMid() const { return client_.connection.GetParameters().tracks[track_index_].mid; }

 private:
  void ApplyTarget();
  bool AdmitCompositeKeyframe(const Frame& frame);
  void UpdateKeyframePacing(const Frame& keyframe, Timestamp now);
  void SetPacing(bool is_paced);
  void MeasureFrame(const Frame& frame, Timestamp now);
  void SendFrame(const FramePointer& frame);
  void ScheduleFirstSlideRepetition();

  std::optional<DeliveryDecision> decision_;
  // Each frame reads the members from here to `clock_`.
  const EdgeContext& context_;
  Client& client_;
  MediaConnection& connection_ = client_.connection;
  const int track_index_;
  bool reports_frames_ = false;
  // The entry of `source_` in `Client::positions`, or null if it has not been looked up since
  // `ApplyDecision`.
  FramePosition* position_ = nullptr;
  // The source that `switcher_` delivers.
  SourceId source_;
  std::optional<StreamSwitcher> switcher_;
  SlotMeter meter_;
  ReceiveSlotClock clock_;
  Timestamp last_keyframe_request_time_;
  TimeDelta keyframe_request_spacing_{};
  Timestamp drain_end_time_;
  DataRate budget_;
  bool is_paced_ = false;
  Timer start_timer_;
  // True from the assignment of a screen to a slot that has carried another source, until its first frame.
  bool awaits_first_slide_ = false;
  std::unique_ptr<Timer> first_slide_timer_;
};

}  // namespace ronde
