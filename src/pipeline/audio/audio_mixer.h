#pragma once

#include <map>

#include "base/lifetime.h"
#include "pipeline/audio/mix_bus.h"
#include "pipeline/forwarding/audio_selector.h"

namespace ronde {

// Mixes the three loudest speakers of one call for one node's listeners of one codec (docs/develop/audio.md).
// A listener who is one of those speakers has a bus without its own voice, and all others share one bus.
class AudioMixer {
 public:
  // It must not add or remove listeners.
  using OutputCallback = std::function<void(const MixOutput&)>;

  AudioMixer(Scheduler& scheduler, Counters& counters, Codec codec, MixObserver observer = nullptr);

  // The mixer must outlive the registration. A recording listens as `ParticipantId{}`.
  Registration AddListener(ParticipantId participant_id, OutputCallback on_output);
  // `packet` is in the form that `AudioIngress` produces. Does nothing while there is no listener.
  void AddPacket(const FramePointer& packet);

 private:
  struct Speaker {
    ParticipantId participant_id{};
    int peak_level = kSilentAudioLevel;
    std::shared_ptr<std::unique_ptr<AudioDecoder>> decoder;
    // Without this speaker. Null unless it is a listener.
    std::unique_ptr<MixBus> own_bus;
  };
  struct Listener {
    OutputCallback on_output;
    // Of its latest packet. It keeps the listener's timeline increasing across buses.
    Timestamp end_time;
  };

  void UpdateOwnBus(size_t speaker_index);
  bool HasOwnBus(ParticipantId participant_id) const;
  size_t CountSharedListeners() const;
  static void DeliverOutput(MixOutput output, Listener& listener);

  Scheduler& scheduler_;
  Counters& counters_;
  const Codec codec_;
  const MixObserver observer_;
  AudioSelector selector_{kMaxMixedSpeakers};
  std::array<Speaker, kMaxMixedSpeakers> speakers_;
  // A participant is listed twice while it reconnects.
  std::multimap<ParticipantId, Listener> listeners_;
  MixBus shared_bus_;
};

}  // namespace ronde
