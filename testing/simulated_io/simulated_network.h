#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <unordered_map>

#include "base/io/datagram_socket.h"
#include "base/io/http.h"
#include "base/lifetime.h"

namespace ronde::simulation {

class SimulatedHost;
class SimulatedWorld;

// One direction between two hosts. Loss, duplication and reordering apply to each datagram; connections
// see only the delay and the jitter.
struct LinkConditions {
  TimeDelta delay = 250us;
  TimeDelta jitter{};  // A uniform extra delay of up to this much, which keeps the packet order.
  double loss_probability = 0;
  double duplication_probability = 0;
  double reordering_probability = 0;
  TimeDelta reordering_delay = 10ms;  // The maximum extra delay of a reordered or duplicated datagram.
  bool is_blocked = false;            // Datagrams are lost, and connections stall.
  bool is_metered = false;            // See `CountMeteredBytes`.
};

// The links between hosts, and the ports that are bound on them.
class SimulatedNetwork {
 public:
  // Returns false to drop the datagram. Called on arrival.
  using DatagramFilter =
      std::function<bool(const SocketAddress& source, const SocketAddress& destination, ByteView datagram)>;

  // Runs for each packet, on the sender's thread.
  using Topology =
      std::function<LinkConditions(const SimulatedHost& source, const SimulatedHost& destination)>;

  explicit SimulatedNetwork(SimulatedWorld& world) : world_(world) { SetDefaultConditions({}); }

  // Only `SimulatedWorld` calls this.
  void AddHost() { hosts_.emplace_back(); }

  void SetDefaultConditions(const LinkConditions& conditions);
  // Sets the default conditions of each link. Later packets do not wait for those in flight.
  void SetTopology(Topology topology);
  // Applies to one direction. No value restores the default.
  void SetConditions(const SimulatedHost& source, const SimulatedHost& destination,
                     const std::optional<LinkConditions>& conditions);
  // Applies to one direction. Datagrams are lost, and connections stall until the link is unblocked.
  void SetBlocked(const SimulatedHost& source, const SimulatedHost& destination, bool is_blocked);
  void SetPartitioned(const SimulatedHost& first, const SimulatedHost& second, bool is_partitioned);
  void SetDatagramFilter(DatagramFilter filter) { datagram_filter_ = std::move(filter); }

  // Returns when a TCP message of `size` bytes that is sent now arrives, or nothing if the link is blocked.
  std::optional<Timestamp> GenerateArrivalTime(SimulatedHost& source, const SimulatedHost& destination,
                                               size_t size = 0);
  // The IP bytes that were sent on metered links. Only the serial shard may count them.
  uint64_t CountMeteredBytes() const;
  // For traffic that is modelled without packets.
  void AddMeteredBytes(const SimulatedHost& host, uint64_t byte_count) {
    GetHostState(host).metered_byte_count += byte_count;
  }

  std::unique_ptr<DatagramSocket> BindDatagramSocket(SimulatedHost& host, uint16_t port);
  Registration ServeHttp(SimulatedHost& host, uint16_t port, HttpService& service);
  HttpService* FindHttpService(const SimulatedHost& host, uint16_t port);

  bool IsDatagramPortBound(const SimulatedHost& host, uint16_t port) {
    return FindSocket(host, port) != nullptr;
  }

 private:
  class Socket;
  struct Link {
    std::optional<LinkConditions> conditions;
    bool is_blocked = false;
    Timestamp last_arrival_time;
  };

  // Only the host's own thread uses it. No run depends on the order of the maps.
  struct alignas(64) HostState {
    std::unordered_map<uint32_t, Link> links;  // By the destination's index; only those with state.
    std::unordered_map<uint16_t, Socket*> sockets;
    std::unordered_map<uint16_t, HttpService*> http_services;
    uint64_t metered_byte_count = 0;
  };

  HostState& GetHostState(const SimulatedHost& host);
  Link& GetLink(const SimulatedHost& source, const SimulatedHost& destination);
  LinkConditions GetConditions(const SimulatedHost& source, const SimulatedHost& destination);
  Timestamp AddLinkDelay(SimulatedHost& source, const SimulatedHost& destination,
                         const LinkConditions& conditions, Timestamp departure_time);
  Socket* FindSocket(const SimulatedHost& host, uint16_t port);

  SimulatedWorld& world_;
  Topology topology_;
  DatagramFilter datagram_filter_;
  std::deque<HostState> hosts_;
};

}  // namespace ronde::simulation
