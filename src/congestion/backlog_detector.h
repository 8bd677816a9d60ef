#pragma once

#include <optional>
#include <span>
#include <vector>

#include "congestion/delivered_packet.h"

namespace ronde {

// Measures a link's capacity while its queue never empties.
//
// Such a link delivers bytes at a constant rate, whenever they were sent. Jitter, a stall or a longer route
// also add delay, but then arrivals follow the send times, or nothing. So a measurement counts only if a line
// through (cumulative bytes, departure time) fits much better than a constant delay.
class BacklogDetector {
 public:
  // Packets must be added in sending order.
  void AddPacket(const DeliveredPacket& packet);
  void AddLoss() { ++pending_loss_count_; }
  // Discards the backlog, for when the fate of some packets is unknown.
  void Reset() { backlog_.clear(); }

  // Returns the capacity during the shortest recent interval that is conclusive.
  std::optional<DataRate> MeasureCapacity() const;

 private:
  struct Entry {
    DeliveredPacket packet;
    int preceding_loss_count = 0;
  };

  static std::optional<DataRate> FitCapacity(std::span<const Entry> entries);

  std::vector<Entry> backlog_;  // Consecutive packets, each of which waited for the previous one.
  int pending_loss_count_ = 0;
};

}  // namespace ronde
