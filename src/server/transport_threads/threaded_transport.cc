#include "server/transport_threads/threaded_transport.h"

#include "server/transport_threads/connection_proxy.h"
#include "server/transport_threads/core_partition.h"

namespace ronde {
namespace {

// An operator or a container runtime may change the cores of a running process.
constexpr TimeDelta kAffinityCheckInterval = 1s;

}  // namespace

Result<std::unique_ptr<ThreadedTransport>> ThreadedTransport::Start(EventLoop& main_loop, Counters& counters,
                                                                    const MediaAddresses& addresses,
                                                                    int thread_count,
                                                                    std::optional<DataRate> burst_rate) {
  // A shared port would also be shared, silently, with another node that is configured to use it.
  if (const auto probe = MediaSocket::Bind(main_loop, counters, addresses); !probe) return probe.GetError();
  std::unique_ptr<ThreadedTransport> transport(new ThreadedTransport(main_loop, addresses.ListCandidates()));
  if (burst_rate) burst_rate = DataRate::FromKbps(burst_rate->GetKbps() / thread_count);
  const MediaThread::Environment environment{main_loop,
                                             counters,
                                             transport->GetDtlsContext(),
                                             transport->directory_,
                                             burst_rate,
                                             transport->driver_totals_};
  for (int index = 0; index < thread_count; ++index) {
    if (const Status status = transport->threads_.emplace_back(environment).Start(addresses); !status)
      return status.GetError();
  }
  transport->PartitionCores();
  transport->affinity_timer_.StartPeriodic(kAffinityCheckInterval);
  return {std::move(transport)};
}

void ThreadedTransport::PartitionCores() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0 || CPU_EQUAL(&cores, &partitioned_cores_)) return;
  partitioned_cores_ = cores;
  const auto thread_count = static_cast<int>(threads_.size());
  // The last part is left free for the main thread.
  for (int index = 0; index < thread_count; ++index)
    threads_[index].SetAffinity(SelectCorePart(cores, index, thread_count + 1));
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
  return std::make_unique<ConnectionProxy>(main_loop_, directory_, std::move(offer), std::move(callbacks));
}

}  // namespace ronde
