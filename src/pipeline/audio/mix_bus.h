#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <functional>

#include "base/counters.h"
#include "base/io/timer.h"
#include "pipeline/audio/audio_codec.h"
#include "pipeline/audio/mix_observer.h"

namespace ronde {

inline constexpr size_t kMaxMixedSpeakers = 3;

// One speaker's packet. It is decoded at most once, when the first bus needs its samples.
struct MixInput {
  FramePointer packet;
  Timestamp arrival_time;
  // The speaker's peak level in -dBov. It decays slowly, which bridges the pauses between words.
  int peak_level = kSilentAudioLevel;
  // Shared by the speaker's packets. Null until one of them is decoded.
  std::shared_ptr<std::unique_ptr<AudioDecoder>> decoder;
  Samples samples;
};

struct MixOutput {
  // kAudioPacketDuration of audio. Its `participant_id` is that of the reference speaker.
  FramePointer packet;
  // The packet's position in the mix, on the local clock. Packets never overlap.
  Timestamp time;
  // Of the reference speaker's packet.
  Timestamp arrival_time;
};

// One mix of up to three speakers. It has no clock: each packet of the reference speaker leaves at once, with
// one queued packet of each other active speaker added. With nothing to add, an Opus packet passes unchanged.
class MixBus {
 public:
  // `on_output` must not call or destroy the bus.
  MixBus(Scheduler& scheduler, Counters& counters, Codec codec, MixObserver observer,
         std::function<void(const MixOutput&)> on_output);

  // Continues from the queues, the timeline and the encoder of `other`.
  void CopyState(const MixBus& other);
  // Call it when another speaker takes the channel.
  void ClearChannel(size_t channel_index);
  // `channel_index` is less than kMaxMixedSpeakers.
  void AddInput(size_t channel_index, const std::shared_ptr<MixInput>& input);

 private:
  // A packet waits at most 80 ms for the reference speaker; then it is dropped.
  static constexpr size_t kMaxQueuedPackets = 5;

  struct Channel {
    boost::container::static_vector<std::shared_ptr<MixInput>, kMaxQueuedPackets> queue;
    // False while the first packet waits to absorb jitter, and after an underrun.
    bool is_playing = false;
  };
  struct Reference {
    size_t channel_index = 0;
    // Of its latest packet.
    FramePosition position;
    Timestamp time;
    Timestamp arrival_time;
    int peak_level = 0;
  };
  using InputList = boost::container::static_vector<std::shared_ptr<MixInput>, kMaxMixedSpeakers>;

  bool ShouldReplaceReference(const MixInput& input) const;
  // Makes the channel the reference, and emits its queued packets.
  void PlayChannel(size_t channel_index);
  void PlayLongestQueue();
  void UpdateTimer();
  void EmitPacket(size_t channel_index, const std::shared_ptr<MixInput>& input);
  FramePointer EncodeMix(const InputList& inputs);

  const Codec codec_;
  const MixObserver observer_;
  const std::function<void(const MixOutput&)> on_output_;
  uint64_t& passed_packet_count_;
  uint64_t& encoded_packet_count_;
  uint64_t& dropped_packet_count_;
  std::array<Channel, kMaxMixedSpeakers> channels_;
  std::optional<Reference> reference_;
  Timestamp end_time_;
  // Null until the first packet that cannot pass unchanged.
  std::unique_ptr<AudioEncoder> encoder_;
  Timer reference_timer_;
};

}  // namespace ronde
