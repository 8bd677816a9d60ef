#include "cluster/membership/metadata_access.h"

#include <spdlog/spdlog.h>

#include "base/io/backoff.h"
#include "cluster/membership/membership_keys.h"
#include "cluster/membership/view_messages.h"

namespace ronde {
namespace {

// A check starts when no transaction has succeeded for this long after one was sent.
constexpr TimeDelta kSilenceBeforeCheck = 400ms;
// Outlasts two attempts at stalled etcd members. A lower value detaches sooner, and detaches slow nodes.
constexpr TimeDelta kProbeTimeout = 600ms;
// So that one lost request detaches nobody.
constexpr int kRequestsPerProbe = 3;
constexpr TimeDelta kMonitorTimeout = 250ms;
constexpr BackoffPolicy kCheckBackoff{.initial_delay = 200ms, .max_delay = 1s};
// Each return moves controllers, so a connection that comes and goes must first work for this long.
constexpr TimeDelta kMinRecoveryDuration = 2s;
// Renditions may be waiting for the node's slots, so it returns sooner unless it has returned within the
// memory.
constexpr TimeDelta kFirstRecoveryDuration = 500ms;
constexpr TimeDelta kReturnMemory = 60s;
// Idle nodes find a cut by a read, at most 100 times per second in the whole cluster.
constexpr TimeDelta kMinIdleProbeInterval = 2s;
constexpr TimeDelta kIdleProbeIntervalPerNode = 10ms;

}  // namespace

MetadataAccess::MetadataAccess(Scheduler& scheduler, Messenger& messenger, Membership& membership,
                               MetadataStore& store, std::vector<SocketAddress> monitor_addresses,
                               Counters& counters)
    : scheduler_(scheduler),
      messenger_(messenger),
      membership_(membership),
      store_(store),
      monitor_addresses_(std::move(monitor_addresses)),
      counters_(counters),
      monitor_index_(ToInteger(membership.GetSelf().identity.id)),
      silence_timer_(scheduler, [this] { CheckAccess(); }),
      idle_timer_(scheduler, [this] { ProbeIfIdle(); }),
      // The store may apply a mark after the check that asked for it has finished.
      membership_observer_(membership.AddObserver({.on_schedulability_changed =
                                                       [this](const NodeRecord&) {
                                                         if (IsDetached()) CheckAccess();
                                                       }})),
      tasks_(scheduler) {
  // Spreads the probes of nodes that start together.
  const TimeDelta offset = kIdleProbeIntervalPerNode * ToInteger(membership.GetSelf().identity.id);
  idle_timer_.StartAfter(kMinIdleProbeInterval + offset % GetIdleProbeInterval());
}

void MetadataAccess::ExecuteTransaction(MetadataTransaction transaction, Callback callback) {
  silence_timer_.StartNoLaterThan(scheduler_.GetNow() + kSilenceBeforeCheck);
  store_.ExecuteTransaction(std::move(transaction),
                            [callback = std::move(callback),
                             record = guard_.Bind(std::bind_front(&MetadataAccess::RecordOutcome, this))](
                                Result<MetadataResponse> response) mutable {
                              record(response);
                              callback(std::move(response));
                            });
}

void MetadataAccess::RecordOutcome(const Result<MetadataResponse>& response) {
  if (response) {
    success_time_ = scheduler_.GetNow();
    silence_timer_.Stop();
  } else if (response.GetError().code == ErrorCode::kResourceExhausted) {
    counters_.Increment("metadata_out_of_space_errors");
  }
}

bool MetadataAccess::IsDetached() const {
  return membership_.FindNode(membership_.GetSelf().identity.id)->is_detached;
}

void MetadataAccess::SendProbe(const std::function<void()>& on_success) {
  ExecuteTransaction({.reads = {{std::string(kClusterGenerationKey)}}},
                     [on_success](const Result<MetadataResponse>& response) {
                       if (response) on_success();
                     });
}

TimeDelta MetadataAccess::GetIdleProbeInterval() const {
  return std::max(kMinIdleProbeInterval, kIdleProbeIntervalPerNode * std::ssize(membership_.GetLiveNodes()));
}

bool MetadataAccess::IsStoreReachable() const {
  return scheduler_.GetNow() < success_time_ + 2 * GetIdleProbeInterval();
}

void MetadataAccess::ProbeIfIdle() {
  const TimeDelta interval = GetIdleProbeInterval();
  if (scheduler_.GetNow() < success_time_ + interval) return idle_timer_.StartAt(success_time_ + interval);
  idle_timer_.StartAfter(interval);
  if (tasks_.GetTaskCount() == 0) SendProbe([] {});
}

void MetadataAccess::CheckAccess() {
  if (tasks_.GetTaskCount() > 0) return;
  tasks_.AddTask(RunCheck(), [this](bool) {
    if (IsDetached()) CheckAccess();
  });
}

Task<bool> MetadataAccess::ProbeStore() {
  const Timestamp start_time = scheduler_.GetNow();
  Channel<bool> completions;
  const std::function<void()> complete = std::bind_front(completions.CreateCallback(), true);
  Timer timeout_timer(scheduler_, complete);
  for (int index = 0; index < kRequestsPerProbe && success_time_ <= start_time; ++index) {
    timeout_timer.StartAfter(kProbeTimeout / kRequestsPerProbe);
    SendProbe(complete);
    co_await completions.Receive();
  }
  co_return success_time_ > start_time;
}

Task<bool> MetadataAccess::AskMonitor(bool should_detach) {
  Channel<Status> responses;
  messenger_.Call(monitor_addresses_[monitor_index_ % monitor_addresses_.size()],
                  MetadataCheckRequest{should_detach}, kMonitorTimeout, responses.CreateCallback());
  const Status status = co_await responses.Receive();
  if (!status) ++monitor_index_;
  co_return status.IsOk();
}

Task<bool> MetadataAccess::RunCheck() {
  const NodeIdentity self = membership_.GetSelf().identity;
  const Timestamp start_time = scheduler_.GetNow();
  Backoff backoff(kCheckBackoff);
  // The monitor's answer comes first, so that the end of an outage of the whole store detaches nobody.
  while (!IsDetached()) {
    if (success_time_ > start_time) co_return true;
    const bool is_store_healthy = co_await AskMonitor(false);
    if (is_store_healthy) {
      const bool is_reachable = co_await ProbeStore();
      if (is_reachable) co_return true;
      co_await AskMonitor(true);
    }
    co_await SleepFor(scheduler_, backoff.TakeDelay(scheduler_));
  }

  counters_.Increment("membership_detachments");
  spdlog::error(
      "node_id={} cannot reach etcd, and takes no work until it can: check etcd_addresses, the "
      "firewall and the client certificate",
      ToInteger(self.id));
  Timestamp failure_time = scheduler_.GetNow();
  const TimeDelta recovery_duration =
      return_time_ > failure_time - kReturnMemory ? kMinRecoveryDuration : kFirstRecoveryDuration;
  while (IsDetached()) {
    const bool is_reachable = co_await ProbeStore();
    if (!is_reachable) failure_time = scheduler_.GetNow();
    if (scheduler_.GetNow() - failure_time >= recovery_duration) {
      ExecuteTransaction(
          {.conditions = {MakeRegisteredCondition(self)}, .writes = {{GetDetachmentKey(self.id)}}},
          [](const Result<MetadataResponse>&) {});
    }
    co_await SleepFor(scheduler_, kMinRecoveryDuration / 4);
  }
  return_time_ = scheduler_.GetNow();
  spdlog::info("node_id={} reaches etcd again", ToInteger(self.id));
  co_return true;
}

}  // namespace ronde
