#include "gateway/sip/pin_change_log.h"

#include <fmt/ranges.h>

#include <deque>
#include <ranges>
#include <set>

#include "base/hash.h"
#include "cluster/membership/membership_keys.h"
#include "cluster/membership/rendezvous_hash.h"
#include "recording/catalog/catalog_format.h"

namespace ronde {
namespace {

constexpr size_t kCopyCount = 3;
// A node that takes longer is replaced by the next one.
constexpr TimeDelta kSyncTimeout = 1s;
// About 250,000 changes.
constexpr uint64_t kMaxLogSize = 64 << 20;
constexpr TimeDelta kLoadPollInterval = 10ms;
constexpr TimeDelta kRetryDelay = 1s;
constexpr const char* kExtension = ".pins";
constexpr size_t kEvacuationBatchSize = 500;
// An evacuation fails after this many successive batches without progress.
constexpr int kMaxFailedBatchCount = 30;
constexpr TimeDelta kCollectionTimeout = 1s;
constexpr TimeDelta kCollectionRetryDelay = 50ms;

struct PendingChangesRequest {
  static constexpr MessageType kType{"room.pending_pin_changes", Lane::kControl};
  using Response = std::vector<MetadataTransaction>;

  std::vector<std::string> keys;

  RONDE_SERIALIZE(keys)
};

}  // namespace

// Also the record in the log. The response means that it is synced.
struct PinChangeLog::Copy {
  static constexpr MessageType kType{"room.pin_change", Lane::kControl};
  using Response = std::monostate;

