#pragma once

#include "base/io/task.h"
#include "call/state/call_keys.h"
#include "cluster/cells/cell_table.h"

// A call's copy in the partner of its home. The settings and the sessions have their usual keys there, and
// only the head has another, so the partner becomes the home with one transaction:
//
//   copies/<call_id>            CallCopy
//   takeovers/<cell>/<call_id>  CallTakeover, from that transaction until the lost cell has returned
//
// Each write of the call's other keys rewrites the first by compare-and-swap. See
// docs/develop/cell-takeover.md.
namespace ronde {

inline constexpr std::string_view kCallCopyPrefix = "/ronde/calls/copies/";

struct CallCopy {
  CellId cell{};
  // Of that cell's protection. Zero while the copy is incomplete.
  uint32_t term = 0;
  CallHead head;
  // Those of that protection. Absent up to release 0.3.0.
  std::optional<uint32_t> partner_generation;
  uint32_t loss_count = 0;

  RONDE_SERIALIZE(cell, term, head, partner_generation, loss_count)
};
using CallCopyFormat = RecordFormat<CallCopy, 1>;

// Tells the lost cell which of the call's commits the takeover has undone.
struct CallTakeover {
  CellId cell{};
  uint32_t term = 0;
  uint64_t sequence = 0;  // Of the copy.

  RONDE_SERIALIZE(cell, term, sequence)
};
using CallTakeoverFormat = RecordFormat<CallTakeover, 1>;
inline constexpr std::string_view kCallTakeoverPrefix = "/ronde/calls/takeovers/";

std::string GetTakeoverKey(CellId cell_id, const CallId& call_id);
// `entries` is the result of reading a copy's key. An absent key is an incomplete copy. If only the head
// cannot be decoded, the result has just `cell` and `term`. A user of the head decodes it with
// `CallCopyFormat`.
Result<CallCopy> DecodeCallCopy(const std::vector<MetadataEntry>& entries);
// Whether `copy` is the state of a call that the local cell of `table` has to take over. `generation` is
// that cell's.
bool IsInherited(const CallCopy& copy, const CellTable& table, uint32_t generation);
// Whether that is only so because a restore of the local cell has undone the takeover.
bool IsInheritedFromBackup(const CallCopy& copy, const CellTable& table, uint32_t generation);
// Whether a copy has `key` too.
bool IsCopiedKey(const CallId& call_id, std::string_view key);

// The keys of a call, or of its copy, in one cell's etcd. The owner key is that of the head or of the copy.
class CallKeySet {
 public:
  using Executor = std::function<void(MetadataTransaction, MetadataStore::Callback)>;

  // Of one transaction, without the owner key. The metadata proxy can batch those of the default.
  struct Limits {
    size_t write_count = 52;
    size_t size = 256 << 10;  // In bytes. The last value may exceed it.
  };

  // Each write requires `conditions`.
  CallKeySet(CallId call_id, std::string_view owner_prefix, Executor execute,
             std::vector<MetadataCondition> conditions);

  Task<Status> ReadOwner();
  // Returns the settings and the sessions, and reads the owner key.
  Task<Result<std::map<std::string, std::string>>> ReadKeys();
  // As last read or written. It has at most one entry.
  const std::vector<MetadataEntry>& GetOwner() const { return owner_; }
  // Applies `writes` in order, in as many transactions as they need, and writes `owner_value` with the last.
  // The others write `interim_value`. Fails if the owner key has changed. `ReadKeys` must then follow.
  Task<Status> WriteKeys(std::vector<MetadataWrite> writes, std::string interim_value,
                         std::optional<std::string> owner_value, Limits limits);
  // Deletes the keys that `ReadKeys` has returned, the call's indexes, and the owner key.
  Task<Status> DeleteKeys(const std::map<std::string, std::string>& values, std::string interim_value);
  // Likewise, and applies `last_write` together with the deletion of the owner key.
  Task<Status> DeleteKeys(const std::map<std::string, std::string>& values, std::string interim_value,
                          std::optional<MetadataWrite> last_write);

  void ExecuteTransaction(MetadataTransaction transaction, MetadataStore::Callback callback) const {
    execute_(std::move(transaction), std::move(callback));
  }

 private:
  const CallId call_id_;
  const std::string owner_key_;
  const Executor execute_;
  const std::vector<MetadataCondition> conditions_;
  std::vector<MetadataEntry> owner_;
};

// Deletes the call's copy if `is_obsolete` holds for it, and fails otherwise. An absent copy is no error.
Task<Status> DeleteCallCopy(CallId call_id, CallKeySet::Executor execute,
                            std::vector<MetadataCondition> conditions,
                            std::function<bool(const CallCopy&)> is_obsolete);

}  // namespace ronde
