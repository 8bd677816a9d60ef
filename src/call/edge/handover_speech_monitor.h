#pragma once

#include <map>
#include <vector>

#include "call/edge/call_audio.h"
#include "rtc/rtp/received_frame.h"

namespace ronde {

// Finds the speech that only a pending handover's connection has carried. The client sends on both
// connections until it closes the previous one, and its speech can then overtake its `commit`. The call's
// audio streams show what the previous connection still carries.
class HandoverSpeechMonitor {
 public:
  // `audio` must outlive the monitor.
  HandoverSpeechMonitor(const Scheduler& scheduler, CallAudio& audio, ParticipantId participant_id);

  // Takes the packets of the handover's connection.
  void AddPacket(const ReceivedFrame& received);
  // The packets so far are not missing from the recording.
  void ClearPackets();
  // Returns the packets of a client that began to send here only with its `commit`, which they overtook. The
  // previous connection has not carried them.
  std::vector<ReceivedFrame> TakeFirstPackets();
  // Gives the recording a marker for the remaining packets.
  void MarkMissingSpeech();

 private:
  void HandleStreamPacket(const Frame& packet);

  const Scheduler& scheduler_;
  CallAudio& audio_;
  const ParticipantId participant_id_;
  int64_t total_packet_count_ = 0;
  // Empty once the connection has carried more than can overtake a message.
  std::vector<ReceivedFrame> first_packets_;
  // Of the speech since the previous connection's last packet.
  int packet_count_ = 0;
  Timestamp start_time_;
  Timestamp end_time_;
  // The last speech packet of each other recent speaker.
  std::map<ParticipantId, Timestamp> speech_times_;
  const Registration registration_;
};

}  // namespace ronde
