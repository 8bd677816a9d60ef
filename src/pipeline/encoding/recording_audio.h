#pragma once

#include "pipeline/audio/audio_mixer.h"
#include "pipeline/audio/audio_subscriptions.h"
#include "pipeline/encoding/rendition_environment.h"

namespace ronde {

// Mixes a call's audio for its recording. A composite shows each tile when it arrives, so each packet gets
// its arrival time without the jitter, and the senders' clocks play no part in the alignment.
class RecordingAudio {
 public:
  using PacketCallback = std::function<void(Timestamp time, const FramePointer& packet)>;

  RecordingAudio(const RenditionEnvironment& environment, PacketCallback on_packet);

  void SetLocations(std::span<const StreamLocation> locations) { subscriptions_.SetLocations(locations); }

 private:
  void HandleOutput(const MixOutput& output);

  const PacketCallback on_packet_;
  AudioMixer mixer_;
  Registration listener_;
  AudioSubscriptions subscriptions_;
  // From the mix's timeline to the least delayed arrival.
  TimeDelta offset_{};
  TimeDelta window_min_delay_ = TimeDelta::max();
  Timestamp window_end_time_;
};

}  // namespace ronde
