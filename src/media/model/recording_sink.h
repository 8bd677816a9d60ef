#pragma once

#include <functional>

#include "media/model/frame.h"

namespace ronde {

// A longer interval between two frames is a gap in the recording, and the second must be a keyframe. A lower
// value would mark a busy encoder's skipped pictures too, and add a keyframe for each.
inline constexpr TimeDelta kMaxRecordedFrameInterval = 150ms;
// How far in the past late audio can be: the longest burst that `AudioIngress` admits.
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
  // Takes the Opus packets of the call's mix in order. `time` is on the composite's timeline.
  virtual void WriteAudio(CaptureTime time, const FramePointer& packet) = 0;
  // Takes a speaker's Opus packet that missed the mix of `time`. It is saved with the segment in progress,
  // and playback adds it to the mix, also to that of an earlier segment or epoch.
  virtual void WriteLateAudio(CaptureTime time, const FramePointer& packet) = 0;
  // Takes a speaker's Opus packet that waits in a backlog for the mix of `time`. It is saved, as late audio,
  // only if this node fails before that time.
  virtual void ReplicateQueuedAudio(CaptureTime time, const Frame& packet) = 0;
  // Saves the frames so far. The next keyframe continues the recording, and the time until then is no fault.
  virtual void SuspendWriting() = 0;
  // `callback` runs if the recording's stop finishes the sink before its owner does, and may still write.
  virtual void SetFinishCallback(std::function<void()> callback) = 0;
};

}  // namespace ronde
