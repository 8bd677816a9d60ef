#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "media/model/audio_packet.h"
#include "media/model/frame.h"

namespace ronde {

// Linear. Mono, unless a `channel_count` of two interleaves them.
using Samples = std::vector<int16_t>;
using SampleView = std::span<const int16_t>;

// In hertz. Opus encodes from and decodes to the rates of all other codecs, so nothing is resampled.
constexpr int GetSampleRate(Codec codec) {
  if (codec == Codec::kOpus) return 48'000;
  return codec == Codec::kG722 ? 16'000 : 8'000;
}
constexpr size_t GetPacketSampleCount(int sample_rate) { return sample_rate * kAudioPacketDuration / 1s; }

// Returns the RFC 6464 level in -dBov.
uint8_t ComputeAudioLevel(SampleView samples);
// Returns nothing if the packet's header is malformed.
std::optional<TimeDelta> GetOpusDuration(ByteView payload);

// Returns an Opus packet that replaces a lost one before `next_payload`, which is well-formed, and has its
// duration. It has no frame data, so any decoder conceals it (RFC 6716, section 3.2.1). If `is_adjacent`, its
// padding holds `next_payload`, from whose in-band FEC an `AudioDecoder` recovers the audio.
Bytes CreateLossPacket(ByteView next_payload, bool is_adjacent);
bool IsStereoPacket(ByteView opus_payload);
bool IsLossPacket(ByteView payload);

class AudioDecoder {
 public:
  virtual ~AudioDecoder() = default;
  // Returns no samples for a malformed packet.
  virtual Samples DecodePacket(ByteView payload) = 0;
  // Returns a substitute for a lost packet. The parameters are those of `CreateLossPacket`.
  virtual Samples ConcealLoss(ByteView next_payload, bool is_adjacent) = 0;
};

class AudioEncoder {
 public:
  virtual ~AudioEncoder() = default;
  // `samples` last kAudioPacketDuration.
  virtual Bytes EncodePacket(SampleView samples) = 0;
  // For a new encoder whose listener has just decoded `samples` from another one. An encoder that overlaps
  // its packets would otherwise start with a step from silence, which is a click.
  virtual void ContinueAfter(SampleView /*samples*/) {}
  // Returns an encoder that continues this one's stream, or null if a new encoder does that well enough.
  virtual std::unique_ptr<AudioEncoder> CloneState() const { return nullptr; }
};

// `codec` is an audio codec. `sample_rate` is `GetSampleRate` of it or, for Opus, of any audio codec. Only
// Opus can have two channels.
std::unique_ptr<AudioDecoder> CreateAudioDecoder(Codec codec, int sample_rate, int channel_count = 1);
std::unique_ptr<AudioEncoder> CreateAudioEncoder(Codec codec, int sample_rate, int channel_count = 1);
// Every packet has `packet_size` bytes.
std::unique_ptr<AudioEncoder> CreateOpusEncoder(int sample_rate, size_t packet_size);

// Returns one packet of a sine wave with the RFC 6464 `level`. Consecutive packets join without a phase step
// if `frequency_hz` is a multiple of 50.
Samples GenerateTone(int frequency_hz, int level, int sample_rate);

}  // namespace ronde
