#include "pipeline/audio/audio_codec.h"

#include <opus.h>
#define SPANDSP_EXPOSE_INTERNAL_STRUCTURES
#include <spandsp.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/check.h"
#include "pipeline/audio/pitch_concealer.h"

namespace ronde {
namespace {

// Per channel of a constant-bitrate packet: 32 kbps, the rate that the bandwidth budget reserves for a
// speaker.
constexpr size_t kOpusPacketSize = 80;
// From 0 to 10. 10 doubles the CPU time of an encode, and 0 saves a third: see
// journal/decisions/audio_mixing.md.
constexpr int kOpusComplexity = 3;
constexpr int kG722Bitrate = 64'000;

// A loss packet is a code 3 packet with padding, and frames of size zero (RFC 6716, section 3.2.5):
//
//   | config:5 s 1 1 | 0 1 frame_count:6 | padding length | kLossMarker | next packet, if any |
constexpr uint8_t kCodeMask = 0x03;
constexpr uint8_t kFrameCountMask = 0x3f;
constexpr uint8_t kPaddingFlag = 0x40;
constexpr uint8_t kLengthContinuation = 255;
// The padding of an encoder is zero.
constexpr uint8_t kLossMarker = 'L';
// The TOC byte of a packet without a SILK layer, and so without FEC, has this bit.
constexpr uint8_t kCeltOnlyFlag = 0x80;
// In dB. SILK conceals a steady sound, which it has coded as inactive, 5 to 20 dB too quietly. Beyond this
// drop, the pitch period is repeated instead.
constexpr int kMaxConcealmentDrop = 2;
// The following packets of such a sound start up to 15 dB too quietly.
constexpr TimeDelta kSilkRecoveryDuration = 60ms;

// Each channel of a SILK frame starts with one VAD flag per 20 ms and the LBRR flag (RFC 6716,
// section 4.2.3).
bool HasFec(ByteView payload) {
  std::array<const uint8_t*, 48> frames{};
  std::array<opus_int16, 48> sizes{};
  if ((payload[0] & kCeltOnlyFlag) != 0 ||
      opus_packet_parse(payload.data(), static_cast<opus_int32>(payload.size()), nullptr, frames.data(),
                        sizes.data(), nullptr) <= 0 ||
      sizes[0] == 0)
    return false;
  const int vad_flag_count = std::max(1, opus_packet_get_samples_per_frame(payload.data(), 48'000) / 960);
  return (frames[0][0] >> (7 - vad_flag_count) & 1) != 0;
}

// Returns the next packet in a loss packet, which may be empty, and nothing for any other packet.
std::optional<ByteView> ParseLossPacket(ByteView payload) {
  if (payload.size() < 2 || (payload[0] & kCodeMask) != kCodeMask ||
      (payload[1] & ~kFrameCountMask) != kPaddingFlag)
    return std::nullopt;
  ByteReader reader(payload.subspan(2));
  size_t padding_size = 0;
  for (uint8_t length = kLengthContinuation; length == kLengthContinuation && !reader.HasFailed();) {
    length = reader.ReadInteger<uint8_t>();
    padding_size += std::min(length, uint8_t{kLengthContinuation - 1});
  }
  if (padding_size != reader.GetRemaining().size() || reader.ReadInteger<uint8_t>() != kLossMarker)
    return std::nullopt;
  return reader.GetRemaining();
}

template <auto kDestroy>
struct StateDeleter {
  void operator()(auto* state) const { kDestroy(state); }
};

class OpusPacketDecoder : public AudioDecoder {
 public:
  OpusPacketDecoder(int sample_rate, int channel_count)
      : channel_count_(channel_count),
        state_(opus_decoder_create(sample_rate, channel_count, nullptr)),
        concealer_(sample_rate, kSilkRecoveryDuration, channel_count) {
    RONDE_CHECK(state_);
  }

  Samples DecodePacket(ByteView payload) override {
    if (payload.empty()) return {};
    const auto size = static_cast<opus_int32>(payload.size());
    const int sample_count = opus_decoder_get_nb_samples(state_.get(), payload.data(), size);
    if (sample_count <= 0) return {};
    Samples samples(static_cast<size_t>(sample_count) * channel_count_);
    const std::optional<ByteView> next_payload = ParseLossPacket(payload);
    const bool uses_fec = next_payload && !next_payload->empty();
    if (uses_fec) payload = *next_payload;
    if (opus_decode(state_.get(), payload.data(), static_cast<opus_int32>(payload.size()), samples.data(),
                    sample_count, uses_fec ? 1 : 0) != sample_count)
      return {};
    if (next_payload && !uses_fec &&
        (concealer_.IsConcealing() || ComputeAudioLevel(SampleView(samples).last(samples.size() / 4)) >
                                          concealer_.ComputeRecentLevel() + kMaxConcealmentDrop))
      return concealer_.GenerateSamples(samples.size());
    concealer_.AddSamples(samples);
    return samples;
  }

  Samples ConcealLoss(ByteView next_payload, bool is_adjacent) override {
    return DecodePacket(CreateLossPacket(next_payload, is_adjacent));
  }

 private:
  const int channel_count_;
  const std::unique_ptr<OpusDecoder, StateDeleter<opus_decoder_destroy>> state_;
  PitchConcealer concealer_;
};

// The low-delay application uses only the CELT layer, which encodes several times faster than SILK.
class OpusPacketEncoder : public AudioEncoder {
 public:
  OpusPacketEncoder(int sample_rate, size_t packet_size, int channel_count = 1)
      : packet_size_(packet_size),
        channel_count_(channel_count),
        state_(
            opus_encoder_create(sample_rate, channel_count, OPUS_APPLICATION_RESTRICTED_LOWDELAY, nullptr)) {
    RONDE_CHECK(state_);
    opus_encoder_ctl(state_.get(), OPUS_SET_COMPLEXITY(kOpusComplexity));
    opus_encoder_ctl(state_.get(), OPUS_SET_VBR(0));
    opus_encoder_ctl(state_.get(), OPUS_SET_BITRATE(OPUS_BITRATE_MAX));
    // The first packet may follow those of another encoder, so it must not depend on the decoder's state.
    opus_encoder_ctl(state_.get(), OPUS_SET_PREDICTION_DISABLED(1));
  }

  Bytes EncodePacket(SampleView samples) override {
    Bytes payload(packet_size_);
    const int size =
        opus_encode(state_.get(), samples.data(), static_cast<int>(samples.size()) / channel_count_,
                    payload.data(), static_cast<opus_int32>(packet_size_));
    RONDE_CHECK(size > 0);
    opus_encoder_ctl(state_.get(), OPUS_SET_PREDICTION_DISABLED(0));
    payload.resize(size);
    return payload;
  }

  void ContinueAfter(SampleView samples) override {
    EncodePacket(samples);
    opus_encoder_ctl(state_.get(), OPUS_SET_PREDICTION_DISABLED(1));
  }

 private:
  const size_t packet_size_;
  const int channel_count_;
  const std::unique_ptr<OpusEncoder, StateDeleter<opus_encoder_destroy>> state_;
};

// For the codecs of 8,000 bytes/s, which have no concealment of their own.
class TelephonyDecoder : public AudioDecoder {
 public:
  explicit TelephonyDecoder(Codec codec)
      : samples_per_byte_(GetSampleRate(codec) / 8'000), concealer_(GetSampleRate(codec), 0ms) {}

  Samples DecodePacket(ByteView payload) override {
    Samples samples(samples_per_byte_ * payload.size());
    DecodeSamples(payload, samples.data());
    concealer_.AddSamples(samples);
    return samples;
  }

  Samples ConcealLoss(ByteView next_payload, bool /*is_adjacent*/) override {
    return concealer_.GenerateSamples(samples_per_byte_ * next_payload.size());
  }

 private:
  virtual void DecodeSamples(ByteView payload, int16_t* samples) = 0;

  const size_t samples_per_byte_;
  PitchConcealer concealer_;
};

class G711Codec : public TelephonyDecoder, public AudioEncoder {
 public:
  explicit G711Codec(Codec codec)
      : TelephonyDecoder(codec), state_(g711_init(nullptr, codec == Codec::kPcma ? G711_ALAW : G711_ULAW)) {}

  Bytes EncodePacket(SampleView samples) override {
    Bytes payload(samples.size());
    g711_encode(state_.get(), payload.data(), samples.data(), static_cast<int>(samples.size()));
    return payload;
  }

 private:
  void DecodeSamples(ByteView payload, int16_t* samples) override {
    g711_decode(state_.get(), samples, payload.data(), static_cast<int>(payload.size()));
  }

  const std::unique_ptr<g711_state_t, StateDeleter<g711_free>> state_;
};

class G722Decoder : public TelephonyDecoder {
 public:
  G722Decoder() : TelephonyDecoder(Codec::kG722) {}

 private:
  void DecodeSamples(ByteView payload, int16_t* samples) override {
    g722_decode(state_.get(), samples, payload.data(), static_cast<int>(payload.size()));
  }

  const std::unique_ptr<g722_decode_state_t, StateDeleter<g722_decode_free>> state_{
      g722_decode_init(nullptr, kG722Bitrate, 0)};
};

class G722Encoder : public AudioEncoder {
 public:
  G722Encoder() { g722_encode_init(&state_, kG722Bitrate, 0); }

  Bytes EncodePacket(SampleView samples) override {
    Bytes payload(samples.size() / 2);
    g722_encode(&state_, payload.data(), samples.data(), static_cast<int>(samples.size()));
    return payload;
  }

  // A decoder adapts its predictor as the encoder does, and distorts the signal while the two differ.
  std::unique_ptr<AudioEncoder> CloneState() const override { return std::make_unique<G722Encoder>(*this); }

 private:
  g722_encode_state_t state_{};
};

}  // namespace

uint8_t ComputeAudioLevel(SampleView samples) {
  constexpr double kFullScalePower = 32'768.0 * 32'768.0;
  int64_t energy = 0;
  for (const int16_t sample : samples) energy += int64_t{sample} * sample;
  if (energy == 0) return kSilentAudioLevel;
  const double power = static_cast<double>(energy) / static_cast<double>(samples.size()) / kFullScalePower;
  return std::clamp<int64_t>(std::lround(-10 * std::log10(power)), 0, kSilentAudioLevel);
}

Samples GenerateTone(int frequency_hz, int level, int sample_rate) {
  const double amplitude = INT16_MAX * std::min(1.0, std::numbers::sqrt2 * std::pow(10, -level / 20.0));
  const double phase_step = 2 * std::numbers::pi * frequency_hz / sample_rate;
  Samples samples(GetPacketSampleCount(sample_rate));
  for (int index = 0; index < std::ssize(samples); ++index)
    samples[index] = static_cast<int16_t>(amplitude * std::sin(phase_step * index));
  return samples;
}

std::optional<TimeDelta> GetOpusDuration(ByteView payload) {
  if (payload.empty()) return std::nullopt;
  constexpr int kSampleRate = GetSampleRate(Codec::kOpus);
  // It checks the frames' sizes and the padding too (RFC 6716, section 3.4).
  std::array<opus_int16, 48> sizes{};
  const int frame_count = opus_packet_parse(payload.data(), static_cast<opus_int32>(payload.size()), nullptr,
                                            nullptr, sizes.data(), nullptr);
  if (frame_count <= 0) return std::nullopt;
  const int sample_count = frame_count * opus_packet_get_samples_per_frame(payload.data(), kSampleRate);
  return TimeDelta(1s) * sample_count / kSampleRate;
}

Bytes CreateLossPacket(ByteView next_payload, bool is_adjacent) {
  const int frame_count =
      opus_packet_get_nb_frames(next_payload.data(), static_cast<opus_int32>(next_payload.size()));
  Bytes payload{static_cast<uint8_t>(next_payload[0] | kCodeMask),
                static_cast<uint8_t>(kPaddingFlag | frame_count)};
  if (!is_adjacent || !HasFec(next_payload)) next_payload = {};
  const size_t padding_size = 1 + next_payload.size();
  payload.insert(payload.end(), padding_size / (kLengthContinuation - 1), kLengthContinuation);
  payload.push_back(padding_size % (kLengthContinuation - 1));
  payload.push_back(kLossMarker);
  AppendBytes(payload, next_payload);
  return payload;
}

bool IsStereoPacket(ByteView opus_payload) {
  return !opus_payload.empty() && opus_packet_get_nb_channels(opus_payload.data()) == 2;
}

bool IsLossPacket(ByteView payload) { return ParseLossPacket(payload).has_value(); }

std::unique_ptr<AudioDecoder> CreateAudioDecoder(Codec codec, int sample_rate, int channel_count) {
  if (codec == Codec::kOpus) return std::make_unique<OpusPacketDecoder>(sample_rate, channel_count);
  RONDE_CHECK(IsAudioCodec(codec) && sample_rate == GetSampleRate(codec) && channel_count == 1);
  if (codec == Codec::kG722) return std::make_unique<G722Decoder>();
  return std::make_unique<G711Codec>(codec);
}

std::unique_ptr<AudioEncoder> CreateOpusEncoder(int sample_rate, size_t packet_size) {
  return std::make_unique<OpusPacketEncoder>(sample_rate, packet_size);
}

std::unique_ptr<AudioEncoder> CreateAudioEncoder(Codec codec, int sample_rate, int channel_count) {
  if (codec == Codec::kOpus)
    return std::make_unique<OpusPacketEncoder>(sample_rate, kOpusPacketSize * channel_count, channel_count);
  RONDE_CHECK(IsAudioCodec(codec) && sample_rate == GetSampleRate(codec) && channel_count == 1);
  if (codec == Codec::kG722) return std::make_unique<G722Encoder>();
  return std::make_unique<G711Codec>(codec);
}

}  // namespace ronde
