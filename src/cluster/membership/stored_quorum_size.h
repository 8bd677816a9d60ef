#pragma once

#include "base/io/metadata_store.h"
#include "base/io/scheduler.h"
#include "base/io/socket_address.h"

namespace ronde {

// Keeps a monitor's `FailureDetector::ComputeMinClusterSize` in the metadata store for its next process,
// which gets no declaration from a node that is cut off. The value is a decimal number.
class StoredQuorumSize {
 public:
  StoredQuorumSize(const SocketAddress& monitor_address, Scheduler& scheduler, MetadataStore& metadata_store);

  const std::string& GetKey() const { return key_; }
  // `entries` is the result of a read of the key.
  void HandleRead(const std::vector<MetadataEntry>& entries);
  // No value if the key is absent, and zero if it is malformed.
  std::optional<uint32_t> GetSize() const { return size_; }
  // Writes `size` unless it is stored or a write is recent. Call it periodically after `HandleRead`.
  void UpdateSize(uint32_t size);

 private:
  const std::string key_;
  Scheduler& scheduler_;
  MetadataStore& metadata_store_;
  std::optional<uint32_t> size_;
  Revision revision_ = 0;
  // A write with a condition on this revision may still be applied.
  std::optional<Revision> pending_write_revision_;
  Timestamp next_write_time_;
  CallbackGuard guard_;
};

}  // namespace ronde
