#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "base/result.h"
#include "base/serializable.h"

namespace ronde {

// The store-wide counter that each write increments. Zero is the revision of an absent key.
using Revision = int64_t;

struct MetadataEntry {
  std::string key;
  std::string value;
  Revision revision = 0;  // Of the key's last modification.

  RONDE_SERIALIZE(key, value, revision)
};

struct MetadataRange {
  std::string key;
  bool is_prefix = false;
  std::string start_after;  // For paging through a prefix: the last key of the previous page.
  int limit = 0;            // Zero means no limit.

  bool operator==(const MetadataRange&) const = default;
  RONDE_SERIALIZE(key, is_prefix, start_after, limit)
};

struct MetadataCondition {
  enum class Comparison : uint8_t { kEqual, kNotEqual };

  std::string key;
  Revision revision = 0;
  Comparison comparison = Comparison::kEqual;

  RONDE_SERIALIZE(key, revision, comparison)
};

struct MetadataWrite {
  std::string key;
  std::optional<std::string> value;  // No value deletes the key.

  RONDE_SERIALIZE(key, value)
};

// Decides which writes wait when the store is busy.
enum class MetadataPriority : uint8_t {
  kUrgent,  // Live video waits for it, or a request that restricts or stops something.
  kNormal,
  kBackground,
};

// Applies `writes` if all `conditions` hold, and then evaluates `reads` whether they held or not. Each
// list has at most 128 elements, as do `writes` and `reads` together; a key is written at most once.
struct MetadataTransaction {
  static constexpr size_t kMaxOperationCount = 128;

  std::vector<MetadataCondition> conditions;
  std::vector<MetadataWrite> writes;
  std::vector<MetadataRange> reads;
  MetadataPriority priority = MetadataPriority::kNormal;

  size_t GetOperationCount() const { return std::max(conditions.size(), writes.size() + reads.size()); }
  RONDE_SERIALIZE(conditions, writes, reads, priority)
};

struct MetadataResponse {
  bool conditions_held = false;
  Revision revision = 0;  // Of the store after the transaction, and so of each key that it wrote.
  std::vector<std::vector<MetadataEntry>> reads;  // One list per range, sorted by key.

  RONDE_SERIALIZE(conditions_held, revision, reads)
};

struct MetadataChanges {
  bool is_snapshot = false;  // True if `updated` is the whole prefix and replaces all earlier state.
  Revision revision = 0;
  std::vector<MetadataEntry> updated;
  std::vector<std::string> deleted_keys;  // Disjoint from `updated`.

  bool IsEmpty() const { return !is_snapshot && updated.empty() && deleted_keys.empty(); }
  RONDE_SERIALIZE(is_snapshot, revision, updated, deleted_keys)
};

// A linearizable key-value store: etcd in production.
class MetadataStore {
 public:
  using Callback = std::function<void(Result<MetadataResponse>)>;

  virtual ~MetadataStore() = default;

  // Calls back exactly once, within about one second. After an error the transaction may have been
  // applied, or may still be applied later. kResourceExhausted means that the store has reached its quota.
  // Transactions that write different keys may get the same revision.
  virtual void ExecuteTransaction(MetadataTransaction transaction, Callback callback) = 0;

  // Delivers a snapshot of `prefix` and then its changes, in revision order. It reconnects by itself, may
  // merge successive changes, and may deliver a new snapshot at any time.
  virtual Registration WatchPrefix(std::string prefix,
                                   std::function<void(const MetadataChanges&)> callback) = 0;
};

// A store that can commit many transactions at the cost of little more than one.
class BatchMetadataStore : public MetadataStore {
 public:
  using BatchCallback = std::function<void(Result<std::vector<MetadataResponse>>)>;

  // Of a batch's transactions, and of each one's conditions and operations. etcd limits the sum to 128.
  static constexpr size_t kMaxBatchSize = 64;

  // Applies `transactions` at one revision. They are not serial: all conditions are evaluated before the
  // first write, and one invalid transaction fails all. Otherwise as `ExecuteTransaction`.
  virtual void ExecuteBatch(std::vector<MetadataTransaction> transactions, BatchCallback callback) = 0;
};

}  // namespace ronde
