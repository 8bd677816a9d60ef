#include "testing/simulated_io/simulated_host.h"

#include "testing/simulated_io/simulated_http.h"
#include "testing/simulated_io/simulated_world.h"

namespace ronde::simulation {
namespace {

// The wall time at monotonic time zero.
constexpr WallTime kWallTimeOrigin{1'800'000'000s};

}  // namespace

class SimulatedWorkerPool : public WorkerPool, public CpuBurner {
 public:
  explicit SimulatedWorkerPool(Scheduler& scheduler) : scheduler_(scheduler) {}

  void SubmitWork(WorkItem item) override { SubmitWork(std::move(item), {}); }
  void SubmitWork(WorkItem item, TimeDelta cpu_time) override {
    scheduler_.ScheduleTask(scheduler_.GetNow() + cpu_time, [this, cpu_time, item = std::move(item)] {
      if (item.work) item.work();
      burned_cpu_time_ += cpu_time;
      if (item.on_complete) item.on_complete();
    });
  }
  TimeDelta GetCpuTime() const override { return burned_cpu_time_; }
  TimeDelta GetBurnedCpuTime() const override { return burned_cpu_time_; }

 private:
  Scheduler& scheduler_;
  TimeDelta burned_cpu_time_{};
};

WorkerPool& SimulatedHost::GetWorkerPool() { return *worker_pool_; }
CpuBurner& SimulatedHost::GetCpuBurner() { return *worker_pool_; }

SimulatedHost::SimulatedHost(SimulatedWorld& world, Shard& shard, uint32_t index,
                             SimulatedMetadataService& metadata_service)
    : world_(world),
      shard_(shard),
      index_(index),
      random_source_(world.GetRandomSource().GenerateInteger()),
      disk_(*this, shard.GetRandomSource()),
      metadata_store_(metadata_service.CreateClient(*this)),
      worker_pool_(std::make_shared<SimulatedWorkerPool>(*this)) {}

WallTime SimulatedHost::GetWallTime() const {
  return kWallTimeOrigin + GetNow().time_since_epoch() + wall_clock_offset_;
}

TaskId SimulatedHost::ScheduleTask(Timestamp deadline, std::function<void()> task) {
  return shard_.GetEventQueue().ScheduleTask(deadline, std::move(task), &task_group_);
}

void SimulatedHost::SendTask(SimulatedHost& destination, Timestamp deadline, std::function<void()> task) {
  world_.SendTask(shard_, destination.shard_, deadline, std::move(task), &destination.task_group_);
}

void SimulatedHost::CancelTask(TaskId task_id) { shard_.GetEventQueue().CancelTask(task_id); }

Result<std::unique_ptr<DatagramSocket>> SimulatedHost::CreateDatagramSocket() { return BindDatagramSocket(); }

void SimulatedHost::ConnectWebSocket(const SocketAddress& server, std::string target, TimeDelta timeout,
                                     std::function<void(Result<std::unique_ptr<WebSocket>>)> callback) {
  ConnectSimulatedWebSocket(*this, server, std::move(target), timeout, std::move(callback));
}

void SimulatedHost::SendHttpRequest(const SocketAddress& server, HttpRequest request, TimeDelta timeout,
                                    std::function<void(Result<HttpResponse>)> callback) {
  SendSimulatedHttpRequest(*this, server, std::move(request), timeout, std::move(callback));
}

std::unique_ptr<DatagramSocket> SimulatedHost::BindDatagramSocket(uint16_t port) {
  return world_.GetNetwork().BindDatagramSocket(*this, port);
}

Registration SimulatedHost::ServeHttp(uint16_t port, HttpService& service) {
  return world_.GetNetwork().ServeHttp(*this, port, service);
}

void SimulatedHost::Pause() { shard_.GetEventQueue().SetGroupPaused(task_group_, true); }
void SimulatedHost::Resume() { shard_.GetEventQueue().SetGroupPaused(task_group_, false); }

void SimulatedHost::Crash() {
  task_group_.SetClosed(true);
  // An observer may cancel other observers.
  while (!crash_observers_.empty()) crash_observers_.extract(crash_observers_.begin()).mapped()();
  shard_.GetEventQueue().CancelGroup(task_group_);
  Resume();
  disk_.LosePower();
  if (resources_) resources_->DropBacklog();
}

Registration SimulatedHost::AddCrashObserver(std::function<void()> on_crash) {
  const uint64_t observer_id = next_observer_id_++;
  crash_observers_.emplace(observer_id, std::move(on_crash));
  return Registration([this, observer_id] { crash_observers_.erase(observer_id); });
}

}  // namespace ronde::simulation
