#include "gateway/sip/room_entry.h"

#include "gateway/sip/entry_gate.h"
#include "rtc/rtp/rtp_time.h"

namespace ronde {
namespace {

// For each attempt.
constexpr TimeDelta kEntryTimeout = 60s;
constexpr TimeDelta kLastMessageDuration = 3s;
// Every picture is a keyframe of about 3 kB, so none has to be requested.
constexpr TimeDelta kPictureInterval = 250ms;
// A jitter buffer or a decoder holds several pictures back, so those after a change follow each other faster.
constexpr TimeDelta kFastPictureInterval = 50ms;
constexpr int kFastPictureCount = 8;
// Between the two paths of one key. It covers two retransmissions of an INFO request.
constexpr TimeDelta kMaxKeyPathDelay = 2s;
// In packets.
constexpr int kBeepLength = 10;
constexpr int kBeepLevel = 20;  // In -dBov.

uint32_t ComputeRtpTimestamp(Timestamp time, Codec codec) {
  return static_cast<uint32_t>(ConvertToRtpTicks(time.time_since_epoch(), GetRtpClockRate(codec)));
}

}  // namespace

RoomEntry::RoomEntry(const RoomContext& context, RoomConnection& connection, Options options,
                     std::function<void(Result<CallId>)> on_finished)
    : context_(context),
      connection_(connection),
      options_(std::move(options)),
      on_finished_(std::move(on_finished)),
      picture_timer_(context.scheduler, [this] { SendPicture(); }),
      beep_timer_(context.scheduler, [this] { SendBeepPacket(); }),
      finish_timer_(context.scheduler, [this] { Finish(); }) {}

void RoomEntry::Start() {
  if (finish_timer_.IsRunning()) return;
  finish_timer_.StartAfter(kEntryTimeout);
  digits_ = options_.dialled_pin.substr(0, kMaxShortPinSize + 1);
  digits_.empty() ? ShowMessage(EntryMessage::kEnterPin) : CheckPin();
}

void RoomEntry::HandleKey(KeyPath path, char key) {
  if (!key_path_) key_path_ = path;
  if (path != key_path_) return;
  const auto tone = std::ranges::find_if(recent_tone_keys_, [&](const auto& entry) {
    return entry.first == key && context_.scheduler.GetNow() - entry.second <= kMaxKeyPathDelay;
  });
  const bool is_repetition = tone != recent_tone_keys_.end();
  recent_tone_keys_.erase(recent_tone_keys_.begin(), is_repetition ? std::next(tone) : tone);
  if (!is_repetition) ApplyKey(key);
}

void RoomEntry::ApplyKey(char key) {
  if (!is_accepting_keys_) return;
  if (key == '#' && !digits_.empty()) return CheckPin();
  if (key == '*') digits_.clear();
  if (key >= '0' && key <= '9' && digits_.size() < kMaxShortPinSize) digits_ += key;
  UpdatePicture();
}

void RoomEntry::HandleAudio(const Frame& packet) {
  if (key_path_) return;
  for (const char key : dtmf_detector_.AddPacket(packet)) {
    if (recent_tone_keys_.size() > kMaxShortPinSize) recent_tone_keys_.pop_front();
    recent_tone_keys_.emplace_back(key, context_.scheduler.GetNow());
    ApplyKey(key);
  }
}

void RoomEntry::CheckPin() {
  is_accepting_keys_ = false;
  context_.entry_gate.CheckPin(digits_, options_.source,
                               guard_.Bind(std::bind_front(&RoomEntry::HandleResult, this)));
}

void RoomEntry::HandleResult(Result<CallId> call_id) {
  result_ = std::move(call_id);
  if (result_) return finish_timer_.StartAfter({});
  const ErrorCode code = result_.GetError().code;
  if (code == ErrorCode::kNotFound) context_.counters.Increment("sip_authentication_failures");
  const bool is_final = ++attempt_count_ == kMaxAttemptCount || code == ErrorCode::kResourceExhausted;
  finish_timer_.StartAfter(is_final ? kLastMessageDuration : kEntryTimeout);
  const EntryMessage failure_message = is_final ? EntryMessage::kTooManyAttempts : EntryMessage::kWrongPin;
  ShowMessage(code == ErrorCode::kUnavailable ? EntryMessage::kUnavailable : failure_message);
  is_accepting_keys_ = !is_final;
}

void RoomEntry::ShowMessage(EntryMessage message) {
  message_ = message;
  digits_.clear();
  is_accepting_keys_ = true;
  UpdatePicture();
  beep_start_time_ = context_.scheduler.GetNow();
  beep_packet_index_ = 0;
  beep_timer_.StartPeriodic(kAudioPacketDuration);
}

void RoomEntry::UpdatePicture() {
  if (std::exchange(fast_picture_count_, kFastPictureCount) == 0)
    picture_timer_.StartAfter(kFastPictureInterval);
}

void RoomEntry::SendPicture() {
  picture_timer_.StartAfter(fast_picture_count_ > 0 ? kFastPictureInterval : kPictureInterval);
  const std::optional<SipStream>& video = connection_.GetRemoteDescription().streams[MediaKind::kVideo];
  if (!video) return;
  const std::span<const FramePointer> frames =
      context_.entry_screens.FindFrames({message_, digits_.size(), video->max_height});
  if (frames.empty()) return;
  fast_picture_count_ = std::max(fast_picture_count_ - 1, 0);
  connection_.SendFrame(SipMediaConnection::kVideoSendTrack, frames[picture_count_++ % frames.size()],
                        ComputeRtpTimestamp(context_.scheduler.GetNow(), Codec::kH264), std::nullopt);
}

// One high beep asks for the PIN, and three low ones report a failure.
void RoomEntry::SendBeepPacket() {
  const std::optional<SipStream>& audio = connection_.GetRemoteDescription().streams[MediaKind::kAudio];
  const bool is_prompt = message_ == EntryMessage::kEnterPin;
  if (!audio || beep_packet_index_ == (is_prompt ? 2 : 6) * kBeepLength) return beep_timer_.Stop();
  const Codec codec = audio->encoding.formats.front().payload.codec;
  const int sample_rate = GetSampleRate(codec);
  if (beep_packet_index_ == 0 || codec != beep_codec_)
    beep_encoder_ = CreateAudioEncoder(beep_codec_ = codec, sample_rate);
  const uint8_t level = beep_packet_index_ / kBeepLength % 2 == 0 ? kBeepLevel : kSilentAudioLevel;
  const Frame packet{
      .codec = codec,
      .audio_level = level,
      .payload = beep_encoder_->EncodePacket(GenerateTone(is_prompt ? 1000 : 400, level, sample_rate))};
  const Timestamp time = beep_start_time_ + beep_packet_index_++ * kAudioPacketDuration;
  connection_.SendFrame(SipMediaConnection::kAudioSendTrack, std::make_shared<Frame>(packet),
                        ComputeRtpTimestamp(time, codec), std::nullopt);
}

void RoomEntry::Finish() {
  const auto on_finished = on_finished_;
  on_finished(Result<CallId>(result_));
}

}  // namespace ronde
