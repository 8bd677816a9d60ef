#pragma once

#include <optional>
#include <vector>

#include "rtc/congestion/delivered_packet.h"

namespace ronde {

// The delivered packets of one burst: a frame, several frames sent together, or a probe.
class PacketTrain {
 public:
  // Starts a new train unless `packet` was sent right after the previous one.
  void AddPacket(const DeliveredPacket& packet);
  bool IsContinuedBy(const DeliveredPacket& packet) const;
  void Clear();

  // The train is not empty.
  TimeDelta GetInitialDelay() const { return packets_.front().queueing_delay; }

  // Returns the rate at which the packets after the first `burst_size` bytes arrived, if they have at least
  // `min_byte_count` bytes. This is the link's capacity, unless noise compressed or stretched the train.
  std::optional<DataRate> MeasureDispersionRate(int64_t burst_size, int64_t min_byte_count) const;

  // Returns the rate from the sending of the first packet to the departure of the last, without
  // `free_byte_count` bytes. Noise only adds delay, so it can only lower this rate. The train is not empty.
  DataRate MeasureTransferRate(int64_t free_byte_count) const;

 private:
  std::optional<DataRate> MeasureRateAfter(int64_t skipped_byte_count, int64_t min_byte_count) const;

  std::vector<DeliveredPacket> packets_;
  int64_t byte_count_ = 0;
  Timestamp last_departure_time_;
};

}  // namespace ronde
