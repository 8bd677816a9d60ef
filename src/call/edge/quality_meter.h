#pragma once

#include "call/edge/edge_context.h"
#include "call/protocol/call_timeline.h"
#include "call/protocol/connection_quality.h"
#include "media/policy/delivery_decision.h"
#include "rtc/rtp/path_meter.h"

namespace ronde {

// From the request of a join or resume to its first video frame, if the call had video for it.
inline constexpr std::string_view kJoinHistogram = "join";
inline constexpr std::string_view kResumeHistogram = "resume";
// From a frame's arrival at its ingress node until it is passed to a subscriber's connection.
inline constexpr std::string_view kForwardDelayHistogram = "forward_delay";

// What one video slot has sent. The first three fields are written for each frame.
struct SlotMeter {
  static constexpr TimeDelta kMinFreezeDuration = 500ms;

  // Returns whether the frame is the first of its source, or may end a freeze.
  bool IsAfterPause(Timestamp now) const { return last_frame_time < now - kMinFreezeDuration; }
  void AddFrame(const Frame& frame, Timestamp now) {
    last_frame_time = now;
    byte_count += static_cast<uint32_t>(frame.payload.size());
    ++frame_count;
  }

  Timestamp last_frame_time = Timestamp::min();  // The minimum until the current source has sent a frame.
  // Since the last sample.
  uint32_t byte_count = 0;
  uint32_t frame_count = 0;
  // In the interval before it.
  float frame_rate = 0;
  uint32_t rate_kbps = 0;
};

// Measures one connection, and adds its faults to the call's timeline.
class QualityMeter {
 public:
  using EventSink = std::function<void(TimelineEventType, std::optional<SourceId>, std::string detail)>;

  QualityMeter(const EdgeContext& context, EventSink add_event);

  // The time to the first video frame goes into the histogram `name`, unless it is empty.
  void SetStartHistogram(std::string_view name) { start_histogram_ = name; }
  // Call when `slot` sends a frame after a pause, and when it stops delivering `option`.
  void EndPause(const SlotMeter& slot, const DeliveryOption& option, bool has_frame);
  void RecordForwardDelay(WallTime ingress_time);
  void RecordKeyframeRequest() { ++current_.keyframe_request_count; }

  // Call for each slot, and then `FinishSample`.
  void SampleSlot(SlotMeter& slot);
  void FinishSample(const PathStatistics& path, int64_t received_bytes);

  const ConnectionQuality& GetRecent() const { return recent_; }
  const ConnectionQuality& GetTotal() const { return total_; }

 private:
  void ReportLinkChange();

  const EdgeContext& context_;
  const EventSink add_event_;
  const Timestamp start_time_;
  Histogram& forward_delays_;
  std::string_view start_histogram_;
  Timestamp sample_time_;
  PathStatistics previous_path_;
  ConnectionQuality current_;
  ConnectionQuality recent_;
  ConnectionQuality total_;
  bool is_link_degraded_ = false;
};

}  // namespace ronde
