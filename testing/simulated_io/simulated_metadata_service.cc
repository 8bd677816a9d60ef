#include "testing/simulated_io/simulated_metadata_service.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "testing/simulated_io/simulated_world.h"

namespace ronde::simulation {
namespace {

constexpr size_t kMaxOperationCount = 128;

// Fitted to five etcd 3.4 members on one machine: a lone transaction takes 2.9 ms, 5,250 of one key pass per
// second, and 1,030 of 24 keys. Reads were not measured, and cost as much as writes.
constexpr TimeDelta kCommitLatency = 2700us;
constexpr TimeDelta kTransactionCost = 156us;
constexpr TimeDelta kKeyCost = 34us;

Status ValidateTransaction(const MetadataTransaction& transaction) {
  const size_t operation_count =
      std::max(transaction.conditions.size(), transaction.writes.size() + transaction.reads.size());
  if (operation_count > kMaxOperationCount) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("transaction has operation_count={}, expected at most {}", operation_count,
                             kMaxOperationCount)};
  }
  std::set<std::string_view> written_keys;
  for (const MetadataWrite& write : transaction.writes) {
    if (!written_keys.insert(write.key).second) {
      return Error{ErrorCode::kInvalidArgument, fmt::format("transaction writes key={} twice", write.key)};
    }
  }
  return kOk;
}

}  // namespace

class SimulatedMetadataService::Client : public MetadataStore {
 public:
  Client(SimulatedMetadataService& service, SimulatedHost& host) : service_(service), host_(host) {}

  void ExecuteTransaction(MetadataTransaction transaction, Callback callback) override {
    if (host_.IsCrashed()) return;
    // The timeout task owns the request, so a crash of the host discards the response.
    const auto request = std::make_shared<Request>(Request{std::move(callback)});
    request->timeout_task_id = host_.ScheduleTask(host_.GetNow() + kTransactionTimeout, [request] {
      request->callback(
          Error{ErrorCode::kTimeout, fmt::format("metadata store did not answer within timeout_ms={}",
                                                 ToMilliseconds(kTransactionTimeout))});
    });
    if (!service_.IsConnected(host_)) return;

    RandomSource& random = host_.GetShard().GetRandomSource();
    TimeDelta delay = service_.GenerateLatency(random);
    std::weak_ptr<Request> weak_request = request;
    if (random.GenerateBoolean(service_.unknown_outcome_probability_)) {
      weak_request.reset();
      if (random.GenerateBoolean(1.0 / 3)) return;
      if (random.GenerateBoolean(0.5))
        delay += kTransactionTimeout + random.GenerateDelay(kTransactionTimeout);
    }
    SendToService(delay, [this, transaction = std::move(transaction), weak_request]() mutable {
      if (!service_.is_available_) return;
      const Timestamp apply_time = service_.QueueTransaction(transaction);
      service_.world_.GetEventQueue().ScheduleTask(
          apply_time, [this, transaction = std::move(transaction), weak_request] {
            ServeTransaction(transaction, weak_request);
          });
    });
  }

  Registration WatchPrefix(std::string prefix,
                           std::function<void(const MetadataChanges&)> callback) override {
    if (host_.IsCrashed()) return {};
    const std::pair watch_id(host_.GetIndex(), watch_count_++);
    auto owned_callback = std::make_shared<std::function<void(const MetadataChanges&)>>(std::move(callback));
    SendToService({}, [this, watch_id, watch = Watch{&host_, std::move(prefix), owned_callback}] {
      service_.watches_.emplace(watch_id, watch);
      service_.SendMissingSnapshots();
    });
    auto watch = std::make_shared<Registration>([this, watch_id, owned_callback] {
      SendToService({}, [this, watch_id] { service_.watches_.erase(watch_id); });
    });
    auto crash_observer = std::make_shared<Registration>(host_.AddCrashObserver([watch] { *watch = {}; }));
    return Registration([watch, crash_observer] { *watch = {}; });
  }

 private:
  struct Request {
    Callback callback;
    TaskId timeout_task_id{};
  };

  void SendToService(TimeDelta delay, std::function<void()> task) {
    SimulatedWorld& world = service_.world_;
    world.SendTask(host_.GetShard(), world.GetSerialShard(), host_.GetNow() + delay, std::move(task));
  }

  void ServeTransaction(const MetadataTransaction& transaction, const std::weak_ptr<Request>& weak_request) {
    if (!service_.is_available_) return;
    Result<MetadataResponse> response = service_.ApplyTransaction(transaction);
    if (!service_.IsConnected(host_)) return;
    host_.ScheduleTask(service_.GenerateArrivalTime(), [this, weak_request, response = std::move(response)] {
      const std::shared_ptr<Request> request = weak_request.lock();
      if (request == nullptr) return;
      host_.CancelTask(request->timeout_task_id);
      request->callback(response);
    });
  }

  SimulatedMetadataService& service_;
  SimulatedHost& host_;
  uint64_t watch_count_ = 0;
};

void SimulatedMetadataService::SetLatency(TimeDelta latency, TimeDelta jitter) {
  latency_ = latency;
  jitter_ = jitter;
}

void SimulatedMetadataService::SetAvailable(bool is_available) {
  is_available_ = is_available;
  SendMissingSnapshots();
}

