#pragma once

#include <optional>
#include <span>
#include <vector>

#include "rtc/congestion/delivered_packet.h"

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
  void AddLoss(int64_t ip_size);
  // Discards the backlog, for when the fate of some packets is unknown.
  void Reset() { backlog_.clear(); }

  // Returns the capacity during the shortest recent interval of at least `min_interval` that is conclusive.
  std::optional<DataRate> MeasureCapacity(TimeDelta min_interval) const;

 private:
  struct Losses {
    int packet_count = 0;
    int64_t byte_count = 0;
  };
  struct Entry {
    DeliveredPacket packet;
    Losses preceding_losses;
  };
  // A packet that the queue dropped took no time on the link. One that was lost later did.
  enum class LossLocation : uint8_t { kQueue, kAfterLink };
  struct Fit {
    DataRate capacity;
    double residual_seconds = 0;
  };

  static std::optional<DataRate> FitCapacity(std::span<const Entry> entries);
  static std::optional<Fit> FitLine(std::span<const Entry> entries, LossLocation loss_location);

  std::vector<Entry> backlog_;  // Consecutive packets, each of which waited for the previous one.
  Losses pending_losses_;
};

}  // namespace ronde
