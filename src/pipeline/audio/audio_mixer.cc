#include "pipeline/audio/audio_mixer.h"

#include <algorithm>

namespace ronde {
namespace {

// A tick waits this long for a speaker's packet, so that slight jitter costs neither a hole nor a constant
// delay. The listeners see the wait as jitter.
constexpr TimeDelta kTickTimeout = 40ms;

}  // namespace

AudioMixer::AudioMixer(Scheduler& scheduler, Counters& counters, Codec codec, MixObserver observer,
                       int channel_count)
    : scheduler_(scheduler),
      counters_(counters),
      codec_(codec),
      channel_count_(channel_count),
      observer_(observer),
      shared_bus_(counters, codec, observer, channel_count),
      tick_timer_(scheduler, [this] { MixDueTicks(); }) {}

Registration AudioMixer::AddListener(ParticipantId participant_id, OutputCallback on_output) {
  const auto update_buses = [this] {
    for (Speaker& speaker : speakers_) UpdateOwnBus(speaker);
  };
  const auto entry = listeners_.emplace(participant_id, std::move(on_output));
  update_buses();
  return Registration([this, entry, update_buses] {
    listeners_.erase(entry);
    update_buses();
  });
}

void AudioMixer::AddPacket(const FramePointer& packet) {
  if (listeners_.empty()) return;
  const Timestamp now = scheduler_.GetNow();
  if (!tick_timer_.IsRunning()) tick_time_ = std::max(tick_time_, now);
  JitterBuffer& buffer = buffers_.try_emplace(packet->participant_id, kMaxLiveDelay, counters_).first->second;
  const bool was_empty = buffer.IsEmpty();
  buffer.AddPacket(packet, now, tick_time_);
  // A packet with nothing to be added to it need not wait for its tick, and keeps that tick's time.
  if (was_empty && now < tick_time_ && tick_time_ - now < kAudioPacketDuration &&
      buffer.HasEntry(tick_time_) && packet->sync_delay <= 0us && IsOnlyInput(*packet)) {
    SelectInputs();
    MixInputs();
    tick_time_ += kAudioPacketDuration;
    return tick_timer_.StartAt(tick_time_);
  }
  if (now >= tick_time_ || !tick_timer_.IsRunning()) MixDueTicks();
}

bool AudioMixer::IsOnlyInput(const Frame& packet) const {
  bool is_speech = IsSpeechLevel(packet.audio_level);
  for (const Speaker& speaker : speakers_) {
    if (!speaker.input.entry.packet || !IsSpeechLevel(speaker.input.peak_level)) continue;
    if (speaker.participant_id != packet.participant_id) return false;
    is_speech = true;
  }
  return is_speech;
}

bool AudioMixer::AreBuffersEmpty() const {
  return std::ranges::all_of(buffers_, [](const auto& entry) { return entry.second.IsEmpty(); });
}

void AudioMixer::MixDueTicks() {
  const Timestamp now = scheduler_.GetNow();
  for (; tick_time_ <= now; tick_time_ += kAudioPacketDuration) {
    if (now < tick_time_ + kTickTimeout && !IsTickComplete())
      return tick_timer_.StartAt(tick_time_ + kTickTimeout);
    SelectInputs();
    if (AreBuffersEmpty() && ListInputs(nullptr).empty()) return tick_timer_.Stop();
    MixInputs();
  }
  tick_timer_.StartAt(tick_time_);
}

bool AudioMixer::IsTickComplete() const {
  const auto is_awaited = [&](const Speaker& speaker) {
    if (!speaker.input.entry.packet || !IsSpeechLevel(speaker.input.peak_level)) return false;
    const auto buffer = buffers_.find(speaker.participant_id);
    return buffer != buffers_.end() && buffer->second.IsEmpty();
  };
  return std::ranges::none_of(speakers_, is_awaited) &&
         std::ranges::any_of(buffers_, [&](const auto& entry) { return entry.second.HasEntry(tick_time_); });
}

void AudioMixer::SelectInputs() {
  for (Speaker& speaker : speakers_) speaker.input.ClearEntry();
  for (auto& [participant_id, buffer] : buffers_) {
    if (!buffer.HasEntry(tick_time_)) continue;
    JitterBuffer::Entry entry = buffer.TakeEntry();
    const std::optional<AudioAssignment> assignment = selector_.AssignPacket(*entry.packet, tick_time_);
    if (!assignment) continue;
    Speaker& speaker = speakers_[assignment->slot_index];
    if (speaker.participant_id != participant_id) {
      speaker = {.participant_id = participant_id};
      UpdateOwnBus(speaker);
    }
    speaker.input.SetEntry(std::move(entry));
  }
  std::erase_if(buffers_, [&](const auto& entry) { return entry.second.IsExpired(tick_time_); });
}

void AudioMixer::MixInputs() {
  for (const Speaker& speaker : speakers_) {
    if (!speaker.own_bus) continue;
    const std::optional<MixOutput> output = speaker.own_bus->MixInputs(ListInputs(&speaker), tick_time_);
    for (auto [entry, end] = listeners_.equal_range(speaker.participant_id); output && entry != end; ++entry)
      entry->second(*output);
  }
  if (CountSharedListeners() == 0) return;
  const std::optional<MixOutput> output = shared_bus_.MixInputs(ListInputs(nullptr), tick_time_);
  for (const auto& [participant_id, on_output] : listeners_) {
    if (output && !HasOwnBus(participant_id)) on_output(*output);
  }
}

MixInputList AudioMixer::ListInputs(const Speaker* listener) {
  MixInputList inputs;
  for (Speaker& speaker : speakers_) {
    if (&speaker != listener && speaker.input.entry.packet) inputs.push_back(&speaker.input);
  }
  return inputs;
}

void AudioMixer::UpdateOwnBus(Speaker& speaker) {
  if (speaker.participant_id == ParticipantId{} || !listeners_.contains(speaker.participant_id))
    return speaker.own_bus.reset();
  if (speaker.own_bus) return;
  speaker.own_bus = std::make_unique<MixBus>(counters_, codec_, observer_, channel_count_);
  speaker.own_bus->CopyState(shared_bus_);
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

}  // namespace ronde
