#pragma once

#include <array>
#include <functional>
#include <vector>

#include "base/io/timer.h"
#include "media/model/frame.h"

namespace ronde {

// Puts the repaired packets of one microphone back in order.
//
// While the uplink loses packets, it delays all of them by the time that a repair takes. Every listener, mix
// and recording then gets a steady stream, and needs no longer buffer of its own. Without loss, a packet
// passes at once. See journal/decisions/uplink_audio_repair.md.
class RepairBuffer {
 public:
  // See `ReceivedFrame`.
  struct Packet {
    std::shared_ptr<Frame> frame;
    bool has_audio_level = true;
    uint16_t sequence_number = 0;
    int lost_packet_count = 0;
    bool fills_gap = false;
    TimeDelta repair_time{};
  };
  // Gets the packets in order, with their `Frame::repair_delay`, and with the count of those that stay lost.
  using PacketCallback = std::function<void(const Packet& packet)>;

  // A sender that `has_redundancy` starts RED during loss, which repairs most packets without a round trip.
  RepairBuffer(Scheduler& scheduler, bool has_redundancy, PacketCallback on_packet);

  // A gap is filled only if the packets on both of its sides were added, so a repair cannot bring back what
  // the caller has withheld. Returns true if `packet` belongs in such a gap that has already been passed on
  // as lost. The callback does not get it.
  bool AddPacket(Packet packet);
  // Passes on all packets now.
  void Flush();

 private:
  struct Entry {
    Timestamp arrival_time;  // Of the original.
    Packet packet;           // Without a frame while it is missing.
  };
  struct Repair {
    Timestamp time;
    TimeDelta duration;
  };

  void RecordLosses(int count, Timestamp now);
  void RecordRepair(TimeDelta duration, Timestamp now);
  void ReleaseDuePackets();
  // Requires an entry with a frame.
  void ReleaseFirstPacket(Timestamp now);
  void AdjustDelay(const Frame& released_frame, Timestamp now);

  Scheduler& scheduler_;
  const bool has_redundancy_;
  const PacketCallback on_packet_;
  std::vector<Entry> entries_;  // The last one has a frame.
  std::optional<uint16_t> last_sequence_number_;
  std::vector<uint16_t> lost_numbers_;     // Of the latest entries that were released without a frame.
  std::array<Timestamp, 3> loss_times_{};  // The latest, oldest first.
  Timestamp loss_expiry_time_;
  std::vector<Repair> repairs_;  // Oldest first.
  TimeDelta repair_time_{};      // That nearly all of `repairs_` needed.
  TimeDelta delay_{};
  Timer timer_;
};

}  // namespace ronde
