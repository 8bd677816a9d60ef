#include "server/transport_threads/threaded_transport.h"

#include <numeric>

#include "server/transport_threads/connection_proxy.h"
#include "server/transport_threads/core_partition.h"

namespace ronde {
namespace {

// An operator or a container runtime may change the cores of a running process.
constexpr TimeDelta kAffinityCheckInterval = 1s;
// Until the next tick, a thread passes a new client's datagrams on to the client's own thread.
constexpr TimeDelta kTickInterval = 100ms;
// A thread drives itself if it and all threads together use these shares of a core. Below them its 1,000
// wake-ups per second cost more than they save. See journal/decisions/call_affinity.md.
constexpr double kMinSelfDrivenLoad = 0.15;
constexpr double kMinSelfDrivenTotalLoad = 1.1;
// It continues down to this part of them.
constexpr double kSelfDrivenHysteresis = 0.8;
// A frame of a call with this many local clients takes long to send, and often crosses two nodes. So the main
// loop then polls more often, for about 0.05 core. See journal/decisions/call_affinity.md.
constexpr int kMinLargeCallSize = 24;
constexpr TimeDelta kLargeCallPollInterval = 600us;

}  // namespace

Result<std::unique_ptr<ThreadedTransport>> ThreadedTransport::Start(EventLoop& main_loop, Counters& counters,
                                                                    const MediaAddresses& addresses,
                                                                    int thread_count,
                                                                    std::optional<DataRate> burst_rate) {
  // A shared port would also be shared, silently, with another node that is configured to use it.
  if (const auto probe = MediaSocket::Bind(main_loop, counters, addresses); !probe) return probe.GetError();
  std::unique_ptr<ThreadedTransport> transport(
      new ThreadedTransport(main_loop, addresses.ListCandidates(), thread_count));
  const MediaThread::Environment environment{
      main_loop,
      counters,
      transport->GetDtlsContext(),
      transport->directory_,
      burst_rate ? std::make_shared<BurstLimiter>(*burst_rate) : nullptr,
      transport->GetBatchDelay(),
      transport->driver_totals_};
  for (int index = 0; index < thread_count; ++index) {
    if (const Status status = transport->threads_.emplace_back(environment, index).Start(addresses); !status)
      return status.GetError();
  }
  transport->PartitionCores();
  transport->affinity_timer_.StartPeriodic(kAffinityCheckInterval);
  transport->tick_timer_.StartPeriodic(kTickInterval);
  return {std::move(transport)};
}

void ThreadedTransport::PartitionCores() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0 || CPU_EQUAL(&cores, &partitioned_cores_)) return;
  partitioned_cores_ = cores;
  const auto thread_count = static_cast<int>(threads_.size());
  // The last part is left free for the main thread.
  for (int index = 0; index < thread_count; ++index)
    threads_[index].GetDriver().SetAffinity(SelectCorePart(cores, index, thread_count + 1));
}

void ThreadedTransport::RunTick() {
  if (directory_.has_steering_changed.exchange(false)) threads_.front().UpdateSteering();
  main_loop_.SetPollInterval(selector_.GetMaxCallSize() >= kMinLargeCallSize
                                 ? kLargeCallPollInterval
                                 : EventLoop::kDefaultPollInterval);
  ApplyThreadLoads();
}

void ThreadedTransport::ApplyThreadLoads() {
  const Timestamp now = main_loop_.GetNow();
  const double seconds = ToSeconds(std::max(now - std::exchange(tick_time_, now), kTickInterval));
  std::vector<double> loads(threads_.size());
  for (size_t index = 0; index < threads_.size(); ++index) {
    const TimeDelta busy_time(threads_[index].GetLoop().GetMeter().busy_time_us.GetValue());
    loads[index] = ToSeconds(busy_time - std::exchange(busy_times_[index], busy_time)) / seconds;
  }
  const double total_load = std::reduce(loads.begin(), loads.end());
  selector_.SetLoad(total_load);
  for (size_t index = 0; index < threads_.size(); ++index) {
    LoopDriver& driver = threads_[index].GetDriver();
    const double scale = driver.IsSelfDriven() ? kSelfDrivenHysteresis : 1;
    driver.SetSelfDriven(loads[index] >= scale * kMinSelfDrivenLoad &&
                         total_load >= scale * kMinSelfDrivenTotalLoad);
  }
}

ThreadedTransport::~ThreadedTransport() {
  for (MediaThread& thread : threads_) thread.Stop();
}

std::vector<RtpLoop*> ThreadedTransport::ListRtpLoops() {
  std::vector<RtpLoop*> loops;
  loops.reserve(threads_.size());
  for (MediaThread& thread : threads_) loops.push_back(&thread);
  return loops;
}

std::vector<const EventLoop*> ThreadedTransport::ListEventLoops() const {
  std::vector<const EventLoop*> loops = {&main_loop_};
  for (const MediaThread& thread : threads_) loops.push_back(&thread.GetLoop());
  return loops;
}

std::unique_ptr<MediaConnection> ThreadedTransport::CreateConnection(AnsweredOffer offer,
                                                                     PeerConnectionCallbacks callbacks) {
  MediaThread* owner = nullptr;
  ThreadSelector::Assignment assignment;
  // An idle standby would unbalance the threads.
  if (!offer.affinity_key.empty() && !offer.session.is_standby && !directory_.is_steering_full) {
    assignment = selector_.AssignConnection(offer.affinity_key);
    owner = &threads_[assignment.thread_index];
  }
  return std::make_unique<ConnectionProxy>(main_loop_, directory_, std::move(offer), std::move(callbacks),
                                           owner, std::move(assignment.registration));
}

}  // namespace ronde
