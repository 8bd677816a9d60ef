#pragma once

#include <deque>
#include <optional>
#include <variant>
#include <vector>

#include "base/io/timer.h"
#include "media/stamp/synthetic_video_stream.h"
#include "rtc/rtp/media_connection.h"
#include "tools/history/client_history.h"
#include "tools/loadgen/footage.h"
#include "tools/loadgen/run_clock.h"
#include "tools/loadgen/sender_conditions.h"

namespace ronde::tools {

// A client's camera or screen share. Its capture timeline starts at construction and survives reconnects.
// Outside the media sample it sends keyframes only, of one packet each.
class VideoSender {
 public:
  struct Config {
    SourceKind kind = SourceKind::kCamera;
    int track_index = 0;
    Codec codec = Codec::kVp8;
    std::vector<VideoFormat> formats;  // Smallest first, all with the same frame rate.
    // One for each format, or none for synthetic frames.
    std::vector<const EncodedClip*> clips;
    std::optional<TimeDelta> slide_interval;  // Of a static screen.
  };

  // The references must outlive this object.
  VideoSender(Scheduler& scheduler, const RunClock& clock, ClientHistory& history, Config config);

  const Config& GetConfig() const { return config_; }

  // Sends on `connection`, which must stay valid until `StopSending`. Each layer starts with a keyframe.
  void StartSending(MediaConnection& connection, ParticipantId participant_id);
  // Also makes all layers active for the next connection.
  void StopSending();
  void SetConditions(const SenderConditions& conditions);
  void SetActiveLayers(const std::vector<bool>& active_layers);
  // A camera changes to H.264, or back to its own codec, with a keyframe. Recorded footage keeps its codec.
  void SetH264Requested(bool is_requested);
  // The keyframe is the first frame that is captured at least one frame interval from now.
  void HandleKeyframeRequest(int layer_index);
  // Fills in the history from the cleartext RTP header of a datagram that enters the cluster now.
  void ObserveSentDatagram(ByteView datagram);

 private:
  struct RecentFrame {
    uint32_t rtp_timestamp = 0;
    size_t record_index = 0;
  };
  struct Layer {
    std::variant<SyntheticVideoStream, FootageStream> stream;
    uint32_t rtp_offset = 0;  // Independent for each layer, as in Chromium.
    bool is_active = true;
    std::optional<RunTime> keyframe_time;  // A frame captured at or after this time is a keyframe.
    RunTime last_keyframe_time{};
    RunTime pause_end_time = RunTime::min();  // No frame is encoded before it.
    LayerParameters parameters;
    std::deque<RecentFrame> recent_frames;
  };

  int GetFrameRate() const { return config_.formats.front().frame_rate; }
  RunTime GetCaptureTime() const {
    return first_capture_time_ + TimeDelta(1s) * frame_index_ / GetFrameRate();
  }
  bool IsKeyframeDue(const Layer& layer) const {
    return layer.keyframe_time && *layer.keyframe_time <= GetCaptureTime();
  }
  bool HasNewPicture() const;
  TimeDelta GetClockDrift(RunTime time) const;
  // Skips the frames of the past.
  void ScheduleCapture();
  void CaptureFrame();
  void SendLayerFrame(int layer_index);

  const RunClock& clock_;
  ClientHistory& history_;
  const Config config_;
  const RunTime first_capture_time_;
  std::vector<Layer> layers_;
  Codec codec_ = config_.codec;
  int64_t frame_index_ = 0;  // Of the next capture.
  SenderConditions conditions_;
  // When `conditions_` took effect, and how far the RTP clock was ahead of real time then.
  RunTime conditions_time_{};
  TimeDelta earlier_clock_drift_{};
  MediaConnection* connection_ = nullptr;
  ParticipantId participant_id_{};
  Timer timer_;
};

}  // namespace ronde::tools
