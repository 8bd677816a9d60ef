#include "pipeline/audio/mix_bus.h"

#include <algorithm>
#include <functional>

namespace ronde {
namespace {

// In dB. Among microphones that are all below the speech level, a louder one takes over by this margin.
constexpr int kReplacementMargin = 6;
// In dB per packet. Speech at -25 dBov stays in the mix for 600 ms after its end.
constexpr int kPeakDecay = 1;
// A listener's decoder is disturbed by each change between a speaker's encoder and that of a bus, so a
// speaker who keeps losing packets stays on the bus's. A higher value costs encodes.
constexpr int kLossHoldTickCount = 10s / kAudioPacketDuration;

}  // namespace

void MixInput::UpdatePeakLevel(int level) { peak_level = std::min(level, peak_level + kPeakDecay); }

void MixInput::ClearEntry() {
  if (entry.packet && samples.empty()) {
    if (undecoded_packets.size() == undecoded_packets.capacity())
      undecoded_packets.erase(undecoded_packets.begin());
    undecoded_packets.push_back(std::move(entry.packet));
  }
  entry = {};
  previous_samples = std::exchange(samples, {});
}

void MixInput::SetEntry(JitterBuffer::Entry new_entry) {
  entry = std::move(new_entry);
  UpdatePeakLevel(entry.packet->audio_level);
  if (entry.merged_packet) peak_level = std::min<int>(entry.merged_packet->audio_level, peak_level);
  lossy_tick_count =
      IsLossPacket(entry.packet->payload) ? kLossHoldTickCount : std::max(0, lossy_tick_count - 1);
}

SampleView MixInput::GetSamples(int sample_rate, int channel_count) {
  if (!samples.empty()) return samples;
  if (!decoder) decoder = CreateAudioDecoder(Codec::kOpus, sample_rate, channel_count);
  const auto sample_count = static_cast<int>(GetPacketSampleCount(sample_rate)) * channel_count;
  const auto decode_packet = [&](const Frame& packet) {
    Samples decoded = decoder->DecodePacket(packet.payload);
    decoded.resize(sample_count);
    return decoded;
  };
  for (const FramePointer& packet : undecoded_packets) previous_samples = decode_packet(*packet);
  undecoded_packets.clear();
  samples = decode_packet(*entry.packet);
  if (entry.merged_packet) {
    const Samples next_samples = decode_packet(*entry.merged_packet);
    for (int index = 0; index < sample_count; ++index) {
      samples[index] = static_cast<int16_t>(
          (samples[index] * (sample_count - index) + next_samples[index] * index) / sample_count);
    }
  }
  return samples;
}

MixBus::MixBus(Counters& counters, Codec codec, MixObserver observer, int channel_count)
    : codec_(codec),
      channel_count_(channel_count),
      observer_(observer),
      passed_packet_count_(counters.GetCounter("audio_mix_packets_passed")),
      encoded_packet_count_(counters.GetCounter("audio_mix_packets_encoded")) {}

void MixBus::CopyState(const MixBus& other) {
  primary_speaker_ = other.primary_speaker_;
  passed_tick_time_ = other.passed_tick_time_;
  encoder_ = other.encoder_ ? other.encoder_->CloneState() : nullptr;
}

std::optional<MixOutput> MixBus::MixInputs(MixInputList inputs, Timestamp tick_time) {
  if (inputs.empty()) return std::nullopt;
  const ParticipantId previous_speaker = primary_speaker_;
  const MixInput& primary = SelectPrimaryInput(inputs);
  const bool follows_passed_packet =
      primary_speaker_ == previous_speaker && passed_tick_time_ == tick_time - kAudioPacketDuration;
  std::iter_swap(inputs.begin(), std::ranges::find(inputs, &primary));
  const auto noise = std::ranges::remove_if(inputs.begin() + 1, inputs.end(), std::not_fn(IsSpeechLevel),
                                            &MixInput::peak_level);
  inputs.erase(noise.begin(), noise.end());
  const JitterBuffer::Entry& entry = primary.entry;
  const bool is_unchanged =
      inputs.size() == 1 && codec_ == Codec::kOpus && !entry.merged_packet && primary.lossy_tick_count == 0;
  if (is_unchanged) {
    encoder_.reset();
    passed_tick_time_ = tick_time;
  }
  ++(is_unchanged ? passed_packet_count_ : encoded_packet_count_);
  return MixOutput{is_unchanged ? entry.packet : EncodeMix(inputs, follows_passed_packet), tick_time,
                   entry.arrival_time};
}

MixInput& MixBus::SelectPrimaryInput(const MixInputList& inputs) {
  MixInput& loudest = **std::ranges::min_element(inputs, {}, &MixInput::peak_level);
  for (MixInput* input : inputs) {
    if (input->entry.packet->participant_id != primary_speaker_) continue;
    if (IsSpeechLevel(input->peak_level) ||
        (!IsSpeechLevel(loudest.peak_level) && loudest.peak_level + kReplacementMargin >= input->peak_level))
      return *input;
  }
  primary_speaker_ = loudest.entry.packet->participant_id;
  return loudest;
}

FramePointer MixBus::EncodeMix(const MixInputList& inputs, bool follows_passed_packet) {
  const int sample_rate = GetSampleRate(codec_);
  std::vector<int> sums(GetPacketSampleCount(sample_rate) * channel_count_);
  boost::container::static_vector<FramePointer, 2 * kMaxMixedSpeakers> packets;
  for (MixInput* input : inputs) {
    std::ranges::transform(sums, input->GetSamples(sample_rate, channel_count_), sums.begin(), std::plus());
    packets.push_back(input->entry.packet);
    if (input->entry.merged_packet) packets.push_back(input->entry.merged_packet);
  }
  Samples samples(sums.size());
  std::ranges::transform(sums, samples.begin(),
                         [](int sum) { return std::clamp(sum, INT16_MIN, INT16_MAX); });

  if (!encoder_) encoder_ = CreateAudioEncoder(codec_, sample_rate, channel_count_);
  if (const Samples& previous = inputs.front()->previous_samples; follows_passed_packet && !previous.empty())
    encoder_->ContinueAfter(previous);
  auto mix = std::make_shared<Frame>(*inputs.front()->entry.packet);
  mix->codec = codec_;
  mix->audio_level = ComputeAudioLevel(samples);
  mix->payload = encoder_->EncodePacket(samples);
  if (observer_ != nullptr) observer_({packets.data(), packets.size()}, *mix);
  return mix;
}

}  // namespace ronde