  PinChange change;
  uint32_t cluster_generation = 0;  // Later generations repeat the change.
  // An evacuation keeps it, so that no issue outlasts its revocation.
  WallTime expiry_time;
  RONDE_SERIALIZE(change, cluster_generation, expiry_time)
};

PinChangeLog::PinChangeLog(Scheduler& scheduler, Messenger& messenger, Membership& membership,
                           MetadataStore& metadata_store, Disk& disk)
    : scheduler_(scheduler),
      messenger_(messenger),
      membership_(membership),
      metadata_store_(metadata_store),
      disk_(disk),
      cluster_generation_(GetGeneration(membership.GetSelf().identity.incarnation)),
      write_back_progress_(scheduler, membership, metadata_store, "pins"),
      tasks_(scheduler),
      log_(scheduler, disk, kExtension, kMaxLogSize, std::bind_front(&PinChangeLog::LoadRecord, this)),
      copy_handler_(messenger.RegisterRequestHandler<Copy>(
          [this](const MessageSender&, const Copy& copy, const auto& responder) {
            log_.AppendRecord(Serialize(copy), copy.expiry_time, [responder] { responder(kOk); });
          })),
      pending_changes_handler_(messenger.RegisterRequestHandler<PendingChangesRequest>(
          [this](const MessageSender&, const PendingChangesRequest& request, const auto& responder) {
            if (log_.IsLoading())
              return responder(Error{ErrorCode::kUnavailable, "the log of short PINs is not loaded"});
            responder(FindPendingTransactions(request.keys));
          })) {
  if (cluster_generation_ > 0) tasks_.AddTask(RepeatChanges());
}

void PinChangeLog::AddChange(const PinChange& change, std::function<void(Status)> callback) {
  const Copy copy{change, change.is_applied ? cluster_generation_ : 0,
                  std::min(change.expiry_time, scheduler_.GetWallTime() + kMaxBackupAge)};
  tasks_.AddTask(SyncCopy(copy, /*may_use_own_disk=*/true), [callback =
                                                                 std::move(callback)](size_t synced_count) {
    if (synced_count > 0) return callback(kOk);
    callback(Error{ErrorCode::kUnavailable,
                   "the change is stored, but no node has logged it for a restore, so repeat the request"});
  });
}

void PinChangeLog::RestoreKeys(std::vector<std::string> keys, std::function<void(Status)> callback) {
  if (keys.empty() || write_back_progress_.ListPendingNodes().empty()) return callback(kOk);
  tasks_.AddTask(RepeatChangesOfKeys(std::move(keys)), std::move(callback));
}

void PinChangeLog::EvacuateLog(std::function<void(Status)> callback) {
  tasks_.AddTask(SyncLoggedCopies(), std::move(callback));
}

Task<size_t> PinChangeLog::SyncCopy(Copy copy, bool may_use_own_disk) {
  const auto nodes =
      RankNodesByHash(membership_.GetSchedulableNodes(), copy.change.transaction.writes.front().key);
  std::vector<NodeId> node_ids;
  for (const NodeRecord* node : nodes | std::views::take(2 * kCopyCount - 1))
    node_ids.push_back(node->identity.id);
  // During an upgrade from 0.2.0, this node can be the only one with a log.
  if (const NodeId self_id = membership_.GetSelf().identity.id;
      may_use_own_disk && std::ranges::count(node_ids, self_id) == 0)
    node_ids.push_back(self_id);
  Channel<Status> responses;
  size_t sent_count = 0;
  size_t synced_count = 0;
  for (size_t failure_count = 0;
       synced_count < kCopyCount && synced_count + failure_count < node_ids.size();) {
    for (; sent_count < std::min(node_ids.size(), kCopyCount + failure_count); ++sent_count)
      messenger_.Call(node_ids[sent_count], copy, kSyncTimeout, responses.CreateCallback());
    const Status status = co_await responses.Receive();
    ++(status ? synced_count : failure_count);
  }
  co_return synced_count;
}

// An unreadable file counts as a failed disk: its changes keep their other two copies.
Task<Status> PinChangeLog::SyncLoggedCopies() {
  std::deque<Copy> copies;
  {
    std::set<std::string> records;
    const ExpiringLog reader(scheduler_, disk_, kExtension, UINT64_MAX, [&](ByteView record) {
      Result<Copy> copy = Deserialize<Copy>(record);
      if (copy && records.emplace(AsText(record)).second) copies.push_back(*std::move(copy));
    });
    // The receivers repeat a change of an earlier generation only at their next registration.
    while (reader.IsLoading() || is_repeating_) co_await SleepFor(scheduler_, kLoadPollInterval);
  }
  for (int failed_batch_count = 0; !copies.empty();) {
    const size_t previous_count = copies.size();
    std::deque<Task<size_t>> syncs;
    for (const Copy& copy : copies | std::views::take(kEvacuationBatchSize))
      syncs.push_back(SyncCopy(copy, /*may_use_own_disk=*/false));
    for (Task<size_t>& sync : syncs) {
      const size_t synced_count = co_await sync;
      if (synced_count < kCopyCount || !membership_.IsUnschedulable(membership_.GetSelf().identity.id))
        copies.push_back(copies.front());
      copies.pop_front();
    }
    failed_batch_count = copies.size() < previous_count ? 0 : failed_batch_count + 1;
    if (failed_batch_count == kMaxFailedBatchCount) {
      co_return Error{
          ErrorCode::kUnavailable,
          fmt::format("too few nodes have synced the log of short PINs; change_count={}", copies.size())};
    }
    if (failed_batch_count > 0) co_await SleepFor(scheduler_, kRetryDelay);
  }
  co_return kOk;
}

void PinChangeLog::LoadRecord(ByteView record) {
  Result<Copy> copy = Deserialize<Copy>(record);
  if (!copy || copy->cluster_generation >= cluster_generation_) return;
  for (const MetadataWrite& write : copy->change.transaction.writes)
    indexes_by_key_hash_.emplace(ComputeHash(AsBytes(write.key)), next_transaction_index_);
  pending_transactions_[next_transaction_index_++] = std::move(copy->change.transaction);
  if (!is_repeating_) tasks_.AddTask(RepeatChanges());
}

Task<bool> PinChangeLog::RepeatChanges() {
  is_repeating_ = true;
  while (log_.IsLoading()) co_await SleepFor(scheduler_, kLoadPollInterval);
  while (!pending_transactions_.empty()) {
    const auto entry = std::prev(pending_transactions_.end());
    Channel<Result<MetadataResponse>> responses;
    metadata_store_.ExecuteTransaction(entry->second, responses.CreateCallback());
    const Result<MetadataResponse> response = co_await responses.Receive();
    if (response) {
      pending_transactions_.erase(entry);
    } else {
      co_await SleepFor(scheduler_, kRetryDelay);
    }
  }
  indexes_by_key_hash_.clear();
  is_repeating_ = false;
  co_return co_await write_back_progress_.MarkFinished();
}

std::vector<MetadataTransaction> PinChangeLog::FindPendingTransactions(
    const std::vector<std::string>& keys) const {
  std::set<size_t> indexes;
  std::vector<MetadataTransaction> transactions;
  for (const std::string& key : keys) {
    for (auto [entry, end] = indexes_by_key_hash_.equal_range(ComputeHash(AsBytes(key))); entry != end;
         ++entry) {
      if (pending_transactions_.contains(entry->second) && indexes.insert(entry->second).second)
        transactions.push_back(pending_transactions_.at(entry->second));
    }
  }
  return transactions;
}

// Any node can have a change: the key of an idempotent request does not select the nodes that log it.
Task<Status> PinChangeLog::RepeatChangesOfKeys(std::vector<std::string> keys) {
  const Timestamp deadline = scheduler_.GetNow() + kCollectionTimeout;
  std::map<Bytes, MetadataTransaction> transactions_by_encoding;
  while (true) {
    const std::vector<NodeId> node_ids = write_back_progress_.ListPendingNodes();
    std::map<NodeId, Channel<Result<PendingChangesRequest::Response>>> responses;
    for (const NodeId node_id : node_ids)
      messenger_.Call(node_id, PendingChangesRequest{keys}, kCollectionTimeout,
                      responses[node_id].CreateCallback());
    std::vector<uint32_t> unavailable_ids;
    for (const NodeId node_id : node_ids) {
      const Result<PendingChangesRequest::Response> response = co_await responses.at(node_id).Receive();
      if (!response) {
        unavailable_ids.push_back(ToInteger(node_id));
        continue;
      }
      for (const MetadataTransaction& transaction : *response)
        transactions_by_encoding.emplace(Serialize(transaction), transaction);
    }
    if (unavailable_ids.empty()) break;
    if (scheduler_.GetNow() >= deadline) {
      co_return Error{
          ErrorCode::kUnavailable,
          fmt::format("the short PINs are being restored; unavailable node_ids={}", unavailable_ids)};
    }
    co_await SleepFor(scheduler_, kCollectionRetryDelay);
  }
  for (const auto& entry : transactions_by_encoding) {
    Channel<Result<MetadataResponse>> responses;
    metadata_store_.ExecuteTransaction(entry.second, responses.CreateCallback());
    const Result<MetadataResponse> response = co_await responses.Receive();
    if (!response) co_return response.GetError();
  }
  co_return kOk;
}

}  // namespace ronde
