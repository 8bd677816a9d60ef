#include "testing/simulated_io/simulated_world.h"

namespace ronde::simulation {
namespace {

// Hosts of one kind are added consecutively. This order gives each thread's range some of each kind.
std::vector<Shard*> InterleaveShards(std::deque<Shard>& shards, size_t thread_count) {
  std::vector<Shard*> order;
  for (size_t first_index = 0; first_index < thread_count; ++first_index) {
    for (size_t index = first_index; index < shards.size(); index += thread_count)
      order.push_back(&shards[index]);
  }
  return order;
}

}  // namespace

SimulatedWorld::SimulatedWorld(uint64_t seed, std::optional<size_t> thread_count)
    : thread_count_(thread_count), serial_shard_(0, seed), network_(*this) {
  AddMetadataService();
}

// The destructor of a task can send a task to another shard.
SimulatedWorld::~SimulatedWorld() {
  for (bool has_tasks = true; has_tasks;) {
    ++window_index_;
    has_tasks = GetEventQueue().CancelAllTasks();
    for (Shard& shard : host_shards_) {
      shard.DrainInbox(window_index_ - 1);
      has_tasks |= shard.GetEventQueue().CancelAllTasks();
    }
  }
}

SimulatedHost& SimulatedWorld::AddHost(SimulatedMetadataService& metadata_service) {
  if (!IsSharded()) return AddHostToShard(serial_shard_, metadata_service);
  Shard& shard = host_shards_.emplace_back(host_shards_.size() + 1, GetRandomSource().GenerateInteger());
  shard.GetEventQueue().RunNextTask(GetNow());
  thread_team_.reset();
  return AddHostToShard(shard, metadata_service);
}

SimulatedHost& SimulatedWorld::AddHostToShard(Shard& shard, SimulatedMetadataService& metadata_service) {
  network_.AddHost();
  return *hosts_.emplace_back(std::make_unique<SimulatedHost>(*this, shard, hosts_.size(), metadata_service));
}

SimulatedHost* SimulatedWorld::FindHost(const SocketAddress& address) {
  const uint32_t host_index = LoadBigEndian<uint32_t>(&address.ip[12]) - SimulatedHost::kFirstIp;
  return address.IsIpv4() && host_index < hosts_.size() ? hosts_[host_index].get() : nullptr;
}

void SimulatedWorld::RunFor(TimeDelta duration) {
  RunUntil([] { return false; }, duration);
}

bool SimulatedWorld::RunUntil(const std::function<bool()>& condition, TimeDelta timeout) {
  const Timestamp limit = GetNow() + timeout;
  if (!host_shards_.empty()) {
    RunWindows(condition, limit);
    return condition();
  }
  while (!condition()) {
    if (!GetEventQueue().RunNextTask(limit)) return condition();
  }
  return true;
}

void SimulatedWorld::SendTask(const Shard& source, Shard& destination, Timestamp deadline,
                              std::function<void()> task, TaskGroup* group) {
  const bool is_to_serial_shard = &destination == &serial_shard_;
  if (&source == &destination || (is_to_serial_shard && !is_running_host_shards_)) {
    destination.GetEventQueue().ScheduleTask(deadline, std::move(task), group);
    return;
  }
  RONDE_CHECK(is_to_serial_shard || deadline >= window_end_time_);
  destination.PostTask(window_index_, source, deadline, std::move(task), group);
}

void SimulatedWorld::RunWindows(const std::function<bool()>& condition, Timestamp limit) {
  const auto start_window = [&] {
    if (GetNow() >= limit || condition()) return false;
    ++window_index_;
    window_end_time_ = std::min(limit, GetNow() + kWindowDuration);
    is_running_host_shards_ = true;
    return true;
  };
  if (!start_window()) return;
  if (!thread_team_) {
    thread_team_.emplace(*thread_count_, host_shards_.size(),
                         [this, shards = InterleaveShards(host_shards_, *thread_count_)](size_t index) {
                           RunShard(*shards[index], window_index_ - 1);
                         });
  }
  thread_team_->RunRounds([&] {
    is_running_host_shards_ = false;
    RunShard(serial_shard_, window_index_);
    return start_window();
  });
}

void SimulatedWorld::RunShard(Shard& shard, uint64_t inbox_window_index) const {
  shard.DrainInbox(inbox_window_index);
  while (shard.GetEventQueue().RunNextTask(window_end_time_)) {
  }
}

}  // namespace ronde::simulation
