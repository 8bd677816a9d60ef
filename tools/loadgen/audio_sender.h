#pragma once

#include <deque>

#include "base/io/timer.h"
#include "rtc/rtp/media_connection.h"
#include "tools/history/client_history.h"
#include "tools/loadgen/run_clock.h"

namespace ronde::tools {

// A client's microphone: stamped speech during its speaker turns, and DTX otherwise. Outside the media
// sample it sends only the start of each turn.
class AudioSender {
 public:
  // `turns` are this client's, in order. `sends_voice` selects `WriteVoicePayload`. The references must
  // outlive this object.
  AudioSender(Scheduler& scheduler, const RunClock& clock, ClientHistory& history, int track_index,
              std::deque<SpeakerTurn> turns, bool sends_voice);

  // Sends on `connection`, which must stay valid until `StopSending`.
  void StartSending(MediaConnection& connection, ParticipantId participant_id);
  // See `SenderConditions::clock_rate`. The packets keep their duration and their interval.
  void SetClockRate(double clock_rate);
  void StopSending() { timer_.Stop(); }

 private:
  void SendPacket();
  TimeDelta GetClockDrift() const;

  const RunClock& clock_;
  ClientHistory& history_;
  const int track_index_;
  std::deque<SpeakerTurn> turns_;
  const bool sends_voice_;
  const uint32_t rtp_offset_;
  MediaConnection* connection_ = nullptr;
  ParticipantId participant_id_{};
  RunTime capture_time_{};  // Of the next packet.
  double clock_rate_ = 1;
  RunTime clock_rate_time_{};  // Of its last change.
  TimeDelta earlier_clock_drift_{};
  uint32_t packet_number_ = 0;
  Timer timer_;
};

}  // namespace ronde::tools
