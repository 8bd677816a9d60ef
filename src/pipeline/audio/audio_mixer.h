#pragma once

#include <array>
#include <functional>
#include <map>

#include "base/io/timer.h"
#include "base/lifetime.h"
#include "pipeline/audio/mix_bus.h"
#include "pipeline/forwarding/audio_selector.h"

namespace ronde {

// Mixes the three loudest speakers of one call for one node's listeners of one codec (docs/develop/audio.md).
// Each source has a jitter buffer, and one clock takes a packet from each per tick. A listener who is one of
// the speakers has a bus without its own voice, and all others share one bus.
class AudioMixer {
 public:
  // It must not add or remove listeners.
  using OutputCallback = std::function<void(const MixOutput&)>;

  // Speech that would wait for longer than this is of no use in a conversation.
  static constexpr TimeDelta kMaxLiveDelay = 1s;

  AudioMixer(Scheduler& scheduler, Counters& counters, Codec codec, MixObserver observer = nullptr,
             int channel_count = 1);

  // The mixer must outlive the registration.
  Registration AddListener(ParticipantId participant_id, OutputCallback on_output);
  // `packet` is in the form that `AudioIngress` produces. Does nothing while there is no listener.
  void AddPacket(const FramePointer& packet);
  // Drops the buffered packets of each source for which `should_discard` returns true.
  void DiscardBuffers(const std::function<bool(ParticipantId, const JitterBuffer&)>& should_discard) {
    std::erase_if(buffers_, [&](const auto& entry) { return should_discard(entry.first, entry.second); });
  }

 private:
  struct Speaker {
    ParticipantId participant_id{};
    MixInput input;
    // Without this speaker. Null unless it is a listener.
    std::unique_ptr<MixBus> own_bus;
  };

  // Stops the clock when no packet is left.
  void MixDueTicks();
  bool AreBuffersEmpty() const;
  // True if the next tick has a packet, and one of each speaker who spoke in the previous tick.
  bool IsTickComplete() const;
  // True if the sender of `packet` speaks, and nobody else did in the previous tick.
  bool IsOnlyInput(const Frame& packet) const;
  void SelectInputs();
  void MixInputs();
  // Returns the inputs that have a packet, except that of `listener`.
  MixInputList ListInputs(const Speaker* listener);
  void UpdateOwnBus(Speaker& speaker);
  bool HasOwnBus(ParticipantId participant_id) const;
  size_t CountSharedListeners() const;

  Scheduler& scheduler_;
  Counters& counters_;
  const Codec codec_;
  const int channel_count_;
  const MixObserver observer_;
  std::map<ParticipantId, JitterBuffer> buffers_;
  AudioSelector selector_{kMaxMixedSpeakers};
  std::array<Speaker, kMaxMixedSpeakers> speakers_;
  // A participant is listed twice while it reconnects.
  std::multimap<ParticipantId, OutputCallback> listeners_;
  MixBus shared_bus_;
  // Of the first tick that is not mixed yet.
  Timestamp tick_time_;
  // Runs while the clock does.
  Timer tick_timer_;
};

}  // namespace ronde
