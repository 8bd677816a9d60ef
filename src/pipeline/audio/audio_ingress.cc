#include "pipeline/audio/audio_ingress.h"

#include "pipeline/audio/pitch_concealer.h"

namespace ronde {
namespace {

// An Opus packet up to this size has no frame data: its sender is silent (RFC 6716, section 3.2.1).
constexpr size_t kMaxDtxPacketSize = 2;
// The lowest rate decodes fastest, and keeps nearly all the energy of speech.
constexpr int kLevelSampleRate = 8'000;
// G.711 and G.722 both have 64 kbps.
constexpr TimeDelta kTelephonyByteDuration = 125us;
// A packet of two bytes can stand for 120 ms of codec work, so audio is limited by its duration: to this
// multiple of real time, after a burst that exceeds any backlog worth playing.
constexpr int kMaxSpeed = 2;
constexpr TimeDelta kMaxBurstDuration = 5s;
// A shorter one could be jitter.
constexpr TimeDelta kMinClockPause = 40ms;
// A smaller lead could be the end of a delay, which the transit time has followed for up to 100 s.
constexpr TimeDelta kMinClockStep = 2s;
constexpr TimeDelta kMinTransitObservation = 1s;
// The transit time follows a sender's clock that is slow by up to 2%.
constexpr int kMaxDriftDivisor = 50;
// Of audio in Chromium: 5 s, times a random factor of up to 1.5 (RFC 3550, section 6.3.1).
constexpr TimeDelta kMaxSenderReportInterval = 7500ms;

// Returns zero for a malformed packet.
TimeDelta GetDuration(const Frame& packet) {
  if (packet.codec != Codec::kOpus) return std::ssize(packet.payload) * kTelephonyByteDuration;
  return GetOpusDuration(packet.payload).value_or(0us);
}

bool NeedsTranscoding(const Frame& packet, TimeDelta duration) {
  return packet.codec != Codec::kOpus || duration != kAudioPacketDuration;
}

}  // namespace

AudioIngress::AudioIngress(const Scheduler& scheduler, Counters& counters, PacketCallback on_packet)
    : scheduler_(scheduler), counters_(counters), on_packet_(std::move(on_packet)) {}

bool AudioIngress::AddPacket(const std::shared_ptr<Frame>& packet, bool has_audio_level,
                             int lost_packet_count) {
  if (packet->codec == Codec::kOpus && IsStereoPacket(packet->payload)) opus_channel_count_ = 2;
  const TimeDelta duration = GetDuration(*packet);
  const Timestamp arrival_time = scheduler_.GetNow() - packet->repair_delay;
  const CaptureTime original_time = packet->position.capture_time;
  packet->position.capture_time = SkipClockPause(
      timestamp_scaler_.ScaleTime(packet->position.capture_time, duration, lost_packet_count, arrival_time),
      arrival_time);
  if (lost_packet_count > 0) ReplaceLostPackets(*packet, has_audio_level, lost_packet_count);
  if (!AdmitAudio(duration)) {
    counters_.Increment("audio_rate_limited_packets");
    return false;
  }
  // RTP timestamps can step back, as when a PBX changes its source, and later stages drop what is out of
  // order.
  packet->position.capture_time = std::max(packet->position.capture_time, end_time_);
  end_time_ = packet->position.capture_time + duration;
  if (NeedsTranscoding(*packet, duration)) {
    loss_time_offset_.reset();
    EncodeSamples(*packet, DecodePacket(*packet, GetSampleRate(packet->codec)));
  } else {
    if (lost_packet_count > 0) loss_time_offset_ = packet->position.capture_time - original_time;
    PassPacket(packet, has_audio_level);
  }
  return true;
}

bool AudioIngress::PrepareLatePacket(Frame& packet, bool has_audio_level) const {
  if (!loss_time_offset_ || NeedsTranscoding(packet, GetDuration(packet))) return false;
  packet.position.capture_time += *loss_time_offset_;
  if (!has_audio_level) {
    packet.audio_level =
        ComputeAudioLevel(CreateAudioDecoder(Codec::kOpus, kLevelSampleRate)->DecodePacket(packet.payload));
  }
  const TimeDelta age = end_time_ - packet.position.capture_time;
  return age > kAudioPacketDuration && age < kMaxBurstDuration;
}

void AudioIngress::SetMuted(bool is_muted) {
  if (is_muted) {
    if (!mute_time_) mute_time_ = scheduler_.GetNow();
    unmute_time_.reset();
    loss_time_offset_.reset();
  } else if (mute_time_ && !unmute_time_) {
    unmute_time_ = scheduler_.GetNow();
  }
}

CaptureTime AudioIngress::SkipClockPause(CaptureTime time, Timestamp arrival_time) {
  time += clock_pause_duration_;
  const TimeDelta clock_step = MeasureClockStep(time, time - end_time_, arrival_time);
  clock_pause_duration_ -= clock_step;
  time -= clock_step;
  const TimeDelta step = std::max(0us, time - end_time_);
  if (const auto mute_time = std::exchange(mute_time_, std::nullopt); mute_time && transit_time_) {
    const CaptureTime due_time(arrival_time.time_since_epoch() - *transit_time_);
    const TimeDelta mute_duration = unmute_time_.value_or(arrival_time) - *mute_time;
    const TimeDelta counted_duration = time - CaptureTime(mute_time->time_since_epoch() - *transit_time_);
    // If the timestamps show most of the mute, the packet has only been delayed, by however much.
    if (counted_duration <= std::max(kMinClockPause, mute_duration / 2) &&
        due_time - (end_time_ + step) > std::max(kMinClockPause, step)) {
      const TimeDelta duration = std::chrono::round<AudioPacketCount>(due_time - time);
      clock_pause_duration_ += duration;
      time += duration;
      report_deadline_ = arrival_time + kMaxSenderReportInterval;
    }
  }
  const TimeDelta transit_time =
      arrival_time.time_since_epoch() - std::max(time, end_time_).time_since_epoch();
  transit_time_ = transit_time_ ? std::min(transit_time,
                                           *transit_time_ + (step + kAudioPacketDuration) / kMaxDriftDivisor)
                                : transit_time;
  return time;
}

TimeDelta AudioIngress::MeasureClockStep(CaptureTime time, TimeDelta pause, Timestamp arrival_time) {
  if (!first_arrival_time_) first_arrival_time_ = arrival_time;
  // The first packets can end a stall, and then arrive faster than their timestamps advance.
  if (arrival_time - *first_arrival_time_ < kMinTransitObservation) return 0us;
  const TimeDelta lead = time.time_since_epoch() + *transit_time_ - arrival_time.time_since_epoch();
  const TimeDelta step = std::chrono::round<AudioPacketCount>(std::min(lead, pause));
  return step >= kMinClockStep ? step : 0us;
}

// A lost packet is assumed to have the duration of the next one. It may also have carried no audio at all.
void AudioIngress::ReplaceLostPackets(const Frame& next_packet, bool has_audio_level, int lost_packet_count) {
  const TimeDelta duration = GetDuration(next_packet);
  if (duration == 0us) return;
  const CaptureTime next_time = next_packet.position.capture_time;
  int64_t count = std::min<int64_t>(lost_packet_count, (next_time - end_time_ + duration / 2) / duration);
  // Of a longer loss, only the last packet is replaced, which FEC may hold.
  if (count * duration > PitchConcealer::kMaxDuration) count = 1;
  for (; count > 0 && AdmitAudio(duration); --count) {
    counters_.Increment("audio_concealed_packets");
    const auto packet = std::make_shared<Frame>(next_packet);
    packet->position.capture_time = std::max(end_time_, next_time - count * duration);
    end_time_ = packet->position.capture_time + duration;
    if (NeedsTranscoding(next_packet, duration)) {
      AudioDecoder& decoder = SelectDecoder(packet->codec, GetSampleRate(packet->codec));
      EncodeSamples(*packet, decoder.ConcealLoss(next_packet.payload, count == 1));
    } else {
      packet->payload = CreateLossPacket(next_packet.payload, count == 1);
      packet->audio_level = std::min(last_audio_level_, next_packet.audio_level);
      PassPacket(packet, has_audio_level);
    }
  }
}

void AudioIngress::PassPacket(const std::shared_ptr<Frame>& packet, bool has_audio_level) {
  if (!has_audio_level) {
    packet->audio_level = packet->payload.size() <= kMaxDtxPacketSize
                              ? kSilentAudioLevel
                              : ComputeAudioLevel(DecodePacket(*packet, kLevelSampleRate));
  }
  last_audio_level_ = packet->audio_level;
  on_packet_(packet);
}

bool AudioIngress::AdmitAudio(TimeDelta duration) {
  const Timestamp now = scheduler_.GetNow();
  if (admitted_until_ >= now + kMaxBurstDuration / kMaxSpeed) return false;
  admitted_until_ = std::max(admitted_until_, now) + duration / kMaxSpeed;
  return true;
}

AudioDecoder& AudioIngress::SelectDecoder(Codec codec, int sample_rate) {
  const int channel_count = codec == Codec::kOpus ? opus_channel_count_ : 1;
  if (const std::tuple format(codec, sample_rate, channel_count); format != format_) {
    format_ = format;
    decoder_ = CreateAudioDecoder(codec, sample_rate, channel_count);
    encoder_.reset();
    pending_samples_.clear();
  }
  return *decoder_;
}

Samples AudioIngress::DecodePacket(const Frame& packet, int sample_rate) {
  Samples samples = SelectDecoder(packet.codec, sample_rate).DecodePacket(packet.payload);
  if (samples.empty()) counters_.Increment("audio_malformed_packets");
  return samples;
}

void AudioIngress::EncodeSamples(const Frame& packet, SampleView samples) {
  const auto [codec, sample_rate, channel_count] = format_;
  if (samples.empty()) return;
  if (!encoder_) encoder_ = CreateAudioEncoder(Codec::kOpus, sample_rate, channel_count);

  const CaptureTime start_time = packet.position.capture_time -
                                 TimeDelta(1s) * std::ssize(pending_samples_) / channel_count / sample_rate;
  const bool is_contiguous = std::chrono::abs(start_time - pending_time_) < kAudioPacketDuration / 2;
  if (!is_contiguous) pending_samples_.clear();
  pending_time_ = is_contiguous ? start_time : packet.position.capture_time;
  pending_samples_.insert(pending_samples_.end(), samples.begin(), samples.end());

  const size_t sample_count = GetPacketSampleCount(sample_rate) * channel_count;
  SampleView remaining = pending_samples_;
  for (; remaining.size() >= sample_count; remaining = remaining.subspan(sample_count)) {
    auto output = std::make_shared<Frame>(packet);
    output->codec = Codec::kOpus;
    output->position.capture_time = std::exchange(pending_time_, pending_time_ + kAudioPacketDuration);
    output->audio_level = ComputeAudioLevel(remaining.first(sample_count));
    if (output->audio_level == kSilentAudioLevel) continue;
    output->payload = encoder_->EncodePacket(remaining.first(sample_count));
    on_packet_(output);
  }
  pending_samples_.erase(pending_samples_.begin(), pending_samples_.end() - std::ssize(remaining));
}

}  // namespace ronde
