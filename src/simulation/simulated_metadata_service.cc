#include "simulation/simulated_metadata_service.h"

#include <fmt/format.h>

#include <algorithm>

#include "simulation/simulated_host.h"

namespace ronde {
namespace {

constexpr size_t kMaxOperationCount = 128;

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

struct SimulatedMetadataService::Watch : std::enable_shared_from_this<Watch> {
  SimulatedHost* host = nullptr;
  std::string prefix;
  std::function<void(const MetadataChanges&)> callback;
  bool needs_snapshot = true;
  Timestamp last_delivery_time;
  Registration crash_observer;
};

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

    RandomSource& random = service_.random_source_;
    TimeDelta delay = service_.GenerateLatency();
    std::weak_ptr<Request> weak_request = request;
    if (random.GenerateBoolean(service_.unknown_outcome_probability_)) {
      weak_request.reset();
      if (random.GenerateBoolean(1.0 / 3)) return;
      if (random.GenerateBoolean(0.5))
        delay += kTransactionTimeout + random.GenerateDelay(kTransactionTimeout);
    }
    service_.event_queue_.ScheduleTask(host_.GetNow() + delay,
                                       [this, transaction = std::move(transaction), weak_request] {
                                         ServeTransaction(transaction, weak_request);
                                       });
  }

  Registration WatchPrefix(std::string prefix,
                           std::function<void(const MetadataChanges&)> callback) override {
    if (host_.IsCrashed()) return {};
    const uint64_t watch_id = service_.next_watch_id_++;
    const auto cancel_watch = [&service = service_, watch_id] { service.watches_.erase(watch_id); };
    Watch& watch = *(service_.watches_[watch_id] = std::make_shared<Watch>());
    watch.host = &host_;
    watch.prefix = std::move(prefix);
    watch.callback = std::move(callback);
    watch.crash_observer = host_.AddCrashObserver(cancel_watch);
    service_.SendMissingSnapshots();
    return Registration(cancel_watch);
  }

 private:
  struct Request {
    Callback callback;
    TaskId timeout_task_id{};
  };

  void ServeTransaction(const MetadataTransaction& transaction, const std::weak_ptr<Request>& weak_request) {
    if (!service_.is_available_) return;
    Result<MetadataResponse> response = service_.ApplyTransaction(transaction);
    if (!service_.IsConnected(host_)) return;
    host_.ScheduleTask(host_.GetNow() + service_.GenerateLatency(),
                       [this, weak_request, response = std::move(response)] {
                         const std::shared_ptr<Request> request = weak_request.lock();
                         if (request == nullptr) return;
                         host_.CancelTask(request->timeout_task_id);
                         request->callback(response);
                       });
  }

  SimulatedMetadataService& service_;
  SimulatedHost& host_;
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

void SimulatedMetadataService::ApplyWrites(const std::vector<MetadataWrite>& writes) {
  std::vector<const MetadataWrite*> effective_writes;
  for (const MetadataWrite& write : writes) {
    if (write.value) entries_[write.key] = {write.key, *write.value, revision_ + 1};
    if (write.value || entries_.erase(write.key) > 0) effective_writes.push_back(&write);
  }
  // As in etcd, deleting an absent key does not create a revision.
  if (effective_writes.empty()) return;
  ++revision_;

  for (const auto& [watch_id, watch] : watches_) {
    MetadataChanges changes{.revision = revision_};
    for (const MetadataWrite* write : effective_writes) {
      if (!write->key.starts_with(watch->prefix)) continue;
      if (write->value) {
        changes.updated.push_back(entries_.at(write->key));
      } else {
        changes.deleted_keys.push_back(write->key);
      }
    }
    if (changes.updated.empty() && changes.deleted_keys.empty()) continue;
    watch->needs_snapshot = !IsConnected(*watch->host);
    if (!watch->needs_snapshot) SendChanges(*watch, std::move(changes));
  }
}

void SimulatedMetadataService::SendChanges(Watch& watch, MetadataChanges changes) {
  watch.last_delivery_time = std::max(watch.last_delivery_time, event_queue_.GetNow() + GenerateLatency());
  watch.host->ScheduleTask(watch.last_delivery_time,
                           [weak_watch = watch.weak_from_this(), changes = std::move(changes)] {
                             if (const auto active_watch = weak_watch.lock()) active_watch->callback(changes);
                           });
}

void SimulatedMetadataService::SendMissingSnapshots() {
  for (const auto& [watch_id, watch] : watches_) {
    if (!watch->needs_snapshot || !IsConnected(*watch->host)) continue;
    watch->needs_snapshot = false;
    SendChanges(*watch, {.is_snapshot = true,
                         .revision = revision_,
                         .updated = ReadRange({.key = watch->prefix, .is_prefix = true})});
  }
}

}  // namespace ronde
