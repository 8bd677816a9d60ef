#pragma once

#include <deque>

#include "call/state/call_commands.h"

namespace ronde {

// Recognizes the repeats of commands. Each transaction rewrites the head, so that keeps only the newest
// results. The others stay here, and a store that lacks them refuses each command that may have been theirs.
class RecentResults {
 public:
  // Of earlier transactions, in a head.
  static constexpr size_t kMaxStoredCount = 32;

  // Call after reading a head that another store may have written.
  void HandleRead(const CallHead& head) { unknown_results_ = head.dropped_results; }
  // Takes the oldest results from `head`, which continues `committed_head`.
  void TakeResults(const CallHead& committed_head, CallHead& head, WallTime now);
  // Returns nothing if `command` is certainly new, and an error if that is unknown.
  std::optional<Result<CommandResult>> FindResult(const CallHead& head, const CallCommand& command,
                                                  WallTime now) const;

 private:
  std::map<uint64_t, RecentResult> results_;  // By command ID.
  std::deque<uint64_t> command_ids_;          // The oldest first.
  std::optional<DroppedResults> unknown_results_;
};

}  // namespace ronde
