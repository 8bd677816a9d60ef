#include "media/model/held_speech.h"

#include <algorithm>
#include <utility>

#include "media/model/audio_packet.h"

namespace ronde {
namespace {

// Before the edge has the call's state.
constexpr TimeDelta kMaxHoldDuration = 30s;

void ExtendInterval(std::optional<HeldSpeech::Interval>& interval, HeldSpeech::Interval other) {
  const HeldSpeech::Interval previous = interval.value_or(other);
  interval = {std::min(previous.start_time, other.start_time), std::max(previous.end_time, other.end_time)};
}

}  // namespace

bool IsAudible(const Frame& packet, bool is_selected) {
  return is_selected || IsSpeechLevel(packet.audio_level);
}

HeldSpeech HeldSpeech::StartRecording(const std::string& recording_id) {
  if (is_recorded_ && recording_id == recording_id_) return {};
  HeldSpeech speech = std::exchange(*this, {});
  is_unrecorded_ = is_recorded_ = true;
  recording_id_ = recording_id;
  if (recording_id == speech.recording_id_) {
    std::erase_if(speech.packets_, [](const Packet& packet) { return packet.is_recorded; });
  } else if (speech.recorded_interval_) {
    ExtendInterval(speech.discarded_interval_, *speech.recorded_interval_);
  }
  return speech;
}

void HeldSpeech::AddPacket(Packet packet) {
  if (is_unrecorded_ && !IsAudible(*packet.frame, packet.is_selected)) return;
  const Timestamp min_time = packet.arrival_time - (is_unrecorded_ ? kMaxStartNoticeDelay : kMaxHoldDuration);
  for (; !packets_.empty() && packets_.front().arrival_time < min_time; packets_.pop_front()) {
    const Packet& first = packets_.front();
    if (!IsAudible(*first.frame, first.is_selected)) continue;
    ExtendInterval(first.is_recorded ? recorded_interval_ : discarded_interval_,
                   {first.arrival_time, first.arrival_time});
  }
  packet.is_recorded = is_recorded_;
  packets_.push_back(std::move(packet));
}

void HeldSpeech::AddDiscardedInterval(Timestamp start_time, Timestamp end_time) {
  ExtendInterval(is_recorded_ ? recorded_interval_ : discarded_interval_, {start_time, end_time});
}

}  // namespace ronde
