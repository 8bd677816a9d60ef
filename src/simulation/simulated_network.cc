#include "simulation/simulated_network.h"

#include "simulation/simulated_world.h"

namespace ronde {
namespace {

constexpr uint16_t kFirstEphemeralPort = 32768;
constexpr uint16_t kEphemeralPortCount = 28000;

// A datagram that a paused host has not read for this long is dropped, which stands for the overflow of
// its receive buffer.
constexpr TimeDelta kMaxReceiveQueueDelay = 5s;

// Keeps `value` in `table` until the registration is destroyed or the host crashes.
template <typename Table, typename Value>
Registration BindPort(SimulatedHost& host, Table& table, const SocketAddress& address, Value* value) {
  if (host.IsCrashed()) return {};
  const bool is_port_free = table.emplace(address, value).second;
  RONDE_CHECK(is_port_free);
  auto binding = std::make_shared<Registration>([&table, address] { table.erase(address); });
  auto crash_observer = std::make_shared<Registration>(host.AddCrashObserver([binding] { *binding = {}; }));
  return Registration([binding, crash_observer] { *binding = {}; });
}

}  // namespace

class SimulatedNetwork::Socket : public DatagramSocket {
 public:
  Socket(SimulatedNetwork& network, SimulatedHost& host, const SocketAddress& address)
      : network_(network),
        host_(host),
        address_(address),
        binding_(BindPort(host, network.sockets_, address, this)) {}

  SocketAddress GetLocalAddress() const override { return address_; }
  void SetReceiver(Receiver receiver) override {
    receiver_ = receiver ? std::make_shared<Receiver>(std::move(receiver)) : nullptr;
  }

  MutableByteView QueueMessage(const SocketAddress& destination, size_t size, size_t segment_size) override {
    RONDE_CHECK(size <= kMaxMessageSize && size <= segment_size * kMaxSegmentCount);
    message_ = std::make_shared<Bytes>(size);
    SimulatedHost* destination_host = network_.world_.FindHost(destination);
    if (destination_host == nullptr || network_.FindSocket(address_) != this) return *message_;
    for (size_t offset = 0; offset < size; offset += segment_size) {
      TransmitDatagram(*destination_host, destination,
                       ByteView(*message_).subspan(offset, std::min(segment_size, size - offset)));
    }
    return *message_;
  }

 private:
  void TransmitDatagram(SimulatedHost& destination_host, const SocketAddress& destination,
                        ByteView datagram) {
    const std::optional<Timestamp> arrival_time = network_.GenerateArrivalTime(host_, destination_host);
    const LinkConditions conditions =
        network_.GetLink(host_, destination_host).conditions.value_or(network_.default_conditions_);
    RandomSource& random = network_.world_.GetRandomSource();
    if (!arrival_time || random.GenerateBoolean(conditions.loss_probability)) return;

    const auto schedule_copy = [&](bool is_delayed) {
      const Timestamp time =
          *arrival_time + (is_delayed ? random.GenerateDelay(conditions.reordering_delay) : 0us);
      destination_host.ScheduleTask(
          time, [&network = network_, source = address_, destination, message = message_, datagram, time] {
            DeliverDatagram(network, source, destination, datagram, time);
          });
    };
    schedule_copy(random.GenerateBoolean(conditions.reordering_probability));
    if (random.GenerateBoolean(conditions.duplication_probability)) schedule_copy(true);
  }

  static void DeliverDatagram(SimulatedNetwork& network, const SocketAddress& source,
                              const SocketAddress& destination, ByteView datagram, Timestamp arrival_time) {
    if (network.datagram_filter_ && !network.datagram_filter_(source, destination, datagram)) return;
    const Socket* socket = network.FindSocket(destination);
    if (socket == nullptr || network.world_.GetNow() - arrival_time > kMaxReceiveQueueDelay) return;
    // The receiver may destroy its socket, and may modify the datagram, which a duplicate shares.
    const std::shared_ptr<Receiver> receiver = socket->receiver_;
    network.receive_buffer_.assign(datagram.begin(), datagram.end());
    if (receiver) (*receiver)(source, network.receive_buffer_, arrival_time);
  }

  SimulatedNetwork& network_;
  SimulatedHost& host_;
  const SocketAddress address_;
  std::shared_ptr<Receiver> receiver_;
  std::shared_ptr<Bytes> message_;  // The latest message, which the caller is filling.
  Registration binding_;
};

void SimulatedNetwork::SetConditions(const SimulatedHost& source, const SimulatedHost& destination,
                                     const std::optional<LinkConditions>& conditions) {
  Link& link = GetLink(source, destination);
  link.conditions = conditions;
  link.last_arrival_time = {};
}

void SimulatedNetwork::SetBlocked(const SimulatedHost& source, const SimulatedHost& destination,
                                  bool is_blocked) {
  GetLink(source, destination).is_blocked = is_blocked;
}

void SimulatedNetwork::SetPartitioned(const SimulatedHost& first, const SimulatedHost& second,
                                      bool is_partitioned) {
  SetBlocked(first, second, is_partitioned);
  SetBlocked(second, first, is_partitioned);
}

std::optional<Timestamp> SimulatedNetwork::GenerateArrivalTime(const SimulatedHost& source,
                                                               const SimulatedHost& destination) {
  Link& link = GetLink(source, destination);
  if (link.is_blocked) return std::nullopt;
  const LinkConditions& conditions = link.conditions ? *link.conditions : default_conditions_;
  const TimeDelta delay = conditions.delay + world_.GetRandomSource().GenerateDelay(conditions.jitter);
  link.last_arrival_time = std::max(link.last_arrival_time, world_.GetNow() + delay);
  return link.last_arrival_time;
}

std::unique_ptr<DatagramSocket> SimulatedNetwork::BindDatagramSocket(SimulatedHost& host, uint16_t port) {
  SocketAddress address = host.GetAddress(port);
  while (port == 0 && (address.port == 0 || sockets_.contains(address))) {
    address.port = kFirstEphemeralPort + world_.GetRandomSource().GenerateBelow(kEphemeralPortCount);
  }
  return std::make_unique<Socket>(*this, host, address);
}

Registration SimulatedNetwork::ServeHttp(SimulatedHost& host, uint16_t port, HttpService& service) {
  return BindPort(host, http_services_, host.GetAddress(port), &service);
}

HttpService* SimulatedNetwork::FindHttpService(const SocketAddress& address) const {
  const auto iterator = http_services_.find(address);
  return iterator == http_services_.end() ? nullptr : iterator->second;
}

SimulatedNetwork::Socket* SimulatedNetwork::FindSocket(const SocketAddress& address) const {
  const auto iterator = sockets_.find(address);
  return iterator == sockets_.end() ? nullptr : iterator->second;
}

SimulatedNetwork::Link& SimulatedNetwork::GetLink(const SimulatedHost& source,
                                                  const SimulatedHost& destination) {
  return links_[uint64_t{source.GetIp()} << 32 | destination.GetIp()];
}

}  // namespace ronde
