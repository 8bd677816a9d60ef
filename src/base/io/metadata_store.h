#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "base/result.h"

namespace ronde {

// The store-wide counter that each write increments. Zero is the revision of an absent key.
using Revision = int64_t;

struct MetadataEntry {
  std::string key;
  std::string value;
  Revision revision = 0;  // Of the key's last modification.
};

struct MetadataRange {
  std::string key;
  bool is_prefix = false;
  std::string start_after;  // For paging through a prefix: the last key of the previous page.
  int limit = 0;            // Zero means no limit.

  bool operator==(const MetadataRange&) const = default;
};

struct MetadataCondition {
  enum class Comparison { kEqual, kNotEqual };

  std::string key;
  Revision revision = 0;
  Comparison comparison = Comparison::kEqual;
};

struct MetadataWrite {
  std::string key;
  std::optional<std::string> value;  // No value deletes the key.
};

// Applies `writes` if all `conditions` hold, and then evaluates `reads` whether they held or not. Each
// list has at most 128 elements, as do `writes` and `reads` together; a key is written at most once.
struct MetadataTransaction {
  std::vector<MetadataCondition> conditions;
  std::vector<MetadataWrite> writes;
  std::vector<MetadataRange> reads;
};

struct MetadataResponse {
  bool conditions_held = false;
  Revision revision = 0;  // Of the store after the transaction, and so of each key that it wrote.
  std::vector<std::vector<MetadataEntry>> reads;  // One list per range, sorted by key.
};

struct MetadataChanges {
  bool is_snapshot = false;  // True if `updated` is the whole prefix and replaces all earlier state.
  Revision revision = 0;
  std::vector<MetadataEntry> updated;
  std::vector<std::string> deleted_keys;  // Disjoint from `updated`.
};

// A linearizable key-value store: etcd in production.
class MetadataStore {
 public:
  using Callback = std::function<void(Result<MetadataResponse>)>;

  virtual ~MetadataStore() = default;

  // Calls back exactly once, within about one second. After an error the transaction may have been
  // applied, or may still be applied later.
  virtual void ExecuteTransaction(MetadataTransaction transaction, Callback callback) = 0;

  // Delivers a snapshot of `prefix` and then its changes, in revision order. It reconnects by itself and
  // may deliver a new snapshot at any time.
  virtual Registration WatchPrefix(std::string prefix,
                                   std::function<void(const MetadataChanges&)> callback) = 0;
};

}  // namespace ronde
