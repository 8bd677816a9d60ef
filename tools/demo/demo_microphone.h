#pragma once

#include <memory>

#include "base/io/timer.h"
#include "rtc/rtp/media_connection.h"

struct OpusEncoder;

namespace ronde::tools {

// Sends Opus: a tone during every `participant_count`th turn, and silence otherwise. The turns follow the
// monotonic clock, so the microphones of one machine alternate.
class DemoMicrophone {
 public:
  static constexpr TimeDelta kTurnDuration = 4s;
  // The notes of a pentatonic scale from 220 Hz upward.
  static double GetToneFrequency(int participant_index);

  // Starts to send at once. The references outlive this object.
  DemoMicrophone(Scheduler& scheduler, MediaConnection& connection, int track_index, int participant_index,
                 int participant_count);

 private:
  void SendPacket();

  MediaConnection& connection_;
  const int track_index_;
  const int participant_index_;
  const int participant_count_;
  const std::shared_ptr<OpusEncoder> encoder_;
  // The packets are numbered from the start of the monotonic clock.
  int64_t packet_index_;
  Timer packet_timer_;
};

}  // namespace ronde::tools
