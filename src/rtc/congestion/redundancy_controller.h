#pragma once

#include <array>
#include <span>

#include "rtc/rtp/packet_result.h"

namespace ronde {

// Decides how many earlier audio packets each new one repeats, from the loss on the path to one subscriber.
// A path without loss gets none.
class RedundancyController {
 public:
  // Of one repetition of one speaker: 32 kbps and the block headers.
  static constexpr DataRate kRatePerRepetition = DataRate::FromKbps(34);

  void HandlePacketResults(std::span<const PacketResult> results, Timestamp now);
  // The estimate has fallen, so the recent loss was a queue's overflow, which redundancy would worsen. Loss
  // that began well before it has another cause, and keeps its redundancy.
  void HandleCongestion(Timestamp now);

  // `estimate` is the rate of the path.
  int GetRepetitionCount(DataRate estimate, Timestamp now) const;

 private:
  double loss_share_ = 0;
  // Packets that were sent earlier are ignored.
  Timestamp settled_time_;
  Timestamp start_time_;  // Of the current redundancy.
  // Element i is the time until which i + 1 repetitions are needed.
  std::array<Timestamp, 2> expiry_times_{};
};

}  // namespace ronde
