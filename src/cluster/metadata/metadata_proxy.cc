#include "cluster/metadata/metadata_proxy.h"

#include <fmt/format.h>

#include <set>

namespace ronde {
namespace {

// Between two announcements of changes, per waiting poll. A response costs the monitor's thread about 25 us,
// so a stream of registrations takes at most a quarter of it, and each response carries more changes instead.
constexpr TimeDelta kAnnouncementIntervalPerPoll = 100us;
constexpr size_t kMaxPollCount = 20'000;
// Half of the limit of a message.
constexpr size_t kMaxChangesSize = 4 << 20;

Result<ProxyWatchResponse> CreateWatchResponse(std::string cluster_generation, MetadataChanges changes) {
  size_t size = 0;
  for (const MetadataEntry& entry : changes.updated) size += entry.key.size() + entry.value.size();
  for (const std::string& key : changes.deleted_keys) size += key.size();
  if (size <= kMaxChangesSize) return ProxyWatchResponse{std::move(cluster_generation), std::move(changes)};
  return Error{ErrorCode::kResourceExhausted, fmt::format("the watch has changes of size={}", size)};
}

// etcd would refuse the whole batch for these.
Status ValidateTransaction(const MetadataTransaction& transaction) {
  std::set<std::string_view> written_keys;
  const auto is_invalid_write = [&](const MetadataWrite& write) {
    return write.key.empty() || !written_keys.insert(write.key).second;
  };
  const auto is_invalid_read = [](const MetadataRange& range) {
    return range.key.empty() && !range.is_prefix;
  };
  if (transaction.GetOperationCount() > MetadataTransaction::kMaxOperationCount ||
      transaction.priority > MetadataPriority::kBackground ||
      std::ranges::count(transaction.conditions, "", &MetadataCondition::key) > 0 ||
      std::ranges::any_of(transaction.writes, is_invalid_write) ||
      std::ranges::any_of(transaction.reads, is_invalid_read)) {
    return Error{
        ErrorCode::kInvalidArgument,
        fmt::format("a transaction has an empty key, a key that it writes twice, an unknown priority, or "
                    "operation_count={} above {}",
                    transaction.GetOperationCount(), MetadataTransaction::kMaxOperationCount)};
  }
  return kOk;
}

}  // namespace

MetadataProxy::MetadataProxy(Scheduler& scheduler, BatchMetadataStore& store, Counters& counters)
    : scheduler_(scheduler),
      counters_(counters),
      batcher_(scheduler, store, counters),
      poll_timer_(scheduler, [this] { AnswerDuePolls(); }),
      cache_(scheduler, store, counters, [this] { SchedulePolls(); }) {}

bool MetadataProxy::IsReadOnlyInCache(const MetadataTransaction& transaction) {
  const MetadataCache& cache = cache_.GetCache();
  if (!cache.IsLoaded() || transaction.writes.empty()) return cache.IsLoaded();
  // A write that follows its sender's previous one closely would otherwise wait for the watch and a barrier.
  const auto is_ahead = [&](const MetadataCondition& condition) {
    return condition.revision > cache.GetRevision();
  };
  return std::ranges::none_of(transaction.conditions, is_ahead) &&
         !cache.CheckConditions(transaction.conditions);
}

void MetadataProxy::ExecuteTransaction(MetadataTransaction transaction, MetadataStore::Callback callback) {
  if (const Status status = ValidateTransaction(transaction); !status) return callback(status.GetError());
  if (!IsReadOnlyInCache(transaction))
    return batcher_.AddTransaction(std::move(transaction), std::move(callback));
  cache_.WaitForBarrier([this, transaction = std::move(transaction),
                         callback = std::move(callback)](const Status& status) mutable {
    if (!status) return callback(status.GetError());
    // The conditions failed only because the cache was behind.
    if (!IsReadOnlyInCache(transaction))
      return batcher_.AddTransaction(std::move(transaction), std::move(callback));
    const MetadataCache& cache = cache_.GetCache();
    MetadataResponse response{cache.CheckConditions(transaction.conditions), cache.GetRevision()};
    for (const MetadataRange& range : transaction.reads) response.reads.push_back(cache.ReadRange(range));
    counters_.Increment("proxy_cached_transactions");
    callback(std::move(response));
  });
}

std::optional<MetadataChanges> MetadataProxy::FindChanges(const ProxyWatchRequest& request) {
  const MetadataCache& cache = cache_.GetCache();
  if (request.position.cluster_generation != cache.GetGeneration()) return std::nullopt;
  return cache.FindChanges(request.prefix, request.position.revision);
}

void MetadataProxy::PollChanges(ProxyWatchRequest request, WatchCallback callback) {
  if (poll_count_ >= kMaxPollCount) {
    return callback(Error{ErrorCode::kUnavailable,
                          fmt::format("the metadata proxy already has watch_count={}", kMaxPollCount)});
  }
  const std::optional<MetadataChanges> changes = FindChanges(request);
  Poll poll{std::move(request), std::move(callback), scheduler_.GetNow() + kWatchPollDuration};
  if (!changes) return AnswerPoll(std::move(poll));
  const std::string prefix = poll.request.prefix;
  // The watcher has missed an announcement.
  if (poll.request.position.revision < announced_revisions_[prefix] && !changes->IsEmpty())
    return AnswerPoll(std::move(poll));
  polls_[prefix].push_back(std::move(poll));
  ++poll_count_;
  SchedulePolls();
}

void MetadataProxy::AnswerPoll(Poll poll) {
  if (std::optional<MetadataChanges> changes = FindChanges(poll.request))
    return poll.callback(CreateWatchResponse(poll.request.position.cluster_generation, *std::move(changes)));
  // The watcher may have come from a proxy that is ahead of this one, and must not go back.
  cache_.WaitForBarrier([this, poll = std::move(poll)](const Status& status) {
    if (!status) return poll.callback(status.GetError());
    MetadataCache& cache = cache_.GetCache();
    cache.StartLog(poll.request.prefix);
    std::optional<MetadataChanges> changes = FindChanges(poll.request);
    if (!changes) {
      counters_.Increment("proxy_watch_snapshots");
      changes = {true, cache.GetRevision(), cache.ReadRange({poll.request.prefix, true})};
    }
    poll.callback(CreateWatchResponse(cache.GetGeneration(), *std::move(changes)));
  });
}

void MetadataProxy::SchedulePolls() {
  for (const auto& [prefix, polls] : polls_) {
    if (polls.empty()) continue;
    poll_timer_.StartNoLaterThan(polls.front().expiry_time);
    if (cache_.GetCache().GetLastChangeRevision(prefix) != announced_revisions_[prefix])
      poll_timer_.StartNoLaterThan(std::max(next_announcement_time_, scheduler_.GetNow()));
  }
}

void MetadataProxy::AnswerDuePolls() {
  const Timestamp now = scheduler_.GetNow();
  const bool may_announce = now >= next_announcement_time_;
  std::vector<Poll> due_polls;
  for (auto& [prefix, polls] : polls_) {
    const Revision revision = cache_.GetCache().GetLastChangeRevision(prefix);
    const bool is_changed = may_announce && std::exchange(announced_revisions_[prefix], revision) != revision;
    if (is_changed) next_announcement_time_ = now + kAnnouncementIntervalPerPoll * poll_count_;
    for (; !polls.empty() && (is_changed || polls.front().expiry_time <= now); polls.pop_front())
      due_polls.push_back(std::move(polls.front()));
  }
  poll_count_ -= due_polls.size();
  for (Poll& poll : due_polls) AnswerPoll(std::move(poll));
  SchedulePolls();
}

}  // namespace ronde