void SimulatedMetadataService::SetReachable(const SimulatedHost& host, bool is_reachable) {
  if (is_reachable) {
    unreachable_ips_.erase(host.GetIp());
  } else {
    unreachable_ips_.insert(host.GetIp());
  }
  SendMissingSnapshots();
}

void SimulatedMetadataService::SetWatchesStalled(const SimulatedHost& host, bool is_stalled) {
  if (is_stalled) {
    stalled_watch_ips_.insert(host.GetIp());
  } else {
    stalled_watch_ips_.erase(host.GetIp());
  }
  SendMissingSnapshots();
}

Result<MetadataResponse> SimulatedMetadataService::ApplyTransaction(const MetadataTransaction& transaction) {
  if (const Status status = ValidateTransaction(transaction); !status) return status.GetError();
  ++transaction_count_;
  MetadataResponse response;
  response.conditions_held =
      std::ranges::all_of(transaction.conditions, [&](const MetadataCondition& condition) {
        const auto iterator = entries_.find(condition.key);
        const Revision revision = iterator == entries_.end() ? 0 : iterator->second.revision;
        return (revision == condition.revision) ==
               (condition.comparison == MetadataCondition::Comparison::kEqual);
      });
  if (response.conditions_held) ApplyWrites(transaction.writes);
  response.revision = revision_;
  for (const MetadataRange& range : transaction.reads) response.reads.push_back(ReadRange(range));
  return response;
}

std::vector<MetadataEntry> SimulatedMetadataService::ReadRange(const MetadataRange& range) const {
  std::vector<MetadataEntry> entries;
  auto iterator = range.start_after < range.key ? entries_.lower_bound(range.key)
                                                : entries_.upper_bound(range.start_after);
  for (; iterator != entries_.end() && (range.limit == 0 || std::ssize(entries) < range.limit); ++iterator) {
    if (range.is_prefix ? !iterator->first.starts_with(range.key) : iterator->first != range.key) break;
    entries.push_back(iterator->second);
  }
  return entries;
}

std::unique_ptr<MetadataStore> SimulatedMetadataService::CreateClient(SimulatedHost& host) {
  return std::make_unique<Client>(*this, host);
}

bool SimulatedMetadataService::IsConnected(const SimulatedHost& host) const {
  return is_available_ && !unreachable_ips_.contains(host.GetIp());
}

bool SimulatedMetadataService::CanDeliverChanges(const SimulatedHost& host) const {
  return IsConnected(host) && !stalled_watch_ips_.contains(host.GetIp());
}

Timestamp SimulatedMetadataService::QueueTransaction(const MetadataTransaction& transaction) {
  spdlog::trace("metadata transaction write_key={:?} read_key={:?}",
                transaction.writes.empty() ? "" : transaction.writes.front().key,
                transaction.reads.empty() ? "" : transaction.reads.front().key);
  ++(transaction.writes.empty() ? load_.read_count : load_.write_count);
  if (!is_throughput_limited_) return world_.GetNow();
  const TimeDelta cost = kTransactionCost + kKeyCost * (transaction.writes.size() + transaction.reads.size());
  load_.busy_time += cost;
  return log_queue_.AddJob(world_.GetNow(), cost) + kCommitLatency;
}

Timestamp SimulatedMetadataService::GenerateArrivalTime() {
  return world_.GetNow() + GenerateLatency(world_.GetRandomSource());
}

void SimulatedMetadataService::ApplyWrites(const std::vector<MetadataWrite>& writes) {
  std::vector<const MetadataWrite*> effective_writes;
  for (const MetadataWrite& write : writes) {
    if (write.value) entries_[write.key] = {write.key, *write.value, revision_ + 1};
    if (write.value || entries_.erase(write.key) > 0) effective_writes.push_back(&write);
  }
  // As in etcd, deleting an absent key does not create a revision.
  if (effective_writes.empty()) return;
  ++revision_;

  for (auto& [watch_id, watch] : watches_) {
    MetadataChanges changes{.revision = revision_};
    for (const MetadataWrite* write : effective_writes) {
      if (!write->key.starts_with(watch.prefix)) continue;
      if (write->value) {
        changes.updated.push_back(entries_.at(write->key));
      } else {
        changes.deleted_keys.push_back(write->key);
      }
    }
    if (changes.updated.empty() && changes.deleted_keys.empty()) continue;
    watch.needs_snapshot = !CanDeliverChanges(*watch.host);
    if (!watch.needs_snapshot) SendChanges(watch, std::move(changes));
  }
}

void SimulatedMetadataService::SendChanges(Watch& watch, MetadataChanges changes) {
  watch.last_delivery_time = std::max(watch.last_delivery_time, GenerateArrivalTime());
  ++load_.watch_event_count;
  watch.host->ScheduleTask(watch.last_delivery_time,
                           [weak_callback = watch.callback, changes = std::move(changes)] {
                             if (const auto callback = weak_callback.lock()) (*callback)(changes);
                           });
}

void SimulatedMetadataService::SendMissingSnapshots() {
  for (auto& [watch_id, watch] : watches_) {
    if (!watch.needs_snapshot || !CanDeliverChanges(*watch.host)) continue;
    watch.needs_snapshot = false;
    SendChanges(watch, {.is_snapshot = true,
                        .revision = revision_,
                        .updated = ReadRange({.key = watch.prefix, .is_prefix = true})});
  }
}

}  // namespace ronde::simulation
