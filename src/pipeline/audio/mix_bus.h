#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "base/counters.h"
#include "pipeline/audio/audio_codec.h"
#include "pipeline/audio/jitter_buffer.h"
#include "pipeline/audio/mix_observer.h"

namespace ronde {

inline constexpr size_t kMaxMixedSpeakers = 3;

// One speaker's audio of the current tick. It is decoded at most once, when the first bus needs its samples.
struct MixInput {
  // Without a packet if the speaker has none for this tick.
  JitterBuffer::Entry entry;
  Samples samples;
  // Of the speaker's previous packet. Valid after `GetSamples`, if the previous tick had a packet.
  Samples previous_samples;
  // The speaker's peak level in -dBov. It decays slowly, which bridges the pauses between words.
  int peak_level = kSilentAudioLevel;
  // Null until one of the speaker's packets is decoded.
  std::unique_ptr<AudioDecoder> decoder;
  // The latest packets that no bus has decoded. Opus predicts a packet's energy from those before it, so
  // without them the speaker would start 17 dB too quietly. Each one halves that error.
  boost::container::static_vector<FramePointer, 6> undecoded_packets;
  // The packets are decoded and encoded again for this many more ticks, because one was lost.
  int lossy_tick_count = 0;

  // Call at the start of each tick.
  void ClearEntry();
  void SetEntry(JitterBuffer::Entry new_entry);
  // Call once per packet, unless `SetEntry` is used.
  void UpdatePeakLevel(int level);
  // Requires a packet. The arguments never change.
  SampleView GetSamples(int sample_rate, int channel_count = 1);
};
using MixInputList = boost::container::static_vector<MixInput*, kMaxMixedSpeakers>;

struct MixOutput {
  // kAudioPacketDuration of audio. Its `participant_id` is that of the primary speaker.
  FramePointer packet;
  // The packet's tick, on the local clock. Packets never overlap.
  Timestamp time;
  // Of the primary speaker's packet.
  Timestamp arrival_time;
};

// One mix of up to three speakers: a primary one, and each other one that is above the noise level. With
// nothing to add, an Opus packet passes unchanged, unless its speaker has lost one recently.
class MixBus {
 public:
  MixBus(Counters& counters, Codec codec, MixObserver observer, int channel_count = 1);

  // Continues from the primary speaker and the encoder of `other`.
  void CopyState(const MixBus& other);
  // Each input has a packet. Returns nothing without an input.
  std::optional<MixOutput> MixInputs(MixInputList inputs, Timestamp tick_time);

 private:
  MixInput& SelectPrimaryInput(const MixInputList& inputs);
  // The first input is the primary one. With `follows_passed_packet`, its previous packet passed unchanged.
  FramePointer EncodeMix(const MixInputList& inputs, bool follows_passed_packet);

  const Codec codec_;
  const int channel_count_;
  const MixObserver observer_;
  uint64_t& passed_packet_count_;
  uint64_t& encoded_packet_count_;
  ParticipantId primary_speaker_{};
  std::optional<Timestamp> passed_tick_time_;  // Of the last packet that passed unchanged.
  // Null while packets pass unchanged.
  std::unique_ptr<AudioEncoder> encoder_;
};

}  // namespace ronde
