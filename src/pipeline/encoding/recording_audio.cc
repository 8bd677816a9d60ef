#include "pipeline/encoding/recording_audio.h"

#include <algorithm>

namespace ronde {
namespace {

// The offset rises once every packet of this long was late. A shorter window turns jitter into silence.
constexpr TimeDelta kDelayWindow = 1s;

}  // namespace

RecordingAudio::RecordingAudio(const RenditionEnvironment& environment, PacketCallback on_packet)
    : on_packet_(std::move(on_packet)),
      mixer_(environment.scheduler, environment.counters, Codec::kOpus),
      listener_(mixer_.AddListener(ParticipantId{}, std::bind_front(&RecordingAudio::HandleOutput, this))),
      subscriptions_(environment.router, std::bind_front(&AudioMixer::AddPacket, &mixer_)) {}

// Each change of the offset drops or inserts a packet, so it changes only by more than a packet's duration.
void RecordingAudio::HandleOutput(const MixOutput& output) {
  const TimeDelta delay = output.arrival_time - output.time;
  if (delay < offset_ - kAudioPacketDuration) offset_ = delay;
  window_min_delay_ = std::min(window_min_delay_, delay);
  if (output.arrival_time >= window_end_time_) {
    if (window_min_delay_ > offset_ + kAudioPacketDuration) offset_ = window_min_delay_;
    window_min_delay_ = TimeDelta::max();
    window_end_time_ = output.arrival_time + kDelayWindow;
  }
  on_packet_(output.time + offset_, output.packet);
}

}  // namespace ronde
