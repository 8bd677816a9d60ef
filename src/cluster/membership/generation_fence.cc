#include "cluster/membership/generation_fence.h"

#include <fmt/format.h>

#include "cluster/membership/membership_keys.h"

namespace ronde {

std::string GenerationFence::GetMarkerKey(uint32_t cluster_generation) {
  return fmt::format("/ronde/generations/{}", cluster_generation);
}

// The read tells the added conditions from the caller's. Without room for it, either failure is an error.
void GenerationFence::ExecuteTransaction(MetadataTransaction transaction, Callback callback) {
  const std::string key(kClusterGenerationKey);
  const bool adds_read =
      transaction.writes.size() + transaction.reads.size() < MetadataTransaction::kMaxOperationCount;
  if (adds_read) transaction.reads.push_back({key});
  if (!adds_read || !transaction.writes.empty()) {
    transaction.conditions.push_back({key, key_revision_});
    if (cluster_generation_ > 0)
      transaction.conditions.push_back(
          {GetMarkerKey(cluster_generation_), 0, MetadataCondition::Comparison::kNotEqual});
  }
  store_.ExecuteTransaction(
      std::move(transaction),
      guard_.Bind([this, adds_read, sent_revision = key_revision_,
                   callback = std::move(callback)](Result<MetadataResponse> response) {
        if (!response) return callback(std::move(response));
        const bool is_current =
            adds_read ? AcceptGenerationKey(response->reads.back()) && sent_revision == key_revision_
                      : response->conditions_held;
        if (!is_current) {
          return callback(Error{ErrorCode::kUnavailable,
                                fmt::format("key={} was written after this node registered in generation={}",
                                            kClusterGenerationKey, cluster_generation_)});
        }
        if (adds_read) response->reads.pop_back();
        callback(std::move(response));
      }));
}

bool GenerationFence::AcceptGenerationKey(const std::vector<MetadataEntry>& entries) {
  const MetadataEntry entry = entries.empty() ? MetadataEntry{.value = "0"} : entries.front();
  const Result<uint32_t> stored_generation = ParseGeneration(entry.value);
  if (!stored_generation || *stored_generation != cluster_generation_) return false;
  key_revision_ = entry.revision;
  return true;
}

}  // namespace ronde
