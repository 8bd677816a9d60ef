#include "pipeline/audio/audio_codec.h"

#include <opus.h>
#define SPANDSP_EXPOSE_INTERNAL_STRUCTURES
#include <spandsp.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/check.h"

namespace ronde {
namespace {

// Of a constant-bitrate packet: 32 kbps, the rate that the bandwidth budget reserves for a speaker.
constexpr size_t kOpusPacketSize = 80;
// From 0 to 10. 10 doubles the CPU time of an encode, and 0 saves a third: see journal/audio_mixing.md.
constexpr int kOpusComplexity = 3;
constexpr int kG722Bitrate = 64'000;

template <auto kDestroy>
struct StateDeleter {
  void operator()(auto* state) const { kDestroy(state); }
};

class OpusPacketDecoder : public AudioDecoder {
 public:
  explicit OpusPacketDecoder(int sample_rate) : state_(opus_decoder_create(sample_rate, 1, nullptr)) {
    RONDE_CHECK(state_);
  }

  Samples DecodePacket(ByteView payload) override {
    if (payload.empty()) return {};
    const auto size = static_cast<opus_int32>(payload.size());
    const int sample_count = opus_decoder_get_nb_samples(state_.get(), payload.data(), size);
    if (sample_count <= 0) return {};
    Samples samples(sample_count);
    if (opus_decode(state_.get(), payload.data(), size, samples.data(), sample_count, 0) != sample_count)
      return {};
    return samples;
  }

 private:
  const std::unique_ptr<OpusDecoder, StateDeleter<opus_decoder_destroy>> state_;
};

// The low-delay application uses only the CELT layer, which encodes several times faster than SILK.
class OpusPacketEncoder : public AudioEncoder {
 public:
  OpusPacketEncoder(int sample_rate, size_t packet_size)
      : packet_size_(packet_size),
        state_(opus_encoder_create(sample_rate, 1, OPUS_APPLICATION_RESTRICTED_LOWDELAY, nullptr)) {
    RONDE_CHECK(state_);
    opus_encoder_ctl(state_.get(), OPUS_SET_COMPLEXITY(kOpusComplexity));
    opus_encoder_ctl(state_.get(), OPUS_SET_VBR(0));
    opus_encoder_ctl(state_.get(), OPUS_SET_BITRATE(OPUS_BITRATE_MAX));
  }

  Bytes EncodePacket(SampleView samples) override {
    Bytes payload(packet_size_);
    const int size = opus_encode(state_.get(), samples.data(), static_cast<int>(samples.size()),
                                 payload.data(), static_cast<opus_int32>(packet_size_));
    RONDE_CHECK(size > 0);
    payload.resize(size);
    return payload;
  }

 private:
  const size_t packet_size_;
  const std::unique_ptr<OpusEncoder, StateDeleter<opus_encoder_destroy>> state_;
};

class G711Codec : public AudioDecoder, public AudioEncoder {
 public:
  explicit G711Codec(Codec codec)
      : state_(g711_init(nullptr, codec == Codec::kPcma ? G711_ALAW : G711_ULAW)) {}

  Samples DecodePacket(ByteView payload) override {
    Samples samples(payload.size());
    g711_decode(state_.get(), samples.data(), payload.data(), static_cast<int>(payload.size()));
    return samples;
  }

  Bytes EncodePacket(SampleView samples) override {
    Bytes payload(samples.size());
    g711_encode(state_.get(), payload.data(), samples.data(), static_cast<int>(samples.size()));
    return payload;
  }

 private:
  const std::unique_ptr<g711_state_t, StateDeleter<g711_free>> state_;
};

class G722Decoder : public AudioDecoder {
 public:
  Samples DecodePacket(ByteView payload) override {
    Samples samples(2 * payload.size());
    g722_decode(state_.get(), samples.data(), payload.data(), static_cast<int>(payload.size()));
    return samples;
  }

 private:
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
  const int sample_count =
      opus_packet_get_nb_samples(payload.data(), static_cast<opus_int32>(payload.size()), kSampleRate);
  if (sample_count <= 0) return std::nullopt;
  return TimeDelta(1s) * sample_count / kSampleRate;
}

std::unique_ptr<AudioDecoder> CreateAudioDecoder(Codec codec, int sample_rate) {
  if (codec == Codec::kOpus) return std::make_unique<OpusPacketDecoder>(sample_rate);
  RONDE_CHECK(IsAudioCodec(codec) && sample_rate == GetSampleRate(codec));
  if (codec == Codec::kG722) return std::make_unique<G722Decoder>();
  return std::make_unique<G711Codec>(codec);
}

std::unique_ptr<AudioEncoder> CreateOpusEncoder(int sample_rate, size_t packet_size) {
  return std::make_unique<OpusPacketEncoder>(sample_rate, packet_size);
}

std::unique_ptr<AudioEncoder> CreateAudioEncoder(Codec codec, int sample_rate) {
  if (codec == Codec::kOpus) return CreateOpusEncoder(sample_rate, kOpusPacketSize);
  RONDE_CHECK(IsAudioCodec(codec) && sample_rate == GetSampleRate(codec));
  if (codec == Codec::kG722) return std::make_unique<G722Encoder>();
  return std::make_unique<G711Codec>(codec);
}

}  // namespace ronde
