#pragma once

#include <map>

#include "call/edge/call_audio.h"

namespace ronde {

// Finds the speech that only a pending handover's connection has carried. The client sends on both
// connections until it closes the previous one, and its speech can then overtake its `commit`. The call's
// audio streams show what the previous connection still carries.
class HandoverSpeechMonitor {
 public:
  // `audio` must outlive the monitor.
  HandoverSpeechMonitor(const Scheduler& scheduler, CallAudio& audio, ParticipantId participant_id);

  // Takes the packets of the handover's connection.
  void AddPacket(const Frame& packet);
  // The packets so far are not missing from the recording.
  void ClearPackets() { packet_count_ = 0; }
  // Gives the recording a marker for the remaining packets.
  void MarkMissingSpeech();

 private:
  void HandleStreamPacket(const Frame& packet);

  const Scheduler& scheduler_;
  CallAudio& audio_;
  const ParticipantId participant_id_;
  // Of the speech since the previous connection's last packet.
  int packet_count_ = 0;
  Timestamp start_time_;
  Timestamp end_time_;
  // The last speech packet of each other recent speaker.
  std::map<ParticipantId, Timestamp> speech_times_;
  const Registration registration_;
};

}  // namespace ronde
