#include "pipeline/forwarding/receive_slot_clock.h"

#include <algorithm>

namespace ronde {
namespace {

// A larger step in capture time, as from a successor whose wall clock is ahead, would make a receiver
// schedule the frame far in the future.
constexpr TimeDelta kMaxStepBeyondElapsedTime = 2s;
// A client can relate an RTP timestamp only to one that is under 2^31 ticks, or 6.6 hours, older.
constexpr TimeDelta kMaxOffsetAge = 1h;

int64_t ConvertToTicks(TimeDelta duration) {
  return std::chrono::round<std::chrono::duration<int64_t, std::ratio<1, 90'000>>>(duration).count();
}

}  // namespace

ReceiveSlotClock::Tick ReceiveSlotClock::AdvanceClock(SourceId source, FramePosition position,
                                                      Timestamp now) {
  const TimeDelta elapsed_time = source_ ? now - last_frame_time_ : TimeDelta();
  const bool has_new_offset =
      source != source_ || position.generation != last_position_.generation ||
      position.capture_time - last_position_.capture_time > elapsed_time + kMaxStepBeyondElapsedTime;
  if (has_new_offset) {
    base_capture_time_ = position.capture_time;
    base_ticks_ = last_ticks_ + ConvertToTicks(std::max<TimeDelta>(elapsed_time, 1ms));
  }
  last_ticks_ =
      std::max(last_ticks_ + 1, base_ticks_ + ConvertToTicks(position.capture_time - base_capture_time_));
  const bool is_offset_old = position.capture_time - base_capture_time_ >= kMaxOffsetAge;
  if (is_offset_old) {
    base_capture_time_ = position.capture_time;
    base_ticks_ = last_ticks_;
  }
  source_ = source;
  last_position_ = position;
  last_frame_time_ = now;
  return {static_cast<uint32_t>(last_ticks_), has_new_offset || is_offset_old};
}

}  // namespace ronde
