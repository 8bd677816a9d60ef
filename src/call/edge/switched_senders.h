#pragma once

#include <map>

#include "call/protocol/call_state.h"

namespace ronde {

// The senders of one call that have switched to their standby, until the call's state shows that. It changes
// only where a source comes from: the state alone decides which sources exist, so a mute and a removal hold.
class SwitchedSenders {
 public:
  // Returns true if `participant` moves a source or adds an audio node that `state` and this object lack.
  bool AddSender(const Participant& participant, const CallState& state, Timestamp now);
  // Call for each new state.
  void RemoveOutdatedSenders(const CallState& state, Timestamp now);

  // As the methods of `CallState`.
  std::vector<VideoSource> ListSources(const CallState& state) const;
  std::vector<StreamLocation> ListAudioLocations(const CallState& state, const CallId& call_id) const;

 private:
  struct Sender {
    Participant participant;
    Timestamp expiry_time;
  };

  std::map<ParticipantId, Sender> senders_;
  std::map<NodeIdentity, Timestamp> audio_node_expiry_times_;
};

}  // namespace ronde
