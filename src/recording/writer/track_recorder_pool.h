#pragma once

#include <list>

#include "cluster/membership/membership.h"
#include "recording/writer/track_recorder.h"

namespace ronde {

// Creates the speech sinks of one node. Each ledger enlarges its recording's record for good, so a node that
// has closed several keeps the next one open for a later sink, twice as long as the one before.
class TrackRecorderPool {
 public:
  // The references must outlive this object.
  TrackRecorderPool(Scheduler& scheduler, Membership& membership, Counters& counters,
                    TrackRecorder::WriterFactory start_writer);

  // A sink that outlives this object can only be destroyed. See `Ledger::is_forwarded`.
  std::unique_ptr<SpeechSink> CreateSink(bool is_forwarded);

 private:
  class Sink;
  struct IdleRecorder {
    RecordingId recording_id;
    bool is_forwarded = false;
    std::shared_ptr<TrackRecorder> recorder;
    Timestamp release_time;
  };

  std::shared_ptr<TrackRecorder> CreateRecorder(bool is_forwarded);
  // Returns null if there is none.
  std::shared_ptr<TrackRecorder> TakeRecorder(const RecordingId& recording_id, bool is_forwarded);
  void ReleaseRecorder(IdleRecorder idle);
  void FinishExpiredRecorders();

  Scheduler& scheduler_;
  Membership& membership_;
  Counters& counters_;
  const TrackRecorder::WriterFactory start_writer_;
  std::list<IdleRecorder> idle_recorders_;
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
