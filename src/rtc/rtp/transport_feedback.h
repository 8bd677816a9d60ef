#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace ronde {

// The body of a transport-wide feedback message (draft-holmer-rmcat-transport-wide-cc-extensions-01).
//
//   | base sequence number:16 | status count:16 | reference time:24 | feedback count:8 | chunks | deltas |
//   chunk: | 0 | status:2 | run length:13 |  or  | 1 | 0 | 14 statuses:1 |  or  | 1 | 1 | 7 statuses:2 |
struct TransportFeedback {
  static constexpr TimeDelta kReferenceTimeUnit = 64ms;
  static constexpr TimeDelta kDeltaUnit = 250us;

  uint16_t base_sequence_number = 0;
  uint32_t reference_time = 0;  // 24 bits.
  uint8_t feedback_count = 0;
  // Per packet: its arrival time relative to the previous received packet, or to `reference_time`. Absent if
  // the packet was not received.
  std::vector<std::optional<int16_t>> deltas;

  bool operator==(const TransportFeedback&) const = default;
};

// Replaces the content of `feedback`. Returns false if `body` is malformed.
bool ParseTransportFeedback(ByteView body, TransportFeedback& feedback);

void AppendTransportFeedback(Bytes& output, const TransportFeedback& feedback);

}  // namespace ronde
