#pragma once

#include "cluster/membership/messenger.h"
#include "media/model/recording_sink.h"
#include "media/policy/placement_strategy.h"
#include "pipeline/audio/mix_observer.h"
#include "pipeline/relay/stream_router.h"

namespace ronde {

class CallHistory;
class MeetingNoteStore;
struct Participant;

// The services of one incarnation that the edge uses. They outlive it.
struct EdgeContext {
  Scheduler& scheduler;
  Messenger& messenger;
  Membership& membership;
  StreamRouter& router;
  Counters& counters;
  PlacementStrategy placement = PlacementStrategy::kTogether;
  CallHistory* history = nullptr;  // Without it, no timeline is kept.
  MixObserver mix_observer = nullptr;
  MeetingNoteStore* meeting_notes = nullptr;  // Without it, no meeting note is kept.
  // True if this node knows that the participant has left. Otherwise the controller decides.
  std::function<bool(const CallId&, const Participant&)> has_session_ended =
      [](const CallId&, const Participant&) { return false; };
  // Without it, no speech is recorded.
  std::function<std::unique_ptr<SpeechSink>()> create_speech_sink;
};

}  // namespace ronde
