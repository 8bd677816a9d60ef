#pragma once

#include <span>
#include <vector>

#include "base/prefetch.h"
#include "rtc/rtp/packet_result.h"
#include "rtc/rtp/ring_queue.h"
#include "rtc/rtp/transport_feedback.h"

namespace ronde {

// A longer history repairs longer outages, and keeps more frames in memory.
inline constexpr TimeDelta kHistoryDuration = 1500ms;

// Assigns transport sequence numbers, and matches transport-wide feedback with the packets that were sent.
class SentPacketLog {
 public:
  uint16_t GetNextSequenceNumber() const { return first_sequence_number_ + packets_.size(); }
  // Consumes the next sequence number.
  void RecordPacket(Timestamp send_time, uint32_t ip_size, uint32_t probe_id);
  void PrefetchNextEntry() const {
    if (!packets_.empty()) __builtin_prefetch(&packets_.back() + 2);
  }
  void PrefetchOldestEntries() const {
    const auto [entries, count] = packets_.array_one();
    PrefetchBytes(std::as_bytes(std::span(entries, std::min<size_t>(count, 32))));
  }
  // Adds to the size of the packet that `later_packet_count` packets have followed, if it is still logged.
  void AddPadding(size_t later_packet_count, uint32_t size) {
    if (later_packet_count < packets_.size()) packets_.rbegin()[later_packet_count].ip_size += size;
  }

  // Returns the packets that `feedback` reports for the first time. Valid until the thread's next call.
  std::span<const PacketResult> ApplyFeedback(const TransportFeedback& feedback);
  // Each packet that was sent before this time has arrived, or is older than `kHistoryDuration`.
  Timestamp GetDeliveredTime() const { return delivered_time_; }

 private:
  struct SentPacket {
    Timestamp send_time;
    uint32_t ip_size;
    uint32_t probe_id;
  };

  int64_t first_sequence_number_ = 1;  // Of `packets_[0]`.
  RingQueue<SentPacket> packets_;
  int64_t reference_time_ = 0;
  Timestamp delivered_time_;
  Timestamp loss_expiry_time_;
};

}  // namespace ronde
