#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/io/client_network.h"
#include "base/io/cpu_burner.h"
#include "base/io/metadata_store.h"
#include "base/lifetime.h"
#include "testing/simulated_io/host_resources.h"
#include "testing/simulated_io/shard.h"
#include "testing/simulated_io/simulated_disk.h"

namespace ronde::simulation {

class SimulatedMetadataService;
class SimulatedWorkerPool;
class SimulatedWorld;

// One simulated machine that runs one single-threaded process.
class SimulatedHost : public Scheduler, public ClientNetwork {
 public:
  static constexpr uint32_t kFirstIp = 0x0a000001;

  // Use `SimulatedWorld::AddHost`.
  SimulatedHost(SimulatedWorld& world, Shard& shard, uint32_t index,
                SimulatedMetadataService& metadata_service);

  Timestamp GetNow() const override { return shard_.GetEventQueue().GetNow(); }
  WallTime GetWallTime() const override;
  uint64_t GenerateRandom() override { return random_source_.GenerateInteger(); }
  TaskId ScheduleTask(Timestamp deadline, std::function<void()> task) override;
  void CancelTask(TaskId task_id) override;

  Result<std::unique_ptr<DatagramSocket>> CreateDatagramSocket() override;
  void ConnectWebSocket(const SocketAddress& server, std::string target, TimeDelta timeout,
                        std::function<void(Result<std::unique_ptr<WebSocket>>)> callback) override;
  void SendHttpRequest(const SocketAddress& server, HttpRequest request, TimeDelta timeout,
                       std::function<void(Result<HttpResponse>)> callback) override;

  // Schedules a task on another host, which drops it if it has crashed.
  void SendTask(SimulatedHost& destination, Timestamp deadline, std::function<void()> task);

  // Hosts are numbered in the order of their creation.
  uint32_t GetIndex() const { return index_; }
  uint32_t GetIp() const { return kFirstIp + index_; }
  SocketAddress GetAddress(uint16_t port) const { return SocketAddress::FromIpv4(GetIp(), port); }
  // `port` must be free. Zero selects an ephemeral port.
  std::unique_ptr<DatagramSocket> BindDatagramSocket(uint16_t port = 0);
  // `port` must be free.
  Registration ServeHttp(uint16_t port, HttpService& service);

  BatchMetadataStore& GetMetadataStore() { return *metadata_store_; }
  SimulatedDisk& GetDisk() { return disk_; }
  // Has one core per work item, so an item completes after exactly the time that it burns.
  WorkerPool& GetWorkerPool();
  CpuBurner& GetCpuBurner();
  SimulatedWorld& GetWorld() { return world_; }
  Shard& GetShard() { return shard_; }
  // Gives the host a finite CPU and network interface. It must have a shard of its own.
  void LimitResources(const HostCapacity& capacity) {
    resources_.emplace(*this, shard_.GetEventQueue(), capacity);
  }
  // Null if they are unlimited.
  HostResources* GetResources() { return resources_ ? &*resources_ : nullptr; }

  // Like SIGSTOP and SIGCONT: tasks and input wait, and the clocks advance.
  void Pause();
  void Resume();

  // Drops the tasks, sockets, watches and unsynced writes, and closes the connections. Until `Restart`,
  // whatever the old components do has no effect: destroy them in between.
  void Crash();
  void Restart() { task_group_.SetClosed(false); }
  bool IsCrashed() const { return task_group_.IsClosed(); }
  Registration AddCrashObserver(std::function<void()> on_crash);

  void StepWallClock(TimeDelta offset) { wall_clock_offset_ += offset; }

 private:
  SimulatedWorld& world_;
  Shard& shard_;
  const uint32_t index_;
  // Other threads read the members above.
  alignas(64) TaskGroup task_group_;
  std::optional<HostResources> resources_;
  RandomSource random_source_;
  TimeDelta wall_clock_offset_{};
  uint64_t next_observer_id_ = 0;
  std::map<uint64_t, std::function<void()>> crash_observers_;
  SimulatedDisk disk_;
  std::unique_ptr<BatchMetadataStore> metadata_store_;
  std::shared_ptr<SimulatedWorkerPool> worker_pool_;
};

}  // namespace ronde::simulation
