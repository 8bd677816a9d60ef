#include "pipeline/audio/mix_bus.h"

#include <algorithm>

namespace ronde {
namespace {

// Quieter input, in -dBov, is background noise and is not added to the reference speaker. A higher value
// keeps softer speech, and decodes and encodes in calls whose microphones only pick up noise.
constexpr int kMaxSpeechLevel = 55;
// In dB. Among microphones that are all below the speech level, a louder one takes over by this margin.
constexpr int kReplacementMargin = 6;
// Queued speakers wait this long after the reference speaker's latest packet.
constexpr TimeDelta kReferenceTimeout = 50ms;
// Another speaker is added once its first packet has waited this long, which absorbs jitter between the two.
constexpr TimeDelta kStartDelay = 20ms;
// The timeline follows a speaker's capture times unless they jump this far from the arrival times.
constexpr TimeDelta kMaxClockSkew = 1s;

bool IsSpeech(int level) { return level <= kMaxSpeechLevel; }

SampleView GetSamples(MixInput& input, int sample_rate) {
  if (input.samples.empty()) {
    if (!*input.decoder) *input.decoder = CreateAudioDecoder(Codec::kOpus, sample_rate);
    input.samples = (*input.decoder)->DecodePacket(input.packet->payload);
    input.samples.resize(GetPacketSampleCount(sample_rate));
  }
  return input.samples;
}

}  // namespace

MixBus::MixBus(Scheduler& scheduler, Counters& counters, Codec codec, MixObserver observer,
               std::function<void(const MixOutput&)> on_output)
    : codec_(codec),
      observer_(observer),
      on_output_(std::move(on_output)),
      passed_packet_count_(counters.GetCounter("audio_mix_packets_passed")),
      encoded_packet_count_(counters.GetCounter("audio_mix_packets_encoded")),
      dropped_packet_count_(counters.GetCounter("audio_mix_packets_dropped")),
      reference_timer_(scheduler, [this] { PlayLongestQueue(); }) {}

void MixBus::CopyState(const MixBus& other) {
  channels_ = other.channels_;
  reference_ = other.reference_;
  end_time_ = other.end_time_;
  encoder_ = other.encoder_ ? other.encoder_->CloneState() : nullptr;
  UpdateTimer();
}

void MixBus::ClearChannel(size_t channel_index) {
  channels_[channel_index] = {};
  if (reference_ && reference_->channel_index == channel_index) reference_.reset();
}

void MixBus::AddInput(size_t channel_index, const std::shared_ptr<MixInput>& input) {
  const bool is_reference = ShouldReplaceReference(*input) || reference_->channel_index == channel_index;
  if (!is_reference && !IsSpeech(input->peak_level)) return;
  auto& queue = channels_[channel_index].queue;
  if (queue.size() == kMaxQueuedPackets) {
    queue.erase(queue.begin());
    ++dropped_packet_count_;
  }
  queue.push_back(input);
  if (is_reference) PlayChannel(channel_index);
  UpdateTimer();
}

bool MixBus::ShouldReplaceReference(const MixInput& input) const {
  if (!reference_ || input.arrival_time - reference_->arrival_time >= kReferenceTimeout) return true;
  return !IsSpeech(reference_->peak_level) &&
         (IsSpeech(input.peak_level) || input.peak_level + kReplacementMargin < reference_->peak_level);
}

void MixBus::PlayChannel(size_t channel_index) {
  const Channel channel = std::exchange(channels_[channel_index], {});
  for (const std::shared_ptr<MixInput>& input : channel.queue) EmitPacket(channel_index, input);
}

void MixBus::PlayLongestQueue() {
  const auto* const longest =
      std::ranges::max_element(channels_, {}, [](const Channel& channel) { return channel.queue.size(); });
  PlayChannel(longest - channels_.begin());
  UpdateTimer();
}

void MixBus::UpdateTimer() {
  if (std::ranges::all_of(channels_, [](const Channel& channel) { return channel.queue.empty(); }))
    return reference_timer_.Stop();
  reference_timer_.StartAt(reference_ ? reference_->arrival_time + kReferenceTimeout : Timestamp());
}

void MixBus::EmitPacket(size_t channel_index, const std::shared_ptr<MixInput>& input) {
  const Frame& packet = *input->packet;
  Timestamp time = input->arrival_time;
  if (reference_ && reference_->channel_index == channel_index &&
      reference_->position.generation == packet.position.generation) {
    const Timestamp continued_time =
        reference_->time + (packet.position.capture_time - reference_->position.capture_time);
    if (std::chrono::abs(continued_time - time) < kMaxClockSkew) time = continued_time;
  }
  time = std::max(time, end_time_);
  reference_ = {channel_index, packet.position, time, input->arrival_time, input->peak_level};

  InputList inputs = {input};
  for (Channel& channel : channels_) {
    channel.is_playing =
        !channel.queue.empty() &&
        (channel.is_playing || input->arrival_time - channel.queue.front()->arrival_time >= kStartDelay);
    if (!channel.is_playing) continue;
    inputs.push_back(std::move(channel.queue.front()));
    channel.queue.erase(channel.queue.begin());
  }
  // Overlapping turns put the timeline ahead of the clock. It catches up by skipping pauses, never speech.
  if (inputs.size() == 1 && !IsSpeech(packet.audio_level) &&
      time - input->arrival_time > kAudioPacketDuration) {
    reference_->time -= kAudioPacketDuration;
    return;
  }
  end_time_ = time + kAudioPacketDuration;
  const bool is_unchanged = inputs.size() == 1 && codec_ == Codec::kOpus;
  ++(is_unchanged ? passed_packet_count_ : encoded_packet_count_);
  on_output_({is_unchanged ? input->packet : EncodeMix(inputs), time, input->arrival_time});
}

FramePointer MixBus::EncodeMix(const InputList& inputs) {
  const int sample_rate = GetSampleRate(codec_);
  std::vector<int> sums(GetPacketSampleCount(sample_rate));
  boost::container::static_vector<FramePointer, kMaxMixedSpeakers> packets;
  for (const std::shared_ptr<MixInput>& input : inputs) {
    std::ranges::transform(sums, GetSamples(*input, sample_rate), sums.begin(), std::plus());
    packets.push_back(input->packet);
  }
  Samples samples(sums.size());
  std::ranges::transform(sums, samples.begin(),
                         [](int sum) { return std::clamp(sum, INT16_MIN, INT16_MAX); });

  if (!encoder_) encoder_ = CreateAudioEncoder(codec_, sample_rate);
  auto mix = std::make_shared<Frame>(*inputs.front()->packet);
  mix->codec = codec_;
  mix->audio_level = ComputeAudioLevel(samples);
  mix->payload = encoder_->EncodePacket(samples);
  if (observer_ != nullptr) observer_({packets.data(), packets.size()}, *mix);
  return mix;
}

}  // namespace ronde
