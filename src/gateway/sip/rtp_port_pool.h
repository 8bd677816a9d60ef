#pragma once

#include <list>
#include <random>
#include <set>

#include "base/io/scheduler.h"
#include "base/lifetime.h"
#include "gateway/sip/announced_ports.h"
#include "gateway/sip/room_network.h"
#include "gateway/sip/used_port_file.h"
#include "rtc/sip/rtp_channel.h"

namespace ronde {

// Selects the RTP ports of new media sections, and listens on them before a dialog announces them. A room
// whose dialog has ended unnoticed, as with a crash of this node, still sends to its port. Behind a shared
// NAT, only that earlier arrival distinguishes its packets from those of the port's next room.
//
// Such a room may also be silent for now. So a port is used only once it is committed to the AnnouncedPorts,
// and not again while it is among them.
//
// A standby observes the pairs for a takeover in advance. It commits them only beside its claims, so a crash
// does not quarantine them.
class RtpPortPool {
 public:
  struct PortPair {
    uint16_t rtp_port = 0;
    std::set<uint32_t> foreign_ssrcs;  // Of the packets that arrived before the port was announced.
  };

  struct Reservation {
    Registration registration;
    size_t pair_count = 0;
    // Of the latest of its pairs. The time is absent until the AnnouncedPorts are loaded.
    std::optional<Timestamp> ready_time;
    uint64_t change_number = 0;
    bool has_ports = true;  // False if the node is short of ports or descriptors.
  };

  // `random_seed` is secret, and differs between incarnations.
  RtpPortPool(Scheduler& scheduler, const RoomNetwork& network, MetadataStore& metadata_store, Disk& disk,
              NodeIdentity self, PortQuarantine& ports, uint64_t random_seed);

  // Observes `pair_count` pairs for takeovers, as far as the range allows. Each call binds or closes a
  // bounded number, so repeat it while it returns true, which means that there are such pairs.
  bool PrepareTakeovers(size_t pair_count);
  // For a call that can wait before it takes its ports.
  Reservation ReservePorts(size_t pair_count = kMainStreamKinds.size());
  // Whether `TakePorts` has pairs that are committed and were observed for long enough, or will fail.
  bool IsReady(Reservation& reservation);
  // Closes the pair that was observed longest, for the caller to bind.
  Result<PortPair> TakePorts();
  // The room will send nothing more to `rtp_port`.
  void ReleasePorts(uint16_t rtp_port);
  // The same for ports of an earlier incarnation. It ignores those that this one has used, so a repetition
  // is harmless. Fails until the earlier ports are loaded.
  Status ReleaseInheritedPorts(const std::vector<uint16_t>& rtp_ports);
  // The caller has closed a pair that it has not released.
  void QuarantinePorts(uint16_t rtp_port);
  // Undoes `ReleasePorts` for a pair that is still bound. Returns the number of the change.
  uint64_t RetainPorts(uint16_t rtp_port);
  bool IsCommitted(uint64_t change_number) const { return announced_ports_.IsCommitted(change_number); }

 private:
  struct ObservedPair : PortPair {
    Timestamp bind_time;
    uint64_t change_number = 0;  // See `AnnouncedPorts::AddPort`.
    RtpSockets sockets;
  };

  // Takes standby pairs, or binds new ones, until `pairs_` has `pair_count`.
  Status FillPool(size_t pair_count);
  Status BindStandbyPairs(size_t pair_count);
  std::optional<uint16_t> SelectUnannouncedPort();
  Status BindPair(uint16_t rtp_port);
  void InheritPorts(const std::map<uint16_t, WallTime>& end_times);
  void AssignPairs(Reservation& reservation);

  Scheduler& scheduler_;
  const RoomNetwork& network_;
  const int first_range_pair_;
  const int range_pair_count_;
  const size_t idle_pair_count_;
  std::mt19937_64 random_engine_;
  size_t reserved_pair_count_ = 0;
  std::list<ObservedPair> pairs_;  // The oldest is first.
  // Younger than `pairs_`, and not among the AnnouncedPorts.
  std::list<ObservedPair> standby_pairs_;
  std::set<uint16_t> taken_ports_;  // By any room of this incarnation.
  AnnouncedPorts announced_ports_;
  UsedPortFile used_port_file_;
};

}  // namespace ronde
