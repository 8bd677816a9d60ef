#include "gateway/sip/audio_limiter.h"

#include "rtc/rtp/rtp_time.h"

namespace ronde {
namespace {

constexpr int kOpusSampleRate = GetSampleRate(Codec::kOpus);
constexpr DataRate kMixBitrate = DataRate::FromKbps(32);
constexpr DataRate kTelephonyBitrate = DataRate::FromKbps(64);

size_t GetPayloadSize(DataRate rate, TimeDelta duration) { return rate.GetBitsPerSecond() * duration / 8s; }

}  // namespace

bool AudioLimiter::HasLimitsOf(const SipStream& stream) const {
  return max_opus_bitrate_ == stream.max_opus_bitrate &&
         packet_duration_ == stream.max_packet_duration.value_or(kAudioPacketDuration);
}

std::vector<AudioLimiter::Packet> AudioLimiter::ConvertPacket(const FramePointer& frame,
                                                              uint32_t rtp_timestamp) {
  std::optional<std::vector<Bytes>> payloads =
      frame->codec == Codec::kOpus ? TranscodeOpus(frame->payload) : SplitPayload(frame->payload);
  if (!payloads) return {{frame, rtp_timestamp}};
  std::vector<Packet> packets;
  for (Bytes& payload : *payloads) {
    const TimeDelta offset = std::ssize(packets) * packet_duration_;
    const auto part = std::make_shared<Frame>(*frame);
    part->position.capture_time += offset;
    part->payload = std::move(payload);
    packets.push_back({part, rtp_timestamp + static_cast<uint32_t>(
                                                 ConvertToRtpTicks(offset, GetRtpClockRate(frame->codec)))});
  }
  return packets;
}

std::optional<std::vector<Bytes>> AudioLimiter::TranscodeOpus(ByteView payload) {
  if (!encoder_) {
    if (packet_duration_ == kAudioPacketDuration &&
        (!max_opus_bitrate_ || payload.size() <= GetPayloadSize(*max_opus_bitrate_, packet_duration_)))
      return std::nullopt;
    const DataRate rate = std::min(max_opus_bitrate_.value_or(kMixBitrate), kMixBitrate);
    decoder_ = CreateAudioDecoder(Codec::kOpus, kOpusSampleRate);
    encoder_ = CreateOpusEncoder(kOpusSampleRate, GetPayloadSize(rate, packet_duration_));
  }
  const Samples samples = decoder_->DecodePacket(payload);
  const size_t sample_count = kOpusSampleRate * packet_duration_ / 1s;
  std::vector<Bytes> payloads;
  for (SampleView rest = samples; rest.size() >= sample_count; rest = rest.subspan(sample_count))
    payloads.push_back(encoder_->EncodePacket(rest.first(sample_count)));
  return payloads;
}

// G.711 and G.722 have no frames.
std::optional<std::vector<Bytes>> AudioLimiter::SplitPayload(ByteView payload) const {
  const size_t max_size = GetPayloadSize(kTelephonyBitrate, packet_duration_);
  if (payload.size() <= max_size) return std::nullopt;
  std::vector<Bytes> payloads;
  while (!payload.empty()) {
    const ByteView part = payload.first(std::min(max_size, payload.size()));
    payloads.emplace_back(part.begin(), part.end());
    payload = payload.subspan(part.size());
  }
  return payloads;
}

}  // namespace ronde
