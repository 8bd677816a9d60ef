#include "tools/loadgen/audio_sender.h"

#include "tools/loadgen/speech_payload.h"

namespace ronde::tools {
namespace {

constexpr int kPacketIntervalsPerDtxPacket = 20;   // As libopus: one packet in 400 ms.
constexpr TimeDelta kThinnedTurnDuration = 200ms;  // Enough to become the active speaker.

}  // namespace

AudioSender::AudioSender(Scheduler& scheduler, const RunClock& clock, ClientHistory& history, int track_index,
                         std::deque<SpeakerTurn> turns, bool sends_voice)
    : clock_(clock),
      history_(history),
      track_index_(track_index),
      turns_(std::move(turns)),
      sends_voice_(sends_voice),
      rtp_offset_(static_cast<uint32_t>(scheduler.GenerateRandom())),
      timer_(scheduler, [this] { SendPacket(); }) {
  // A client that resumes the session of an earlier one must not repeat its numbers.
  packet_number_ = static_cast<uint32_t>(2 * (std::max(clock.GetNow(), RunTime()) / kSpeechPacketInterval));
  if (history.has_media) return;
  for (SpeakerTurn& turn : turns_)
    turn.end_time = std::min(turn.end_time, turn.start_time + kThinnedTurnDuration);
}

void AudioSender::StartSending(MediaConnection& connection, ParticipantId participant_id) {
  connection_ = &connection;
  participant_id_ = participant_id;
  capture_time_ = clock_.GetNow();
  timer_.StartAt(clock_.ToTimestamp(capture_time_));
}

void AudioSender::SetClockRate(double clock_rate) {
  earlier_clock_drift_ = GetClockDrift();
  clock_rate_time_ = capture_time_;
  clock_rate_ = clock_rate;
}

TimeDelta AudioSender::GetClockDrift() const {
  return earlier_clock_drift_ +
         std::chrono::round<TimeDelta>((capture_time_ - clock_rate_time_) * (clock_rate_ - 1));
}

void AudioSender::SendPacket() {
  while (!turns_.empty() && turns_.front().end_time <= capture_time_) turns_.pop_front();
  const auto is_speaking = [this] { return !turns_.empty() && turns_.front().start_time <= capture_time_; };
  const bool is_speech = is_speaking();
  if (!is_speech && !history_.has_media) {
    if (turns_.empty()) return;
    capture_time_ = turns_.front().start_time;
    return timer_.StartAt(clock_.ToTimestamp(capture_time_));
  }

  auto packet = std::make_shared<Frame>();
  packet->codec = Codec::kOpus;
  packet->position.capture_time = CaptureTime(capture_time_);
  packet->audio_level = is_speech ? kSpeechLevel : kSilentAudioLevel;
  const auto write_payload = sends_voice_ ? WriteVoicePayload : WriteSpeechPayload;
  packet->payload = is_speech ? write_payload({participant_id_, ++packet_number_}) : WriteDtxPayload();
  const auto rtp_ticks =
      static_cast<uint32_t>((capture_time_ + GetClockDrift()) * GetRtpClockRate(MediaKind::kAudio) / 1s);
  if (is_speech) history_.sent_speech.push_back({capture_time_, packet_number_, rtp_offset_ + rtp_ticks});
  connection_->SendFrame(track_index_, 0, packet, rtp_offset_ + rtp_ticks);

  capture_time_ += kSpeechPacketInterval;
  for (int count = 1; count < kPacketIntervalsPerDtxPacket && !is_speech && !is_speaking(); ++count) {
    capture_time_ += kSpeechPacketInterval;
  }
  timer_.StartAt(clock_.ToTimestamp(capture_time_));
}

}  // namespace ronde::tools
