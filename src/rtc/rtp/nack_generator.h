#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/units.h"

namespace ronde {

// Tracks the missing packets of one stream, by unwrapped sequence number, and when to request each.
class NackGenerator {
 public:
  struct Request {
    int attempt_count = 0;
    Timestamp last_attempt_time;
  };

  // Adds the numbers in [`begin`, `end`), unless there are too many to be worth retransmitting.
  void AddMissingRange(int64_t begin, int64_t end);
  // Returns the packet's state if it was missing.
  std::optional<Request> RemovePacket(int64_t sequence_number);
  void RemovePacketsBefore(int64_t sequence_number);

  // Returns the numbers to request now, in ascending order.
  std::vector<uint16_t> PollDueRequests(Timestamp now, TimeDelta round_trip_time);

 private:
  std::map<int64_t, Request> missing_packets_;
};

}  // namespace ronde
