#pragma once

#include <deque>
#include <optional>

#include "base/counters.h"
#include "media/model/frame.h"

namespace ronde {

// Assigns one source's packets to the ticks of a mixer's clock, which are kAudioPacketDuration apart.
//
// A packet that misses its tick takes the next one and delays those after it, so the delay grows to the
// source's jitter and nothing is lost. Delay that the recent jitter does not need is removed in pauses, or
// else by crossfading two packets into one. A packet's `Frame::sync_delay` is added to that delay.
class JitterBuffer {
 public:
  // 200 ms of jitter on packets of 120 ms. The delay that a longer stall adds is removed at once.
  static constexpr TimeDelta kMaxLateness = 320ms;
  // Lateness decays by this fraction of the media time, so that a slow clock or a longer path is not jitter.
  static constexpr int kLatenessDecayDivisor = 50;

  struct Entry {
    Timestamp tick_time;
    Timestamp arrival_time;
    FramePointer packet;
    // The packet after `packet`, if the two share the tick.
    FramePointer merged_packet;
  };

  // The oldest packets are dropped while the newest would wait for longer than `max_delay`.
  JitterBuffer(TimeDelta max_delay, Counters& counters) : max_delay_(max_delay), counters_(counters) {}

  // `next_tick_time` is the first tick that is not mixed yet. Ignores a packet that is out of order.
  void AddPacket(const FramePointer& packet, Timestamp now, Timestamp next_tick_time);
  bool IsEmpty() const { return entries_.empty(); }
  // True if it holds more than any jitter needs, as after a stall.
  bool HasBacklog() const;
  bool HasEntry(Timestamp tick_time) const { return !IsEmpty() && entries_.front().tick_time <= tick_time; }
  // Requires an entry.
  Entry TakeEntry();
  // True if the buffer is empty, and its jitter estimate is out of date.
  bool IsExpired(Timestamp now) const;

 private:
  void UpdateJitter(TimeDelta capture_interval, Timestamp now);
  TimeDelta GetPeakLateness() const { return std::max(peak_lateness_, previous_peak_lateness_); }
  void UpdateExcessDelay(Timestamp now);
  // Returns true if `packet` needs no tick of its own.
  bool ReduceDelay(const FramePointer& packet);

  const TimeDelta max_delay_;
  Counters& counters_;
  std::deque<Entry> entries_;
  // Of the latest packet.
  std::optional<FramePosition> position_;
  Timestamp arrival_time_;
  Timestamp tick_time_;
  // Against the least delayed of the recent packets.
  TimeDelta lateness_{};
  TimeDelta sync_delay_{};

  // Of the current and the previous jitter window.
  TimeDelta peak_lateness_{};
  TimeDelta previous_peak_lateness_{};
  Timestamp jitter_window_end_time_;

  // The least time, in the current delay window, that a packet without lateness would have waited.
  TimeDelta min_delay_{};
  Timestamp delay_window_end_time_;
  TimeDelta excess_delay_{};
  Timestamp next_merge_time_;
};

}  // namespace ronde
