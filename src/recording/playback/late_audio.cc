#include "recording/playback/late_audio.h"

#include <algorithm>

namespace ronde {

void LateAudioMixer::AddTracks(std::span<const SegmentTrack> tracks, CaptureTime origin) {
  for (size_t index = 1; index + 1 < tracks.size(); ++index, ++track_count_) {
    ByteReader payloads(tracks[index].payloads);
    for (const SegmentSample& sample : tracks[index].samples) {
      const ByteView payload = payloads.ReadBytes(sample.size);
      packets_.emplace(std::chrono::floor<AudioPacketCount>(sample.time - origin),
                       Packet{track_count_, Bytes(payload.begin(), payload.end())});
    }
  }
}

void LateAudioMixer::MixIntoFragment(Mp4Fragment& fragment, TimeDelta end_time) {
  // The node's counters belong to its main thread.
  Counters counters;
  MixBus bus(counters, Codec::kOpus, nullptr);
  MixInput mix_input;
  std::vector<MixInput> late_inputs(track_count_);
  auto time = std::chrono::floor<AudioPacketCount>(fragment.audio_start_time);
  for (ByteView& payload : fragment.audio_packets) {
    if (time >= end_time) break;
    const auto [begin, end] = packets_.equal_range(time++);
    if (begin == end) continue;
    MixInputList inputs;
    for (auto entry = begin; entry != end; ++entry)
      AddInput(entry->second.payload, late_inputs[entry->second.track_index], inputs);
    if (!std::ranges::equal(payload, kOpusSilence)) AddInput(payload, mix_input, inputs);
    payload = mixed_packets_.emplace_back(bus.MixInputs(inputs, {})->packet)->payload;
  }
}

void LateAudioMixer::AddInput(ByteView payload, MixInput& input, MixInputList& inputs) {
  input.entry.packet = std::make_shared<Frame>(Frame{.payload = Bytes(payload.begin(), payload.end())});
  input.samples.clear();
  // A segment does not store the levels.
  input.UpdatePeakLevel(ComputeAudioLevel(input.GetSamples(GetSampleRate(Codec::kOpus))));
  if (inputs.size() < kMaxMixedSpeakers) return inputs.push_back(&input);
  MixInput*& quietest = *std::ranges::max_element(inputs, {}, &MixInput::peak_level);
  if (input.peak_level < quietest->peak_level) quietest = &input;
}

}  // namespace ronde
