#include "gateway/webhook/key_deleter.h"

#include <set>

namespace ronde {
namespace {

// The metadata proxy shares a request to etcd only among transactions up to this size.
constexpr size_t kMaxBatchSize = BatchMetadataStore::kMaxBatchSize;
// A longer one costs etcd less, and a node's failure then repeats more events.
constexpr TimeDelta kBatchSpacing = 200ms;

}  // namespace

void KeyDeleter::AddKeys(std::vector<std::string> keys) {
  std::ranges::move(keys, std::back_inserter(keys_));
  ScheduleBatch();
}

void KeyDeleter::ScheduleBatch() {
  if (is_in_flight_ || keys_.empty()) return;
  const Timestamp now = scheduler_.GetNow();
  timer_.StartNoLaterThan(keys_.size() >= kMaxBatchSize ? now : std::max(now, next_send_time_));
}

void KeyDeleter::SendBatch() {
  const auto key_count = static_cast<ptrdiff_t>(std::min(keys_.size(), kMaxBatchSize));
  // The share of background writes is below the peak rate of events.
  MetadataTransaction transaction{.priority = keys_.size() >= kMaxBatchSize ? MetadataPriority::kNormal
                                                                            : MetadataPriority::kBackground};
  for (const std::string& key : std::set(keys_.begin(), keys_.begin() + key_count))
    transaction.writes.push_back({key});
  is_in_flight_ = true;
  next_send_time_ = scheduler_.GetNow() + kBatchSpacing;
  store_.ExecuteTransaction(std::move(transaction),
                            guard_.Bind([this, key_count](const Result<MetadataResponse>& response) {
                              if (!response) return timer_.StartAfter(kBatchSpacing);
                              is_in_flight_ = false;
                              keys_.erase(keys_.begin(), keys_.begin() + key_count);
                              ScheduleBatch();
                            }));
}

}  // namespace ronde
