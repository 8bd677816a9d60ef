#pragma once

#include <map>

#include "base/identifiers.h"
#include "base/units.h"

namespace ronde {

// Tracks how much each participant of a call has spoken recently, from RFC 6464 audio levels.
class SpeakerDetector {
 public:
  void AddPacket(ParticipantId participant_id, uint8_t audio_level, Timestamp now);

  // Returns true if `challenger` has spoken for about 150 ms and clearly more than `active_speaker`.
  bool IsDominant(ParticipantId challenger, ParticipantId active_speaker, Timestamp now) const;
  // Returns true if its recent packets are as loud as normal speech, however few they are.
  bool IsSpeaking(ParticipantId participant_id, Timestamp now) const;

 private:
  // Sums over the recent packets, decaying exponentially.
  struct Activity {
    double packet_count = 0;
    double loudness = 0;
    Timestamp update_time;
  };

  Activity GetActivity(ParticipantId participant_id, Timestamp now) const;

  std::map<ParticipantId, Activity> activities_;
};

}  // namespace ronde
