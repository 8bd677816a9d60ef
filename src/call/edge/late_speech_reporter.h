#pragma once

#include "base/io/task.h"
#include "call/edge/edge_context.h"

namespace ronde {

// Has speech marked that was spoken before a recording's stop, and that a stalled uplink has delivered only
// after it. Until such a packet arrives, a stall cannot be told from a sender that has become silent.
class LateSpeechReporter {
 public:
  // `context` must outlive this object.
  LateSpeechReporter(const EdgeContext& context, CallId call_id);

  // The edge has stopped saving speech for `recording_id`.
  void HandleStop(std::string recording_id);
  // True for as long after a stop as a stall can last.
  bool IsWatching() const { return watch_timer_.IsRunning(); }
  // Takes a packet at the speech level that was spoken `delay` ago.
  void HandlePacket(TimeDelta delay);

 private:
  Task<Status> SendReport(std::string recording_id, Timestamp start_time);

  const EdgeContext& context_;
  const CallId call_id_;
  std::string recording_id_;
  Timestamp marked_time_;  // Speech from this time on needs no further report.
  Timer watch_timer_;
  TaskSet tasks_;
};

}  // namespace ronde
