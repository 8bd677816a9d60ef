#include "cluster/metadata/transaction_batcher.h"

#include <fmt/format.h>

#include <set>

#include "base/identifiers.h"
#include "cluster/metadata/proxy_protocol.h"

namespace ronde {
namespace {

constexpr size_t kMaxBatchCount = BatchMetadataStore::kMaxBatchSize;
// etcd accepts requests of up to 1.5 MiB. A larger transaction is sent alone.
constexpr size_t kMaxBatchBytes = 256 << 10;
// etcd applies them in 10 ms. The batches of five proxies then delay an urgent transaction or a barrier by
// 0.1 s. Without this limit, leaves take etcd longer than `kWindowTimeout`, and its queue grows until
// requests time out.
constexpr size_t kMaxBatchWriteCount = 192;
// A batch that was lost with etcd's leader must not block its position until its timeout.
constexpr TimeDelta kWindowTimeout = 250ms;
// Of each batch for each lower priority, so that none starves.
constexpr size_t kReservedCount = 6;
constexpr size_t kReservedWriteCount = 18;
// Bounds the search for transactions that do not conflict.
constexpr size_t kMaxSkippedCount = 256;
constexpr size_t kMaxQueuedCount = 50'000;
// Of etcd's time, for the background transactions of one proxy. With five proxies, 8,000 rooms that dial
// in at once then take a fifth of it, and their records are persisted within seconds.
constexpr double kBackgroundShare = 0.04;
constexpr TimeDelta kBackgroundBurst = 200ms;
// Measured on etcd 3.4; see journal/decisions/simulated_resources.md.
constexpr TimeDelta kWriteCost = 55us;
constexpr std::chrono::nanoseconds kByteCost = 39ns;

size_t CountWrittenBytes(const MetadataTransaction& transaction) {
  size_t byte_count = 0;
  for (const MetadataWrite& write : transaction.writes)
    byte_count += write.key.size() + (write.value ? write.value->size() : 0);
  return byte_count;
}

Error MakeOverloadError() {
  return {ErrorCode::kUnavailable,
          fmt::format("the metadata store is overloaded: a transaction cannot start within timeout_ms={}",
                      ToMilliseconds(kProxyQueueTimeout))};
}

}  // namespace

class TransactionBatcher::Batch {
 public:
  // Background transactions advance `background_time`, and are taken while it is not after `now`.
  Batch(Timestamp now, Timestamp& background_time) : now_(now), background_time_(background_time) {}

  // The last transaction can exceed `max_write_count`.
  void TakeRequests(Queue& queue, size_t max_count, size_t max_write_count = kMaxBatchWriteCount) {
    size_t skipped_count = 0;
    const size_t end_write_count = write_count_ + max_write_count;
    for (auto request = queue.begin(); request != queue.end() && max_count > 0 &&
                                       write_count_ < end_write_count && !is_full_ &&
                                       skipped_count < kMaxSkippedCount;) {
      const MetadataTransaction& transaction = request->transaction;
      const bool is_background = transaction.priority == MetadataPriority::kBackground;
      if (is_background && background_time_ > now_) return;
      if (!AdmitTransaction(transaction)) {
        ++skipped_count;
        ++request;
        continue;
      }
      if (is_background) {
        const auto cost = kWriteCost * transaction.writes.size() + kByteCost * CountWrittenBytes(transaction);
        background_time_ = std::max(background_time_, now_ - kBackgroundBurst) +
                           std::chrono::ceil<TimeDelta>(cost / kBackgroundShare);
      }
      requests_.splice(requests_.end(), queue, request++);
      --max_count;
    }
  }

  Queue& GetRequests() { return requests_; }
  size_t GetWriteCount() const { return write_count_; }

 private:
  // etcd evaluates the conditions of all nested transactions before their writes. Two that exclude each other
  // would therefore both succeed.
  bool HasConflict(const MetadataTransaction& transaction) const {
    const auto is_written = [this](const MetadataRange& range) {
      const auto key = written_keys_.lower_bound(range.key);
      return key != written_keys_.end() &&
             (range.is_prefix ? key->starts_with(range.key) : *key == range.key);
    };
    const auto is_compared_key_written = [this](const MetadataCondition& condition) {
      return written_keys_.contains(condition.key);
    };
    const auto is_accessed = [this](const MetadataWrite& write) {
      return written_keys_.contains(write.key) || read_keys_.contains(write.key) ||
             std::ranges::any_of(read_prefixes_, [&](auto prefix) { return write.key.starts_with(prefix); });
    };
    return std::ranges::any_of(transaction.conditions, is_compared_key_written) ||
           std::ranges::any_of(transaction.reads, is_written) ||
           std::ranges::any_of(transaction.writes, is_accessed);
  }

