#pragma once

#include <map>
#include <memory>

#include "base/lifetime.h"
#include "io/client_network.h"
#include "io/metadata_store.h"
#include "io/worker_pool.h"
#include "simulation/event_queue.h"
#include "simulation/random_source.h"
#include "simulation/simulated_disk.h"

namespace ronde {

class SimulatedWorld;

// One simulated machine that runs one single-threaded process.
class SimulatedHost : public Scheduler, public ClientNetwork {
 public:
  // Use `SimulatedWorld::AddHost`.
  SimulatedHost(SimulatedWorld& world, uint32_t ip);

  Timestamp GetNow() const override;
  WallTime GetWallTime() const override;
  uint64_t GenerateRandom() override { return random_source_.GenerateInteger(); }
  TaskId ScheduleTask(Timestamp deadline, std::function<void()> task) override;
  void CancelTask(TaskId task_id) override;

  Result<std::unique_ptr<DatagramSocket>> CreateDatagramSocket() override;
  void ConnectWebSocket(const SocketAddress& server, std::string target, TimeDelta timeout,
                        std::function<void(Result<std::unique_ptr<WebSocket>>)> callback) override;
  void SendHttpRequest(const SocketAddress& server, HttpRequest request, TimeDelta timeout,
                       std::function<void(Result<HttpResponse>)> callback) override;

  uint32_t GetIp() const { return ip_; }
  SocketAddress GetAddress(uint16_t port) const { return SocketAddress::FromIpv4(ip_, port); }
  // `port` must be free. Zero selects an ephemeral port.
  std::unique_ptr<DatagramSocket> BindDatagramSocket(uint16_t port = 0);
  // `port` must be free.
  Registration ServeHttp(uint16_t port, HttpService& service);

  MetadataStore& GetMetadataStore() { return *metadata_store_; }
  SimulatedDisk& GetDisk() { return disk_; }
  // Has one core per work item, so an item completes after exactly its `cpu_burn`.
  WorkerPool& GetWorkerPool() { return *worker_pool_; }
  SimulatedWorld& GetWorld() { return world_; }

  // Like SIGSTOP and SIGCONT: tasks and input wait, and the clocks advance.
  void Pause();
  void Resume();

  // Drops the tasks, sockets, watches and unsynced writes, and closes the connections. Until `Restart`,
  // whatever the old components do has no effect: destroy them in between.
  void Crash();
  void Restart() { is_crashed_ = false; }
  bool IsCrashed() const { return is_crashed_; }
  Registration AddCrashObserver(std::function<void()> on_crash);

  void StepWallClock(TimeDelta offset) { wall_clock_offset_ += offset; }

 private:
  SimulatedWorld& world_;
  const uint32_t ip_;
  RandomSource random_source_;
  TaskGroup task_group_;
  bool is_crashed_ = false;
  TimeDelta wall_clock_offset_{};
  uint64_t next_observer_id_ = 0;
  std::map<uint64_t, std::function<void()>> crash_observers_;
  SimulatedDisk disk_;
  std::unique_ptr<MetadataStore> metadata_store_;
  std::unique_ptr<WorkerPool> worker_pool_;
};

}  // namespace ronde
