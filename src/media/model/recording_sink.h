#pragma once

#include <functional>
#include <string>

#include "base/serializable.h"
#include "media/model/frame.h"

namespace ronde {

// A longer interval between two frames is a gap in the recording, and the second must be a keyframe. A lower
// value would mark a busy encoder's skipped pictures too, and add a keyframe for each.
inline constexpr TimeDelta kMaxRecordedFrameInterval = 150ms;
// The longest stall of an uplink that loses no speech: the longest burst that `AudioIngress` admits.
inline constexpr TimeDelta kMaxAudioLateness = 5s;

// Where the encoder of a composite writes one epoch of a recording. Destroying the sink finishes it: the
// buffered frames are saved in the background.
class RecordingSink {
 public:
  virtual ~RecordingSink() = default;

  // Takes every H.264 frame of the composite in order, with consecutive `Frame::sequence` numbers. Never
  // blocks. A segment ends at a keyframe, so the encoder should emit one about every 2 s.
  virtual void WriteFrame(const FramePointer& frame) = 0;
  // The composite is below its frame rate, which makes the recording incomplete.
  virtual void MarkReducedRate() = 0;
  // For each picture, which has `time`. `start_time` is set if a tile has been undecodable since then, which
  // makes the recording incomplete.
  virtual void MarkUndecodableSource(CaptureTime time, std::optional<CaptureTime> start_time) = 0;
  // The composite had input, or a request of its controller, at `time`. It outlives both, so its frames do
  // not show that anybody is in the call.
  virtual void MarkActivity(Timestamp time) = 0;
  // Saves the frames so far. The next keyframe continues the recording, and the time until then is no fault.
  virtual void SuspendWriting() = 0;
};

// The latest track ledger of an edge.
struct TrackStatus {
  std::string recording_id;
  WallTime open_time;
  bool is_committed = false;

  bool operator==(const TrackStatus&) const = default;
  RONDE_SERIALIZE(recording_id, open_time, is_committed)
};

// Where an edge writes the microphones of one call. Destroying the sink finishes its track ledger.
class SpeechSink {
 public:
  virtual ~SpeechSink() = default;

  // Names the call's active recording, if it has one. Until the first call, packets are held.
  virtual void SetRecording(const std::optional<std::string>& recording_id) = 0;
  // Takes every packet that has passed the mute check. `is_selected` is true if it is sent to the listeners.
  // `queue_delay` is the time for which a remote edge has held it since its arrival. Never blocks.
  virtual void WritePacket(const std::string& identity, const FramePointer& packet, bool is_selected,
                           TimeDelta queue_delay) = 0;
  // The edge has discarded a packet: it is above a rate limit, or the edge cannot tell whether its speaker is
  // muted.
  virtual void MarkDroppedPacket(const Frame& packet) = 0;
  // The edge has discarded speech that arrived from `start_age` to `end_age` ago. The part within the
  // recording becomes a speech gap, also if the sink learns of that recording later.
  virtual void MarkDroppedInterval(TimeDelta start_age, TimeDelta end_age) = 0;
  // Returns nothing before the first packet of a recording.
  virtual std::optional<TrackStatus> GetTrackStatus() const = 0;
  // `callback` runs when the result of `GetTrackStatus` has changed.
  virtual void ObserveTrackStatus(std::function<void()> callback) = 0;
};

}  // namespace ronde
