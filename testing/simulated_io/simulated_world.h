#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "testing/simulated_io/shard.h"
#include "testing/simulated_io/simulated_host.h"
#include "testing/simulated_io/simulated_metadata_service.h"
#include "testing/simulated_io/simulated_network.h"
#include "testing/simulated_io/thread_team.h"

namespace ronde::simulation {

// Hosts, their network and a metadata store in virtual time. The seed determines the whole run. The world
// must outlive everything that uses one of its hosts, so declare it first.
//
//   SimulatedWorld world(seed);
//   SimulatedHost& host = world.AddHost();
//   auto socket = host.BindDatagramSocket(7000);
//   Component component(host, *socket, host.GetMetadataStore(), host.GetDisk());
//   ASSERT_TRUE(world.RunUntil([&] { return component.IsReady(); }, 5s));
//
// A sharded world runs its hosts concurrently, in windows of `kWindowDuration`, and no link may be faster
// than that. After each window the serial shard catches up alone, so its tasks may access any host.
class SimulatedWorld {
 public:
  static constexpr TimeDelta kWindowDuration = 250us;

  // With a `thread_count`, the world is sharded. The run is the same for any value.
  explicit SimulatedWorld(uint64_t seed = 1, std::optional<size_t> thread_count = std::nullopt);
  SimulatedWorld(const SimulatedWorld&) = delete;
  SimulatedWorld& operator=(const SimulatedWorld&) = delete;
  ~SimulatedWorld();

  bool IsSharded() const { return thread_count_.has_value(); }

  // Hosts have the addresses 10.0.0.1, 10.0.0.2 and so on.
  SimulatedHost& AddHost() { return AddHost(GetMetadataService()); }
  // The host's metadata store is a client of `metadata_service`.
  SimulatedHost& AddHost(SimulatedMetadataService& metadata_service);
  // Adds a host to the serial shard.
  SimulatedHost& AddSerialHost() { return AddHostToShard(serial_shard_, GetMetadataService()); }
  // Returns null if no host has the IP address.
  SimulatedHost* FindHost(const SocketAddress& address);

  // Between runs, equal to `GetNow` of every host.
  Timestamp GetNow() { return GetEventQueue().GetNow(); }
  void RunFor(TimeDelta duration);
  // Evaluates `condition` before the first task and after each task, or after each window if the world is
  // sharded. Returns false after `timeout`.
  bool RunUntil(const std::function<bool()>& condition, TimeDelta timeout);

  // Schedules a task on `destination`, from a task of `source`. `group` may be null.
  void SendTask(const Shard& source, Shard& destination, Timestamp deadline, std::function<void()> task,
                TaskGroup* group = nullptr);

  SimulatedNetwork& GetNetwork() { return network_; }
  // The first service, which every world has.
  SimulatedMetadataService& GetMetadataService() { return metadata_services_.front(); }
  SimulatedMetadataService& AddMetadataService() { return metadata_services_.emplace_back(*this); }
  Shard& GetSerialShard() { return serial_shard_; }
  // For tasks that belong to no host, such as fault injection.
  EventQueue& GetEventQueue() { return serial_shard_.GetEventQueue(); }
  RandomSource& GetRandomSource() { return serial_shard_.GetRandomSource(); }

 private:
  SimulatedHost& AddHostToShard(Shard& shard, SimulatedMetadataService& metadata_service);
  void RunWindows(const std::function<bool()>& condition, Timestamp limit);
  void RunShard(Shard& shard, uint64_t inbox_window_index) const;

  const std::optional<size_t> thread_count_;
  Shard serial_shard_;
  std::deque<Shard> host_shards_;
  uint64_t window_index_ = 0;
  Timestamp window_end_time_;
  bool is_running_host_shards_ = false;
  SimulatedNetwork network_;
  std::deque<SimulatedMetadataService> metadata_services_;
  std::vector<std::unique_ptr<SimulatedHost>> hosts_;
  std::optional<ThreadTeam> thread_team_;
};

}  // namespace ronde::simulation
