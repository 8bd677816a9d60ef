#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/units.h"
#include "rtc/rtp/rtp_packet.h"

namespace ronde {

// A copy of a packet that may start a new sequence.
struct HeldPacket {
  static std::unique_ptr<HeldPacket> CopyPacket(const RtpPacketView& packet, Timestamp arrival_time);

  RtpPacketView packet;  // Its views refer to the members below.
  Timestamp arrival_time;
  Bytes payload;
  Bytes dependency_descriptor;
};

// Detects that a stream has restarted at sequence numbers and timestamps that it used a few seconds ago. Each
// such packet looks delayed, but they keep arriving in order while the previous sequence has ceased.
class LatePacketRun {
 public:
  // Takes a packet that does not advance the sequence. Returns the packets of the new sequence, including
  // this one, once that is confirmed.
  std::vector<std::unique_ptr<HeldPacket>> AddLatePacket(const RtpPacketView& packet, Timestamp arrival_time);
  // Call for each packet that advances the sequence.
  void HandleNewPacket() {
    if (packets_.empty()) return;
    packets_.clear();
    ++interruption_count_;
  }
  // Retransmissions without RTX are late packets too.
  void HandleNack(Timestamp now) { nack_time_ = now; }

 private:
  std::vector<std::unique_ptr<HeldPacket>> packets_;
  std::optional<uint16_t> sequence_number_;  // Of the last late packet.
  int interruption_count_ = 0;               // Of the current run, by new packets.
  Timestamp nack_time_ = Timestamp::min();
};

}  // namespace ronde
