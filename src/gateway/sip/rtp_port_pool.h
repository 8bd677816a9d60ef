#pragma once

#include <list>
#include <random>
#include <set>

#include "base/io/scheduler.h"
#include "base/lifetime.h"
#include "gateway/sip/room_network.h"
#include "rtc/sip/rtp_channel.h"

namespace ronde {

class RoomRecordStore;

// Selects the RTP ports of new media sections, and listens on them before a dialog announces them. A room
// whose dialog has ended unnoticed, as with a crash of this node, still sends to its port. Behind a shared
// NAT, only that earlier arrival distinguishes its packets from those of the port's next room.
//
// Such a room may also be silent for now. So an announced port is avoided, also by later incarnations, until
// its room has confirmed the end of the dialog.
class RtpPortPool {
 public:
  struct PortPair {
    uint16_t rtp_port = 0;
    std::set<uint32_t> foreign_ssrcs;  // Of the packets that arrived before the port was announced.
  };

  struct Reservation {
    // From then on, `TakePorts` has two pairs that were observed for long enough.
    Timestamp ready_time;
    Registration registration;
    bool has_ports = false;  // False if the node is short of ports or descriptors.
  };

  // `random_seed` is secret, and differs between incarnations.
  RtpPortPool(Scheduler& scheduler, const RoomNetwork& network, RoomRecordStore& record_store,
              uint64_t random_seed);

  // For a call that can wait before it takes its ports.
  Reservation ReservePorts();
  // Closes the pair that was observed longest, for the caller to bind.
  Result<PortPair> TakePorts();
  // The room will send nothing more to `rtp_port`.
  void ReleasePorts(uint16_t rtp_port);

 private:
  struct ObservedPair : PortPair {
    Timestamp bind_time;
    RtpSockets sockets;
  };

  // Binds pairs until there are `pair_count`.
  Status FillPool(size_t pair_count);
  Status BindPair(uint16_t rtp_port);
  void AddStoredPorts(const std::vector<uint16_t>& stored_ports);
  void StoreAnnouncedPorts();

  Scheduler& scheduler_;
  const RoomNetwork& network_;
  RoomRecordStore& record_store_;
  const int first_range_pair_;
  const int range_pair_count_;
  const size_t idle_pair_count_;
  std::mt19937_64 random_engine_;
  size_t reserved_pair_count_ = 0;
  std::list<ObservedPair> pairs_;          // The oldest is first.
  std::vector<uint16_t> announced_ports_;  // Not yet released. The oldest is first.
  bool has_stored_ports_ = false;
};

}  // namespace ronde
