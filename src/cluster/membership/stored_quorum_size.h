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

  // The key prefix of all monitors.
  MetadataRange GetRange() const;
  // `entries` is the result of a read of that prefix.
  void HandleRead(const std::vector<MetadataEntry>& entries);
  // The size to assume as of `HandleRead`. No value if this monitor's key was absent.
  std::optional<uint32_t> GetSize() const { return assumed_size_; }
  // Writes `size` unless it is stored or a write is recent. Call it periodically after `HandleRead`.
  void UpdateSize(uint32_t size);

 private:
  void ReadOwnEntry(const std::vector<MetadataEntry>& entries);

  const std::string key_;
  Scheduler& scheduler_;
  MetadataStore& metadata_store_;
  std::optional<uint32_t> assumed_size_;
  std::optional<uint32_t> size_;
  Revision revision_ = 0;
  // A write with a condition on this revision may still be applied.
  std::optional<Revision> pending_write_revision_;
  Timestamp next_write_time_;
  CallbackGuard guard_;
};

}  // namespace ronde
