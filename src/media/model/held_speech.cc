#include "media/model/held_speech.h"

#include <algorithm>

#include "media/model/audio_packet.h"

namespace ronde {
namespace {

// Before the edge has the call's state.
constexpr TimeDelta kMaxHoldDuration = 30s;

}  // namespace

bool IsAudible(const Frame& packet, bool is_selected) {
  return is_selected || IsSpeechLevel(packet.audio_level);
}

void HeldSpeech::AddPacket(Packet packet) {
  if (is_unrecorded_ && !IsAudible(*packet.frame, packet.is_selected)) return;
  const Timestamp min_time = packet.arrival_time - (is_unrecorded_ ? kMaxStartNoticeDelay : kMaxHoldDuration);
  for (; !packets_.empty() && packets_.front().arrival_time < min_time; packets_.pop_front()) {
    const Packet& first = packets_.front();
    if (IsAudible(*first.frame, first.is_selected))
      AddDiscardedInterval(first.arrival_time, first.arrival_time);
  }
  packets_.push_back(std::move(packet));
}

void HeldSpeech::AddDiscardedInterval(Timestamp start_time, Timestamp end_time) {
  const Interval previous = discarded_interval_.value_or(Interval{start_time, end_time});
  discarded_interval_ = {std::min(previous.start_time, start_time), std::max(previous.end_time, end_time)};
}

}  // namespace ronde
