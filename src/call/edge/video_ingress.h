#pragma once

#include <vector>

#include "base/io/timer.h"
#include "call/edge/edge_context.h"
#include "call/edge/join_request.h"
#include "call/edge/participant_observer.h"
#include "call/edge/static_picture_cache.h"
#include "media/model/transit_window.h"
#include "pipeline/forwarding/format_meter.h"
#include "pipeline/forwarding/screen_rate_meter.h"
#include "pipeline/relay/keyframe_request_limiter.h"
#include "rtc/rtp/media_connection.h"

namespace ronde {

// Publishes the simulcast or spatial layers of one camera or screen share. It asks the sender for keyframes
// at a limited rate, pauses the layers that nobody watches, and notices layers that the sender does not
// deliver.
class VideoIngress {
 public:
  // `on_source_changed` runs when `GetSource` has changed.
  VideoIngress(const EdgeContext& context, VideoSource source, MediaConnection& connection, int track_index,
               ParticipantObserver& observer, std::function<void()> on_source_changed);

  // Call before `HandleConnected` for a sender that starts with its smallest layer. The others become
  // available when that one plays.
  void WithholdUpperLayers();
  // Counts the requests that the sender got on its previous connection.
  void AdoptKeyframeRequests(const SwitchState& state);
  // Appends the keyframe requests that still limit the next one.
  void FillSwitchState(SwitchState& state) const;
  void SetRequestObserver(std::function<void()> observer) { request_observer_ = std::move(observer); }
  void HandleConnected();
  // For the frames that precede `HandleConnected` in a handover, which are not published.
  void HandleUnpublishedFrame(int layer_index, const Frame& frame);
  // Call after `HandleConnected` for a sender that does not start with a keyframe.
  void ScheduleFirstKeyframeRequest(TimeDelta delay);
  // Returns when the sender may be told to return from H.264 to its own codec. That costs a keyframe, so it
  // keeps its distance from the last request, and the next request waits for it.
  Timestamp ScheduleCodecChange();
  // For a room system after `HandleConnected`: some ignore a request that arrives while they encode a frame.
  void DetectIgnoredKeyframeRequests() { is_detecting_ignored_requests_ = true; }
  void HandleFrame(int layer_index, const std::shared_ptr<Frame>& frame, Timestamp arrival_time,
                   TimeDelta initial_delay = {});
  // A source that is turned off or muted is not published. What it has sent is never shown or replayed after
  // that.
  void SetPublished(bool is_published);
  // `get_time` returns the arrival time of the last packet of the sender's published microphone.
  void SetMicrophoneClock(std::function<std::optional<Timestamp>()> get_time) {
    get_microphone_time_ = std::move(get_time);
  }
  void RequestKeyframe(int layer_index);
  // Packets of the layer arrive, and cannot be decoded.
  void HandleKeyframeNeeded(int layer_index);

  // Replaces the declared formats by measured ones from now on.
  void MeasureFormats();
  bool IsMeasuringFormats() const { return layers_.front().meter.has_value(); }
  // For another ingress of the same track. Measured formats replace the declared ones.
  std::vector<VideoFormat> ListDeclaredFormats() const;
  // For a sender that declares no picture size.
  void SetLayerSize(int layer_index, uint16_t width, uint16_t height);

  const VideoSource& GetSource() const { return source_; }

 private:
  struct Layer {
    uint8_t declared_temporal_layer_count = 1;
    std::unique_ptr<Publication> publication;
    KeyframeRequestLimiter limiter;
    TransitWindow transit_window;
    std::unique_ptr<StaticPictureCache> static_picture;  // Of a screen only.
    std::optional<StaticPicture> repetition;             // After the last replay of `static_picture`.
    // Of the first request that no instant refresh has answered yet.
    std::optional<Timestamp> unanswered_request_time;
    // When the RTP stream last delivered a frame, or packets that could not be decoded.
    std::optional<Timestamp> packet_time;
    std::optional<FormatMeter> meter;
    bool is_active = true;
    // Consecutive delta frames of the base temporal layer, up to a limit.
    uint8_t base_frame_count = 0;
    // When the layer last delivered a frame or was resumed.
    Timestamp activity_time;
    Timestamp demand_end_time;
    // Of a screen share: when the smallest layer delivered its first frame since this layer's last one.
    std::optional<Timestamp> lag_start_time;
    // Of a screen share: until this time, a frame after the layer's last one may have been lost.
    Timestamp stall_end_time = Timestamp::min();
    // Of a screen share: packets after the layer's last frame have formed no decodable frame.
    bool has_lost_last_frame = false;
    SourceState source_state;
  };

  // Returns the index of the RTP stream that carries a layer. The layer with that index has the stream's
  // limiter.
  int GetEncodingIndex(int layer_index) const { return has_spatial_layers_ ? 0 : layer_index; }
  bool NeedsKeyframes(int encoding_index) const;
  void UpdateCodec(const Frame& keyframe);
  void ApplyTemporalLayerCounts();
  void HandleKeyframe(int layer_index, const Frame& frame);
  void RaiseProfile(StreamProfile profile);
  void SendDueKeyframeRequests();
  void ReplayStaticPictures();
  void AnnounceRepetition(Layer& layer);
  void PublishStillPicture(Layer& layer);
  void DetectSilentSender();
  void UpdateSourceStates();
  bool LacksKeyframe(int layer_index) const;
  void HandleDecodeError(const std::string& cause);
  void UpdateLayerStates();
  void OfferUpperLayers();
  void HandleScreenFrame(int layer_index, const Frame& frame);
  void UpdateScreenBitrate();
  void VerifyTemporalLayers(int layer_index, const Frame& frame);
  void SetLayerAvailable(int layer_index, bool is_available);

  const EdgeContext& context_;
  VideoSource source_;
  MediaConnection& connection_;
  const int track_index_;
  const bool has_spatial_layers_;
  const Codec declared_codec_ = source_.codec;
  ParticipantObserver& observer_;
  std::function<void()> on_source_changed_;
  std::function<void()> request_observer_;  // Runs after keyframe requests were sent. May be null.
  std::vector<Layer> layers_;
  std::unique_ptr<ScreenRateMeter> screen_meter_;  // Of the smallest layer. Null for a camera.
  int repetition_count_ = 0;                       // Of all layers, since the last frame.
  std::optional<FramePosition> last_position_;     // Of all layers.
  std::optional<FramePosition> withdrawn_position_;
  uint8_t requested_keyframe_layers_ = 0;
  uint8_t started_layers_ = 0;
  bool is_detecting_ignored_requests_ = false;
  bool are_upper_layers_withheld_ = false;
  std::optional<Timestamp> first_frame_time_;
  std::optional<Timestamp> first_request_time_;
  Timestamp last_request_time_ = Timestamp::min();
  std::optional<Timestamp> first_liveness_check_time_;
  std::function<std::optional<Timestamp>()> get_microphone_time_ = [] { return std::nullopt; };
  Timer keyframe_timer_;
  Timer layer_timer_;
  Timer error_timer_;     // Runs while the sender knows of a decode error.
  Timer liveness_timer_;  // Runs while a screen is published.
};

}  // namespace ronde
