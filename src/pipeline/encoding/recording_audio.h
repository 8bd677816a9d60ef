#pragma once

#include "pipeline/audio/audio_mixer.h"
#include "pipeline/audio/audio_subscriptions.h"
#include "pipeline/encoding/rendition_environment.h"

namespace ronde {

// Mixes a call's audio for its recording. A composite shows each tile when it arrives, so each packet gets
// the time at which a listener hears it, and the senders' clocks play no part in the alignment.
class RecordingAudio {
 public:
  using PacketCallback = std::function<void(Timestamp time, const FramePointer& packet)>;

  RecordingAudio(const RenditionEnvironment& environment, PacketCallback on_packet);

  void SetLocations(std::span<const StreamLocation> locations) { subscriptions_.SetLocations(locations); }
  // See `AudioMixer::FlushBuffers`.
  TimeDelta FlushBuffers() { return mixer_.FlushBuffers(); }

 private:
  AudioMixer mixer_;
  Registration listener_;
  AudioSubscriptions subscriptions_;
};

}  // namespace ronde
