#include "pipeline/audio/audio_mixer.h"

#include <algorithm>

namespace ronde {
namespace {

// In dB per packet. Speech at -25 dBov stays in the mix for 600 ms after its end.
constexpr int kPeakDecay = 1;

}  // namespace

AudioMixer::AudioMixer(Scheduler& scheduler, Counters& counters, Codec codec, MixObserver observer)
    : scheduler_(scheduler),
      counters_(counters),
      codec_(codec),
      observer_(observer),
      shared_bus_(scheduler, counters, codec, observer, [this](const MixOutput& output) {
        for (auto& [participant_id, listener] : listeners_) {
          if (!HasOwnBus(participant_id)) DeliverOutput(output, listener);
        }
      }) {}

Registration AudioMixer::AddListener(ParticipantId participant_id, OutputCallback on_output) {
  const auto update_buses = [this] {
    for (size_t index = 0; index < speakers_.size(); ++index) UpdateOwnBus(index);
  };
  const auto entry = listeners_.emplace(participant_id, Listener{std::move(on_output)});
  update_buses();
  return Registration([this, entry, update_buses] {
    listeners_.erase(entry);
    update_buses();
  });
}

void AudioMixer::AddPacket(const FramePointer& packet) {
  if (listeners_.empty()) return;
  const Timestamp now = scheduler_.GetNow();
  const std::optional<AudioAssignment> assignment = selector_.AssignPacket(*packet, now);
  if (!assignment) return;
  const size_t index = assignment->slot_index;
  Speaker& speaker = speakers_[index];
  if (!speaker.decoder || speaker.participant_id != packet->participant_id) {
    speaker = {.participant_id = packet->participant_id,
               .decoder = std::make_shared<std::unique_ptr<AudioDecoder>>()};
    shared_bus_.ClearChannel(index);
    for (const Speaker& other : speakers_) {
      if (other.own_bus) other.own_bus->ClearChannel(index);
    }
    UpdateOwnBus(index);
  }
  speaker.peak_level = std::min<int>(packet->audio_level, speaker.peak_level + kPeakDecay);

  const auto input = std::make_shared<MixInput>(MixInput{packet, now, speaker.peak_level, speaker.decoder});
  if (CountSharedListeners() > 0) shared_bus_.AddInput(index, input);
  for (const Speaker& other : speakers_) {
    if (other.own_bus && &other != &speaker) other.own_bus->AddInput(index, input);
  }
}

void AudioMixer::UpdateOwnBus(size_t speaker_index) {
  Speaker& speaker = speakers_[speaker_index];
  if (!speaker.decoder || !listeners_.contains(speaker.participant_id)) return speaker.own_bus.reset();
  if (speaker.own_bus) return;
  speaker.own_bus = std::make_unique<MixBus>(
      scheduler_, counters_, codec_, observer_,
      [this, participant_id = speaker.participant_id](const MixOutput& output) {
        for (auto [entry, end] = listeners_.equal_range(participant_id); entry != end; ++entry)
          DeliverOutput(output, entry->second);
      });
  speaker.own_bus->CopyState(shared_bus_);
  speaker.own_bus->ClearChannel(speaker_index);
}

bool AudioMixer::HasOwnBus(ParticipantId participant_id) const {
  return std::ranges::any_of(speakers_, [&](const Speaker& speaker) {
    return speaker.own_bus && speaker.participant_id == participant_id;
  });
}

size_t AudioMixer::CountSharedListeners() const {
  size_t listener_count = listeners_.size();
  for (const Speaker& speaker : speakers_) {
    if (speaker.own_bus) listener_count -= listeners_.count(speaker.participant_id);
  }
  return listener_count;
}

void AudioMixer::DeliverOutput(MixOutput output, Listener& listener) {
  output.time = std::max(output.time, listener.end_time);
  listener.end_time = output.time + kAudioPacketDuration;
  listener.on_output(output);
}

}  // namespace ronde
