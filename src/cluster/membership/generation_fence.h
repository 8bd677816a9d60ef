#pragma once

#include "base/io/metadata_store.h"

namespace ronde {

// Confines a node's transactions to the cluster generation in which it has registered. In a store that was
// restored since, a transaction writes nothing and fails.
class GenerationFence final : public MetadataStore {
 public:
  // `store` must outlive this object. `key_revision` is that of `kClusterGenerationKey`.
  GenerationFence(MetadataStore& store, uint32_t cluster_generation, Revision key_revision)
      : store_(store), cluster_generation_(cluster_generation), key_revision_(key_revision) {}

  // Two restores of one backup give `kClusterGenerationKey` the same revision, and a condition cannot compare
  // its value. So the first registration in a generation above zero writes this key, with a RestoreRecord.
  static std::string GetMarkerKey(uint32_t cluster_generation);

  void ExecuteTransaction(MetadataTransaction transaction, Callback callback) override;
  Registration WatchPrefix(std::string prefix,
                           std::function<void(const MetadataChanges&)> callback) override {
    return store_.WatchPrefix(std::move(prefix), std::move(callback));
  }

 private:
  // `entries` is a read of `kClusterGenerationKey`. Adopts its revision if it has this node's generation.
  bool AcceptGenerationKey(const std::vector<MetadataEntry>& entries);

  MetadataStore& store_;
  const uint32_t cluster_generation_;
  Revision key_revision_;
  CallbackGuard guard_;
};

}  // namespace ronde
