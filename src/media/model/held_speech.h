#pragma once

#include <deque>
#include <optional>
#include <string>

#include "media/model/frame.h"

namespace ronde {

// A recording has the speech between its start and an edge's notice of it, if that takes at most this long.
// An older recording may be continuing after an unrecorded meeting, whose speech it must not get.
inline constexpr TimeDelta kMaxStartNoticeDelay = 2s;

// The speech that belongs to a recording of which an edge has not heard yet. That includes what the edge
// gives to a recording which may have stopped meanwhile. Each packet is either kept or inside the discarded
// interval.
class HeldSpeech {
 public:
  struct Packet {
    std::string identity;
    FramePointer frame;
    bool is_selected = false;
    Timestamp arrival_time;
    bool is_recorded = false;  // Set by `AddPacket`.
  };
  struct Interval {
    Timestamp start_time;
    Timestamp end_time;
  };

  // The call's state has no recording. Packets are then kept only for kMaxStartNoticeDelay.
  void MarkUnrecorded() {
    is_unrecorded_ = true;
    is_recorded_ = false;
  }
  // The call's state has this recording. Returns the speech that it has not got.
  HeldSpeech StartRecording(const std::string& recording_id);
  void AddPacket(Packet packet);
  void AddDiscardedInterval(Timestamp start_time, Timestamp end_time);

  bool IsUnrecorded() const { return is_unrecorded_; }
  const std::deque<Packet>& GetPackets() const { return packets_; }
  const std::optional<Interval>& GetDiscardedInterval() const { return discarded_interval_; }

 private:
  bool is_unrecorded_ = false;
  bool is_recorded_ = false;  // Further speech also goes to `recording_id_`.
  std::string recording_id_;  // The latest one.
  std::deque<Packet> packets_;
  std::optional<Interval> discarded_interval_;
  std::optional<Interval> recorded_interval_;  // Discarded too, and `recording_id_` has got it.
};

// True if the loss of `packet` needs a marker: listeners get it, or it is at the speech level.
bool IsAudible(const Frame& packet, bool is_selected);

}  // namespace ronde