  bool AdmitTransaction(const MetadataTransaction& transaction) {
    const size_t byte_count = CountWrittenBytes(transaction);
    const bool is_alone = transaction.GetOperationCount() > kMaxBatchCount;
    const bool is_too_large = is_alone || byte_count_ + byte_count > kMaxBatchBytes;
    if (!requests_.empty() && (is_too_large || HasConflict(transaction))) return false;
    byte_count_ += byte_count;
    write_count_ += transaction.writes.size();
    is_full_ = is_too_large || requests_.size() + 1 == kMaxBatchCount || write_count_ >= kMaxBatchWriteCount;
    for (const MetadataCondition& condition : transaction.conditions) read_keys_.insert(condition.key);
    for (const MetadataWrite& write : transaction.writes) written_keys_.insert(write.key);
    for (const MetadataRange& range : transaction.reads)
      (range.is_prefix ? read_prefixes_ : read_keys_).insert(range.key);
    return true;
  }

  const Timestamp now_;
  Timestamp& background_time_;
  Queue requests_;
  // These refer to `requests_`.
  std::set<std::string_view> written_keys_;
  std::set<std::string_view> read_keys_;
  std::set<std::string_view> read_prefixes_;
  size_t byte_count_ = 0;
  size_t write_count_ = 0;
  bool is_full_ = false;
};

TransactionBatcher::TransactionBatcher(Scheduler& scheduler, BatchMetadataStore& store, Counters& counters,
                                       size_t window_size)
    : scheduler_(scheduler),
      store_(store),
      counters_(counters),
      window_size_(window_size),
      timer_(scheduler, [this] { ProcessQueues(); }) {}

void TransactionBatcher::AddTransaction(MetadataTransaction transaction, MetadataStore::Callback callback) {
  if (queued_count_ >= kMaxQueuedCount) {
    counters_.Increment("proxy_refused_transactions");
    return callback(MakeOverloadError());
  }
  Queue& queue = queues_.at(ToInteger(transaction.priority));
  queue.push_back({std::move(transaction), std::move(callback), scheduler_.GetNow() + kProxyQueueTimeout});
  ++queued_count_;
  timer_.StartNoLaterThan(scheduler_.GetNow());
}

void TransactionBatcher::ProcessQueues() {
  ExpireRequests();
  while (queued_count_ > 0 && GetNextSendTime() <= scheduler_.GetNow()) SendBatch();
  if (queued_count_ > 0) timer_.StartNoLaterThan(GetNextSendTime());
}

void TransactionBatcher::ExpireRequests() {
  for (Queue& queue : queues_) {
    for (; !queue.empty() && queue.front().expiry_time <= scheduler_.GetNow(); queue.pop_front()) {
      --queued_count_;
      counters_.Increment("proxy_refused_transactions");
      queue.front().callback(MakeOverloadError());
    }
  }
}

Timestamp TransactionBatcher::GetNextSendTime() {
  const Timestamp now = scheduler_.GetNow();
  std::erase_if(window_, [now](const auto& batch) { return batch.second <= now; });
  if (window_.size() >= window_size_) return window_.begin()->second;
  const size_t foreground_count = queued_count_ - queues_.at(ToInteger(MetadataPriority::kBackground)).size();
  if (foreground_count >= kMaxBatchCount) return now;
  return foreground_count > 0 ? pacer_.GetNextSendTime()
                              : std::max(pacer_.GetNextSendTime(), background_time_);
}

void TransactionBatcher::SendBatch() {
  Batch batch(scheduler_.GetNow(), background_time_);
  // The first transaction always fits, so the priorities take turns to start, and none starves for its size.
  const size_t first_index = batch_count_ % 8 < queues_.size() ? batch_count_ % 8 : 0;
  batch.TakeRequests(queues_.at(first_index), 1);
  for (size_t index = 0; index < queues_.size(); ++index)
    batch.TakeRequests(queues_.at(index), kReservedCount, kReservedWriteCount);
  for (Queue& queue : queues_) batch.TakeRequests(queue, kMaxBatchCount);

  std::vector<MetadataTransaction> transactions;
  std::vector<MetadataStore::Callback> callbacks;
  for (Request& request : batch.GetRequests()) {
    transactions.push_back(std::move(request.transaction));
    callbacks.push_back(std::move(request.callback));
  }
  queued_count_ -= transactions.size();
  counters_.GetCounter("proxy_batched_transactions") += transactions.size();
  counters_.Increment("proxy_batches");
  if (transactions.size() < kMaxBatchCount && batch.GetWriteCount() < kMaxBatchWriteCount)
    pacer_.RecordRequest(scheduler_.GetNow());
  window_[++batch_count_] = scheduler_.GetNow() + kWindowTimeout;
  auto finish = guard_.Bind([this, batch_number = batch_count_, callbacks = std::move(callbacks)](
                                Result<std::vector<MetadataResponse>> responses) {
    window_.erase(batch_number);
    timer_.StartNoLaterThan(scheduler_.GetNow());
    for (size_t index = 0; index < callbacks.size(); ++index)
      responses ? callbacks[index](std::move(responses->at(index))) : callbacks[index](responses.GetError());
  });
  if (transactions.size() > 1) return store_.ExecuteBatch(std::move(transactions), std::move(finish));
  store_.ExecuteTransaction(std::move(transactions.front()),
                            [finish = std::move(finish)](Result<MetadataResponse> response) mutable {
                              response ? finish(std::vector{*std::move(response)})
                                       : finish(response.GetError());
                            });
}

}  // namespace ronde
