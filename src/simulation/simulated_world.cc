#include "simulation/simulated_world.h"

namespace ronde {
namespace {

constexpr uint32_t kFirstHostIp = 0x0a000001;

}  // namespace

SimulatedWorld::SimulatedWorld(uint64_t seed)
    : random_source_(seed), network_(*this), metadata_service_(event_queue_, random_source_) {}

SimulatedWorld::~SimulatedWorld() { event_queue_.CancelAllTasks(); }

SimulatedHost& SimulatedWorld::AddHost() {
  return *hosts_.emplace_back(std::make_unique<SimulatedHost>(*this, kFirstHostIp + hosts_.size()));
}

SimulatedHost* SimulatedWorld::FindHost(const SocketAddress& address) {
  const uint32_t host_index = LoadBigEndian<uint32_t>(&address.ip[12]) - kFirstHostIp;
  return address.IsIpv4() && host_index < hosts_.size() ? hosts_[host_index].get() : nullptr;
}

void SimulatedWorld::RunFor(TimeDelta duration) {
  const Timestamp limit = GetNow() + duration;
  while (event_queue_.RunNextTask(limit)) {
  }
}

bool SimulatedWorld::RunUntil(const std::function<bool()>& condition, TimeDelta timeout) {
  const Timestamp limit = GetNow() + timeout;
  while (!condition()) {
    if (!event_queue_.RunNextTask(limit)) return condition();
  }
  return true;
}

}  // namespace ronde
