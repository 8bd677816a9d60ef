#include "gateway/sip/pin_change_log.h"

#include <ranges>

#include "cluster/membership/membership_keys.h"
#include "cluster/membership/rendezvous_hash.h"
#include "recording/catalog/catalog_format.h"

namespace ronde {
namespace {

constexpr size_t kCopyCount = 3;
// About 250,000 changes.
constexpr uint64_t kMaxLogSize = 64 << 20;
constexpr TimeDelta kLoadPollInterval = 10ms;
constexpr TimeDelta kRetryDelay = 1s;

// Also the record in the log.
struct PinChangeCopy {
  static constexpr MessageType kType{"room.pin_change", Lane::kControl};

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
      copy_handler_(
          messenger.RegisterHandler<PinChangeCopy>([this](const MessageSender&, const PinChangeCopy& copy) {
            log_.AppendRecord(Serialize(copy),
                              std::min(copy.change.expiry_time, scheduler_.GetWallTime() + kMaxBackupAge));
          })) {}

void PinChangeLog::AddChange(const PinChange& change) {
  const uint32_t generation = change.is_applied ? cluster_generation_ : 0;
  const auto nodes =
      RankNodesByHash(membership_.GetSchedulableNodes(), change.transaction.writes.front().key);
  for (const NodeRecord* node : nodes | std::views::take(kCopyCount))
    messenger_.Send(node->identity.id, PinChangeCopy{change, generation});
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
