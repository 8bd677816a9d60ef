#include "simulation/simulated_connection.h"

#include <deque>

#include "simulation/simulated_world.h"

namespace ronde {
namespace {

constexpr TimeDelta kRetransmissionTimeout = 200ms;

}  // namespace

// One direction of a connection. It outlives the sender's end, as the kernel's send queue does.
class SimulatedConnection::Channel : public std::enable_shared_from_this<Channel> {
 public:
  Channel(SimulatedHost& source, SimulatedHost& destination) : source_(source), destination_(destination) {}

  void Send(std::function<void()> task) {
    if (const std::shared_ptr<Backlog> backlog = backlog_.lock()) {
      backlog->push_back(std::move(task));
    } else {
      Transmit(std::make_shared<Backlog>(1, std::move(task)));
    }
  }

 private:
  using Backlog = std::deque<std::function<void()>>;

  void Transmit(const std::shared_ptr<Backlog>& backlog) {
    SimulatedWorld& world = source_.GetWorld();
    const std::optional<Timestamp> arrival_time =
        world.GetNetwork().GenerateArrivalTime(source_, destination_);
    if (!arrival_time) {
      backlog_ = backlog;
      world.GetEventQueue().ScheduleTask(world.GetNow() + kRetransmissionTimeout,
                                         [self = shared_from_this(), backlog] { self->Transmit(backlog); });
      return;
    }
    backlog_.reset();
    last_arrival_time_ = std::max(last_arrival_time_, *arrival_time);
    for (std::function<void()>& task : *backlog)
      destination_.ScheduleTask(last_arrival_time_, std::move(task));
  }

  SimulatedHost& source_;
  SimulatedHost& destination_;
  std::weak_ptr<Backlog> backlog_;  // Set while the link is blocked.
  Timestamp last_arrival_time_;
};

std::pair<SimulatedConnection::Pointer, SimulatedConnection::Pointer> SimulatedConnection::CreatePair(
    SimulatedHost& client, SimulatedHost& server) {
  auto client_end = std::make_shared<SimulatedConnection>();
  auto server_end = std::make_shared<SimulatedConnection>();
  client_end->Open(client, server, server_end);
  server_end->Open(server, client, client_end);
  return {std::move(client_end), std::move(server_end)};
}

void SimulatedConnection::Send(std::function<void(SimulatedConnection&)> on_arrival) {
  // A task that is dropped at once may own this object.
  const std::shared_ptr<Channel> channel = channel_;
  if (channel == nullptr) return;
  channel->Send([weak_peer = peer_, on_arrival = std::move(on_arrival)] {
    const Pointer peer = weak_peer.lock();
    if (peer != nullptr && peer->channel_ != nullptr) on_arrival(*peer);
  });
}

void SimulatedConnection::Close() {
  Send([](SimulatedConnection& peer) {
    peer.channel_ = nullptr;
    if (const std::function<void()> callback = peer.on_close) callback();
  });
  channel_ = nullptr;
}

void SimulatedConnection::Open(SimulatedHost& host, SimulatedHost& peer_host, const Pointer& peer) {
  channel_ = std::make_shared<Channel>(host, peer_host);
  peer_ = peer;
  crash_observer_ = host.AddCrashObserver([this] { Close(); });
  if (host.IsCrashed()) Close();
}

}  // namespace ronde
