#pragma once

#include <map>

#include "base/identifiers.h"
#include "base/units.h"

namespace ronde {

// Decides which speech is taken for the start of a turn. Each such onset may cost a keyframe, so after one
// that has not made its participant the active speaker, that participant gets no other for a while.
class OnsetLimiter {
 public:
  // A shorter time speeds up more changes after an interjection, and lets a noisy microphone cost more
  // keyframes.
  static constexpr TimeDelta kPenaltyDuration = 15s;

  // Call for each packet of speech from a participant other than the active speaker.
  bool AdmitOnset(ParticipantId participant_id, Timestamp now) {
    std::erase_if(onset_times_, [now](const auto& entry) { return now - entry.second >= kPenaltyDuration; });
    return onset_times_.try_emplace(participant_id, now).second;
  }
  void SetActiveSpeaker(ParticipantId participant_id) { onset_times_.erase(participant_id); }

 private:
  std::map<ParticipantId, Timestamp> onset_times_;
};

}  // namespace ronde
