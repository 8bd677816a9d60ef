#pragma once

#include <memory>
#include <optional>
#include <unordered_map>

#include "base/lifetime.h"
#include "io/datagram_socket.h"
#include "io/http.h"

namespace ronde {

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
};

// The links between hosts, and the ports that are bound on them.
class SimulatedNetwork {
 public:
  // Returns false to drop the datagram. Called on arrival.
  using DatagramFilter =
      std::function<bool(const SocketAddress& source, const SocketAddress& destination, ByteView datagram)>;

  explicit SimulatedNetwork(SimulatedWorld& world) : world_(world) {}

  void SetDefaultConditions(const LinkConditions& conditions) { default_conditions_ = conditions; }
  // Applies to one direction. No value restores the default.
  void SetConditions(const SimulatedHost& source, const SimulatedHost& destination,
                     const std::optional<LinkConditions>& conditions);
  // Applies to one direction. Datagrams are lost, and connections stall until the link is unblocked.
  void SetBlocked(const SimulatedHost& source, const SimulatedHost& destination, bool is_blocked);
  void SetPartitioned(const SimulatedHost& first, const SimulatedHost& second, bool is_partitioned);
  void SetDatagramFilter(DatagramFilter filter) { datagram_filter_ = std::move(filter); }

  // Returns when a packet that is sent now arrives, or nothing if the link is blocked.
  std::optional<Timestamp> GenerateArrivalTime(const SimulatedHost& source, const SimulatedHost& destination);

  std::unique_ptr<DatagramSocket> BindDatagramSocket(SimulatedHost& host, uint16_t port);
  Registration ServeHttp(SimulatedHost& host, uint16_t port, HttpService& service);
  HttpService* FindHttpService(const SocketAddress& address) const;

  bool IsDatagramPortBound(const SocketAddress& address) const { return sockets_.contains(address); }

 private:
  class Socket;
  struct Link {
    std::optional<LinkConditions> conditions;
    bool is_blocked = false;
    Timestamp last_arrival_time;
  };

  Link& GetLink(const SimulatedHost& source, const SimulatedHost& destination);
  Socket* FindSocket(const SocketAddress& address) const;

  SimulatedWorld& world_;
  LinkConditions default_conditions_;
  DatagramFilter datagram_filter_;
  Bytes receive_buffer_;
  // These are never iterated, so their order cannot affect a run.
  std::unordered_map<uint64_t, Link> links_;
  std::unordered_map<SocketAddress, Socket*, SocketAddressHash> sockets_;
  std::unordered_map<SocketAddress, HttpService*, SocketAddressHash> http_services_;
};

}  // namespace ronde
