#include "gateway/sip/pin_change_log.h"

#include <ranges>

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

// Also the record in the log. The response means that it is synced.
struct PinChangeCopy {
  static constexpr MessageType kType{"room.pin_change", Lane::kControl};
  using Response = std::monostate;

  PinChange change;
  uint32_t cluster_generation = 0;  // Later generations repeat the change.
  RONDE_SERIALIZE(change, cluster_generation)
};

}  // namespace

PinChangeLog::PinChangeLog(Scheduler& scheduler, Messenger& messenger, Membership& membership,
                           MetadataStore& metadata_store, Disk& disk)
    : scheduler_(scheduler),
      messenger_(messenger),
      membership_(membership),
      metadata_store_(metadata_store),
      cluster_generation_(GetGeneration(membership.GetSelf().identity.incarnation)),
      tasks_(scheduler),
      log_(scheduler, disk, ".pins", kMaxLogSize, std::bind_front(&PinChangeLog::LoadRecord, this)),
      copy_handler_(messenger.RegisterRequestHandler<PinChangeCopy>(
          [this](const MessageSender&, const PinChangeCopy& copy, const auto& responder) {
            log_.AppendRecord(Serialize(copy),
                              std::min(copy.change.expiry_time, scheduler_.GetWallTime() + kMaxBackupAge),
                              [responder] { responder(kOk); });
          })) {}

void PinChangeLog::AddChange(const PinChange& change, std::function<void(Status)> callback) {
  tasks_.AddTask(SyncChange(change), std::move(callback));
}

Task<Status> PinChangeLog::SyncChange(PinChange change) {
  const PinChangeCopy copy{change, change.is_applied ? cluster_generation_ : 0};
  const auto nodes =
      RankNodesByHash(membership_.GetSchedulableNodes(), change.transaction.writes.front().key);
  std::vector<NodeId> node_ids;
  for (const NodeRecord* node : nodes | std::views::take(2 * kCopyCount - 1))
    node_ids.push_back(node->identity.id);
  // During an upgrade from 0.2.0, this node can be the only one with a log.
  if (const NodeId self_id = membership_.GetSelf().identity.id; std::ranges::count(node_ids, self_id) == 0)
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
  if (synced_count > 0) co_return kOk;
  co_return Error{ErrorCode::kUnavailable,
                  "the change is stored, but no node has logged it for a restore, so repeat the request"};
}

void PinChangeLog::LoadRecord(ByteView record) {
  Result<PinChangeCopy> copy = Deserialize<PinChangeCopy>(record);
  if (!copy || copy->cluster_generation >= cluster_generation_) return;
  pending_transactions_.push_back(std::move(copy->change.transaction));
  if (!std::exchange(is_repeating_, true)) tasks_.AddTask(RepeatChanges());
}

Task<bool> PinChangeLog::RepeatChanges() {
  while (log_.IsLoading()) co_await SleepFor(scheduler_, kLoadPollInterval);
  while (!pending_transactions_.empty()) {
    const MetadataTransaction transaction = std::move(pending_transactions_.back());
    pending_transactions_.pop_back();
    Channel<Result<MetadataResponse>> responses;
    metadata_store_.ExecuteTransaction(transaction, responses.CreateCallback());
    const Result<MetadataResponse> response = co_await responses.Receive();
    if (response) continue;
    pending_transactions_.push_back(transaction);
    co_await SleepFor(scheduler_, kRetryDelay);
  }
  is_repeating_ = false;
  co_return true;
}

}  // namespace ronde
