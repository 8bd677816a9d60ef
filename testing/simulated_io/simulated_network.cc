#include "testing/simulated_io/simulated_network.h"

#include "base/io/nominal_size.h"
#include "testing/simulated_io/simulated_world.h"

namespace ronde::simulation {
namespace {

constexpr uint16_t kFirstEphemeralPort = 32768;
constexpr uint16_t kEphemeralPortCount = 28000;

// A datagram that a paused host has not read for this long is dropped, which stands for the overflow of
// its receive buffer.
constexpr TimeDelta kMaxReceiveQueueDelay = 5s;

constexpr size_t kUdpHeaderSize = 28;
// Of a segment and of its acknowledgement.
constexpr size_t kTcpHeaderSize = 2 * 52;
constexpr size_t kTcpPayloadSize = 1448;

bool IsImpaired(const LinkConditions& link) {
  return link.jitter > 0us || link.loss_probability > 0 || link.duplication_probability > 0 ||
         link.reordering_probability > 0;
}

std::optional<TimeDelta> EnqueuePackets(SimulatedHost& host, size_t size, size_t segment_size) {
  HostResources* resources = host.GetResources();
  if (resources == nullptr || size == 0) return 0us;
  return resources->EnqueuePackets((size + segment_size - 1) / segment_size);
}

// Keeps `value` in `table` until the registration is destroyed or the host crashes.
template <typename Table, typename Value>
Registration BindPort(SimulatedHost& host, Table& table, uint16_t port, Value* value) {
  if (host.IsCrashed()) return {};
  const bool is_port_free = table.emplace(port, value).second;
  RONDE_CHECK(is_port_free);
  auto binding = std::make_shared<Registration>([&table, port] { table.erase(port); });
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
        binding_(BindPort(host, network.GetHostState(host).sockets, address.port, this)) {}

  SocketAddress GetLocalAddress() const override { return address_; }
  void SetReceiver(Receiver receiver) override {
    receiver_ = receiver ? std::make_shared<Receiver>(std::move(receiver)) : nullptr;
  }

  MutableByteView QueueMessage(const SocketAddress& destination, size_t size, size_t segment_size) override {
    RONDE_CHECK(size <= kMaxMessageSize && size <= segment_size * kMaxSegmentCount);
    Timestamp departure_time = ChargeLatestMessage();
    message_ = std::make_shared<Bytes>(size);
    segment_size_ = segment_size;
    is_message_dropped_ = host_.GetResources() != nullptr && host_.GetResources()->IsLinkQueueFull();
    if (is_message_dropped_) return *message_;
    const std::optional<TimeDelta> queue_delay = EnqueuePackets(host_, size, segment_size);
    if (!queue_delay) return *message_;
    departure_time += *queue_delay;
    SimulatedHost* destination_host = network_.world_.FindHost(destination);
    if (destination_host == nullptr || network_.FindSocket(host_, address_.port) != this) return *message_;
    const LinkConditions conditions = network_.GetConditions(host_, *destination_host);
    if (conditions.is_metered && !conditions.is_blocked)
      network_.AddMeteredBytes(
          host_, size + (size + segment_size - 1) / std::max<size_t>(segment_size, 1) * kUdpHeaderSize);
    // The datagrams of a message share one task, unless the link treats each differently.
    const size_t burst_size = IsImpaired(conditions) ? segment_size : size;
    for (size_t offset = 0; offset < size && !conditions.is_blocked; offset += burst_size) {
      TransmitBurst({address_, destination, message_,
                     ByteView(*message_).subspan(offset, std::min(burst_size, size - offset)), segment_size,
                     network_.AddLinkDelay(host_, *destination_host, conditions, departure_time)},
                    *destination_host, conditions);
    }
    return *message_;
  }

 private:
  // Consecutive datagrams of one message.
  struct Burst {
    SocketAddress source;
    SocketAddress destination;
    std::shared_ptr<Bytes> message;
    ByteView data;  // Within `message`.
    size_t segment_size = 0;
    Timestamp arrival_time;
  };

  // A message is charged to the host when the next one is queued, since its content is known only then.
  // Returns when that next one can leave.
  Timestamp ChargeLatestMessage() {
    HostResources* resources = host_.GetResources();
    if (resources == nullptr || message_ == nullptr || message_->empty()) return host_.GetNow();
    if (is_message_dropped_) {
      resources->DropMessage(GetNominalSize(*message_));
      return host_.GetNow();
    }
    const bool is_segmented = message_->size() > segment_size_;
    return resources->SendMessage(address_.port, is_segmented ? message_->size() : GetNominalSize(*message_),
                                  (message_->size() + segment_size_ - 1) / segment_size_);
  }

  void TransmitBurst(Burst burst, SimulatedHost& destination_host, const LinkConditions& conditions) {
    RandomSource& random = host_.GetShard().GetRandomSource();
    if (random.GenerateBoolean(conditions.loss_probability)) return;
    const auto send_copy = [&](Burst copy, bool is_delayed) {
      if (is_delayed) copy.arrival_time += random.GenerateDelay(conditions.reordering_delay);
      const Timestamp arrival_time = copy.arrival_time;
      host_.SendTask(destination_host, arrival_time,
                     [&destination_host, copy = std::move(copy)] { ReceiveBurst(destination_host, copy); });
    };
    if (random.GenerateBoolean(conditions.duplication_probability)) send_copy(burst, true);
    send_copy(std::move(burst), random.GenerateBoolean(conditions.reordering_probability));
  }

  static void ReceiveBurst(SimulatedHost& host, const Burst& burst) {
    const std::optional<TimeDelta> queue_delay = EnqueuePackets(host, burst.data.size(), burst.segment_size);
    if (queue_delay == 0us) return DeliverBurst(host, burst);
    if (!queue_delay) return;
    Burst delayed_burst = burst;
    delayed_burst.arrival_time += *queue_delay;
    host.ScheduleTask(host.GetNow() + *queue_delay,
                      [&host, delayed_burst] { DeliverBurst(host, delayed_burst); });
  }

  static void DeliverBurst(SimulatedHost& host, const Burst& burst) {
    HostResources* resources = host.GetResources();
    if (resources != nullptr && resources->MustQueueMessage(burst.destination.port, burst.arrival_time))
      return resources->QueueMediaMessage([&host, burst] { DeliverDatagrams(host, burst); });
    DeliverDatagrams(host, burst);
  }

  static void DeliverDatagrams(SimulatedHost& host, const Burst& burst) {
    for (size_t offset = 0; offset < burst.data.size(); offset += burst.segment_size)
      DeliverDatagram(host, burst,
                      burst.data.subspan(offset, std::min(burst.segment_size, burst.data.size() - offset)));
  }

  static void DeliverDatagram(SimulatedHost& host, const Burst& burst, ByteView datagram) {
    SimulatedNetwork& network = host.GetWorld().GetNetwork();
    const DatagramFilter& filter = network.datagram_filter_;
    if (filter && !filter(burst.source, burst.destination, datagram)) return;
    const Socket* socket = network.FindSocket(host, burst.destination.port);
    if (socket == nullptr || host.GetNow() - burst.arrival_time > kMaxReceiveQueueDelay) return;
    HostResources* resources = host.GetResources();
    if (resources != nullptr && !resources->ReceiveDatagram(burst.destination.port, datagram,
                                                            GetNominalSize(datagram), burst.arrival_time))
      return;
    // The receiver may destroy its socket, and may modify the datagram, which a duplicate shares.
    const std::shared_ptr<Receiver> receiver = socket->receiver_;
    Bytes& buffer = host.GetShard().GetReceiveBuffer();
    buffer.assign(datagram.begin(), datagram.end());
    if (receiver) (*receiver)(burst.source, buffer, burst.arrival_time);
  }

  SimulatedNetwork& network_;
  SimulatedHost& host_;
  const SocketAddress address_;
  std::shared_ptr<Receiver> receiver_;
  std::shared_ptr<Bytes> message_;  // The latest message, which the caller is filling.
  size_t segment_size_ = 0;
  bool is_message_dropped_ = false;
  Registration binding_;
};

void SimulatedNetwork::SetDefaultConditions(const LinkConditions& conditions) {
  topology_ = [conditions](const SimulatedHost&, const SimulatedHost&) { return conditions; };
}

void SimulatedNetwork::SetTopology(Topology topology) {
  topology_ = std::move(topology);
  for (HostState& host : hosts_) {
    for (auto& [index, link] : host.links) link.last_arrival_time = {};
  }
}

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

std::optional<Timestamp> SimulatedNetwork::GenerateArrivalTime(SimulatedHost& source,
                                                               const SimulatedHost& destination,
                                                               size_t size) {
  const LinkConditions conditions = GetConditions(source, destination);
  if (conditions.is_blocked) return std::nullopt;
  if (conditions.is_metered) AddMeteredBytes(source, size + (size / kTcpPayloadSize + 1) * kTcpHeaderSize);
  return AddLinkDelay(source, destination, conditions, source.GetNow());
}

uint64_t SimulatedNetwork::CountMeteredBytes() const {
  uint64_t byte_count = 0;
  for (const HostState& host : hosts_) byte_count += host.metered_byte_count;
  return byte_count;
}

LinkConditions SimulatedNetwork::GetConditions(const SimulatedHost& source,
                                               const SimulatedHost& destination) {
  const auto& links = GetHostState(source).links;
  const auto entry = links.find(destination.GetIndex());
  if (entry == links.end()) return topology_(source, destination);
  const Link& link = entry->second;
  LinkConditions conditions = link.conditions ? *link.conditions : topology_(source, destination);
  conditions.is_blocked |= link.is_blocked;
  return conditions;
}

// Only jitter could reorder packets, so the other links of a large cluster need no state.
Timestamp SimulatedNetwork::AddLinkDelay(SimulatedHost& source, const SimulatedHost& destination,
                                         const LinkConditions& conditions, Timestamp departure_time) {
  const Timestamp time = departure_time + conditions.delay;
  if (conditions.jitter == 0us) return time;
  Timestamp& last_time = GetLink(source, destination).last_arrival_time;
  last_time =
      std::max(last_time, time + source.GetShard().GetRandomSource().GenerateDelay(conditions.jitter));
  return last_time;
}

std::unique_ptr<DatagramSocket> SimulatedNetwork::BindDatagramSocket(SimulatedHost& host, uint16_t port) {
  SocketAddress address = host.GetAddress(port);
  while (port == 0 && (address.port == 0 || IsDatagramPortBound(host, address.port))) {
    address.port = kFirstEphemeralPort + host.GetShard().GetRandomSource().GenerateBelow(kEphemeralPortCount);
  }
  return std::make_unique<Socket>(*this, host, address);
}

Registration SimulatedNetwork::ServeHttp(SimulatedHost& host, uint16_t port, HttpService& service) {
  return BindPort(host, GetHostState(host).http_services, port, &service);
}

HttpService* SimulatedNetwork::FindHttpService(const SimulatedHost& host, uint16_t port) {
  const auto& services = GetHostState(host).http_services;
  const auto entry = services.find(port);
  return entry == services.end() ? nullptr : entry->second;
}

SimulatedNetwork::Socket* SimulatedNetwork::FindSocket(const SimulatedHost& host, uint16_t port) {
  const auto& sockets = GetHostState(host).sockets;
  const auto entry = sockets.find(port);
  return entry == sockets.end() ? nullptr : entry->second;
}

SimulatedNetwork::HostState& SimulatedNetwork::GetHostState(const SimulatedHost& host) {
  return hosts_[host.GetIndex()];
}

SimulatedNetwork::Link& SimulatedNetwork::GetLink(const SimulatedHost& source,
                                                  const SimulatedHost& destination) {
  return GetHostState(source).links[destination.GetIndex()];
}

}  // namespace ronde::simulation
