#pragma once

#include <memory>
#include <vector>

#include "simulation/event_queue.h"
#include "simulation/random_source.h"
#include "simulation/simulated_host.h"
#include "simulation/simulated_metadata_service.h"
#include "simulation/simulated_network.h"

namespace ronde {

// Hosts, their network and a metadata store in virtual time. The seed determines the whole run. The world
// must outlive everything that uses one of its hosts, so declare it first.
//
//   SimulatedWorld world(seed);
//   SimulatedHost& host = world.AddHost();
//   auto socket = host.BindDatagramSocket(7000);
//   Component component(host, *socket, host.GetMetadataStore(), host.GetDisk());
//   ASSERT_TRUE(world.RunUntil([&] { return component.IsReady(); }, 5s));
class SimulatedWorld {
 public:
  explicit SimulatedWorld(uint64_t seed = 1);
  SimulatedWorld(const SimulatedWorld&) = delete;
  SimulatedWorld& operator=(const SimulatedWorld&) = delete;
  ~SimulatedWorld();

  // Hosts have the addresses 10.0.0.1, 10.0.0.2 and so on.
  SimulatedHost& AddHost();
  // Returns null if no host has the IP address.
  SimulatedHost* FindHost(const SocketAddress& address);

  // Equal to `GetNow` of every host.
  Timestamp GetNow() const { return event_queue_.GetNow(); }
  void RunFor(TimeDelta duration);
  // Evaluates `condition` before the first task and after each task. Returns false after `timeout`.
  bool RunUntil(const std::function<bool()>& condition, TimeDelta timeout);

  SimulatedNetwork& GetNetwork() { return network_; }
  SimulatedMetadataService& GetMetadataService() { return metadata_service_; }
  // For tasks that belong to no host, such as fault injection.
  EventQueue& GetEventQueue() { return event_queue_; }
  RandomSource& GetRandomSource() { return random_source_; }

 private:
  EventQueue event_queue_;
  RandomSource random_source_;
  SimulatedNetwork network_;
  SimulatedMetadataService metadata_service_;
  std::vector<std::unique_ptr<SimulatedHost>> hosts_;
};

}  // namespace ronde
